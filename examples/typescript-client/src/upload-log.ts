/** The note keys of each upload, and those of removed notes. One JSON object per line. */

import { appendFileSync, fsyncSync, openSync, readFileSync } from "node:fs";
import type { Note } from "./forward.js";
import { PassCounts } from "./note-keys.js";
import type { PoolAck } from "./pool.js";

interface Entry {
  sequence: number; // 0 for removed notes.
  keys: string[]; // Decimal note keys. Releases before 0.4.0 wrote `Note.legacyKey`.
  payloadHash?: string; // Hexadecimal.
}

export class UploadLog {
  private readonly descriptor: number;

  constructor(private readonly path: string) {
    this.descriptor = openSync(path, "a");
  }

  /**
   * Sets the next pass of each note from the steps up to `ackedSequence`, and logs the notes that were removed.
   * A sequence's last upload counts.
   */
  countPasses(notes: Note[], ackedSequence: number, maxPassCount: number): void {
    const entries = this.readEntries();
    const steps = new Map(entries.map(({ sequence, keys }) => [sequence, sequence > 0 && sequence <= ackedSequence ? keys : []]));
    const noteKeys: bigint[] = [];
    const legacyCounts = new Map<string, number>();
    for (const key of [...steps.values()].flat()) {
      if (key.includes("-")) legacyCounts.set(key, (legacyCounts.get(key) ?? 0) + 1);
      else noteKeys.push(BigInt(key));
    }
    const removedKeys = entries.flatMap(({ sequence, keys }) => (sequence === 0 ? keys.map(BigInt) : []));
    const counts = new PassCounts(noteKeys, new Set(removedKeys), maxPassCount);
    for (const note of notes) {
      Object.assign(note, counts.getNextPass(note.segmentKey, Math.min(legacyCounts.get(note.legacyKey) ?? 0, maxPassCount)));
    }
    const missingKeys = counts.findMissingKeys(notes.map((note) => note.segmentKey));
    if (notes.length > 0 && missingKeys.length > 0) this.appendEntries([{ sequence: 0, keys: missingKeys.map(String) }]);
  }

  /** Makes the history's keys, or else the upload that an ack names, the last of its sequence. Call before logging the acks. */
  confirmUploads(acks: PoolAck[]): void {
    const uploads = new Map(this.readEntries().map((upload) => [`${upload.sequence} ${upload.payloadHash}`, upload.keys]));
    const findKeys = (ack: PoolAck) => uploads.get(`${ack.sequence} ${Buffer.from(ack.payload_hash).toString("hex")}`);
    const entries = acks.map((ack) => ({ sequence: ack.sequence, keys: ack.noteKeys?.map(String) ?? findKeys(ack) ?? [] }));
    this.appendEntries(entries.filter(({ keys }) => keys.length > 0));
  }

  /** Call before an upload. The leading newline ends a line that a power loss has torn. */
  appendEntries(entries: Entry[]): void {
    appendFileSync(this.descriptor, entries.map((entry) => `\n${JSON.stringify(entry)}`).join(""));
    fsyncSync(this.descriptor);
  }

  private readEntries(): Entry[] {
    const lines = readFileSync(this.path, "utf8").split("\n");
    return lines.filter((line) => /^\{[^\0]*\}$/.test(line)).map((line): Entry => JSON.parse(line));
  }
}
