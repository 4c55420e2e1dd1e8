// Draws locks from a seed: sound terms, written in any of the ways that a payer might choose.

import { createHash } from "node:crypto";
import { getPubKeyFromPrivKey } from "@cashu/cashu-ts";

/** Locktimes that are years from any run, so that no verdict depends on a clock. */
const [PAST, FUTURE] = ["1000000000", "9000000000"];

/** Random choices that a seed repeats. */
export class Dice {
  #seed: string;
  #count = 0;

  constructor(seed: string) {
    this.#seed = seed;
  }

  bytes(length: number): Buffer {
    return createHash("sha256").update([this.#seed, this.#count++].join()).digest().subarray(0, length);
  }

  below(limit: number): number {
    return this.bytes(4).readUInt32BE() % limit;
  }

  chance(percent: number): boolean {
    return this.below(100) < percent;
  }

  pick<T>(items: T[]): T {
    return items[this.below(items.length)] as T;
  }

  shuffle<T>(items: T[]): T[] {
    const ranked = items.map((item) => ({ item, rank: this.below(1 << 30) }));
    return ranked.sort((a, b) => a.rank - b.rank).map(({ item }) => item);
  }
}

/** A secret before it is written out. */
interface Draft {
  kind: string;
  data: string;
  tags: string[][];
  /** The second half of the nonce. */
  naming: string;
  edits: ((text: string) => string)[];
}

export interface Lock {
  /** The names of the spellings and oddities that it has. */
  forms: string[];
  payees: Buffer[];
  refunders: Buffer[];
  preimage?: string;
  isSigAll: boolean;
  secret: (nonce: Buffer) => string;
}

interface Setting {
  dice: Dice;
  keyset: string;
  otherKeysets: string[];
}

type Form = (draft: Draft, setting: Setting) => unknown;

/** The end of a nonce that names a keyset and an amount. */
function naming(keyset: string, amount: number): string {
  return Buffer.from("Tallow=1").toString("hex") + keyset.slice(2, 16) + Buffer.of(Math.log2(amount)).toString("hex");
}

function add(draft: Draft, name: string, ...values: string[]): void {
  if (!draft.tags.some(([other]) => other === name)) draft.tags.push([name, ...values]);
}

function respell(draft: Draft, names: string[], change: (value: string) => string): void {
  draft.tags = draft.tags.map((tag) => tag.map((it, n) => (n > 0 && names.includes(tag[0] ?? "") ? change(it) : it)));
}

function respellKeys(draft: Draft, change: (key: string) => string): void {
  if (draft.kind === "P2PK") draft.data = change(draft.data);
  respell(draft, ["pubkeys", "refund"], change);
}

function extend(draft: Draft, name: string, ...values: string[]): void {
  add(draft, name);
  draft.tags.find(([other]) => other === name)?.push(...values);
}

/** Forms on which the bank and cashu-ts must agree for every witness. */
export const SPELLINGS: Record<string, Form> = {
  "unknown tags": (draft) => draft.tags.push(["memo", "é"], ["memo"]),
  "an unknown field": (draft) => draft.edits.push((text) => text.replace("{", '{"note":[1],')),
  "white space": (draft) => draft.edits.push((text) => ` ${text.replaceAll(",", ", ")}\n`),
  "an escaped kind": (draft) => draft.edits.push((text) => text.replace('"P', '"\\u0050').replace('"H', '"\\u0048')),
  "null for no tags": (draft) => draft.edits.push((text) => text.replace('"tags":[]', '"tags":null')),
  "keys in upper case": (draft) => {
    respellKeys(draft, (key) => key.toUpperCase());
  },
  "keys of the other parity": (draft) => {
    respellKeys(draft, (key) => (key.startsWith("02") ? "03" : "02") + key.slice(2));
  },
  "leading zeros": (draft) => {
    respell(draft, ["locktime", "n_sigs", "n_sigs_refund"], (number) => `00${number}`);
  },
  "an empty pubkeys tag": (draft) => {
    add(draft, "pubkeys");
  },
  "an invalid locktime": (draft, { dice }) => {
    add(draft, "locktime", dice.pick(["-1", "+1", "1e1", "1.0", "9007199254740992"]));
  },
  "a nonce that names its coin": (draft, { keyset }) => (draft.naming = naming(keyset, 1)),
};

/** Forms that NUT-11 forbids, or on which wallets disagree, or that name another coin. They may shut a lock. */
export const ODDITIES: Record<string, Form> = {
  "a nonce that names another keyset": (draft, { dice, otherKeysets }) =>
    (draft.naming = naming(dice.pick(otherKeysets), 1)),
  "a nonce that names no real keyset": (draft, { dice }) => (draft.naming = naming(dice.bytes(32).toString("hex"), 1)),
  "a nonce that names another amount": (draft, { keyset }) => (draft.naming = naming(keyset, 2)),
  "keys without a parity": (draft) => {
    respellKeys(draft, (key) => key.slice(-64));
  },
  "a key off the curve": (draft, { dice }) => {
    extend(draft, dice.pick(["pubkeys", "refund"]), `02${"00".repeat(32)}`);
  },
  "a tag without a value": (draft, { dice }) => {
    add(draft, dice.pick(["refund", "locktime", "n_sigs", "n_sigs_refund", "sigflag"]));
  },
  "a tag with two values": (draft, { dice }) => {
    extend(draft, dice.pick(["locktime", "n_sigs", "n_sigs_refund", "sigflag"]), "1", "1");
  },
  "a repeated tag": (draft, { dice }) => draft.tags.push(dice.pick([...draft.tags, ["memo"]])),
  "a repeated field": (draft) => draft.edits.push((text) => text.replace("{", '{"data":"",')),
  "an impossible threshold": (draft, { dice }) => {
    add(draft, dice.pick(["n_sigs", "n_sigs_refund"]), dice.pick(["0", "9", "-1"]));
  },
  "no data": (draft) => (draft.data = ""),
  "data in upper case": (draft) => (draft.data = draft.data.toUpperCase()),
  "half a surrogate": (draft) => draft.edits.push((text) => text.replace('"nonce":"', '"nonce":"\\ud800')),
};

export function drawLock(dice: Dice, keyset: string, otherKeysets: string[]): Lock {
  const drawKeys = (count: number) => Array.from({ length: count }, () => dice.bytes(32));
  const spell = (keys: Buffer[]) => keys.map((key) => Buffer.from(getPubKeyFromPrivKey(key)).toString("hex"));
  const preimage = dice.chance(50) ? dice.bytes(32) : undefined;
  const locktime = dice.pick([PAST, PAST, FUTURE, undefined]);
  const payees = drawKeys(preimage ? dice.below(3) : 1 + dice.below(3));
  const refunders = drawKeys(locktime ? dice.below(3) : 0);
  const sigflag = dice.pick(["SIG_ALL", "SIG_INPUTS", undefined, undefined]);

  const listed = spell(payees);
  const data = preimage ? createHash("sha256").update(preimage).digest("hex") : (listed.shift() ?? "");
  const threshold = (keys: Buffer[]) => (keys.length && dice.chance(50) ? [String(1 + dice.below(keys.length))] : []);
  const tags = [
    ["pubkeys", ...listed],
    ["n_sigs", ...threshold(payees)],
    ["locktime", ...(locktime ? [locktime] : [])],
    ["refund", ...spell(refunders)],
    ["n_sigs_refund", ...threshold(refunders)],
    ["sigflag", ...(sigflag ? [sigflag] : [])],
  ].filter((tag) => tag.length > 1);
  const draft: Draft = { kind: preimage ? "HTLC" : "P2PK", data, tags, naming: "00".repeat(16), edits: [] };

  const forms = Object.entries(SPELLINGS).filter(() => dice.chance(20));
  if (dice.chance(60)) forms.push(dice.pick(Object.entries(ODDITIES)));
  for (const [, form] of forms) form(draft, { dice, keyset, otherKeysets });
  draft.tags = dice.shuffle(draft.tags);

  const secret = (nonce: Buffer) => {
    const body = { nonce: nonce.toString("hex") + draft.naming, data: draft.data, tags: draft.tags };
    return draft.edits.reduce((text, edit) => edit(text), JSON.stringify([draft.kind, body]));
  };
  const [names, isSigAll] = [forms.map(([name]) => name), sigflag === "SIG_ALL"];
  return { forms: names, payees, refunders, preimage: preimage?.toString("hex"), isSigAll, secret };
}
