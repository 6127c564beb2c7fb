/** "Notes" and "ONNX graph": from text to the payload of a step. */

import { Tokenizer } from "@huggingface/tokenizers";
import type { InferenceSession, Tensor } from "onnxruntime-node";
import type { Bundle } from "./bundle.js";
import { encodePasses } from "./encodings.js";
import { deriveSegmentKey } from "./note-keys.js";
import { computeSha256, type Front, type Payload } from "./replay.js";

// The variable must be set before the native library loads.
process.env.ORT_DISABLE_TELEMETRY = "1";
const { default: runtime } = await import("onnxruntime-node");

/** A note, or a piece of a long one. */
export interface Note {
  segmentKey: bigint;
  legacyKey: string; // By its tokens and the number of equal notes before it.
  passCount: number; // `UploadLog.countPasses` sets this and the key of the next pass.
  noteKey: bigint;
  inputs: number[];
  labels: number[];
}

export type Batch = Note[];

export function tokenizeNotes(bundle: Bundle, texts: string[]): Note[] {
  const { device, end_of_text_id: endOfTextId, start_of_text_id: startOfTextId = endOfTextId } = bundle.manifest;
  // Without the special entries of added_tokens, text that spells a special token is plain text.
  const addedTokens = bundle.tokenizerJson.added_tokens.filter((token) => !token.special);
  const tokenizer = new Tokenizer({ ...bundle.tokenizerJson, added_tokens: addedTokens }, {});
  const notes: Note[] = [];
  const occurrenceCounts = new Map<string, number>();
  const textCounts = new Map<string, number>();
  for (const text of texts) {
    const occurrence = (textCounts.get(text) ?? 0) + 1;
    textCounts.set(text, occurrence);
    const tokens = [startOfTextId, ...tokenizer.encode(text, { add_special_tokens: false }).ids, endOfTextId];
    for (let start = 0; start < tokens.length - 1; start += device.max_step_tokens) {
      const piece = tokens.slice(start, start + device.max_step_tokens + 1);
      const hash = computeSha256([Int32Array.from(piece)]).toString("hex", 0, 8);
      occurrenceCounts.set(hash, (occurrenceCounts.get(hash) ?? 0) + 1);
      const segmentKey = deriveSegmentKey(text, occurrence, start / device.max_step_tokens);
      const legacyKey = `${hash}-${occurrenceCounts.get(hash)}`;
      notes.push({ segmentKey, legacyKey, passCount: 0, noteKey: 0n, inputs: piece.slice(0, -1), labels: piece.slice(1) });
    }
  }
  return notes;
}

/** Packs the notes that have the fewest passes, if below the limit, into batches with a mean of `mean_step_tokens`. */
export function packBatches(bundle: Bundle, notes: Note[]): Batch[] {
  const { device } = bundle.manifest;
  const batches: Batch[] = [];
  let batchTokenCount = Infinity;
  let totalTokenCount = 0;
  const pass = notes.reduce((lowest, note) => Math.min(lowest, note.passCount), device.max_passes_per_note - 1);
  for (const note of notes.filter((note) => note.passCount <= pass)) {
    const tokenCount = note.labels.length;
    const exceedsMean = totalTokenCount + tokenCount / 2 > batches.length * device.mean_step_tokens;
    if (exceedsMean || batchTokenCount + tokenCount > device.max_step_tokens) {
      batches.push([]);
      batchTokenCount = 0;
    }
    batches[batches.length - 1].push(note);
    batchTokenCount += tokenCount;
    totalTokenCount += tokenCount;
  }
  return batches;
}

export function createSession(bundle: Bundle): Promise<InferenceSession> {
  return runtime.InferenceSession.create(bundle.graph, { intraOpNumThreads: 1 });
}

/** Runs both perturbed forward passes on `batch`. */
export async function computePayload(
  session: InferenceSession,
  bundle: Bundle,
  front: Front,
  batch: Batch,
  seed: number,
  encodings: string[],
): Promise<Payload> {
  const inputs = batch.flatMap((note) => note.inputs);
  const positions = batch.flatMap((note) => note.inputs.map((_, position) => BigInt(position)));
  const embeddedShape = [inputs.length, bundle.manifest.hidden_size];
  const feeds: Record<string, Tensor> = {
    embedded: new runtime.Tensor("float32", inputs.flatMap(bundle.getEmbeddingRow), embeddedShape),
    positions: new runtime.Tensor(BigInt64Array.from(positions)),
    signs: new runtime.Tensor(front.generateSigns(seed)),
    epsilon: new runtime.Tensor(Float32Array.of(front.settings.epsilon)),
  };
  const usesBaseWeights = seed >= (1 - bundle.manifest.device.base_front_fraction) * 2 ** 53;
  for (const { name, base, weights, shape } of front.tensors) {
    feeds[name] = new runtime.Tensor(usesBaseWeights ? base : weights, shape);
  }
  const activations = (await session.run(feeds)).activations.data as Float32Array;
  return {
    note_lengths: new Uint8Array(Uint16Array.from(batch, (note) => note.inputs.length).buffer),
    labels: new Uint8Array(Int32Array.from(batch.flatMap((note) => note.labels)).buffer),
    ...encodePasses(activations, bundle.manifest.hidden_size, encodings),
  };
}
