// Reads the SQLite file in which release 0.7.0 kept a wallet. The wallet's next write replaces that file.

import { DatabaseSync } from "node:sqlite";
import { storageTrouble } from "./errors.js";

/** Gives nothing for an empty database. SQLite first plays any journal that a crash has left. */
function read<T>(file: string, query: (database: DatabaseSync) => T): T | undefined {
  const database = new DatabaseSync(file);
  try {
    return database.prepare("PRAGMA page_count").get()?.page_count === 0 ? undefined : query(database);
  } finally {
    database.close();
  }
}

export function revisionOfSqlite(file: string): string | undefined {
  const query = "SELECT value FROM tallow_wallet WHERE key = 'revision'";
  return read(file, (database) => database.prepare(query).get()?.value as string | undefined);
}

export function rowsOfSqlite(file: string): Map<string, string> {
  const rows = read(file, (database) => {
    // The wallet checks the rows that it is given, but damage can hide all of them.
    const verdict = database.prepare("PRAGMA integrity_check(1)").get()?.integrity_check;
    if (verdict !== "ok") throw storageTrouble("storage_damaged", verdict);
    return database.prepare("SELECT key, value FROM tallow_wallet").all();
  });
  return new Map(rows?.map(({ key, value }) => [key, value] as [string, string]));
}
