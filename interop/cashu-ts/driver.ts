// A command line around the cashu-ts library: `node driver.ts BANK_URL COMMAND [ARGUMENT...]`.
// The wallet lives in the working directory. To add a command, add a function to `commands`.

import { createHash } from "node:crypto";
import {
  type Proof,
  type Token,
  MintOperationError,
  PaymentRequestTransportType,
  StaleKeysetError,
  decodePaymentRequest,
  getEncodedToken,
  getPubKeyFromPrivKey,
  schnorrSignMessage,
  sumProofs,
} from "@cashu/cashu-ts";
import { type Purse, openPurse, savePurse } from "./purse.ts";

/** Changes the purse, and returns what to print. */
type Command = (purse: Purse, ...args: string[]) => Promise<string> | string;

function lockKey(purse: Purse): Buffer {
  return createHash("sha256").update("lock key").update(purse.seed).digest();
}

function keep(purse: Purse, proofs: Proof[]): string {
  purse.proofs.push(...proofs);
  return sumProofs(proofs).toString();
}

/** cashu-ts cannot decode a token of a keyset that it has never seen, and leaves the refresh to the application. */
async function decode({ wallet }: Purse, token: string): Promise<Token> {
  try {
    return wallet.decodeToken(token);
  } catch {
    await wallet.loadMint(true);
    return wallet.decodeToken(token);
  }
}

/** After a rotation cashu-ts refreshes its keysets, and asks the application to run the operation again. */
async function acrossRotation(operation: () => Promise<string> | string): Promise<string> {
  try {
    return await operation();
  } catch (error) {
    if (error instanceof StaleKeysetError && error.repaired) return operation();
    throw error;
  }
}

const commands: Partial<Record<string, Command>> = {
  balance: (purse) => sumProofs(purse.proofs).toString(),

  "public-key": (purse) => Buffer.from(getPubKeyFromPrivKey(lockKey(purse))).toString("hex"),

  async receive(purse, token) {
    const privkey = lockKey(purse).toString("hex");
    return keep(purse, await purse.wallet.receive(await decode(purse, token), { privkey }));
  },

  async "receive-with-own-signature"(purse, token) {
    const signed = (await decode(purse, token)).proofs.map((proof) => ({
      ...proof,
      witness: { signatures: [schnorrSignMessage(proof.secret, lockKey(purse))] },
    }));
    return keep(purse, await purse.wallet.receive(signed));
  },

  async send(purse, amount, lockTo?: string) {
    const payment = purse.wallet.ops.send(BigInt(amount), purse.proofs);
    const { keep, send } = await (lockTo ? payment.asLocked({ pubkey: lockTo }) : payment).run();
    purse.proofs = keep;
    return getEncodedToken({ mint: purse.wallet.mint.mintUrl, unit: purse.wallet.unit, proofs: send });
  },

  /** Hands over every coin as it is, where `send` might swap. */
  export(purse) {
    const proofs = purse.proofs.splice(0);
    return getEncodedToken({ mint: purse.wallet.mint.mintUrl, unit: purse.wallet.unit, proofs });
  },

  /** The library makes the payload, and leaves the post to the application. */
  async "pay-request"(purse, text) {
    const request = decodePaymentRequest(text);
    const { keep, send } = await purse.wallet.ops.sendToRequest(request, purse.proofs).run();
    purse.proofs = keep;
    const body = request.encodePayload(purse.wallet.mint.mintUrl, send);
    const target = request.getTransport(PaymentRequestTransportType.POST)?.target ?? "";
    const reply = await fetch(target, { method: "POST", headers: { "Content-Type": "application/json" }, body });
    if (reply.status !== 200) throw new Error(`the payee answered with ${String(reply.status)}`);
    return reply.text();
  },

  /** Prints the quote and then its request. The quote is locked to the wallet's key. */
  async "mint-quote"(purse, amount) {
    const pubkey = Buffer.from(getPubKeyFromPrivKey(lockKey(purse))).toString("hex");
    const { quote, request } = await purse.wallet.createMintQuote("treasury", { amount: Number(amount), pubkey });
    return `${quote} ${request}`;
  },

  async mint(purse, amount, id) {
    const quote = await purse.wallet.checkMintQuote("treasury", id);
    const privkey = lockKey(purse).toString("hex");
    return keep(purse, await purse.wallet.mintProofs("treasury", BigInt(amount), quote, { privkey }));
  },

  /** Prints the state of the quote, as the melt's answer and then a later query give it. */
  async melt(purse, amount, request) {
    const { wallet } = purse;
    const quote = await wallet.createMeltQuote("treasury", { amount: Number(amount), request });
    const { keep, send } = await wallet.ops.send(BigInt(amount), purse.proofs).run();
    purse.proofs = keep;
    const melted = await wallet.meltProofs("treasury", quote, send);
    return `${melted.quote.state} ${(await wallet.checkMeltQuote("treasury", quote.quote)).state}`;
  },

  /** Prints the melt's `payment_preimage`, which mints the money back if the payout is rejected. */
  async withdraw(purse, amount, request) {
    const quote = await purse.wallet.createMeltQuote("treasury", { amount: Number(amount), request });
    const { keep, send } = await purse.wallet.ops.send(BigInt(amount), purse.proofs).run();
    purse.proofs = keep;
    const melted = await purse.wallet.meltProofs("treasury", quote, send);
    return String((melted.quote as { payment_preimage?: string }).payment_preimage);
  },

  /** Melts every coin, and keeps the change. */
  async "melt-all"(purse, amount, request) {
    const quote = await purse.wallet.createMeltQuote("treasury", { amount: Number(amount), request });
    const melted = await purse.wallet.meltProofs("treasury", quote, purse.proofs);
    purse.proofs = melted.change;
    return melted.quote.state;
  },

  async restore(purse) {
    const { wallet } = purse;
    const found: Proof[] = [];
    for (const { id } of wallet.keyChain.getKeysets()) {
      const { proofs, lastCounterWithSignature } = await wallet.batchRestore(undefined, undefined, 0, id);
      if (lastCounterWithSignature !== undefined) {
        await wallet.counters.advanceToAtLeast(id, lastCounterWithSignature + 1);
        found.push(...proofs);
      }
    }
    return keep(purse, (await wallet.groupProofsByState(found)).unspent);
  },
};

const [url, name, ...args] = process.argv.slice(2);
const command = name === undefined ? undefined : commands[name];
if (url === undefined || command === undefined) {
  throw new Error(`usage: driver.ts BANK_URL ${Object.keys(commands).join("|")} [ARGUMENT...]`);
}

const purse = await openPurse(url);
try {
  console.log(await acrossRotation(() => command(purse, ...args)));
} catch (error) {
  if (!(error instanceof MintOperationError)) throw error;
  console.error(`refused by the bank with code ${String(error.code)}: ${error.message}`);
  process.exitCode = 1;
} finally {
  await savePurse(purse);
}
