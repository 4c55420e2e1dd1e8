import { fields, optional, text, whole, wrong } from "./checks.js";
import { WalletError, storageError, typed } from "./errors.js";
import * as module from "./generated/tallow_wasm.js";
import { hostOf } from "./host.js";
import type * as T from "./types.js";

/** What differs between a browser and Node. */
export interface Platform {
  /** Gives the module's bytes, or where to fetch them. */
  source(url: URL): Promise<BufferSource> | URL;
  storage(name: string): T.WalletStorage;
}

const DAY_SECONDS = 86_400;
let platform: Platform;
let loading: Promise<unknown> | undefined;

export function usePlatform(chosen: Platform): void {
  platform = chosen;
}

function load(): Promise<unknown> {
  const source = () => platform.source(new URL("./generated/tallow_wasm_bg.wasm", import.meta.url));
  loading ??= module.default({ module_or_path: source() }).catch((error: unknown) => {
    loading = undefined;
    throw new WalletError("unreachable", `the wallet's WebAssembly module cannot be loaded (${String(error)})`);
  });
  return loading;
}

/** Runs one call of the module, while no other tab or process uses the storage. */
async function inTurn<R>(storage: T.WalletStorage, patienceMs: number, mayCreate: boolean, call: () => Promise<R>) {
  const [result] = await (async () => storage.exclusive(() => Promise.allSettled([call()]), { patienceMs, mayCreate }))()
    .catch((error: unknown) => Promise.reject(storageError(error)));
  if (result.status === "rejected") throw typed(result.reason);
  return result.value;
}

/** What a token, an invoice or a payment request says, for the user to see before the app acts on it. */
export async function inspect(tokenOrInvoice: string): Promise<T.Inspection> {
  await load();
  try {
    return module.inspect(text(tokenOrInvoice, "the text")) as T.Inspection;
  } catch (error) {
    throw typed(error);
  }
}

/**
 * One wallet. Its calls take turns with each other, and with those of other tabs and processes.
 *
 * Each call that moves money takes an id of the app's choice, of up to 200 bytes. The same id and terms never move money twice,
 * even after a reload or a restore, so save the id before the call. Every failure is a `WalletError`.
 */
export class Wallet {
  #core: module.Core | undefined;
  #queue: Promise<unknown> = Promise.resolve();
  /** Those that are under way have yet to queue their later steps. */
  #renewals: Promise<void> = Promise.resolve();
  readonly #storage: T.WalletStorage;
  readonly #patienceMs: number;

  private constructor(core: module.Core, storage: T.WalletStorage, patienceMs: number) {
    this.#core = core;
    this.#storage = storage;
    this.#patienceMs = patienceMs;
    // Frameworks such as Vue wrap an object in a `Proxy`, through which its private fields cannot be reached.
    for (const name of Object.getOwnPropertyNames(Wallet.prototype).filter((it) => it !== "constructor")) {
      const method = Reflect.get(this, name) as (...terms: unknown[]) => unknown;
      Object.defineProperty(this, name, { value: method.bind(this), writable: true, configurable: true });
    }
  }

  /** Makes a wallet with new words. A string names an IndexedDB database in a browser, and a file in Node. */
  static create(storage: string | T.WalletStorage, options: T.Options): Promise<Wallet> {
    return Wallet.#begin(storage, options, true, (...line) => module.Core.create(...line));
  }

  /**
   * Makes a wallet from its words, and looks for enough of its coins to pay with. `renew` finds the rest.
   * If the storage has that very wallet, this carries on with it.
   */
  static async restore(storage: string | T.WalletStorage, options: T.Options, words: string): Promise<Wallet> {
    const phrase = text(words, "the words");
    return Wallet.#begin(storage, options, true, (...line) => module.Core.restore(...line, phrase));
  }

  /** Opens the wallet that the storage holds, or fails with `no_wallet`. It needs no answer from the bank. */
  static open(storage: string | T.WalletStorage, options: T.Options): Promise<Wallet> {
    return Wallet.#begin(storage, options, false, (...line) => module.Core.open(...line));
  }

  static async #begin(
    place: unknown,
    options: T.Options,
    mayCreate: boolean,
    begin: (host: object, urls: string[], patienceMs: number, storageKey: string | undefined) => Promise<module.Core>,
  ): Promise<Wallet> {
    const { urls, patience = 30, fetch, storageKey } = fields(options, "urls", "patience", "fetch", "storageKey");
    if (!Array.isArray(urls)) wrong("urls must be a list");
    if (typeof patience !== "number" || !(patience >= 0 && patience <= DAY_SECONDS)) {
      wrong("the patience must be a number of seconds, and a day at most");
    }
    if (fetch !== undefined && typeof fetch !== "function") wrong("fetch must be a function");
    const isOwn = typeof place === "object" && place !== null && "exclusive" in place;
    if (place === "") wrong("the storage needs a name");
    const storage = isOwn ? (place as T.WalletStorage) : platform.storage(text(place, "the storage"));
    const [gateways, patienceMs] = [urls.map((url) => text(url, "a URL")), Math.round(1000 * patience)];
    const key = optional(storageKey, (it) => text(it, "the storage key"));
    await load();
    const host = hostOf(storage, options.fetch);
    const core = await inTurn(storage, patienceMs, mayCreate, () => begin(host, gateways, patienceMs, key));
    return new Wallet(core, storage, patienceMs);
  }

  #open(): module.Core {
    return this.#core ?? wrong("the wallet is closed");
  }

  #call<R>(call: (core: module.Core) => Promise<unknown>, core = this.#open()): Promise<R> {
    const result = this.#queue.then(() => inTurn(this.#storage, this.#patienceMs, false, () => call(core)));
    this.#queue = result.catch(() => undefined);
    return result as Promise<R>;
  }

  /** The words that restore the wallet. Whoever has them has the money. */
  async words(): Promise<string> {
    return this.#call((core) => core.words());
  }

  /** Where the money is, by the wallet's own records. */
  async balance(): Promise<T.Balance> {
    return this.#call((core) => core.balance());
  }

  /** The latest entries, newest first. For the next page, give the number of the last one as `before`. */
  async history(page: { limit?: number; before?: number } = {}): Promise<T.Entry[]> {
    const limit = Number(whole(fields(page, "limit", "before").limit ?? 100, "the limit", 32));
    const before = optional(page.before, (it) => whole(it, "before"));
    type Stored = Omit<T.Entry, "number" | "time"> & { number: bigint; time?: bigint };
    const entries = await this.#call<Stored[]>((core) => core.history(limit, before));
    return entries.map((entry) => ({ ...entry, number: Number(entry.number), time: optional(entry.time, Number) }));
  }

  /**
   * Brings the wallet up to date. It finishes open orders and a restore, mints paid deposits, swaps old coins for new ones,
   * learns which tokens were collected, and asks whether it is a backup. Coins expire unless this is done now and then.
   */
  async renew(): Promise<T.Renewed | T.Unknown> {
    const result = this.#renew(this.#open());
    this.#renewals = Promise.allSettled([this.#renewals, result]).then(() => undefined);
    return result;
  }

  async #renew(core: module.Core): Promise<T.Renewed | T.Unknown> {
    // A restore may take minutes on a slow line, so other calls get their turns between its steps.
    while (await this.#call<boolean>(() => core.continue_restore(), core));
    return this.#call(() => core.renew(), core);
  }

  /**
   * Renews the wallet, and gives its expired coins as a token, if it has any. Only the bank's operator can redeem that, and
   * whoever has it can ask. The coins count as expired until `renew` finds them redeemed.
   */
  async expired(): Promise<string | undefined> {
    return this.#call((core) => core.expired());
  }

  /** Asks for a deposit. Once a transfer that cites its request has arrived, the same call or `renew` mints the money. */
  async deposit(id: string, amount: T.Amount): Promise<T.Outcome<T.Requested | T.Done<"received">>> {
    const terms = [text(id, "the id"), whole(amount, "the amount")] as const;
    return this.#call((core) => core.deposit(...terms));
  }

  /**
   * Writes an invoice, whose token is received under the same id. With `lockSeconds`, the coins are locked to this wallet for
   * that long, so that a third party can check who got them.
   */
  async invoice(id: string, amount: T.Amount, extras: { memo?: string; lockSeconds?: number } = {}): Promise<string> {
    const { memo, lockSeconds } = fields(extras, "memo", "lockSeconds");
    const terms = [
      text(id, "the id"),
      whole(amount, "the amount"),
      optional(memo, (it) => text(it, "the memo")),
      optional(lockSeconds, (it) => Number(whole(it, "lockSeconds", 32))),
    ] as const;
    return this.#call((core) => core.invoice(...terms));
  }

  /**
   * Swaps a token's coins for new ones. One id takes one token, and one token counts for one id. Give the `invoice` that the
   * token is to pay, if there is one. Without it, a wallet that was restored since it wrote that takes a token of any value.
   */
  async receive(id: string, token: string, invoice?: string): Promise<T.Outcome<T.Done<"received">>> {
    const terms = [text(id, "the id"), text(token, "the token"), optional(invoice, asInvoice)] as const;
    return this.#call((core) => core.receive(...terms));
  }

  /** Makes a token that anybody can receive. */
  async send(id: string, amount: T.Amount): Promise<T.Outcome<T.Sent>> {
    const terms = [text(id, "the id"), whole(amount, "the amount")] as const;
    return this.#call((core) => core.send(...terms));
  }

  /** Pays an invoice or a payment request (NUT-18). If a request names an address, this posts the token there. */
  async pay(id: string, invoice: string): Promise<T.Outcome<T.Sent | T.Done<"delivered">>> {
    const terms = [text(id, "the id"), asInvoice(invoice)] as const;
    return this.#call((core) => core.pay(...terms));
  }

  /**
   * Ends the doubt about a payment: takes its coins back, or learns who has them. This cannot be undone.
   * A wallet that was restored since the payment also needs the `invoice` that it paid.
   */
  async settle(id: string, invoice?: string): Promise<T.Outcome<T.Settled | T.NotPaid>> {
    const terms = [text(id, "the id"), optional(invoice, asInvoice)] as const;
    return this.#call((core) => core.settle(...terms));
  }

  /** Has the bank pay money out to a destination, such as an account number. */
  async withdraw(id: string, amount: T.Amount, destination: string): Promise<T.Outcome<T.Done<"withdrawn">>> {
    const terms = [text(id, "the id"), whole(amount, "the amount"), text(destination, "the destination")] as const;
    return this.#call((core) => core.withdraw(...terms));
  }

  /** Frees the wallet's memory, once the calls that have been made have ended. Nothing is lost without it. */
  async close(): Promise<void> {
    const core = this.#core;
    this.#core = undefined;
    await this.#renewals;
    await this.#queue;
    core?.free();
  }
}

function asInvoice(value: unknown): string {
  return text(value, "the invoice");
}
