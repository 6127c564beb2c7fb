/** "Bundle": downloads, verifies and parses the files of a job. */

import { getFloat16 } from "@petamoriken/float16";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import type { Job, Pool } from "./pool.js";
import { type BaseTensor, computeSha256, type RuleSettings } from "./replay.js";

export interface Manifest {
  format_version: number;
  job_id: string;
  base_digest: string;
  hidden_size: number;
  start_of_text_id?: number;
  end_of_text_id: number;
  device: RuleSettings & {
    mean_step_tokens: number;
    max_step_tokens: number;
    max_passes_per_note: number;
    base_front_fraction: number;
  };
  tensors: { name: string; shape: number[] }[];
}

export interface Bundle {
  manifest: Manifest;
  graph: Buffer;
  tensors: BaseTensor[];
  tokenizerJson: { added_tokens: { special: boolean }[] };
  getEmbeddingRow(tokenId: number): number[];
}

/** Downloads each file that is missing from `directory` or fails its checksum. */
export async function loadBundle(pool: Pool, job: Job, directory: string): Promise<Bundle> {
  async function loadFile(name: string): Promise<Buffer> {
    const expectedHash = job.bundle_files.find((file) => file.name === name)?.sha256;
    const isValid = (bytes: Buffer) => computeSha256([bytes]).toString("hex") === expectedHash;
    const path = join(directory, name);
    const cached = existsSync(path) && readFileSync(path);
    if (cached && isValid(cached)) return cached;
    const downloaded = await pool.downloadFile(name, isValid);
    writeFileSync(path, downloaded);
    return downloaded;
  }

  const manifest: Manifest = JSON.parse((await loadFile("bundle.json")).toString());
  if (![1, 2].includes(manifest.format_version)) {
    throw new Error(`bundle format_version=${manifest.format_version} is not 1 or 2`);
  }
  return {
    manifest,
    graph: await loadFile("front.onnx"),
    tensors: parseSafetensors(await loadFile("front.safetensors"), manifest),
    tokenizerJson: JSON.parse((await loadFile("tokenizer.json")).toString()),
    getEmbeddingRow: createRowReader(await loadFile("embedding.npy"), manifest.hidden_size),
  };
}

function parseSafetensors(bytes: Buffer, manifest: Manifest): BaseTensor[] {
  const dataOffset = 8 + Number(bytes.readBigUInt64LE());
  const header = JSON.parse(bytes.toString("utf8", 8, dataOffset));
  return manifest.tensors.map(({ name, shape }) => {
    const [start, end] = header[name].data_offsets;
    const alignedCopy = new Uint8Array(bytes.subarray(dataOffset + start, dataOffset + end));
    return { name, shape, base: new Float32Array(alignedCopy.buffer) };
  });
}

function createRowReader(npyBytes: Buffer, hiddenSize: number): (tokenId: number) => number[] {
  const dataOffset = 10 + npyBytes.readUInt16LE(8);
  const data = new DataView(npyBytes.buffer, npyBytes.byteOffset + dataOffset, npyBytes.length - dataOffset);
  const header = npyBytes.toString("latin1", 10, dataOffset);
  const word = new DataView(new ArrayBuffer(4));
  function readValue(index: number): number {
    if (header.includes("'<f4'")) return data.getFloat32(4 * index, true);
    if (header.includes("'<f2'")) return getFloat16(data, 2 * index, true);
    word.setUint16(0, data.getUint16(2 * index, true)); // bfloat16 is the upper half of a float32.
    return word.getFloat32(0);
  }
  return (tokenId) => Array.from({ length: hiddenSize }, (_, column) => readValue(tokenId * hiddenSize + column));
}
