/** The notes of each upload, from which the passes over each note are counted. One JSON object per line. */

import { appendFileSync, fsyncSync, openSync, readFileSync } from "node:fs";

interface Upload {
  sequence: number;
  keys: string[];
}

export class UploadLog {
  private readonly descriptor: number;

  constructor(private readonly path: string) {
    this.descriptor = openSync(path, "a");
  }

  /** Returns, by note key, the passes of the steps up to `ackedSequence`. A sequence's last upload counts. */
  countPasses(ackedSequence: number): Map<string, number> {
    const lines = readFileSync(this.path, "utf8").split("\n");
    const uploads = lines.filter((line) => /^\{[^\0]*\}$/.test(line)).map((line): Upload => JSON.parse(line));
    const passCounts = new Map<string, number>();
    for (const [sequence, keys] of new Map(uploads.map(({ sequence, keys }) => [sequence, keys]))) {
      if (sequence <= ackedSequence) for (const key of keys) passCounts.set(key, (passCounts.get(key) ?? 0) + 1);
    }
    return passCounts;
  }

  /** Call before the upload. The leading newline ends a line that a power loss has torn. */
  appendUpload(upload: Upload): void {
    appendFileSync(this.descriptor, `\n${JSON.stringify(upload)}`);
    fsyncSync(this.descriptor);
  }
}
