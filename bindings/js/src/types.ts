/** Amounts count the currency's minor unit, such as cents. A number must be a safe integer. */
export type Amount = bigint | number;

export interface Options {
  /** The bank's gateways. The first goes into a new wallet's tokens and invoices. */
  urls: readonly string[];
  /** A call gives up about so many seconds after its last progress. The default is 30. */
  patience?: number;
  /** Carries every request in place of the global `fetch`, such as through a proxy. */
  fetch?: typeof fetch;
  /** 64 random hex digits. A wallet that is created or restored with them is encrypted at rest, and opens only with them. */
  storageKey?: string;
}

/** A call did what it was asked to, and that is stored. */
export interface Done<State extends string> {
  status: "done";
  state: State;
  /** The order's amount. If the state is `back` or `taken`, what came back. */
  amount: bigint;
}

export interface Receipts {
  /** The bank's receipts for coins that another wallet has spent, as a file for `tallow wallet verify`. */
  evidence?: string;
}

/** An order is refused for good. */
export interface Refused extends Receipts {
  status: "refused";
  /** A payment that has been settled is `back`, `taken` or `not_paid`. */
  state: "refused" | "back" | "taken" | "not_paid";
  /** What came back. */
  amount?: bigint;
  /** For people, in English. */
  reason: string;
}

/** The outcome is not known yet. */
export interface Unknown {
  status: "unknown";
  /** If it is `pending`, call again with the same id, or settle. If it is `untraced`, only the other party can tell. */
  state: "pending" | "untraced";
  /** For people, in English. */
  reason: string;
}

export type Outcome<Result> = Result | Refused | Unknown;

/** A token is made, and the app must hand it over. */
export type Sent = Done<"sent"> & { token: string };
/** A deposit waits for a transfer to the bank that cites the request. */
export type Requested = Done<"requested"> & { request: string };
/** `collected` means that the bank's receipts show the payee to have the coins, and `taken` that they do not. */
export type Settled = Done<"back" | "collected" | "taken" | "withdrawn"> & Receipts;
/** A payment was called off before it had a token. */
export type NotPaid = Omit<Done<"not_paid">, "amount">;
export type Renewed = Omit<Done<"renewed">, "amount">;

/** Where a wallet's money is, as far as it has heard from the bank. */
export interface Balance {
  /** Can be spent now. */
  available: bigint;
  /** In swaps that the bank has not answered yet. */
  tiedUp: bigint;
  /** In keysets that the bank has frozen for now. */
  frozen: bigint;
  /** In coins that have expired, which the bank's operator can redeem. */
  expired: bigint;
  /** The currency, such as `sat` or `eur`. */
  unit: string;
  /** How many of an amount's digits follow the decimal point when it is shown. */
  decimals: number;
  /** The wallet has been restored from its words or a backup, and these figures may be wrong until `renew` is done. */
  restoring: boolean;
  /** The orders that have not ended. */
  open: OpenOrder[];
}

export interface OpenOrder {
  /** The app's id. An order that was found by a restore has the wallet's own, which `settle` takes too. */
  id: string;
  state: "pending" | "requested" | "sent" | "delivered";
  amount: bigint;
  /** Whether it is a payment or a withdrawal, which can be settled. */
  outgoing: boolean;
}

export type EntryKind =
  | "paid"
  | "received"
  | "sent"
  | "collected"
  | "taken_back"
  | "lapsed"
  | "deposited"
  | "withdrawn"
  | "returned"
  | "failed"
  | "refreshed"
  | "expired"
  | "restored";

/** Something that has happened to the wallet's money. */
export interface Entry {
  /** Counts up from 1. */
  number: number;
  /** Seconds since 1970, by the bank's clock. */
  time?: number;
  kind: EntryKind;
  /** What came in, after the fee, or what the other party gets. */
  amount: bigint;
  /** It is absent if only a lost copy of the wallet knew. */
  fee?: bigint;
  /** The app's id for the order. */
  id?: string;
  /** That of the invoice. It may be a stranger's text. */
  memo?: string;
  /** Another copy of the wallet did it, and this one has only learnt of it. */
  byCopy: boolean;
}

/** What a token or an invoice claims. Nothing in it has been checked against the bank. */
export interface Inspection {
  /** A payment request counts as an invoice. */
  kind: "token" | "invoice";
  /** What the token is worth, or the most that the payee gets. The bank's fees come on top. */
  amount: bigint;
  /** A stranger's text. */
  memo?: string;
}

/** A row's key and its new value. `undefined` deletes the row. */
export type Change = readonly [key: string, value: string | undefined];

/** A map from text to text that holds one wallet. A failure should be a `WalletError` whose code begins with `storage_`. */
export interface WalletStorage {
  /**
   * Runs `work` while no other tab or process does, or fails with `busy` after `patienceMs`. The wallet calls the other
   * methods only from `work`. Unless `mayCreate` is set, storage that does not exist need only look empty.
   */
  exclusive<T>(work: () => Promise<T>, turn: { patienceMs: number; mayCreate: boolean }): Promise<T>;
  /** The value of the row whose key is `revision`. */
  revision(): Promise<string | undefined>;
  /** Every row. */
  rows(): Promise<[key: string, value: string][]>;
  /**
   * Makes all the changes or none, and resolves once they would survive a power cut. It gives `false`, and changes
   * nothing, unless the row `revision` is as `expected`.
   */
  write(expected: string | undefined, changes: Change[]): Promise<boolean>;
}
