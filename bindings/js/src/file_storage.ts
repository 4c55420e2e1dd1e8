// A wallet in one file, to which each write appends. A copy that is made at any moment is a whole wallet, and so is what a crash leaves.
//
// Once the appended records outweigh the rest, a write replaces the file by one that has just the rows. It first seals the old
// file, or a process without the lock could still append to that, and its write would be lost.

import { closeSync, constants, existsSync, fstatSync, lstatSync, openSync, realpathSync, statSync, writeSync } from "node:fs";
import { open } from "node:fs/promises";
import { basename, dirname, join, resolve } from "node:path";
import { wrong } from "./checks.js";
import { WalletError, busy, storageTrouble } from "./errors.js";
import { takeTurn } from "./file_lock.js";
import * as log from "./log.js";
import { isMountPoint, replaceFile, syncIfPossible } from "./replace_file.js";
import { revisionOfSqlite, rowsOfSqlite } from "./sqlite.js";
import type { Change, WalletStorage } from "./types.js";

/** A small file may grow by so much before it is rewritten, which costs two more syncs. */
const GROWTH_BYTES_MIN = 256 << 10;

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

export class FileStorage implements WalletStorage {
  readonly #path: string;
  /** Where that path leads, during a turn. A turn that may not create the wallet, and finds no file, has none. */
  #file: string | undefined;
  /** As this object last read it. */
  #head: log.Head | undefined;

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
    return this.#withFile(undefined, (file) => this.#revisionOf(file));
  }

  #revisionOf(file: string): string | undefined {
    return read(file, (opened) => (this.#head = log.readHead(opened, this.#head)).revision, revisionOfSqlite);
  }

  rows(): Promise<[string, string][]> {
    return this.#withFile([], async (file) => {
      const rows = this.#rowsOf(file);
      // A killed process may have left a record or a rename that a power cut could still undo.
      if (rows.size > 0) await Promise.all([file, dirname(file)].map(syncIfPossible));
      return [...rows];
    });
  }

  #rowsOf(file: string): Map<string, string> {
    const ofLog = (opened: number) => {
      const { head, rows } = log.readAll(opened);
      this.#head = head;
      return rows;
    };
    return read(file, ofLog, rowsOfSqlite) ?? new Map<string, string>();
  }

  write(expected: string | undefined, changes: Change[]): Promise<boolean> {
    return this.#withFile(false, async (file) => {
      const outcome = existsSync(file) ? await this.#append(file, expected, changes) : "rewrite";
      if (outcome !== "rewrite") return outcome === "done";
      const rows = this.#rowsOf(file);
      if (rows.get(log.REVISION) !== expected) return false;
      log.apply(changes, rows);
      return replaceFile(file, log.base(rows), () => this.#revisionOf(file) === expected);
    });
  }

  /** Gives `rewrite` if the file is sealed, or has an earlier format. */
  async #append(file: string, expected: string | undefined, changes: Change[]): Promise<"done" | "lost" | "rewrite"> {
    const handle = await open(file, constants.O_RDWR | constants.O_APPEND);
    try {
      if (!log.isLog(handle.fd)) return "rewrite";
      const before = (this.#head = log.readHead(handle.fd, this.#head));
      if (before.revision !== expected) return "lost";
      if (before.isSealed) return "rewrite";
      const isLong = fstatSync(handle.fd).size > 2 * before.baseBytes + GROWTH_BYTES_MIN;
      // A file that is sealed and cannot be replaced would never take another write.
      const record = log.record(expected, isLong && !isMountPoint(file) ? [] : changes);
      // A second call could let another process's record into the middle of this one.
      if (writeSync(handle.fd, record) < record.length) throw storageTrouble("storage_full", "a write was cut short");
      // Only the file tells whether another process has appended first.
      const after = (this.#head = log.readHead(handle.fd, before));
      if (after.isSealed && after.revision === expected) return "rewrite";
      if (after.revision !== changes.findLast(([key]) => key === log.REVISION)?.[1]) return "lost";
      await handle.datasync();
      return "done";
    } finally {
      await handle.close();
    }
  }
}

/** Gives nothing for a file that is missing. */
function read<T>(file: string, ofLog: (opened: number) => T, ofSqlite: (file: string) => T): T | undefined {
  if (!existsSync(file)) return undefined;
  const opened = openSync(file, "r");
  try {
    if (log.isLog(opened)) return ofLog(opened);
  } finally {
    closeSync(opened);
  }
  return ofSqlite(file);
}
