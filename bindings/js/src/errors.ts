const CODES = [
  "invalid_argument",
  "invalid_token",
  "invalid_invoice",
  "invalid_words",
  "invalid_key",
  "insufficient_funds",
  "id_conflict",
  "no_such_payment",
  "no_wallet",
  "wallet_exists",
  "busy",
  "unreachable",
  "storage_full",
  "storage_denied",
  "storage_lost",
  "storage_damaged",
  "storage_failed",
] as const;

export type ErrorCode = (typeof CODES)[number];

/**
 * Why a call failed. It has moved no money, unless the code begins with `storage_`. The call may then have got some way,
 * so repeat it with the same id once the storage is mended.
 */
export class WalletError extends Error {
  override readonly name = "WalletError";
  readonly code: ErrorCode;

  constructor(code: ErrorCode, message: string) {
    super(message);
    this.code = code;
  }
}

/** The module throws plain objects. Anything else that it throws is a bug, and stays as it is. */
export function typed(thrown: unknown): unknown {
  const { code, message } = (thrown ?? {}) as { code?: ErrorCode; message?: string };
  return code && CODES.includes(code) ? new WalletError(code, message ?? code) : thrown;
}

export function messageOf(error: unknown): string {
  if (!(error instanceof Error)) return String(error);
  return (error.message || error.name) + (error.cause instanceof Error ? `: ${error.cause.message}` : "");
}

/** What a storage has thrown, as an error of the wallet's. */
export function storageError(error: unknown): WalletError {
  return error instanceof WalletError ? error : storageTrouble("storage_failed", error);
}

const TROUBLES = {
  storage_full: "is full. Make room, and repeat the call",
  storage_denied: "may not be used here",
  storage_lost: "has been cleared. Restore the wallet from its words",
  storage_damaged: "is damaged. Restore the wallet from its words, under another name",
  storage_failed: "has failed",
};

export function storageTrouble(code: keyof typeof TROUBLES, cause: unknown): WalletError {
  return new WalletError(code, `the wallet's storage ${TROUBLES[code]} (${messageOf(cause)})`);
}

export function busy(): WalletError {
  return new WalletError("busy", "another tab or process is using the wallet");
}
