/** The command line. Prints the final sequence and front digest as JSON. */

import { readFileSync } from "node:fs";
import { parseArgs } from "node:util";
import { type Credential, Pool } from "./pool.js";
import { trainFront } from "./train.js";

const USAGE = "required: --url URL [--url URL ...] --credential FILE --data-directory DIRECTORY --notes FILE --steps N";

async function main(): Promise<void> {
  const { values } = parseArgs({
    options: {
      url: { type: "string", multiple: true },
      credential: { type: "string" },
      "data-directory": { type: "string" },
      notes: { type: "string" },
      steps: { type: "string" },
    },
  });
  const { url: urls, credential: credentialPath, "data-directory": dataDirectory, notes: notesPath, steps } = values;
  if (!urls || !credentialPath || !dataDirectory || !notesPath || !steps) throw new Error(USAGE);
  if (!/^\d+$/.test(steps)) throw new Error(`--steps=${steps} must be a non-negative integer`);
  for (const url of urls) {
    if (!url.startsWith("https://")) throw new Error(`--url=${url} must start with https://`);
  }
  const credential: Credential = JSON.parse(readFileSync(credentialPath, "utf8"));
  if (credential.format_version !== 1) {
    throw new Error(`${credentialPath} has format_version=${credential.format_version}, expected 1`);
  }
  const lines = new TextDecoder("utf-8", { fatal: true }).decode(readFileSync(notesPath)).split("\n");
  const texts = lines.map((line) => line.trim()).filter((line) => line !== "");

  const front = await trainFront(new Pool(urls, credential), dataDirectory, texts, Number(steps));
  console.log(JSON.stringify({ sequence: front.sequence, front_digest: front.computeDigest() }));
}

main().catch((error: Error) => {
  console.error(`error: ${error.message}`);
  process.exitCode = 1;
});
