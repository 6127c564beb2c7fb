/** The durable log: a version header, then one fixed-size record per ack. */

import { appendFileSync, fsyncSync, ftruncateSync, openSync, readFileSync } from "node:fs";
import { type Ack, encodeAck } from "./replay.js";

const HEADER = Buffer.from("acklog1\n");
const RECORD_BYTES = 12;

export class AckLog {
  private readonly descriptor: number;

  constructor(private readonly path: string) {
    this.descriptor = openSync(path, "a");
  }

  /** Returns the logged acks and truncates a partial last record, which `history` restores. Call before appending. */
  recoverAcks(): Ack[] {
    const bytes = readFileSync(this.path);
    if (bytes.length < HEADER.length) {
      ftruncateSync(this.descriptor);
      appendFileSync(this.descriptor, HEADER);
      return [];
    }
    if (!HEADER.equals(bytes.subarray(0, HEADER.length))) throw new Error(`${this.path} is not a version 1 ack log`);
    const ackCount = Math.floor((bytes.length - HEADER.length) / RECORD_BYTES);
    ftruncateSync(this.descriptor, HEADER.length + ackCount * RECORD_BYTES);
    return Array.from({ length: ackCount }, (_, index) => {
      const record = bytes.subarray(HEADER.length + index * RECORD_BYTES);
      return { sequence: index + 1, seed: Number(record.readBigUInt64LE()), scalar: record.readFloatLE(8) };
    });
  }

  appendAcks(acks: Ack[]): void {
    appendFileSync(this.descriptor, Buffer.concat(acks.map(encodeAck)));
    fsyncSync(this.descriptor);
  }
}
