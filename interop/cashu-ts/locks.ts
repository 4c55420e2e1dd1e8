// Asks cashu-ts and the bank about generated locks and witnesses: `node locks.ts BANK_URL SEED COUNT TOKEN`.
// The token pays for the coins. It prints both verdicts as JSON, and test_lock_verdicts.py compares them.

import { createHash } from "node:crypto";
import {
  Amount,
  Wallet,
  blindMessage,
  getPubKeyFromPrivKey,
  isHTLCSpendAuthorised,
  pointFromHex,
  schnorrSignDigest,
  unblindSignature,
} from "@cashu/cashu-ts";
import { type Lock, Dice, ODDITIES, SPELLINGS, drawLock } from "./lock_forms.ts";

/** The bank takes at most 1,000 outputs or swaps in a request. */
const BATCH = 500;
const MIXTURES = 3;

interface Coin {
  id: string;
  amount: number;
  secret: string;
  C: string;
}

/** One witness for a lock. It gets a coin of its own, since a witness that opens a coin uses it up. */
interface Trial {
  who: "payee" | "payer" | "anyone";
  keys: Buffer[];
  preimage?: string;
  /** Whether the keys sign Tallow's message for a moved coin, which no stock wallet knows. */
  isMoved?: boolean;
}

const [url, seed, count, token] = process.argv.slice(2);
if (url === undefined || seed === undefined || count === undefined || token === undefined) {
  throw new Error("usage: locks.ts BANK_URL SEED COUNT TOKEN");
}
const [bank, dice, wallet] = [url, new Dice(seed), new Wallet(url)];
await wallet.loadMint();
const keyset = wallet.getKeyset();
const otherKeysets = wallet.keyChain.getKeysets().flatMap(({ id }) => (id === keyset.id ? [] : [id]));

function sha256(...parts: (string | Buffer)[]): Buffer {
  return parts.reduce((hash, part) => hash.update(part), createHash("sha256")).digest();
}

async function post<T>(path: string, body: unknown): Promise<T> {
  const reply = await fetch(bank + path, { method: "POST", body: JSON.stringify(body) });
  if (!reply.ok) throw new Error(`${path} gave ${String(reply.status)}: ${await reply.text()}`);
  return (await reply.json()) as T;
}

function batches<T>(items: T[]): T[][] {
  return Array.from({ length: Math.ceil(items.length / BATCH) }, (_, n) => items.slice(n * BATCH, (n + 1) * BATCH));
}

let purse: Coin[] = wallet
  .decodeToken(token)
  .proofs.map(({ id, amount, secret, C }) => ({ id, amount: amount.toNumber(), secret, C }));

/** Buys a coin of 1 for each secret. */
async function buy(secrets: string[]): Promise<Coin[]> {
  const left = purse.reduce((sum, coin) => sum + coin.amount, 0) - secrets.length;
  const change = Array.from({ length: 31 }, (_, bit) => left & (1 << bit)).filter(Boolean);
  const wanted = [
    ...secrets.map((secret) => ({ amount: 1, secret })),
    ...change.map((amount) => ({ amount, secret: crypto.randomUUID() })),
  ].map((coin) => ({ ...coin, id: keyset.id, blinded: blindMessage(Buffer.from(coin.secret)) }));
  const outputs = wanted.map(({ id, amount, blinded }) => ({ id, amount, B_: blinded.B_.toHex(true) }));
  const { signatures } = await post<{ signatures: { C_: string }[] }>("/v1/swap", { inputs: purse, outputs });
  const coins = wanted.map(({ blinded, ...coin }, n) => {
    const [signature, key] = [pointFromHex(signatures[n]?.C_ ?? ""), pointFromHex(keyset.keys[coin.amount] ?? "")];
    return { ...coin, C: unblindSignature(signature, blinded.r, key).toHex(true) };
  });
  purse = coins.splice(secrets.length);
  return coins;
}

/** The payee's full witness, all that the payer can show, and some mixtures of both parties' keys and a stranger's. */
function trialsOf({ payees, refunders, preimage }: Lock): Trial[] {
  const mixture = (): Trial => ({
    who: "anyone",
    keys: dice.shuffle([...payees, ...refunders, dice.bytes(32)]).filter(() => dice.chance(50)),
    preimage: dice.pick([preimage, preimage?.toUpperCase(), dice.bytes(32).toString("hex"), undefined]),
  });
  return [
    { who: "payee", keys: payees, preimage },
    { who: "payer", keys: refunders },
    { who: "payer", keys: refunders, isMoved: true },
    ...Array.from({ length: MIXTURES }, mixture),
  ];
}

/** Returns a swap of the coin with the trial's witness, and what cashu-ts says of it. */
function attempt(coin: Coin, { isSigAll }: Lock, { keys, preimage, isMoved }: Trial) {
  const output = { id: keyset.id, amount: 1, B_: Buffer.from(getPubKeyFromPrivKey(dice.bytes(32))).toString("hex") };
  const message = isSigAll ? [coin.secret, coin.C, output.amount, output.B_].join("") : coin.secret;
  const usual = sha256(message);
  const digest = isMoved ? sha256("Tallow_MovedLock_v1", Buffer.from(coin.id, "hex"), usual) : usual;
  const signatures = keys.map((key) => schnorrSignDigest(digest, key));
  const input = { ...coin, witness: JSON.stringify({ preimage, signatures }) };
  const swap = { inputs: [input], outputs: [output] };
  try {
    // Despite its name, this judges P2PK too.
    const opens = isHTLCSpendAuthorised({ ...input, amount: Amount.from(1) }, undefined, message);
    return { swap, wallet: opens ? "opens" : "shut" };
  } catch {
    return { swap, wallet: "malformed" };
  }
}

interface Result {
  status: number;
  body: { code?: number; reason?: string };
}

function verdict({ status, body }: Result): string {
  if (status === 200) return "opens";
  if (body.code === 10001) return "shut";
  if (body.reason === "locktime") return "later";
  throw new Error(`the bank gave ${String(status)}: ${JSON.stringify(body)}`);
}

const locks = Array.from({ length: Number(count) }, () => drawLock(dice, keyset.id, otherKeysets));
const trials = locks.flatMap((lock, number) => trialsOf(lock).map((trial) => ({ lock, number, trial })));
const verdicts = [];
for (const batch of batches(trials)) {
  const coins = await buy(batch.map(({ lock }) => lock.secret(dice.bytes(16))));
  const attempts = batch.flatMap(({ lock, number, trial }, n) => {
    const coin = coins[n];
    return coin ? [{ lock: number, forms: lock.forms, who: trial.who, ...attempt(coin, lock, trial) }] : [];
  });
  const { results } = await post<{ results: Result[] }>("/v1/swaps", { swaps: attempts.map(({ swap }) => swap) });
  verdicts.push(...results.map((result, n) => ({ ...attempts[n], bank: verdict(result) })));
}
console.log(JSON.stringify({ spellings: Object.keys(SPELLINGS), oddities: Object.keys(ODDITIES), verdicts }));
