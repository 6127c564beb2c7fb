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

  /**
   * Returns the logged acks, and drops all from the first torn record on, which `history` restores. Call before appending.
   * A power loss can leave zeros in place of any of a record's three 4-byte words.
   */
  recoverAcks(deriveSeed: (sequence: number) => number): Ack[] {
    const bytes = readFileSync(this.path);
    const header = bytes.subarray(0, HEADER.length);
    if (header.length < HEADER.length || header.every((byte) => byte === 0)) {
      ftruncateSync(this.descriptor);
      appendFileSync(this.descriptor, HEADER);
      return [];
    }
    if (!HEADER.equals(header)) throw new Error(`${this.path} is not a version 1 ack log`);
    const acks: Ack[] = [];
    for (let offset = HEADER.length; offset + RECORD_BYTES <= bytes.length; offset += RECORD_BYTES) {
      const ack = { sequence: acks.length + 1, seed: Number(bytes.readBigUInt64LE(offset)), scalar: bytes.readFloatLE(offset + 8) };
      if ([0, 4, 8].some((start) => bytes.readUInt32LE(offset + start) === 0)) break;
      if (ack.seed !== deriveSeed(ack.sequence)) {
        throw new Error(`${this.path} belongs to another device, or is damaged at sequence=${ack.sequence}; without it, the pool's acks are restored`);
      }
      acks.push(ack);
    }
    ftruncateSync(this.descriptor, HEADER.length + acks.length * RECORD_BYTES);
    return acks;
  }

  appendAcks(acks: Ack[]): void {
    appendFileSync(this.descriptor, Buffer.concat(acks.map(encodeAck)));
    fsyncSync(this.descriptor);
  }
}
