import { readFile } from "node:fs/promises";
import { FileStorage } from "./file_storage.js";
import { usePlatform } from "./wallet.js";

usePlatform({ source: (url) => readFile(url), storage: (path) => new FileStorage(path) });

export { type ErrorCode, WalletError } from "./errors.js";
export type * from "./types.js";
export { Wallet, inspect } from "./wallet.js";
