import { readFile } from "node:fs/promises";
import { SqliteStorage } from "./sqlite.js";
import { usePlatform } from "./wallet.js";

usePlatform({ source: (url) => readFile(url), storage: (path) => new SqliteStorage(path) });

export { type ErrorCode, WalletError } from "./errors.js";
export type * from "./types.js";
export { Wallet, inspect } from "./wallet.js";
