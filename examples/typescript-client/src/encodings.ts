/** "Encodings": from the graph's output to the fields `plus` and `minus`. */

import { setFloat16 } from "@petamoriken/float16";

/** `activations` is `[2, token_count, hidden_size]`. Every pool accepts the default encoding, float16. */
export function encodePasses(activations: Float32Array) {
  const plus = activations.subarray(0, activations.length / 2);
  const minus = activations.subarray(plus.length);
  return { plus: encodeFloat16(plus), minus: encodeFloat16(minus) };
}

function encodeFloat16(values: Float32Array): Uint8Array {
  const view = new DataView(new ArrayBuffer(2 * values.length));
  values.forEach((value, index) => setFloat16(view, 2 * index, value, true));
  return new Uint8Array(view.buffer);
}
