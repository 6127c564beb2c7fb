/** "Encodings": from the graph's output to the fields `plus` and `minus`. */

import { setFloat16 } from "@petamoriken/float16";

const BLOCK_LENGTH = 16;
const SCALES = Array.from({ length: 255 }, (_, index) => (8 + (index % 8)) * 2 ** (Math.floor(index / 8) - 27));

/** `activations` is `[2, token_count, hiddenSize]`, and `encodings` is the grant's. Every pool accepts float16. */
export function encodePasses(activations: Float32Array, hiddenSize: number, encodings: string[]) {
  const plus = activations.subarray(0, activations.length / 2);
  const minus = activations.subarray(plus.length);
  if (!encodings.includes("int14_10")) return { plus: encodeFloat16(plus), minus: encodeFloat16(minus) };
  const differences = minus.map((value, index) => value - plus[index]);
  return { plus: encodeBlocks(plus, hiddenSize, 14), minus: encodeBlocks(differences, hiddenSize, 10), encoding: "int14_10" };
}

function encodeBlocks(values: Float32Array, hiddenSize: number, bitCount: number): Uint8Array {
  const bytes: number[] = [];
  for (let rowStart = 0; rowStart < values.length; rowStart += hiddenSize) {
    const row = values.subarray(rowStart, rowStart + hiddenSize);
    for (let column = 0; column < hiddenSize; column += BLOCK_LENGTH) {
      const block = new Float32Array(BLOCK_LENGTH);
      block.set(row.subarray(column, column + BLOCK_LENGTH));
      const magnitude = Math.max(...block.map(Math.abs));
      const scaleIndex = SCALES.findIndex((scale) => magnitude <= scale * (2 ** (bitCount - 1) - 1));
      bytes.push(scaleIndex < 0 ? 255 : scaleIndex);
      let pendingBits = 0;
      let pendingBitCount = 0;
      for (const value of block) {
        pendingBits |= (Math.round(value / SCALES[scaleIndex]) & (2 ** bitCount - 1)) << pendingBitCount;
        for (pendingBitCount += bitCount; pendingBitCount >= 8; pendingBitCount -= 8) {
          bytes.push(pendingBits & 255);
          pendingBits >>= 8;
        }
      }
    }
  }
  return Uint8Array.from(bytes);
}

function encodeFloat16(values: Float32Array): Uint8Array {
  const view = new DataView(new ArrayBuffer(2 * values.length));
  values.forEach((value, index) => setFloat16(view, 2 * index, value, true));
  return new Uint8Array(view.buffer);
}
