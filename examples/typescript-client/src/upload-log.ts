/** The notes of each upload, from which the passes over each note are counted. One JSON object per line. */

import { appendFileSync, fsyncSync, openSync, readFileSync } from "node:fs";

interface Upload {
  sequence: number;
  keys: string[];
  payloadHash?: string; // Hexadecimal.
}

export class UploadLog {
  private readonly descriptor: number;

  constructor(private readonly path: string) {
    this.descriptor = openSync(path, "a");
  }

  /** Returns, by note key, the passes of the steps up to `ackedSequence`. A sequence's last upload counts. */
  countPasses(ackedSequence: number): Map<string, number> {
    const uploads = this.readUploads();
    const passCounts = new Map<string, number>();
    for (const [sequence, keys] of new Map(uploads.map(({ sequence, keys }) => [sequence, keys]))) {
      if (sequence <= ackedSequence) for (const key of keys) passCounts.set(key, (passCounts.get(key) ?? 0) + 1);
    }
    return passCounts;
  }

  /** Makes the upload that each ack names the last of its sequence. Call before logging the acks. */
  confirmUploads(acks: { sequence: number; payload_hash: Uint8Array }[]): void {
    const uploads = new Map(this.readUploads().map((upload) => [`${upload.sequence} ${upload.payloadHash}`, upload]));
    for (const ack of acks) {
      const upload = uploads.get(`${ack.sequence} ${Buffer.from(ack.payload_hash).toString("hex")}`);
      if (upload) this.appendUpload(upload);
    }
  }

  /** Call before the upload. The leading newline ends a line that a power loss has torn. */
  appendUpload(upload: Upload): void {
    appendFileSync(this.descriptor, `\n${JSON.stringify(upload)}`);
    fsyncSync(this.descriptor);
  }

  private readUploads(): Upload[] {
    const lines = readFileSync(this.path, "utf8").split("\n");
    return lines.filter((line) => /^\{[^\0]*\}$/.test(line)).map((line): Upload => JSON.parse(line));
  }
}
