/** The step loop, with the responses of "Failures and retries". */

import { existsSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { AckLog } from "./ack-log.js";
import { loadBundle } from "./bundle.js";
import { type Batch, computePayload, createSession, packBatches, tokenizeNotes } from "./forward.js";
import { applyMask } from "./note-keys.js";
import { createResponseError, type Job, type Pool, type PoolAck } from "./pool.js";
import { computePayloadHash, deriveSeed, extendChainHash, Front } from "./replay.js";
import { UploadLog } from "./upload-log.js";

/** Takes up to `stepCount` steps. Stops early if the token budget or the notes' passes are exhausted. */
export async function trainFront(pool: Pool, dataDirectory: string, texts: string[], stepCount: number): Promise<Front> {
  const job = await fetchJob(pool);
  const jobDirectory = join(dataDirectory, `job-${encodeURIComponent(job.job_id)}`);
  mkdirSync(jobDirectory, { recursive: true });
  const bundle = await loadBundle(pool, job, jobDirectory);
  const { job_id, base_digest, device: settings } = bundle.manifest;
  const session = await createSession(bundle);
  const allNotes = tokenizeNotes(bundle, texts);
  let notes = allNotes; // Without the rejected ones.
  let batches: Batch[] = []; // The rest of the current pass.
  const uploads = new UploadLog(join(jobDirectory, "uploads.jsonl"));
  const front = new Front(settings, bundle.tensors);
  const log = new AckLog(join(jobDirectory, "acks.log"));
  for (const ack of log.recoverAcks((sequence) => deriveSeed(job_id, pool.credential.id, sequence))) front.applyAck(ack);

  // The ticket of the last upload. The pool ignores an invalid one, so the file needs no fsync.
  const ticketPath = join(jobDirectory, "upload-ticket.bin");
  let lastTicket: Uint8Array = existsSync(ticketPath) ? readFileSync(ticketPath) : new Uint8Array();

  let submittedSequence = 0;
  let submittedHash: Buffer | undefined;
  function commitAcks(acks: PoolAck[]): void {
    // An earlier attempt, such as one from before a restart, may have committed with other notes.
    const isLastUpload = acks.length === 1 && acks[0].sequence === submittedSequence && submittedHash?.equals(acks[0].payload_hash);
    if (!isLastUpload) uploads.confirmUploads(acks);
    log.appendAcks(acks);
    for (const ack of acks) front.applyAck(ack);
    // A refused submit may have committed; its ack then comes from `begin` or `history`.
    if (acks.some((ack) => ack.sequence === submittedSequence)) stepCount--;
    if (isLastUpload) batches.shift();
    else batches = [];
  }

  for (;;) {
    const step = { device_id: pool.credential.id, sequence: front.sequence + 1, chain_hash: front.chainHash };
    let response = await pool.sendMessage("begin", { job_id, base_digest, ...step, last_ticket: lastTicket });
    if (batches.length === 0) {
      uploads.countPasses(allNotes, front.sequence, settings.max_passes_per_note);
      batches = packBatches(bundle, notes);
    }
    // Exit only after a response that the server sends once it has checked the sequence and chain hash.
    const isDone = stepCount === 0 || batches.length === 0;
    if (response.type === "grant") {
      if (isDone) return front;
      if (response.upload_url) pool.switchServer(response.upload_url);
      lastTicket = response.ticket;
      writeFileSync(ticketPath, lastTicket);
      const [batch] = batches;
      const payload = await computePayload(session, bundle, front, batch, response.seed, response.encodings ?? []);
      const noteKeys = BigUint64Array.from(batch, (note) => note.noteKey);
      if (response.note_secret) payload.note_keys = applyMask(new Uint8Array(noteKeys.buffer), response.note_secret, response.seed);
      submittedHash = computePayloadHash(payload);
      uploads.appendEntries([{ sequence: step.sequence, keys: Array.from(noteKeys, String), payloadHash: submittedHash.toString("hex") }]);
      response = await pool.sendMessage("submit", { ticket: response.ticket, payload });
      submittedSequence = step.sequence;
      if (response.type === "ack" && !submittedHash.equals(response.payload_hash)) {
        console.error(`sequence=${step.sequence} committed with the payload of an earlier attempt`);
      }
    }

    if (response.type === "ack") {
      // Only the history has the note keys of another device's upload.
      commitAcks(submittedHash?.equals(response.payload_hash) ? [response] : await fetchHistory(pool, job_id, front));
    } else if (response.type === "refusal") {
      if (response.cause === "finished") return front;
      if (response.cause === "paused" && isDone) {
        // A pool that waits for `confirm-access` refuses before that check.
        commitAcks(await fetchHistory(pool, job_id, front));
        return front;
      }
    } else if (response.type === "rejection" && response.cause === "behind") {
      commitAcks(await fetchHistory(pool, job_id, front));
    } else if (response.type === "rejection" && response.cause === "wrong_job") {
      return trainFront(pool, dataDirectory, texts, stepCount);
    } else if (response.type === "rejection" && response.cause === "invalid_payload") {
      console.error(`dropping the notes of sequence=${step.sequence}: ${response.message}`);
      const rejectedNotes = new Set(batches.shift());
      notes = notes.filter((note) => !rejectedNotes.has(note));
      if (notes.length === 0) throw createResponseError(response);
    } else if (response.type !== "rejection" || response.cause !== "invalid_ticket") {
      throw createResponseError(response);
    }
  }
}

async function fetchJob(pool: Pool): Promise<Job> {
  for (;;) {
    const response = await pool.sendMessage("job");
    if (response.type === "refusal") continue;
    if (response.type !== "job") throw createResponseError(response);
    if (response.protocol_version !== 1) throw new Error(`protocol_version=${response.protocol_version} is not 1`);
    pool.addUrls(response.server_urls);
    return response;
  }
}

/** Returns the acks that `front` lacks, once they are shown to continue its list. */
async function fetchHistory(pool: Pool, jobId: string, front: Front): Promise<PoolAck[]> {
  let acks: PoolAck[] = [];
  let cursor: number | null = null;
  let poolChainHash: Uint8Array | null | undefined;
  for (;;) {
    const response = await pool.sendMessage("history", { job_id: jobId, after_sequence: front.sequence, cursor, includes_note_keys: true });
    if (response.type === "refusal") continue;
    if (response.type !== "history") throw createResponseError(response);
    for (const [index, keys] of (response.note_keys ?? []).entries()) {
      const ack = response.acks[index];
      if (keys.length > 0) ack.noteKeys = [...new BigUint64Array(applyMask(keys, response.note_secret, ack.seed).buffer)];
    }
    acks = response.acks.concat(acks);
    poolChainHash ??= response.chain_hash;
    cursor = response.next_cursor ?? null;
    if (cursor !== null) continue;
    if (poolChainHash && acks.reduce(extendChainHash, front.chainHash).equals(poolChainHash)) return acks;
    throw new Error(`diverged: the ${front.sequence} logged acks are not a prefix of the pool's list`);
  }
}
