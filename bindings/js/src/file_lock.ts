// Turns among processes. Node has no call that locks a file, so this uses SQLite's lock on an empty database, which ends with
// its process. It also ends if that process reads the file, since closing any descriptor ends a POSIX lock.

import { DatabaseSync } from "node:sqlite";
import { busy } from "./errors.js";
import { sleep } from "./host.js";

const SQLITE_BUSY = 5;

export interface Lock {
  close(): void;
}

async function lock(path: string, deadline: number): Promise<Lock> {
  for (;;) {
    const database = new DatabaseSync(path);
    try {
      database.exec("PRAGMA journal_mode = OFF; BEGIN EXCLUSIVE");
      return database;
    } catch (error) {
      database.close();
      if ((((error as { errcode?: number }).errcode ?? 0) & 255) !== SQLITE_BUSY) throw error;
    }
    if (performance.now() >= deadline) throw busy();
    await sleep(5 + 20 * Math.random());
  }
}

/**
 * Waits for a turn at a file. Whoever is next holds a second lock meanwhile. Without that, a busy process would begin each of its
 * turns before a waiting one had seen the last end.
 */
export async function takeTurn(file: string, patienceMs: number): Promise<Lock> {
  const deadline = performance.now() + patienceMs;
  const next = await lock(`${file}.next.lock`, deadline);
  try {
    return await lock(`${file}.lock`, deadline);
  } finally {
    next.close();
  }
}
