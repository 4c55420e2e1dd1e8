// What the WebAssembly module calls: storage, HTTP and a timer.

import { messageOf, storageError } from "./errors.js";
import type { Change, WalletStorage } from "./types.js";

/** As much as the native client reads. A payee could send more than the module's memory holds, and that would end the app. */
const REPLY_BYTES_MAX = 10 << 20;

export function sleep(ms: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, ms));
}

async function stored<T>(work: () => Promise<T>): Promise<T> {
  try {
    return await work();
  } catch (error) {
    throw storageError(error);
  }
}

async function bodyOf(response: Response): Promise<Uint8Array> {
  let length = 0;
  const count = (part: Uint8Array) => {
    if ((length += part.length) > REPLY_BYTES_MAX) throw new Error("the reply is too large");
    return part;
  };
  // An app's own `fetch` may give no stream.
  if (!(response.body instanceof ReadableStream)) return count(new Uint8Array(await response.arrayBuffer()));
  const limited = new TransformStream<Uint8Array>({
    transform(part, next) {
      next.enqueue(count(part));
    },
  });
  return new Uint8Array(await new Response(response.body.pipeThrough(limited)).arrayBuffer());
}

export function hostOf(storage: WalletStorage, carry: typeof fetch | undefined): object {
  return {
    revision: () => stored(() => storage.revision()),
    rows: () => stored(() => storage.rows()),
    write: (expected: string | undefined, changes: Change[]) => stored(() => storage.write(expected, changes)),
    sleep,
    async fetch(url: string, body: Uint8Array<ArrayBuffer> | undefined, limitMs: number) {
      // No POST is cached, and `no-store` would cost each one a preflight request.
      const request: RequestInit = body
        ? { method: "POST", body, headers: { "content-type": "application/json" } }
        : { cache: "no-store" };
      try {
        const response = await (carry ?? fetch)(url, {
          ...request,
          credentials: "omit",
          redirect: "manual",
          referrerPolicy: "no-referrer",
          signal: AbortSignal.timeout(Math.ceil(limitMs)),
        });
        const retryAfter = response.headers.get("retry-after");
        return { status: response.status, body: await bodyOf(response), retryAfter };
      } catch (error) {
        throw new Error(messageOf(error), { cause: error });
      }
    },
  };
}
