// `bindings/check bench`: the module's size, the computing for a payment in Chromium, and the upload of a restore.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { brotliCompressSync, gzipSync } from "node:zlib";
import type { Page } from "playwright-core";
import { Wallet } from "tallow-wallet";
import { PACKAGE, Site } from "./chromium.ts";
import { Town, expect, until } from "./town.ts";

const [PAYMENTS, COLD_PAYMENTS, KEYSETS] = [40, 14, 18];
const megabytes = (bytes: number) => `${(bytes / 1e6).toFixed(2)} MB`;

function size(): void {
  const module = readFileSync(new URL("dist/generated/tallow_wasm_bg.wasm", PACKAGE));
  const [gzip, brotli] = [gzipSync(module, { level: 9 }).length, brotliCompressSync(module).length];
  console.log(`module: ${megabytes(module.length)}, gzip ${megabytes(gzip)}, brotli ${megabytes(brotli)}`);
}

/** Counts the processor time of the page's main thread, which runs the module and hands rows to IndexedDB. */
async function payments(town: Town): Promise<void> {
  const [site, times] = [await Site.start(), {} as Record<string, number[]>];
  async function timed<T>(page: Page, name: string, call: () => Promise<T>): Promise<T> {
    const devtools = await page.context().newCDPSession(page);
    await devtools.send("Performance.enable", { timeDomain: "threadTicks" });
    const busyMs = async () => {
      const { metrics } = await devtools.send("Performance.getMetrics");
      return 1000 * (metrics.find((metric) => metric.name === "ThreadTime")?.value ?? NaN);
    };
    const [before, result] = [await busyMs(), await call()];
    (times[name] ??= []).push((await busyMs()) - before);
    await devtools.detach();
    return result;
  }
  const shop = await Wallet.create(town.path("shop"), town.options);
  const begin = (page: Page, how: "create" | "open") =>
    timed(page, `load the module and ${how}`, () =>
      page.evaluate(async (it) => void (globalThis.wallet = await tallow.Wallet[it.how]("main", it.line)), {
        how,
        line: town.options,
      }),
    );
  // 31 is five coins, so each swap has five inputs and five outputs.
  async function receive(page: Page): Promise<void> {
    const terms = [crypto.randomUUID(), await town.issue(31)] as const;
    expect(await timed(page, "receive five coins", () => page.evaluate((it) => wallet.receive(...it), terms)), "received");
  }
  async function pay(page: Page, name: string): Promise<void> {
    const id = crypto.randomUUID();
    const terms = [id, await shop.invoice(id, 31)] as const;
    const paid = await timed(page, name, () => page.evaluate((it) => wallet.pay(...it), terms));
    assert.equal(expect(await shop.receive(id, expect(paid, "sent").token), "received").amount, 31n);
  }
  let page = await site.tab(await site.phone());
  await begin(page, "create");
  for (let number = 0; number < PAYMENTS; number++) {
    await receive(page);
    await pay(page, "pay five coins");
  }
  // A new profile has a process of its own, and no compiled code from earlier visits.
  for (let number = 0; number < COLD_PAYMENTS; number++) {
    await receive(page);
    const phone = await site.phone();
    await phone.setStorageState(await page.context().storageState({ indexedDB: true }));
    await page.context().close();
    page = await site.tab(phone);
    await begin(page, "open");
    if (number % 2) await timed(page, "renew as a page's first call", () => page.evaluate(() => wallet.renew()));
    await pay(page, `pay five coins as a page's first call${number % 2 ? " after renew" : ""}`);
  }
  for (const [name, all] of Object.entries(times)) {
    const sorted = all.toSorted((a, b) => a - b);
    const [first, median, worst] = [all[0], sorted[all.length >> 1], sorted.at(-1)].map((ms) => ms?.toFixed(1) ?? "");
    console.log(`${name}: first ${first ?? ""} ms, median ${median ?? ""} ms, worst ${worst ?? ""} ms of ${all.length}`);
  }
  await site.stop();
}

/** The wallet has received a token under every seed of the bank's. */
async function restore(town: Town): Promise<void> {
  const keysets = async () =>
    ((await (await fetch(`${town.url}/v1/keysets`)).json()) as { keysets: { id: string; active: boolean }[] }).keysets;
  const active = async () => (await keysets()).find((keyset) => keyset.active)?.id;
  const lost = await Wallet.create(town.path("lost"), town.options);
  for (;;) {
    expect(await lost.receive(crypto.randomUUID(), await town.issue(1000)), "received");
    if ((await keysets()).length >= KEYSETS) break;
    const before = await active();
    await town.run("rotate", "seed", "--dir", "bank");
    await until("a new keyset", async () => (await active()) !== before);
  }
  const [words, { available }] = [await lost.words(), await lost.balance()];
  let [bytes, requests] = [0, 0];
  const counted: typeof fetch = (url, request) => {
    [bytes, requests] = [bytes + ((request?.body as Uint8Array | undefined)?.length ?? 0), requests + 1];
    return fetch(url, request);
  };
  const report = async (stage: string) => {
    const found = `${(await wallet.balance()).available.toString()} of ${available.toString()} in the balance`;
    console.log(`${stage}: ${megabytes(bytes)} uploaded in ${requests} requests, ${found}`);
  };
  const wallet = await Wallet.restore(town.path("found"), { ...town.options, fetch: counted }, words);
  await report(`restore with ${(await keysets()).length} keysets`);
  expect(await wallet.send("tea", 21), "sent");
  await report("and a payment of 21");
  expect(await wallet.renew(), "renewed");
  await report("and the rest of the restore");
  assert.equal((await wallet.balance()).available, available - 21n);
}

size();
const town = await Town.start();
try {
  await payments(town);
  await restore(town);
} finally {
  await town.stop();
}
