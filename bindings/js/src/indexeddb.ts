// A wallet in IndexedDB. Tabs take turns by a Web Lock, which the browser releases if a tab is closed or reloaded.

import { WalletError, busy, storageTrouble } from "./errors.js";
import type { Change, WalletStorage } from "./types.js";

const ROWS = "rows";

function classify(error: unknown): WalletError {
  if (error instanceof WalletError) return error;
  const name = error instanceof DOMException ? error.name : "";
  if (name === "QuotaExceededError") return storageTrouble("storage_full", error);
  if (name === "NotReadableError" || name === "VersionError") return storageTrouble("storage_damaged", error);
  return storageTrouble(name === "SecurityError" ? "storage_denied" : "storage_failed", error);
}

export class IndexedDbStorage implements WalletStorage {
  readonly #name: string;
  /** It is open only during a turn, so that no connection outlives a browser's clean-up. */
  #database: IDBDatabase | undefined;

  constructor(name: string) {
    this.#name = `tallow-wallet:${name}`;
  }

  async exclusive<T>(work: () => Promise<T>, turn: { patienceMs: number; mayCreate: boolean }): Promise<T> {
    const { locks, storage } = navigator as Partial<Navigator>;
    if (!locks) throw storageTrouble("storage_denied", "Web Locks need a page from https:// or localhost");
    // This asks the browser not to evict the wallet. It may ask the user, so nothing waits for it.
    if (turn.mayCreate && storage && "persist" in storage) storage.persist().catch(() => undefined);
    // Even a free lock takes a moment to be granted.
    const signal = AbortSignal.timeout(Math.max(turn.patienceMs, 1000));
    try {
      return await locks.request(this.#name, { signal }, async () => {
        try {
          return await work();
        } finally {
          this.#disconnect();
        }
      });
    } catch (error) {
      throw signal.aborted && error === signal.reason ? busy() : classify(error);
    }
  }

  #connect(): Promise<IDBDatabase> {
    return new Promise((resolve, reject) => {
      const opening = indexedDB.open(this.#name, 1);
      opening.onupgradeneeded = () => opening.result.createObjectStore(ROWS);
      opening.onerror = () => {
        reject(classify(opening.error));
      };
      opening.onsuccess = () => {
        // A page is deleting the database, or the browser has closed the connection, as it may for a page in the background.
        // The next transaction connects again, and the revision shows whether the rows are still there.
        opening.result.onclose = opening.result.onversionchange = () => {
          this.#disconnect();
        };
        resolve(opening.result);
      };
    });
  }

  #disconnect(): void {
    this.#database?.close();
    this.#database = undefined;
  }

  /** `begin` makes the requests. What it returns reads their results, once the transaction is on the disk. */
  async #transact<T>(mode: IDBTransactionMode, begin: (rows: IDBObjectStore) => () => T): Promise<T> {
    try {
      this.#database ??= await this.#connect();
      const transaction = this.#database.transaction(ROWS, mode, { durability: "strict" });
      const result = begin(transaction.objectStore(ROWS));
      await new Promise((resolve, reject) => {
        transaction.oncomplete = resolve;
        transaction.onabort = () => {
          reject(transaction.error ?? new Error("a transaction was aborted"));
        };
      });
      return result();
    } catch (error) {
      throw classify(error);
    }
  }

  revision(): Promise<string | undefined> {
    return this.#transact("readonly", (rows) => {
      const found = rows.get("revision") as IDBRequest<string | undefined>;
      return () => found.result;
    });
  }

  rows(): Promise<[string, string][]> {
    return this.#transact("readonly", (rows) => {
      const [keys, values] = [rows.getAllKeys(), rows.getAll()];
      return () => keys.result.map((key, place) => [key, values.result[place]] as [string, string]);
    });
  }

  write(expected: string | undefined, changes: Change[]): Promise<boolean> {
    return this.#transact("readwrite", (rows) => {
      const found = rows.get("revision");
      found.onsuccess = () => {
        for (const [key, value] of found.result === expected ? changes : []) {
          if (value === undefined) rows.delete(key);
          else rows.put(value, key);
        }
      };
      return () => found.result === expected;
    });
  }
}
