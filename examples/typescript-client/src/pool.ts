/** The transport: "Connection", "Messages", and failover between servers. */

import { decode, encode } from "@msgpack/msgpack";
import type { IncomingMessage } from "node:http";
import { Agent, request } from "node:https";
import { buffer } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import type { Ack } from "./replay.js";

const MAX_ATTEMPT_COUNT = 100;

export interface Credential {
  format_version: number;
  id: string;
  token: string;
  ca_certificate: string;
}

export interface Job {
  protocol_version: number;
  job_id: string;
  bundle_files: { name: string; sha256: string }[];
  server_urls: string[];
}

export type Message =
  | ({ type: "job" } & Job)
  | ({ type: "ack"; payload_hash: Uint8Array } & Ack)
  | { type: "grant"; seed: number; ticket: Uint8Array; upload_url?: string | null }
  | { type: "history"; acks: Ack[]; next_cursor?: number | null }
  | { type: "refusal"; cause: string; retry_after_seconds: number }
  | { type: "rejection"; cause: string; message: string };

export class Pool {
  private readonly agent: Agent;
  private urls: string[] = [];
  private url: string;

  constructor(
    urls: string[],
    readonly credential: Credential,
  ) {
    this.addUrls(urls);
    this.url = urls[0];
    this.agent = new Agent({
      ca: credential.ca_certificate,
      servername: "pool.splittune.internal",
      minVersion: "TLSv1.3",
      keepAlive: true,
    });
  }

  addUrls(urls: string[]): void {
    this.urls = [...new Set([...this.urls, ...urls])];
  }

  switchServer(url = this.urls[(this.urls.indexOf(this.url) + 1) % this.urls.length]): void {
    if (url !== this.url) this.agent.destroy();
    this.addUrls([url]);
    this.url = url;
  }

  /** Returns the response. A refusal other than `finished` is returned after its retry-after has passed. */
  async sendMessage(endpoint: string, body?: object): Promise<Message> {
    const message = await this.fetchWithFailover(endpoint, decodeMessage, body && encode(body));
    if (message.type === "refusal" && message.cause !== "finished") {
      console.error(`${endpoint} refused: ${message.cause}`);
      if (message.cause === "unavailable") this.switchServer();
      await sleep(1000 * message.retry_after_seconds * (1 + Math.random() / 2));
    }
    return message;
  }

  /** Retries on the next server after a timeout, a connection error, or an exception from `parseBody`. */
  async fetchWithFailover<T>(endpoint: string, parseBody: (bytes: Buffer) => T, body?: Uint8Array): Promise<T> {
    for (let attempt = 1; ; attempt++) {
      try {
        return parseBody(await this.fetchBody(endpoint, body, Math.min(10 * 2 ** attempt, 600)));
      } catch (error) {
        const description = `${endpoint} failed on ${this.url} (attempt ${attempt}): ${(error as Error).message}`;
        if (attempt === MAX_ATTEMPT_COUNT) throw new Error(description);
        console.error(description);
        this.switchServer();
        await sleep(Math.random() * Math.min(100 * 2 ** attempt, 10_000));
      }
    }
  }

  private async fetchBody(endpoint: string, body: Uint8Array | undefined, timeoutSeconds: number): Promise<Buffer> {
    const headers = {
      Authorization: `Bearer ${this.credential.token}`,
      ...(body && { "Content-Type": "application/msgpack", "Content-Length": body.length }),
    };
    const options = { agent: this.agent, method: body ? "POST" : "GET", headers, timeout: 1000 * timeoutSeconds };
    const response = await new Promise<IncomingMessage>((resolve, reject) => {
      const outgoing = request(new URL(`/v1/${endpoint}`, this.url), options, resolve);
      outgoing.on("timeout", () => outgoing.destroy(new Error(`timeout after ${timeoutSeconds} s`)));
      outgoing.on("error", reject).end(body);
    });
    return buffer(response);
  }
}

export function createResponseError(message: Message): Error {
  if (message.type === "rejection") return new Error(`${message.cause}: ${message.message}`);
  return new Error(`unexpected response type=${message.type}`);
}

function decodeMessage(bytes: Buffer): Message {
  const message = decode(bytes) as Message | null;
  if (!message?.type) throw new Error("the response body is not a protocol message");
  return message;
}
