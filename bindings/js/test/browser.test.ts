// The installed package in Chromium, against a real bank and a real shop.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import type { Page } from "playwright-core";
import type { WalletError } from "tallow-wallet";
import { Site } from "./chromium.ts";
import { OLD, contents } from "./old_wallets.ts";
import { type Line, Town, expect } from "./town.ts";

const town = await Town.start();
after(() => town.stop());
await town.openShop();
const site = await Site.start();
after(() => site.stop());

async function open(page: Page, options: Line = town.options): Promise<Page> {
  await page.evaluate(async (it) => void (globalThis.wallet = await tallow.Wallet.open("main", it)), options);
  return page;
}

async function funded(): Promise<Page> {
  const page = await site.tab(await site.phone());
  await page.evaluate(async (it) => void (globalThis.wallet = await tallow.Wallet.create("main", it)), town.options);
  expect(await page.evaluate((token) => wallet.receive("funds", token), await town.issue(1000)), "received");
  return page;
}

const pay = (page: Page, id: string, request: string) => page.evaluate((it) => wallet.pay(...it), [id, request] as const);
const available = (page: Page) => page.evaluate(async () => (await wallet.balance()).available);
const kinds = (page: Page) => page.evaluate(async () => (await wallet.history()).map((entry) => entry.kind));
/** The code with which a payment fails. */
const failure = (page: Page, id: string) =>
  page.evaluate((it) => wallet.send(it, 21).then(JSON.stringify, (error: unknown) => (error as WalletError).code), id);

void test("a payment survives a dropped reply from the bank and from the shop", async () => {
  const [page, { request }, dropped] = [await funded(), await town.order("dropped", 21), new Set<string>()];
  await page.route(/\/v1\/swap|\/pay\//, async (route) => {
    const [response, url] = [await route.fetch(), route.request().url()];
    if (dropped.has(url) || !response.ok()) return route.fulfill({ response });
    dropped.add(url);
    return route.abort("connectionreset");
  });
  expect(await pay(page, "tea", request), "delivered");
  assert.deepEqual([dropped.size, await available(page), (await town.order("dropped")).state], [2, 979n, "paid"]);
});

/**
 * Has the page stop for ever at a step of a call. The steps are the moments just before and just after each write to
 * IndexedDB and each request. It gives `true` if it stopped, and `false` if the call had fewer steps.
 */
function payUntil(page: Page, step: number, id: string, request: string): Promise<boolean> {
  return page.evaluate(
    ([stop, id, request]) =>
      new Promise<boolean>((resolve, reject) => {
        let steps = 0;
        const goesOn = () => steps++ < stop || (resolve(true), false);
        const [realFetch, never] = [globalThis.fetch.bind(globalThis), new Promise<never>(() => undefined)];
        globalThis.fetch = async (...call) => {
          const response = await (goesOn() ? realFetch(...call) : never);
          return goesOn() ? response : never;
        };
        // eslint-disable-next-line @typescript-eslint/unbound-method -- it is applied to its database below
        const begin = IDBDatabase.prototype.transaction;
        IDBDatabase.prototype.transaction = function (...call) {
          const transaction = begin.apply(this, call);
          if (transaction.mode !== "readwrite") return transaction;
          const isLost = !goesOn();
          if (isLost) queueMicrotask(transaction.abort.bind(transaction));
          for (const type of ["complete", "abort"]) {
            transaction.addEventListener(type, (event) => {
              if (isLost || !goesOn()) event.stopImmediatePropagation();
            });
          }
          return transaction;
        };
        wallet.pay(id, request).then(() => {
          resolve(false);
        }, reject);
      }),
    [step, id, request] as const,
  );
}

for (const sequel of ["repeated", "settled"]) {
  void test(`a payment that is ${sequel} after a reload at any step is made once at most`, async () => {
    const page = await funded();
    let [left, step] = [1000n, 0];
    const endings = new Set<string>();
    for (let hasStopped = true; hasStopped; step++) {
      const id = `${sequel}-${step}`;
      const { request } = await town.order(id, 7);
      await page.reload();
      hasStopped = await payUntil(await open(page), step, id, request);
      await page.reload();
      await open(page);
      const settle = (it: string) =>
        wallet.settle(it).then((outcome) => outcome.state, (error: unknown) => (error as WalletError).code);
      const ending = sequel === "settled" ? await page.evaluate(settle, id) : (await pay(page, id, request)).state;
      const isPaid = ["delivered", "collected"].includes(ending);
      endings.add(ending);
      left -= isPaid ? 7n : 0n;
      assert.deepEqual([await available(page), (await town.order(id)).state], [left, isPaid ? "paid" : "open"], id);
    }
    assert.ok(step > 12, `there were only ${step} steps`);
    assert.deepEqual([...endings], sequel === "settled" ? ["no_such_payment", "back", "collected"] : ["delivered"]);
    // A swap that was sent before it was saved would have looked like the work of a copy.
    assert.ok(!(await kinds(page)).includes("restored"));
  });
}

void test("two tabs are one wallet", async () => {
  const first = await funded();
  const tabs = [first, await open(await site.tab(first.context()))];
  const { request } = await town.order("tabs", 21);
  for (const outcome of await Promise.all(tabs.map((tab) => pay(tab, "tea", request)))) expect(outcome, "delivered");
  const send = (prefix: string) => Promise.all([1, 2, 3, 4].map((number) => wallet.send(`${prefix}${number}`, 10)));
  const sent = await Promise.all(tabs.map((tab, place) => tab.evaluate(send, `tab ${place} `)));
  assert.equal(new Set(sent.flat().map((outcome) => expect(outcome, "sent").token)).size, 8);
  for (const tab of tabs) {
    assert.deepEqual([await available(tab), await kinds(tab)], [899n, [...Array<string>(8).fill("sent"), "collected", "sent", "paid"]]);
  }
});

void test("a second tab waits for a payment, and finishes it if the first is closed", async () => {
  const first = await funded();
  const second = await open(await site.tab(first.context()), { ...town.options, patience: 1 });
  const cleared = Promise.withResolvers();
  await first.route("**/v1/swap*", async (route) => {
    // The reply is never handed on, and a retry may be cut short when the tab is closed.
    await route.fetch().then(cleared.resolve, () => undefined);
  });
  await first.evaluate(() => void wallet.send("tip", 21));
  await cleared.promise;
  assert.equal(await failure(second, "other"), "busy");
  await first.close();
  await open(second);
  expect(await second.evaluate(() => wallet.send("tip", 21)), "sent");
  assert.deepEqual([await available(second), await kinds(second)], [979n, ["sent", "paid"]]);
});

void test("a profile from a backup is noticed", async () => {
  const page = await funded();
  const backup = await page.context().storageState({ indexedDB: true });
  const { token } = expect(await page.evaluate(() => wallet.send("tip", 21)), "sent");
  const phone = await site.phone();
  await phone.setStorageState(backup);
  const copy = await open(await site.tab(phone));
  assert.equal(await available(copy), 1000n);
  expect(await copy.evaluate(() => wallet.renew()), "renewed");
  assert.deepEqual([await available(copy), (await kinds(copy)).includes("restored")], [979n, true]);
  assert.equal(expect(await copy.evaluate(() => wallet.send("tip", 21)), "sent").token, token);
});

void test("a profile of release 0.7.0 opens whole", async () => {
  const phone = await site.phone();
  await phone.setStorageState(OLD.profile(site.url));
  const page = await site.tab(phone);
  // The first call stores the wallet in today's form.
  for (let opening = 0; opening < 2; opening++) {
    await open(page);
    assert.equal(await page.evaluate(`(${contents.toString()})(wallet)`), OLD.contents("profile"));
  }
});

void test("nothing is swapped while the storage is full", async () => {
  const [page, swaps] = [await site.tab(await site.phone()), [] as string[]];
  const devtools = await page.context().newCDPSession(page);
  // Chromium looks at the quota again only once it has used the room that it last found.
  await devtools.send("Storage.overrideQuotaForOrigin", { origin: site.url, quotaSize: 300_000 });
  await page.evaluate(async (it) => void (globalThis.wallet = await tallow.Wallet.create("main", it)), town.options);
  expect(await page.evaluate((token) => wallet.receive("funds", token), await town.issue(1000)), "received");
  await devtools.send("Storage.overrideQuotaForOrigin", { origin: site.url, quotaSize: 1 });
  await page.evaluate(async () => {
    for (let number = 0; number < 1000; number++) await wallet.invoice(`${number}`, 1, { memo: "x".repeat(number % 4096) });
  }).catch(() => undefined);
  page.on("request", (request) => request.url().includes("/v1/swap") && swaps.push(request.url()));
  assert.deepEqual([await failure(page, "tip"), swaps], ["storage_full", []]);
  await devtools.send("Storage.overrideQuotaForOrigin", { origin: site.url });
  expect(await page.evaluate(() => wallet.send("tip", 21)), "sent");
  assert.equal(await available(page), 979n);
});

void test("storage that is evicted during a payment is a clear error, and the words restore the money", async () => {
  const page = await funded();
  const [words, devtools] = [await page.evaluate(() => wallet.words()), await page.context().newCDPSession(page)];
  await page.route("**/v1/swap*", async (route) => {
    await devtools.send("Storage.clearDataForOrigin", { origin: site.url, storageTypes: "indexeddb" });
    await route.continue();
  });
  assert.deepEqual([await failure(page, "tip"), await failure(page, "tip")], ["storage_lost", "storage_lost"]);
  await page.unrouteAll();
  await assert.rejects(open(page), /there is no wallet here/);
  await page.evaluate(async (it) => void (globalThis.wallet = await tallow.Wallet.restore("main", ...it)), [town.options, words] as const);
  assert.equal(await available(page), 979n);
  assert.equal(expect(await page.evaluate(() => wallet.settle("tip")), "back").amount, 21n);
  assert.equal(await available(page), 1000n);
});

void test("a connection that the browser closes during a payment is not taken for lost storage", async () => {
  const page = await funded();
  await page.evaluate(() => {
    const realFetch = globalThis.fetch.bind(globalThis);
    // eslint-disable-next-line @typescript-eslint/unbound-method -- it is applied to its database below
    const begin = IDBDatabase.prototype.transaction;
    const connections = new Set<IDBDatabase>();
    IDBDatabase.prototype.transaction = function (...call) {
      connections.add(this);
      return begin.apply(this, call);
    };
    globalThis.fetch = (...call) => {
      for (const connection of connections) {
        connection.close();
        connection.dispatchEvent(new Event("close"));
      }
      connections.clear();
      return realFetch(...call);
    };
  });
  expect(await page.evaluate(() => wallet.send("tip", 21)), "sent");
  assert.equal(await available(page), 979n);
});

void test("storage that is denied is a clear error", async () => {
  const page = await (await site.phone()).newPage();
  await page.goto(`${site.url}/sandboxed`);
  const create = (it: Line) => tallow.Wallet.create("main", it).catch((error: unknown) => (error as WalletError).code);
  assert.equal(await page.evaluate(create, town.options), "storage_denied");
});

void test("the example page tops up despite an eviction, pays a checkout and settles a lost payment", async () => {
  const page = await (await site.phone()).newPage();
  page.on("dialog", (dialog) => void dialog.accept());
  const click = (name: string) => page.getByRole("button", { name }).click();
  const sees = (text: string) => page.getByText(text).first().waitFor();
  const balance = (name: string) => page.getByRole("heading", { name, exact: true }).waitFor();
  await page.goto(`${site.url}/example/index.html`);
  await page.getByLabel("The bank").fill(town.url);
  await click("Create a wallet");
  await page.getByLabel("Amount").fill("100");
  await click("Top up");
  await sees("citing this");
  await town.transfer(await page.locator("#text").innerText());
  await click("Show my words");
  await sees("Whoever has these words");
  const words = await page.locator("#text").innerText();
  const devtools = await page.context().newCDPSession(page);
  await devtools.send("Storage.clearDataForOrigin", { origin: site.url, storageTypes: "all" });
  await page.reload();
  await page.getByLabel("The bank").fill(town.url);
  await page.getByLabel("Words").fill(words);
  await click("Restore");
  await page.getByLabel("Amount").fill("100");
  await click("Top up");
  await balance("100 sat");

  await page.getByLabel("Request").fill((await town.order("page-1", 21)).request);
  await click("Go");
  await sees("Paid 21 sat");
  await page.route("**/pay/**", (route) => route.fulfill({ status: 404, headers: { "access-control-allow-origin": "*" } }));
  await page.getByLabel("Request").fill((await town.order("page-2", 30)).request);
  await click("Go");
  await sees("Not known yet");
  await page.reload();
  await balance("49 sat");
  await click("Settle");
  await sees("The money is back");
  await balance("79 sat");
  assert.deepEqual([(await town.order("page-1")).state, (await town.order("page-2")).state], ["paid", "open"]);
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= 360));
});
