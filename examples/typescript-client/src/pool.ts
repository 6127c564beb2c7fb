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

interface Grant {
  seed: number;
  ticket: Uint8Array;
  upload_url?: string | null;
  ack_timeout_seconds?: number;
  encodings?: string[];
  note_secret?: Uint8Array;
}

export type PoolAck = Ack & { payload_hash: Uint8Array; noteKeys?: bigint[] };

interface HistoryPage {
  acks: PoolAck[];
  next_cursor?: number | null;
  chain_hash?: Uint8Array | null;
  note_keys?: Uint8Array[] | null;
  note_secret: Uint8Array;
}

export type Message =
  | ({ type: "job" } & Job)
  | ({ type: "ack" } & PoolAck)
  | ({ type: "grant" } & Grant)
  | ({ type: "history" } & HistoryPage)
  | { type: "refusal"; cause: string; retry_after_seconds: number }
  | { type: "rejection"; cause: string; message: string };

export class Pool {
  private readonly agent: Agent;
  private urls: string[] = [];
  private url: string;
  private ackTimeoutSeconds = 0; // Of the latest grant.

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

  switchServer(url: string): void {
    if (url !== this.url) this.agent.destroy();
    this.addUrls([url]);
    this.url = url;
  }

  /** Returns the response. A refusal other than `finished` is returned after its retry-after has passed. */
  async sendMessage(endpoint: string, body?: object): Promise<Message> {
    const message = await this.fetchWithFailover(endpoint, decodeMessage, body && encode(body));
    if (message.type === "grant") this.ackTimeoutSeconds = message.ack_timeout_seconds ?? 0;
    if (message.type === "refusal" && message.cause !== "finished") await this.waitAfterRefusal(endpoint, message);
    return message;
  }

  async downloadFile(name: string, isValid: (bytes: Buffer) => boolean): Promise<Buffer> {
    for (;;) {
      const response = await this.fetchWithFailover(`bundle/${name}`, (bytes, status) => {
        if (status !== 200) return decodeMessage(bytes);
        if (!isValid(bytes)) throw new Error("the file's SHA-256 differs from the job's");
        return bytes;
      });
      if (Buffer.isBuffer(response)) return response;
      if (response.type !== "refusal") throw createResponseError(response);
      await this.waitAfterRefusal(`bundle/${name}`, response);
    }
  }

  /** Selects the next server. With a single URL, a load balancer selects it for the new connection. */
  private failOver(): void {
    this.agent.destroy();
    this.switchServer(this.urls[(this.urls.indexOf(this.url) + 1) % this.urls.length]);
  }

  private async waitAfterRefusal(endpoint: string, refusal: Message & { type: "refusal" }): Promise<void> {
    console.error(`${endpoint} refused: ${refusal.cause}`);
    const isRead = endpoint !== "begin" && endpoint !== "submit";
    if (refusal.cause === "unavailable" || (refusal.cause === "overloaded" && isRead)) this.failOver();
    await sleep(1000 * refusal.retry_after_seconds * (1 + Math.random() / 2));
  }

  /** Retries on the next server after a timeout, a connection error, or an exception from `parseBody`. */
  private async fetchWithFailover<T>(
    endpoint: string,
    parseBody: (bytes: Buffer, status?: number) => T,
    body?: Uint8Array,
  ): Promise<T> {
    const firstTimeoutSeconds = Math.max(20, endpoint === "submit" ? this.ackTimeoutSeconds : 0);
    for (let attempt = 1; ; attempt++) {
      try {
        const timeoutSeconds = Math.min(firstTimeoutSeconds * 2 ** (attempt - 1), firstTimeoutSeconds + 600);
        const response = await this.sendRequest(endpoint, body, timeoutSeconds);
        return parseBody(await buffer(response), response.statusCode);
      } catch (error) {
        const description = `${endpoint} failed on ${this.url} (attempt ${attempt}): ${(error as Error).message}`;
        if (attempt === MAX_ATTEMPT_COUNT) throw new Error(description);
        console.error(description);
        this.failOver();
        await sleep(Math.random() * Math.min(100 * 2 ** attempt, 10_000));
      }
    }
  }

  private sendRequest(endpoint: string, body: Uint8Array | undefined, timeoutSeconds: number) {
    const headers = {
      Authorization: `Bearer ${this.credential.token}`,
      ...(body && { "Content-Type": "application/msgpack", "Content-Length": body.length }),
    };
    const options = { agent: this.agent, method: body ? "POST" : "GET", headers, timeout: 1000 * timeoutSeconds };
    return new Promise<IncomingMessage>((resolve, reject) => {
      const outgoing = request(new URL(`/v1/${endpoint}`, this.url), options, resolve);
      outgoing.on("timeout", () => outgoing.destroy(new Error(`timeout after ${timeoutSeconds} s`)));
      outgoing.on("error", reject).end(body);
    });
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
