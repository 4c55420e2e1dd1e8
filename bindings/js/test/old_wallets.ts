// Wallets that release 0.7.0 stored. `fixtures/write.ts` made them. Never remove them.

import { readFileSync } from "node:fs";
import { gunzipSync } from "node:zlib";
import type { BrowserContext } from "playwright-core";
import type { Wallet } from "tallow-wallet";

type Profile = Awaited<ReturnType<BrowserContext["storageState"]>>;

/** What a wallet shows without its bank, in the fields that 0.7.0 had. It also runs in a page, so it uses nothing else. */
export async function contents(wallet: Wallet): Promise<string> {
  const [{ available, open }, history] = [await wallet.balance(), await wallet.history()];
  const orders = open.map(({ id, state, amount }) => [id, state, amount].join());
  const entries = history.map(({ number, kind, id, amount }) => [number, kind, id, amount].join());
  return [await wallet.words(), available, ...orders, ...entries].join("\n");
}

const file = (name: string) => gunzipSync(readFileSync(new URL(`fixtures/0.7.0/${name}.gz`, import.meta.url)));

export const OLD = {
  storageKey: "5a".repeat(32),
  file,
  /** What that release showed of a wallet. */
  contents: (name: string) => file(`${name}.txt`).toString(),
  /** A browser's storage, moved to this origin. */
  profile(origin: string): Profile {
    const profile = JSON.parse(file("profile").toString()) as Profile;
    return { ...profile, origins: profile.origins.map((it) => ({ ...it, origin })) };
  },
};
