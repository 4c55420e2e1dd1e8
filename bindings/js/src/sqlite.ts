// A wallet in one SQLite file, which is never changed in place. Each write changes a copy, and renames that over the file.
//
// So the file is whole at every moment, and can be backed up or replaced. SQLite's own journal would make it two files after
// a crash: a copy of the one would be torn, and the other would be played into any backup that was put back.

import { randomUUID } from "node:crypto";
import { constants, existsSync, lstatSync, readdirSync, realpathSync, renameSync, rmSync, statSync } from "node:fs";
import { chown, copyFile, mkdir, open, rm, writeFile } from "node:fs/promises";
import { basename, dirname, join, resolve } from "node:path";
import { DatabaseSync } from "node:sqlite";
import { wrong } from "./checks.js";
import { WalletError, busy, storageTrouble } from "./errors.js";
import { takeTurn } from "./file_lock.js";
import type { Change, WalletStorage } from "./types.js";

// SQLite's result codes. An extended code has its primary one in the low byte. A missing table or column gives ERROR.
const [ERROR, PERM, BUSY, READONLY, CORRUPT, FULL, CANTOPEN, NOTADB] = [1, 3, 5, 8, 11, 13, 14, 26];

function classify(error: unknown): WalletError {
  if (error instanceof WalletError) return error;
  const { errcode = 0, code = "" } = error as { errcode?: number; code?: string };
  const is = (...codes: (number | string)[]) => codes.includes(errcode & 255) || codes.includes(code);
  if (is(BUSY)) return busy();
  if (is(FULL, "ENOSPC", "EDQUOT")) return storageTrouble("storage_full", error);
  if (is(PERM, READONLY, CANTOPEN, "EACCES", "EPERM", "EROFS")) return storageTrouble("storage_denied", error);
  return storageTrouble(is(ERROR, CORRUPT, NOTADB) ? "storage_damaged" : "storage_failed", error);
}

export class SqliteStorage implements WalletStorage {
  readonly #path: string;
  /** Where that path leads, during a turn. A turn that may not create the wallet, and finds no file, has none. */
  #file: string | undefined;

  constructor(path: string) {
    this.#path = resolve(path);
  }

  async exclusive<T>(work: () => Promise<T>, turn: { patienceMs: number; mayCreate: boolean }): Promise<T> {
    if (!turn.mayCreate && !existsSync(this.#path)) return work();
    const lock = await this.#begin(turn.patienceMs).catch((error: unknown) => Promise.reject(classify(error)));
    try {
      return await work();
    } finally {
      this.#file = undefined;
      lock.close();
    }
  }

  async #begin(patienceMs: number) {
    const path = this.#path;
    const isNew = !lstatSync(path, { throwIfNoEntry: false });
    if (!isNew && statSync(path).isDirectory()) wrong(`${path} is a folder, and in Node a wallet is one file`);
    const file = isNew ? join(realpathSync(dirname(path)), basename(path)) : realpathSync(path);
    const lock = await takeTurn(file, patienceMs);
    this.#file = file;
    return lock;
  }

  async #withFile<T>(ifMissing: T, work: (file: string) => T | Promise<T>): Promise<T> {
    try {
      return this.#file === undefined ? ifMissing : await work(this.#file);
    } catch (error) {
      throw classify(error);
    }
  }

  revision(): Promise<string | undefined> {
    return this.#withFile(undefined, revisionOf);
  }

  rows(): Promise<[string, string][]> {
    return this.#withFile([], async (file) => {
      // A killed process may have left a rename that a power cut could still undo.
      await syncNames(file);
      return read(file, allRows) ?? [];
    });
  }

  write(expected: string | undefined, changes: Change[]): Promise<boolean> {
    return this.#withFile(false, async (file) => {
      if (revisionOf(file) !== expected) return false;
      // This folder is deleted whole, so it must not have a name that an app might use.
      const drafts = `${file}.tallow-drafts`;
      const draft = join(drafts, randomUUID());
      try {
        await mkdir(drafts, { recursive: true });
        await copy(file, draft);
        if (!change(draft, expected, changes)) return false;
        await sync(draft, "r+");
        if (!publish(draft, file, expected)) return false;
        await syncNames(file);
        return true;
      } finally {
        // Whatever this leaves, the next write removes.
        await rm(drafts, { recursive: true, force: true }).catch(() => undefined);
      }
    });
  }
}

function using<T>(file: string, work: (database: DatabaseSync) => T): T {
  const database = new DatabaseSync(file);
  try {
    return work(database);
  } finally {
    database.close();
  }
}

const isEmpty = (database: DatabaseSync) => database.prepare("PRAGMA page_count").get()?.page_count === 0;

/** Gives nothing for a file that is missing or empty. SQLite first plays any journal that a crash of release 0.7.0 has left. */
function read<T>(file: string, query: (database: DatabaseSync) => T): T | undefined {
  return existsSync(file) ? using(file, (database) => (isEmpty(database) ? undefined : query(database))) : undefined;
}

function revisionIn(database: DatabaseSync): string | undefined {
  return database.prepare("SELECT value FROM tallow_wallet WHERE key = 'revision'").get()?.value as string | undefined;
}

function revisionOf(file: string): string | undefined {
  return read(file, revisionIn);
}

function allRows(database: DatabaseSync): [string, string][] {
  // The wallet checks the rows that it is given. But damage can hide all of them, or lie in the index by which they are changed.
  const verdict = database.prepare("PRAGMA integrity_check(1)").get()?.integrity_check;
  if (verdict !== "ok") throw storageTrouble("storage_damaged", verdict);
  const rows = database.prepare("SELECT key, value FROM tallow_wallet").all();
  return rows.map(({ key, value }) => [key, value] as [string, string]);
}

/** The copy has the file's permissions and, where this process may give them, its owner and group. */
async function copy(file: string, draft: string): Promise<void> {
  const owner = statSync(file, { throwIfNoEntry: false });
  // A new wallet is private, since it holds the seed.
  if (!owner) return writeFile(draft, "", { mode: 0o600 });
  await copyFile(file, draft, constants.COPYFILE_FICLONE);
  await chown(draft, process.getuid?.() === 0 ? owner.uid : -1, owner.gid).catch(() => undefined);
}

/** Returns whether the draft had the expected revision. */
function change(draft: string, expected: string | undefined, changes: Change[]): boolean {
  return using(draft, (database) => {
    database.exec(`
      PRAGMA journal_mode = MEMORY;
      PRAGMA synchronous = OFF;
      BEGIN;
      CREATE TABLE IF NOT EXISTS tallow_wallet (key TEXT PRIMARY KEY, value TEXT NOT NULL) STRICT`);
    if (revisionIn(database) !== expected) return false;
    const put = database.prepare("INSERT OR REPLACE INTO tallow_wallet VALUES (?, ?)");
    const remove = database.prepare("DELETE FROM tallow_wallet WHERE key = ?");
    for (const [key, value] of changes) {
      if (value === undefined) remove.run(key);
      else put.run(key, value);
    }
    database.exec("COMMIT");
    return true;
  });
}

/**
 * Renames the draft over the file, if that still has the expected revision.
 *
 * An app that copies the wallet's folder ends its own lock, so two processes may be writing. Each deletes the other's draft
 * before it reads the revision. So the later of them either stops the other's rename, or sees it.
 */
function publish(draft: string, file: string, expected: string | undefined): boolean {
  const rivals = readdirSync(dirname(draft)).filter((name) => name !== basename(draft));
  for (const name of rivals) rmSync(join(dirname(draft), name), { force: true });
  if (revisionOf(file) !== expected) return false;
  // A journal of release 0.7.0 that is still there belongs to a file that has been deleted.
  rmSync(`${file}-journal`, { force: true });
  renameSync(draft, file);
  return true;
}

async function sync(path: string, flags: string): Promise<void> {
  const handle = await open(path, flags);
  await handle.sync().finally(() => handle.close());
}

async function syncNames(file: string): Promise<void> {
  await sync(dirname(file), "r").catch((error: unknown) => {
    // Windows and some shared file systems cannot sync a folder. SQLite does without that too.
    if (!["EINVAL", "ENOTSUP", "EPERM", "EISDIR"].includes((error as { code?: string }).code ?? "")) throw error;
  });
}
