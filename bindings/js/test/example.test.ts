// The example page in Chromium. App developers copy it, so it may state only what the library has told it.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import type { BrowserContext, Page } from "playwright-core";
import { Site } from "./chromium.ts";
import { Town, until } from "./town.ts";

const town = await Town.start();
after(() => town.stop());
const site = await Site.start();
after(() => site.stop());

const COUNTER = `${site.url}/counter`;

const click = (page: Page, name: string) => page.getByRole("button", { name }).click();
const sees = (page: Page, text: string) => page.getByText(text).first().waitFor();
const has = (page: Page, name: string) => page.getByRole("heading", { name, exact: true }).waitFor();

async function enter(page: Page, label: string, text: string, button: string): Promise<void> {
  await page.getByLabel(label).fill(text);
  await click(page, button);
}

/** A tab at the page, whose user agrees to everything, beside a payee that accepts any token and collects none. */
async function tab(phone?: BrowserContext): Promise<Page> {
  const page = await (phone ?? (await site.phone())).newPage();
  page.on("dialog", (dialog) => void dialog.accept());
  await page.route(COUNTER, (route) => route.fulfill({ status: 200, body: "{}" }));
  await page.goto(`${site.url}/example/index.html`);
  await page.getByLabel("The bank").fill(town.url);
  return page;
}

async function funded(page: Page): Promise<Page> {
  await click(page, "Create a wallet");
  await enter(page, "Request", await town.issue(100), "Go");
  await has(page, "100 sat");
  return page;
}

async function restored(lost: Page, prepare?: (heir: Page) => Promise<void>): Promise<Page> {
  await click(lost, "Show my words");
  await sees(lost, "Whoever has these words");
  const [words, page] = [await lost.locator("#text").innerText(), await tab()];
  await lost.close();
  await prepare?.(page);
  await enter(page, "Words", words, "Restore");
  return page;
}

/** A counter's standing request for 21 (NUT-18). It has no id, so it can be paid many times. */
function standingRequest(isPosted = true): string {
  const text = (it: string) => [...(it.length < 24 ? [0x60 + it.length] : [0x78, it.length]), ...Buffer.from(it)];
  const transport = [0xa2, ...["t", "post", "a", COUNTER].flatMap(text)];
  const fields = [text("a"), 21, text("u"), text("sat"), text("m"), 0x81, text(town.url), text("t")];
  return `creqA${Buffer.from([0xa4, ...fields.flat(), ...(isPosted ? [0x81, ...transport] : [0x80])]).toString("base64url")}`;
}

// screen-35
void test("a restored wallet that finds a paid top-up asks for no second transfer", async () => {
  const lost = await tab();
  await click(lost, "Create a wallet");
  await enter(lost, "Amount", "50", "Top up");
  await sees(lost, "citing this");
  const request = await lost.locator("#text").innerText();
  const page = await restored(lost);
  await town.transfer(request);
  await enter(page, "Amount", "50", "Top up");
  await has(page, "50 sat");
  await page.locator("#page:enabled").waitFor();
  assert.match(await page.locator("#notice").innerText(), /^50 sat has arrived/);
  await enter(page, "Amount", "50", "Top up");
  await sees(page, "Transfer 50 sat");
});

// screen-41
void test("a top-up that the bank cancels does not vanish without a word", async () => {
  const page = await tab();
  await click(page, "Create a wallet");
  await enter(page, "Amount", "50", "Top up");
  await sees(page, "citing this");
  const request = await page.locator("#text").innerText();
  await town.transfer(request);
  await town.run("treasury", "--dir", "bank", "cancel", request);
  await click(page, "Refresh");
  await sees(page, "The top-up of 50 sat will not arrive");
});

// screen-41
void test("a web page at the bank's address is not shown as text", async () => {
  const page = await tab();
  await page.route(`${site.url}/v1/**`, (route) => route.fulfill({ status: 404, body: "<html>Not found</html>" }));
  await enter(page, "The bank", site.url, "Create a wallet");
  await page.getByText("a web page").waitFor({ timeout: 120_000 });
});

// screen-36
void test("a token that its payee accepted and never collected can be taken back", async () => {
  const page = await funded(await tab());
  await enter(page, "Request", standingRequest(), "Go");
  await sees(page, "21 sat, delivered");
  assert.equal(await page.locator("#open button").count(), 1);
  await click(page, "Take back");
  await sees(page, "The money is back");
  await has(page, "100 sat");
});

// screen-37
void test("a second tab that fails to make a wallet changes nothing", async () => {
  const phone = await site.phone();
  const [first, second] = [await tab(phone), await tab(phone)];
  await funded(first);
  await enter(second, "The bank", site.url, "Create a wallet");
  await second.locator("#page:enabled").waitFor();
  assert.equal(await first.evaluate(() => localStorage.getItem("bank")), town.url);
});

// patron-4
void test("a standing request is said to be paid only when it has just been paid", async () => {
  const pay = async (page: Page) => {
    await enter(page, "Request", standingRequest(), "Go");
    await page.locator("#page:enabled").waitFor();
    return [await page.locator("#notice").innerText(), parseInt(await page.locator("#balance").innerText())];
  };
  const lost = await funded(await tab());
  assert.deepEqual([await pay(lost), await pay(lost)], [["Paid 21 sat.", 79], ["Paid 21 sat.", 58]]);
  const page = await restored(lost);
  await has(page, "58 sat");
  const [notice, left] = await pay(page);
  assert.equal(notice === "Paid 21 sat.", left === 37, `${String(notice)} ${String(left)}`);
});

// porter-5
void test("a standing request whose token was collected gets a new token", async () => {
  const [page, shop] = [await funded(await tab()), await funded(await tab())];
  for (const total of ["121 sat", "142 sat"]) {
    await enter(page, "Request", standingRequest(false), "Go");
    await page.locator("#page:enabled").waitFor();
    await enter(shop, "Request", await page.locator("#text").innerText(), "Go");
    await shop.locator("#page:enabled").waitFor();
    assert.equal(await shop.locator("#balance").innerText(), total);
  }
});

// porter-5
void test("a reload during a restore opens the wallet", async () => {
  const page = await restored(await funded(await tab()), async (heir) => {
    await heir.route("**/v1/restore*", () => heir.reload(), { times: 1 });
  });
  await has(page, "100 sat");
});

// screen-34
void test("money that cannot be spent now is shown with the reason", async () => {
  const page = await funded(await tab());
  await town.run("freeze", "--dir=bank", "1");
  try {
    await until("the freeze", async () => {
      await click(page, "Refresh");
      await page.locator("#page:enabled").waitFor();
      return (await page.locator("#balance").innerText()) === "0 sat";
    });
    assert.match(await page.locator("body").innerText(), /100 sat is frozen by the bank/);
  } finally {
    await town.run("unfreeze", "--dir=bank", "1");
  }
});
