import { IndexedDbStorage } from "./indexeddb.js";
import { usePlatform } from "./wallet.js";

usePlatform({ source: (url) => url, storage: (name) => new IndexedDbStorage(name) });

export { type ErrorCode, WalletError } from "./errors.js";
export type * from "./types.js";
export { Wallet, inspect } from "./wallet.js";
