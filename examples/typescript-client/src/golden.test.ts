/** Checks replay.ts and encodings.ts against the golden vectors in docs/protocol.md. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { encodePasses } from "./encodings.js";
import { applyMask, deriveSegmentKey } from "./note-keys.js";
import { type BaseTensor, computePayloadHash, computeSha256, Front, type Payload } from "./replay.js";

const page = readFileSync(new URL("../../../docs/protocol.md", import.meta.url), "utf8");
const vectors = JSON.parse(page.split("## Golden vectors")[1].match(/```json(.*?)```/s)![1]);

function deriveSeed(sequence: number): number {
  const deviceKey = computeSha256([Buffer.from(vectors.device_id)]).subarray(0, 8);
  const hash = computeSha256([Buffer.from(vectors.job_id), deviceKey, BigUint64Array.of(BigInt(sequence))]);
  return Number(hash.readBigUInt64LE() % 2n ** 53n);
}

test("replay matches each step and the long run", () => {
  const baseWeights: number[] = [...vectors.base_weights];
  const tensors = vectors.tensors.map(({ name, shape }: BaseTensor) => {
    const elementCount = shape.reduce((product, size) => product * size);
    return { name, shape, base: Float32Array.from(baseWeights.splice(0, elementCount)) };
  });
  const front = new Front(vectors.device, tensors);
  function assertState(expected: { sequence: number; chain_hash: string; digest: string }): void {
    assert.equal(front.sequence, expected.sequence);
    assert.equal(front.chainHash.toString("hex"), expected.chain_hash);
    assert.equal(front.computeDigest(), expected.digest);
  }

  for (const step of vectors.steps) {
    assert.equal(deriveSeed(step.sequence), step.seed);
    assert.equal(Array.from(front.generateSigns(step.seed), (sign) => (sign > 0 ? "+" : "-")).join(""), step.signs);
    // Adding 0 maps -0 to +0.
    assert.equal(front.applyAck(step) + 0, step.coefficient);
    assertState(step);
  }
  for (let sequence = front.sequence + 1; sequence <= vectors.long_run.sequence; sequence++) {
    front.applyAck({ sequence, seed: deriveSeed(sequence), scalar: (((sequence * 37) % 101) - 50) / 16 });
  }
  assertState(vectors.long_run);
});

test("the payload hash matches", () => {
  const entries = Object.entries<string>(vectors.payload).map(([key, hex]) => [key, Buffer.from(hex, "hex")]);
  assert.equal(computePayloadHash(Object.fromEntries(entries) as Payload).toString("hex"), vectors.payload_hash);
});

test("the encoded passes match", () => {
  const { plus, minus } = encodePasses(Float32Array.from(vectors.activations.flat(2)), 1, ["float16"]);
  assert.equal(Buffer.from(plus).toString("hex"), vectors.payload.plus);
  assert.equal(Buffer.from(minus).toString("hex"), vectors.payload.minus);
});

test("the int14_10 passes and their payload hash match", () => {
  const { activations, note_lengths, labels, ...expected } = vectors.int14_10;
  const passes = encodePasses(Float32Array.from(activations.flat(2)), activations[0][0].length, ["int14_10"]);
  const payload = { note_lengths: Buffer.from(note_lengths, "hex"), labels: Buffer.from(labels, "hex"), ...passes };
  assert.equal(Buffer.from(passes.plus).toString("hex"), expected.plus);
  assert.equal(Buffer.from(passes.minus).toString("hex"), expected.minus);
  assert.equal(computePayloadHash(payload).toString("hex"), expected.payload_hash);
});

test("the note keys match", () => {
  const { text, occurrence, segment_index, generation, pass_number, max_passes_per_note, ...expected } = vectors.note;
  const segmentKey = deriveSegmentKey(text, occurrence, segment_index);
  const keys = BigUint64Array.of(segmentKey + BigInt(generation * (max_passes_per_note + 1) + pass_number));
  const note_keys = applyMask(new Uint8Array(keys.buffer), Buffer.from(expected.note_secret, "hex"), vectors.steps[0].seed);
  const entries = Object.entries<string>(vectors.payload).map(([key, hex]) => [key, Buffer.from(hex, "hex")]);
  assert.equal(String(segmentKey), expected.segment_key);
  assert.equal(Buffer.from(note_keys).toString("hex"), expected.note_keys);
  assert.equal(computePayloadHash({ ...(Object.fromEntries(entries) as Payload), note_keys }).toString("hex"), expected.payload_hash);
});
