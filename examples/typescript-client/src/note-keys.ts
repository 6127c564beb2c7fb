/** "Note keys": what a step records of its notes, and the pass counts that follow from it. */

import { createHash } from "node:crypto";
import { blake2b } from "@noble/hashes/blake2";

export function deriveSegmentKey(text: string, occurrence: number, segmentIndex: number): bigint {
  const fields = BigUint64Array.of(computeHash(Buffer.from(text)), BigInt(occurrence), BigInt(segmentIndex));
  return computeHash(new Uint8Array(fields.buffer));
}

/** Masks or unmasks the little-endian keys of one step. */
export function applyMask(keys: Uint8Array, noteSecret: Uint8Array, seed: number): Uint8Array {
  const hash = createHash("shake128", { outputLength: keys.length }).update("splittune note keys 1");
  const mask = hash.update(noteSecret).update(BigUint64Array.of(BigInt(seed))).digest();
  return Uint8Array.from(keys, (byte, index) => byte ^ mask[index]);
}

export class PassCounts {
  private readonly keys: BigUint64Array;
  private readonly generationSize: bigint;
  private readonly searchDistance: bigint;

  constructor(
    noteKeys: bigint[],
    private readonly removedKeys: Set<bigint>,
    maxPassCount: number,
  ) {
    this.keys = BigUint64Array.from([...noteKeys, ...removedKeys]).sort();
    this.generationSize = BigInt(maxPassCount + 1);
    this.searchDistance = BigInt(Math.min(Math.max(2 ** 12, 16 * (maxPassCount + 1)), 2 ** 24));
  }

  /** Returns the segment's pass count and its next note key. `minCount` applies if it has no key yet. */
  getNextPass(segmentKey: bigint, minCount = 0): { passCount: number; noteKey: bigint } {
    const highestKey = this.findHighestKey(segmentKey);
    let progress = highestKey - segmentKey || BigInt(minCount);
    if (this.removedKeys.has(highestKey)) progress += this.generationSize - (progress % this.generationSize);
    return { passCount: Number(progress % this.generationSize), noteKey: segmentKey + progress + 1n };
  }

  /** Returns the highest key of each segment that is neither among `segmentKeys` nor already removed. */
  findMissingKeys(segmentKeys: bigint[]): bigint[] {
    const matchedKeys = new Set(segmentKeys.map((key) => this.findHighestKey(key)));
    return [...this.keys].filter((key) => this.findHighestKey(key) === key && !matchedKeys.has(key) && !this.removedKeys.has(key));
  }

  private findHighestKey(key: bigint): bigint {
    let [low, high] = [0, this.keys.length];
    while (low < high) {
      const middle = (low + high) >>> 1;
      if (this.keys[middle] <= key + this.searchDistance) low = middle + 1;
      else high = middle;
    }
    return low > 0 && this.keys[low - 1] > key ? this.findHighestKey(this.keys[low - 1]) : key;
  }
}

function computeHash(bytes: Uint8Array): bigint {
  return Buffer.from(blake2b(bytes, { dkLen: 8 })).readBigUInt64LE();
}
