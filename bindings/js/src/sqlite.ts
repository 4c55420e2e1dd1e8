// A wallet in one SQLite file. Processes take turns by SQLite's lock on the empty file PATH.lock, which ends with its process.
// A lock on the wallet's own file would end whenever the app copied that, since closing any descriptor ends a POSIX lock.

import { existsSync, realpathSync, rmSync, statSync, writeFileSync } from "node:fs";
import { resolve } from "node:path";
import { DatabaseSync } from "node:sqlite";
import { wrong } from "./checks.js";
import { WalletError, busy, storageTrouble } from "./errors.js";
import { sleep } from "./host.js";
import type { Change, WalletStorage } from "./types.js";

// SQLite's result codes. An extended code has its primary one in the low byte.
const [PERM, BUSY, READONLY, CORRUPT, FULL, CANTOPEN, NOTADB, READONLY_DBMOVED] = [3, 5, 8, 11, 13, 14, 26, 1032];

function classify(error: unknown): WalletError {
  if (error instanceof WalletError) return error;
  const { errcode = 0, code = "" } = error as { errcode?: number; code?: string };
  const is = (...codes: (number | string)[]) => codes.includes(errcode & 255) || codes.includes(code);
  if (is(BUSY)) return busy();
  if (errcode === READONLY_DBMOVED) return storageTrouble("storage_lost", error);
  if (is(FULL, "ENOSPC", "EDQUOT")) return storageTrouble("storage_full", error);
  if (is(PERM, READONLY, CANTOPEN, "EACCES", "EPERM", "EROFS")) return storageTrouble("storage_denied", error);
  return storageTrouble(is(CORRUPT, NOTADB) ? "storage_damaged" : "storage_failed", error);
}

export class SqliteStorage implements WalletStorage {
  readonly #path: string;
  /** It is open, and locked, only during a turn. */
  #database: DatabaseSync | undefined;
  #turn: DatabaseSync | undefined;

  constructor(path: string) {
    this.#path = resolve(path);
  }

  async exclusive<T>(work: () => Promise<T>, turn: { patienceMs: number; mayCreate: boolean }): Promise<T> {
    const [deadline, isNew] = [performance.now() + turn.patienceMs, !existsSync(this.#path)];
    while (turn.mayCreate || existsSync(this.#path)) {
      try {
        this.#lock();
        break;
      } catch (thrown) {
        this.#unlock();
        const error = classify(thrown);
        if (error.code !== "busy" || performance.now() >= deadline) throw error;
        await sleep(5 + 20 * Math.random());
      }
    }
    try {
      return await work();
    } finally {
      // A wallet that could not be made leaves no file.
      const isEmpty = isNew && this.#database && (await this.revision().catch(() => "unknown")) === undefined;
      if (isEmpty) rmSync(this.#path, { force: true });
      this.#unlock();
    }
  }

  #lock(): void {
    try {
      // It holds the seed.
      writeFileSync(this.#path, "", { flag: "wx", mode: 0o600 });
    } catch (error) {
      if (!existsSync(this.#path)) throw error;
    }
    if (statSync(this.#path).isDirectory()) wrong(`${this.#path} is a folder, and in Node a wallet is one file`);
    this.#turn = new DatabaseSync(`${realpathSync(this.#path)}.lock`);
    this.#turn.exec("PRAGMA journal_mode = OFF; BEGIN EXCLUSIVE");
    this.#database = new DatabaseSync(this.#path);
    this.#database.exec(`
      PRAGMA synchronous = EXTRA;
      BEGIN EXCLUSIVE;
      PRAGMA locking_mode = EXCLUSIVE;
      CREATE TABLE IF NOT EXISTS tallow_wallet (key TEXT PRIMARY KEY, value TEXT NOT NULL) STRICT;
      COMMIT`);
  }

  /** This also rolls back a write that has failed, after which the wallet ends its turn. */
  #unlock(): void {
    this.#database?.close();
    this.#turn?.close();
    this.#database = this.#turn = undefined;
  }

  #query<T>(ifMissing: T, query: (database: DatabaseSync) => T): Promise<T> {
    try {
      return Promise.resolve(this.#database ? query(this.#database) : ifMissing);
    } catch (error) {
      return Promise.reject(classify(error));
    }
  }

  revision(): Promise<string | undefined> {
    return this.#query(undefined, revisionOf);
  }

  rows(): Promise<[string, string][]> {
    return this.#query([], (database) => {
      const rows = database.prepare("SELECT key, value FROM tallow_wallet").all();
      return rows.map(({ key, value }) => [key, value] as [string, string]);
    });
  }

  write(expected: string | undefined, changes: Change[]): Promise<boolean> {
    return this.#query(false, (database) => {
      // A write to a file that has been deleted would succeed, and be lost.
      if (!existsSync(this.#path)) throw storageTrouble("storage_lost", "its file was deleted during a call");
      if (revisionOf(database) !== expected) return false;
      const put = database.prepare("INSERT OR REPLACE INTO tallow_wallet VALUES (?, ?)");
      const remove = database.prepare("DELETE FROM tallow_wallet WHERE key = ?");
      database.exec("BEGIN");
      for (const [key, value] of changes) {
        if (value === undefined) remove.run(key);
        else put.run(key, value);
      }
      database.exec("COMMIT");
      return true;
    });
  }
}

function revisionOf(database: DatabaseSync): string | undefined {
  return database.prepare("SELECT value FROM tallow_wallet WHERE key = 'revision'").get()?.value as string | undefined;
}
