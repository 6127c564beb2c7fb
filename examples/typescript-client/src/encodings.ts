/** "Encodings": from the graph's output to the fields `plus` and `minus`. */

import { setFloat16 } from "@petamoriken/float16";
import { type Encoding, roundHalfToEven } from "./replay.js";

const GROUP_SIZE = 64;

/** `activations` is `[2, token_count, hidden_size]`. */
export function encodePasses(activations: Float32Array, hiddenSize: number, encoding: Encoding) {
  const plus = activations.subarray(0, activations.length / 2);
  const minus = activations.subarray(plus.length);
  if (encoding === "float16") return { plus: encodeFloat16(plus), minus: encodeFloat16(minus) };
  const differences = minus.map((value, index) => value - plus[index]);
  return { plus: encodeInt8(plus, hiddenSize), minus: encodeInt8(differences, hiddenSize), encoding };
}

function encodeFloat16(values: Float32Array): Uint8Array {
  const view = new DataView(new ArrayBuffer(2 * values.length));
  values.forEach((value, index) => setFloat16(view, 2 * index, value, true));
  return new Uint8Array(view.buffer);
}

function encodeInt8(values: Float32Array, hiddenSize: number): Uint8Array {
  const scaleBytes = 4 * Math.ceil(hiddenSize / GROUP_SIZE);
  const rowCount = values.length / hiddenSize;
  const view = new DataView(new ArrayBuffer(rowCount * (scaleBytes + hiddenSize)));
  for (let rowIndex = 0; rowIndex < rowCount; rowIndex++) {
    const row = values.subarray(rowIndex * hiddenSize, (rowIndex + 1) * hiddenSize);
    const offset = rowIndex * (scaleBytes + hiddenSize);
    for (let start = 0; start < hiddenSize; start += GROUP_SIZE) {
      const group = row.subarray(start, start + GROUP_SIZE);
      const scale = Math.max(Math.fround(Math.max(...group.map(Math.abs)) / 127), 2 ** -40);
      view.setFloat32(offset + (4 * start) / GROUP_SIZE, scale, true);
      group.forEach((value, index) => {
        view.setInt8(offset + scaleBytes + start + index, roundHalfToEven(Math.fround(value / scale)));
      });
    }
  }
  return new Uint8Array(view.buffer);
}
