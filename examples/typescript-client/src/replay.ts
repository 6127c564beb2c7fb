/** The bit-exact part of the protocol: "Direction stream", "Update rule" and "Hashes". Assumes a little-endian CPU. */

import { createHash } from "node:crypto";

const COEFFICIENT_SCALE = 2 ** 24;
const DECAY_INTERVAL_STEPS = 512;

export interface RuleSettings {
  epsilon: number;
  step_ratio: number;
  scalar_window_steps: number;
  decay_start_steps: number;
  decay_end_steps: number;
}

export interface BaseTensor {
  name: string;
  shape: number[];
  base: Float32Array;
}

export interface Ack {
  sequence: number;
  seed: number;
  scalar: number;
}

export type Payload = Record<"note_lengths" | "labels" | "plus" | "minus", Uint8Array> & { encoding?: string; note_keys?: Uint8Array };

export function extendChainHash(chainHash: Buffer, ack: Ack): Buffer {
  return computeSha256([chainHash, encodeAck(ack)]).subarray(0, 16);
}

/** The trainable weights and the update rule's state after `sequence` acks. */
export class Front {
  readonly tensors: (BaseTensor & { weights: Float32Array })[];
  sequence = 0;
  chainHash: Buffer = Buffer.alloc(16);
  private meanSquare = 0;

  constructor(
    readonly settings: RuleSettings,
    tensors: BaseTensor[],
  ) {
    this.tensors = tensors.map((tensor) => ({ ...tensor, weights: tensor.base.slice() }));
  }

  generateSigns(seed: number): Float32Array {
    const signCount = this.tensors.flatMap((tensor) => tensor.shape).reduce((sum, size) => sum + size);
    const stream = createHash("shake128", { outputLength: Math.ceil(signCount / 8) })
      .update("splittune direction 1")
      .update(BigUint64Array.of(BigInt(seed)))
      .digest();
    return Float32Array.from({ length: signCount }, (_, index) => 1 - 2 * ((stream[index >> 3] >> index % 8) & 1));
  }

  /** Applies the next ack and returns its coefficient. */
  applyAck(ack: Ack): number {
    const { sequence, scalar } = ack;
    if (sequence !== this.sequence + 1) {
      throw new Error(`ack has sequence=${sequence}, expected ${this.sequence + 1}`);
    }
    const settings = this.settings;
    this.meanSquare += (scalar * scalar - this.meanSquare) / Math.min(sequence, settings.scalar_window_steps);
    const horizon = Math.min(Math.max(sequence, settings.decay_start_steps), settings.decay_end_steps);
    const stepSize = settings.step_ratio * settings.epsilon * Math.sqrt(settings.decay_start_steps / horizon);
    const raw = this.meanSquare > 0 ? -stepSize * (scalar / Math.sqrt(this.meanSquare)) : 0;
    const coefficient = roundHalfToEven(raw * COEFFICIENT_SCALE) / COEFFICIENT_SCALE;
    if (coefficient !== 0) this.addDirection(ack.seed, Math.fround(coefficient));
    if (sequence % DECAY_INTERVAL_STEPS === 0 && sequence > settings.decay_start_steps) this.decayWeights(horizon);
    this.sequence = sequence;
    this.chainHash = extendChainHash(this.chainHash, ack);
    return coefficient;
  }

  computeDigest(): string {
    return computeSha256(this.tensors.map((tensor) => tensor.weights)).toString("hex");
  }

  // Below, a float32 operation is one float64 operation rounded by Math.fround or by a Float32Array store.
  private addDirection(seed: number, coefficient: number): void {
    const signs = this.generateSigns(seed);
    let offset = 0;
    const takeSigns = (count: number) => signs.subarray(offset, (offset += count));
    for (const { shape, weights } of this.tensors) {
      const rowSigns = takeSigns(shape[0]);
      const columnSigns = shape.length === 2 ? takeSigns(shape[1]) : Float32Array.of(1);
      for (let row = 0, index = 0; row < rowSigns.length; row++) {
        const rowCoefficient = coefficient * rowSigns[row];
        for (let column = 0; column < columnSigns.length; column++) {
          weights[index++] += rowCoefficient * columnSigns[column];
        }
      }
    }
  }

  private decayWeights(horizon: number): void {
    const factor = Math.fround((1 - Math.sqrt(horizon / (horizon + DECAY_INTERVAL_STEPS))) * COEFFICIENT_SCALE);
    for (const { base, weights } of this.tensors) {
      for (let index = 0; index < weights.length; index++) {
        const scaledOffset = Math.fround(Math.fround(weights[index] - base[index]) * factor);
        weights[index] -= roundHalfToEven(scaledOffset) / COEFFICIENT_SCALE;
      }
    }
  }
}

export function deriveSeed(jobId: string, deviceId: string, sequence: number): number {
  const sequenceBytes = Buffer.alloc(8);
  sequenceBytes.writeBigUInt64LE(BigInt(sequence));
  const deviceKey = computeSha256([Buffer.from(deviceId)]).subarray(0, 8);
  return Number(computeSha256([Buffer.from(jobId), deviceKey, sequenceBytes]).readBigUInt64LE() % 2n ** 53n);
}

/** Returns `u64(seed) || f32(scalar)`. */
export function encodeAck(ack: Ack): Buffer {
  const bytes = Buffer.alloc(12);
  bytes.writeBigUInt64LE(BigInt(ack.seed));
  bytes.writeFloatLE(ack.scalar, 8);
  return bytes;
}

export function computePayloadHash({ note_lengths, labels, plus, minus, encoding = "float16", note_keys }: Payload): Buffer {
  const fields = [note_lengths, labels, plus, minus];
  if (note_keys?.length) fields.push(Buffer.from(encoding), note_keys);
  else if (encoding !== "float16") fields.push(Buffer.from(encoding));
  const parts = fields.flatMap((bytes) => [Uint32Array.of(bytes.length), bytes]);
  return computeSha256(parts).subarray(0, 16);
}

export function computeSha256(parts: NodeJS.ArrayBufferView[]): Buffer {
  return parts.reduce((hash, part) => hash.update(part), createHash("sha256")).digest();
}

function roundHalfToEven(value: number): number {
  return Math.abs(value % 1) === 0.5 ? 2 * Math.round(value / 2) : Math.round(value);
}
