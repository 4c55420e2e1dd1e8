// The installed package in Node, against a real bank that charges a fee.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { copyFileSync, existsSync, readFileSync, rmSync, statSync, writeFileSync } from "node:fs";
import { open } from "node:fs/promises";
import { after, test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { promisify } from "node:util";
import { type ErrorCode, type Options, Wallet, WalletError, type WalletStorage, inspect } from "tallow-wallet";
import { OLD, contents } from "./old_wallets.ts";
import { Town, expect } from "./town.ts";

const town = await Town.start("--fee-ppk", "100");
after(() => town.stop());
await town.openShop();

async function funded(name: string, options: Options = town.options): Promise<Wallet> {
  const wallet = await Wallet.create(town.path(name), options);
  assert.equal(expect(await wallet.receive("funds", await town.issue(1001)), "received").amount, 1000n);
  return wallet;
}

const offline: typeof fetch = () => Promise.reject(new Error("offline"));
const available = async (wallet: Wallet) => (await wallet.balance()).available;
const fails = (call: Promise<unknown>, code: ErrorCode) =>
  assert.rejects(call, (error) => error instanceof WalletError && error.code === code);

/** Runs a script in another process, in which `wallet` is this one. */
function elsewhere(name: string, options: string, script: string): Promise<{ stdout: string }> {
  const opening = `Wallet.open(${JSON.stringify(town.path(name))}, { ...${JSON.stringify(town.options)}, ${options} })`;
  const source = `import { Wallet } from "tallow-wallet"; const wallet = await ${opening}; ${script}`;
  return promisify(execFile)(process.execPath, ["--input-type=module", "--eval", source], { cwd: import.meta.dirname });
}

void test("a deposit, a sale and a withdrawal", async () => {
  const ann = await Wallet.create(town.path("ann"), { ...town.options, urls: town.gateways });
  const shop = await Wallet.create(town.path("shop"), town.options);
  assert.equal(statSync(town.path("ann")).mode & 0o777, 0o600);
  await town.transfer(expect(await ann.deposit("top-up", 100), "requested").request);
  assert.deepEqual((await ann.balance()).open, [{ id: "top-up", state: "requested", amount: 100n, outgoing: false }]);
  expect(await ann.renew(), "renewed");
  assert.equal(expect(await ann.deposit("top-up", 100n), "received").amount, 100n);

  const invoice = await shop.invoice("1001", 21, { memo: "tea", lockSeconds: 600 });
  assert.deepEqual(await inspect(invoice), { kind: "invoice", amount: 21n, memo: "tea" });
  const { token } = expect(await ann.pay("tea", invoice), "sent");
  assert.equal(expect(await shop.receive("1001", token, invoice), "received").amount, 21n);
  assert.equal(expect(await ann.pay("tea", invoice), "sent").token, token);
  writeFileSync(town.path("evidence"), expect(await ann.settle("tea"), "collected").evidence ?? "");
  const { pubkey } = (await (await fetch(`${town.url}/v1/info`)).json()) as { pubkey: string };
  assert.match(await town.run("wallet", "verify", "evidence", "--bank-key", pubkey), /went to the payee/);

  expect(await shop.withdraw("takings", 15, "DE89"), "withdrawn");
  assert.match(await town.run("treasury", "--dir", "bank", "payouts", "--after", "0"), /DE89/);
  const kinds = async (page = {}) => (await ann.history(page)).map(({ kind, id }) => `${kind} ${id ?? ""}`);
  assert.deepEqual(await kinds(), ["collected tea", "sent tea", "deposited top-up"]);
  assert.deepEqual([await kinds({ limit: 1, before: 3 }), await kinds({ before: 1 })], [["sent tea"], []]);
});

void test("a token counts once, and one that was settled is refused", async () => {
  const [bob, cat] = [await funded("bob"), await funded("cat")];
  const [first, second] = [expect(await bob.send("1", 10), "sent"), expect(await bob.send("2", 10), "sent")];
  for (const id of ["a", "a"]) assert.equal(expect(await cat.receive(id, first.token), "received").amount, 10n);
  expect(await cat.receive("b", first.token), "refused");
  expect(await cat.receive("a", second.token), "refused");
  for (const id of ["2", "2"]) assert.equal(expect(await bob.settle(id), "back").status, "done");
  assert.equal(expect(await bob.send("2", 10), "back").status, "refused");
  expect(await cat.receive("c", second.token), "refused");
  expect(await bob.settle("1"), "taken");
  assert.equal(await available(cat), 1010n);
});

void test("amounts past 2^53 are exact", async () => {
  const whale = await Wallet.create(town.path("whale"), town.options);
  expect(await whale.receive("funds", await town.issue(2n ** 60n + 2n)), "received");
  assert.equal(await available(whale), 2n ** 60n + 1n);
});

void test("a wrong argument gives a typed error, and changes nothing", async () => {
  const dan = await funded("dan");
  const { token } = expect(await dan.send("used", 5), "sent");
  const [before, odd] = [[await dan.balance(), await dan.history()], (value: unknown) => value as never];
  for (const amount of [0, -1, 1.5, NaN, 2 ** 53, 2n ** 63n, 2n ** 64n + 5n, "5", null]) {
    await fails(dan.send("new", odd(amount)), "invalid_argument");
  }
  for (const id of ["", "x".repeat(201), "a\nb", "\ud800", 7, undefined]) await fails(dan.send(odd(id), 5), "invalid_argument");
  await fails(dan.withdraw("new", 5, ""), "invalid_argument");
  await fails(dan.invoice("new", 5, odd("tea")), "invalid_argument");
  await fails(dan.invoice("new", 5, { lockSeconds: 10 ** 7 }), "invalid_argument");
  await fails(dan.send("used", 6), "id_conflict");
  await fails(dan.deposit("used", 5), "id_conflict");
  await fails(dan.send("new", 5000), "insufficient_funds");
  await fails(dan.settle("new"), "no_such_payment");
  for (const text of ["", "hello", token.slice(0, -40)]) await fails(dan.receive("new", text), "invalid_token");
  for (const text of ["", "creqAx", token]) await fails(dan.pay("new", text), "invalid_invoice");
  assert.deepEqual([await dan.balance(), await dan.history()], before);
  expect(await dan.send("new", 7), "sent");

  await fails(Wallet.create(town.path("dan"), town.options), "wallet_exists");
  await fails(Wallet.restore(town.path("dan"), town.options, `${"abandon ".repeat(11)}about`), "wallet_exists");
  await fails(Wallet.open(town.path("none"), town.options), "no_wallet");
  await fails(Wallet.restore(town.path("none"), town.options, "twelve wrong words"), "invalid_words");
  for (const options of [undefined, {}, { urls: [] }, { urls: ["bank"] }, { ...town.options, patience: -1 }]) {
    await fails(Wallet.create(town.path("none"), odd(options)), "invalid_argument");
  }
  await fails(Wallet.create(town.path("none"), { ...town.options, patience: 0, fetch: offline }), "unreachable");
  assert.ok(!existsSync(town.path("none")));
  await dan.close();
  await fails(dan.balance(), "invalid_argument");
});

void test("a payment that was never saved is not made later", async () => {
  let isOnline = true;
  await (await funded("eve")).close();
  const carry: typeof fetch = (url, request) => (isOnline ? fetch : offline)(url, request);
  const eve = await Wallet.open(town.path("eve"), { ...town.options, patience: 1, fetch: carry });
  while ((await eve.renew()).status !== "done");
  isOnline = false;
  assert.equal(expect(await eve.send("1", 5), "pending").status, "unknown");
  isOnline = true;
  while ((await eve.renew()).status !== "done");
  assert.deepEqual([await available(eve), (await eve.balance()).open], [1000n, []]);
});

void test("a process that is killed once its swap has cleared loses nothing", async () => {
  const fay = await funded("fay");
  const die = `fetch: async (url, request) => {
    const reply = await fetch(url, request);
    if (url.includes("/v1/swap") && reply.ok) process.kill(process.pid, "SIGKILL");
    return reply;
  }`;
  await assert.rejects(elsewhere("fay", die, `await wallet.send("1", 21)`), { signal: "SIGKILL" });
  assert.deepEqual((await fay.balance()).open, [{ id: "1", state: "pending", amount: 21n, outgoing: true }]);
  const { token } = expect(await fay.send("1", 21), "sent");
  assert.equal(expect(await (await funded("gus")).receive("1", token), "received").amount, 21n);
  assert.equal(await available(fay), 977n);
});

void test("processes take turns with one file", async () => {
  const hal = await funded("hal");
  const script = `for (const id of "abc") console.log((await wallet.send(id, 10)).token)`;
  const [first, ...others] = await Promise.all([1, 2, 3].map(async () => (await elsewhere("hal", "", script)).stdout));
  assert.deepEqual([others, first?.match(/cashuB/g)?.length], [[first, first], 3]);
  assert.deepEqual((await hal.history()).map((it) => it.kind), ["sent", "sent", "sent", "paid"]);
});

void test("a backup that is taken during a call lets no other process in", async () => {
  await (await funded("max")).close();
  const intruder: string[] = [];
  const carry: typeof fetch = async (url, request) => {
    if (intruder.length === 0) {
      copyFileSync(town.path("max"), town.path("max.backup"));
      intruder.push(await elsewhere("max", "patience: 0", "").then(() => "opened", String));
    }
    return fetch(url, request);
  };
  const max = await Wallet.open(town.path("max"), { ...town.options, fetch: carry });
  expect(await max.send("1", 5), "sent");
  assert.match(intruder.join(), /another tab or process is using the wallet/);
});

// Reading the lock's file ends the lock, as a backup of the whole folder does (pouch-11).
void test("a process that has lost its lock writes nothing over another's payment", async () => {
  for (const path of ["/v1/checkstate", "/v1/swap"]) {
    const [name, token] = [`oda${path.length}`, await town.issue(33)];
    await (await funded(name)).close();
    let isFirst = true;
    const carry: typeof fetch = async (url, request) => {
      if (isFirst && (url as string).includes(path)) {
        isFirst = false;
        for (const file of [name, `${name}.lock`]) copyFileSync(town.path(file), town.path("oda.backup"));
        await elsewhere(name, "", `await wallet.receive("sale", "${token}")`);
      }
      return fetch(url, request);
    };
    await fails((await Wallet.open(town.path(name), { ...town.options, fetch: carry })).send("1", 21), "storage_failed");
    const oda = await Wallet.open(town.path(name), town.options);
    expect(await oda.send("1", 21), "sent");
    assert.equal(await available(oda), 1009n);
  }
});

// Whatever a crash leaves is a state that a slow copy could have met (field-18).
void test("a copy of the file is whole, whatever is written while it is made", async () => {
  const pia = await funded("pia");
  const [before, file] = [readFileSync(town.path("pia")), await open(town.path("pia"))];
  const { token } = expect(await pia.send("1", 21), "sent");
  const after = await file.readFile().finally(() => file.close());
  assert.ok(after.length > before.length && before.equals(after.subarray(0, before.length)), "the file was changed in place");
  for (let part = 0; part <= 8; part++) {
    writeFileSync(town.path("pia.copy"), after.subarray(0, before.length + ((after.length - before.length) * part) / 8));
    const copy = await Wallet.open(town.path("pia.copy"), town.options);
    assert.equal(expect(await copy.send("1", 21), "sent").token, token);
    const reopened = await Wallet.open(town.path("pia.copy"), town.options);
    expect(await reopened.renew(), "renewed");
    assert.equal(await available(reopened), 977n);
  }
});

void test("after a crash in a write, a new backup and an old one are both sound", async () => {
  await (await funded("ray")).close();
  copyFileSync(town.path("ray"), town.path("ray.old"));
  const die = `const fs = (await import("node:fs")).default;
    await wallet.send("1", 21);
    const { writeSync } = fs;
    fs.writeSync = (file, bytes) => {
      writeSync(file, bytes.subarray(0, bytes.length / 2));
      process.kill(process.pid, "SIGKILL");
    };
    (await import("node:module")).syncBuiltinESMExports();
    await wallet.invoice("2", 5)`;
  await assert.rejects(elsewhere("ray", "", die), { signal: "SIGKILL" });
  copyFileSync(town.path("ray"), town.path("ray.new"));
  copyFileSync(town.path("ray.old"), town.path("ray"));
  for (const name of ["ray.new", "ray"]) {
    const ray = await Wallet.open(town.path(name), town.options);
    expect(await ray.renew(), "renewed");
    assert.equal(await available(ray), 977n);
  }
});

void test("a folder that cannot be synced is no failure, and a disk that fails to sync is one", async () => {
  await (await funded("roy")).close();
  const invoice = (code: string, method: string) => `const handle = await (await import("node:fs/promises")).open(".");
    const [methods, sync] = [Object.getPrototypeOf(handle), handle.${method}];
    await handle.close();
    methods.${method} = async function () {
      if ("${method}" === "datasync" || (await this.stat()).isDirectory()) throw Object.assign(new Error(), { code: "${code}" });
      return sync.call(this);
    };
    const again = Wallet.open(${JSON.stringify(town.path("roy"))}, ${JSON.stringify(town.options)});
    console.log(await again.then((it) => it.invoice("${code}", 5)).then(() => "done", (error) => error.code))`;
  assert.equal((await elsewhere("roy", "", invoice("EINVAL", "sync"))).stdout, "done\n");
  for (const method of ["sync", "datasync"]) {
    assert.equal((await elsewhere("roy", "", invoice("EIO", method))).stdout, "storage_failed\n");
  }
});

// Each row passes its own checksum (pouch-8).
void test("a row that is missing or old is noticed", async () => {
  const storageOf = (rows: Map<string, string>): WalletStorage => ({
    exclusive: (work) => work(),
    revision: () => Promise.resolve(rows.get("revision")),
    rows: () => Promise.resolve([...rows]),
    write(_, changes) {
      for (const [key, value] of changes) {
        if (value === undefined) rows.delete(key);
        else rows.set(key, value);
      }
      return Promise.resolve(true);
    },
  });
  const present = new Map<string, string>();
  const sam = await Wallet.create(storageOf(present), town.options);
  expect(await sam.receive("funds", await town.issue(1001)), "received");
  const old = [...present];
  expect(await sam.send("1", 21), "sent");
  const outdated = old.filter(([key, value]) => present.get(key) !== value);
  const lacking = [...present.keys()].map((lost) => [...present].filter(([key]) => key !== lost));
  for (const rows of [...outdated.map((row) => [...present, row]), ...lacking]) {
    await fails(Wallet.open(storageOf(new Map(rows)), town.options), "storage_damaged");
  }
  assert.ok(outdated.length > 2 && present.size > 10);
});

// The second payment is ready to begin at the very moment that the first ends (pouch-13).
void test("a busy wallet lets a waiting one have the next turn", async () => {
  const [waiting, ended] = [await funded("tom"), [] as string[]];
  const [isHeld, mayGo] = [Promise.withResolvers<null>(), Promise.withResolvers<null>()];
  const carry: typeof fetch = async (url, request) => {
    isHeld.resolve(null);
    await mayGo.promise;
    return fetch(url, request);
  };
  const worker = await Wallet.open(town.path("tom"), { ...town.options, fetch: carry });
  const calls = ["first", "second"].map((id) => worker.send(id, 1).then(() => ended.push(id)));
  await isHeld.promise;
  calls.push(waiting.balance().then(() => ended.push("balance")));
  await setImmediate();
  mayGo.resolve(null);
  await Promise.all(calls);
  assert.deepEqual(ended, ["first", "balance", "second"]);
});

// A few megabytes of gzip can unpack to more than the module's memory (patron-1).
void test("a payee's reply is read only up to a limit", async () => {
  await (await funded("wes")).close();
  const { request } = await town.order("wes", 21);
  let [replies, most] = [0, 0];
  const carry: typeof fetch = async (url, terms) => {
    const response = await fetch(url, terms);
    if (!(url as string).includes("/pay/") || replies++ > 0) return response;
    const pull = (stream: ReadableStreamDefaultController) => {
      if (++most < 100) stream.enqueue(new Uint8Array(1 << 20));
      else stream.close();
    };
    return new Response(new ReadableStream({ pull }));
  };
  const wes = await Wallet.open(town.path("wes"), { ...town.options, fetch: carry });
  expect(await wes.pay("tea", request), "delivered");
  assert.ok(most < 20, `${most} MiB were read`);
});

void test("closing a wallet waits for the whole of a renewal", async () => {
  const val = await funded("val");
  expect((await Promise.all([val.renew(), val.close()]))[0], "renewed");
});

void test("a wallet works through a proxy, such as Vue makes", async () => {
  assert.equal(await available(new Proxy(await funded("uma"), {})), 1000n);
});

void test("the files of release 0.7.0 open whole, even after a crash", async () => {
  const bank = { urls: ["http://127.0.0.1:1"], patience: 0, fetch: offline };
  for (const [name, storageKey] of [["plain"], ["sealed", OLD.storageKey], ["crashed"]] as const) {
    for (const file of name === "crashed" ? [name, `${name}-journal`] : [name]) {
      writeFileSync(town.path(`old-${file}`), OLD.file(file));
    }
    // The first call stores the wallet in today's form.
    for (let opening = 0; opening < 2; opening++) {
      assert.equal(await contents(await Wallet.open(town.path(`old-${name}`), { ...bank, storageKey })), OLD.contents(name));
    }
    assert.ok(!readFileSync(town.path(`old-${name}`)).equals(OLD.file(name)));
  }
});

void test("a restored wallet does not call a rejected payout withdrawn", async () => {
  const ned = await funded("ned");
  expect(await ned.withdraw("rent", 40, "NL01"), "withdrawn");
  // The first test has made payout 1.
  await town.run("treasury", "--dir", "bank", "reject", "2");
  const restored = await Wallet.restore(town.path("ned-restored"), town.options, await ned.words());
  expect(await restored.renew(), "renewed");
  assert.equal(await available(restored), await ned.renew().then(() => available(ned)));
  expect(await restored.settle("rent"), "back");
  assert.equal(expect(await restored.withdraw("rent", 40, "NL01"), "back").amount, 40n);
});

void test("a backup that is put back is noticed, and pays nothing twice", async () => {
  const ida = await funded("ida");
  expect(await ida.send("tip", 5), "sent");
  copyFileSync(town.path("ida"), town.path("ida.backup"));
  expect(await ida.settle("tip"), "back");
  const { request } = await town.order("ida", 21);
  expect(await ida.pay("tea", request), "delivered");
  const left = await available(ida);

  copyFileSync(town.path("ida.backup"), town.path("ida"));
  expect(await ida.send("tip", 5), "back");
  expect(await ida.renew(), "renewed");
  assert.ok((await ida.history()).some((entry) => entry.kind === "restored"));
  expect(await ida.pay("tea", request), "delivered");
  assert.equal(await available(ida), left);
});

void test("a restored wallet takes no other order's invoice for this one's", async () => {
  const [kim, lee] = [await funded("kim"), await funded("lee")];
  const [dear, cheap, unpaid] = [await lee.invoice("C", 100), await lee.invoice("D", 5), await lee.invoice("E", 7)];
  const [forDear, forCheap] = [expect(await kim.pay("c", dear), "sent"), expect(await kim.pay("d", cheap), "sent")];
  const payee = await Wallet.restore(town.path("lee-restored"), town.options, await lee.words());
  await fails(payee.receive("C", forCheap.token, cheap), "id_conflict");
  assert.equal(expect(await payee.receive("C", forDear.token, dear), "received").amount, 100n);

  const payer = await Wallet.restore(town.path("kim-restored"), town.options, await kim.words());
  for (const wallet of [kim, payer]) {
    for (const other of [cheap, unpaid]) await fails(wallet.settle("c", other), "id_conflict");
  }
  await fails(payer.settle("c"), "invalid_argument");
  expect(await payer.settle("c", dear), "collected");
  expect(await payer.settle("d", cheap), "back");
});

void test("a file that is deleted or damaged is a clear error, and the words restore the money", async () => {
  const jon = await funded("jon");
  const [words, { request }] = [await jon.words(), await town.order("jon", 21)];
  expect(await jon.pay("tea", request), "delivered");
  const left = await available(jon);
  writeFileSync(town.path("damaged"), readFileSync(town.path("jon")).subarray(0, 600));
  await fails(Wallet.open(town.path("damaged"), town.options), "storage_damaged");
  writeFileSync(town.path("flipped"), readFileSync(town.path("jon"), "latin1").replaceAll('"unit":"sat"', '"unit":"rat"'), "latin1");
  await fails(Wallet.open(town.path("flipped"), town.options), "storage_damaged");
  rmSync(town.path("jon"));
  await fails(jon.send("1", 5), "storage_lost");

  const restored = await Wallet.restore(town.path("jon"), town.options, words);
  assert.deepEqual([await available(restored), (await restored.balance()).restoring], [left, true]);
  const renewing = restored.renew();
  assert.ok((await restored.balance()).restoring, "a call has waited for the whole restore");
  expect(await restored.settle("tea", request), "collected");
  expect(await renewing, "renewed");
  assert.deepEqual([await available(restored), (await restored.balance()).restoring], [left, false]);
  writeFileSync(town.path("words"), words);
  assert.equal(await town.run("wallet", "-w", "cli", "restore", "words", "--url", town.url), `cleared: ${left.toString()} sat`);
});

void test("an encrypted wallet shows no word and no coin, and opens only with its key", async () => {
  const [options, path] = [{ ...town.options, storageKey: "5a".repeat(32) }, town.path("sealed")];
  const sealed = await funded("sealed", options);
  const { token } = expect(await sealed.send("tip", 5), "sent");
  const [words, left, stored] = [await sealed.words(), await available(sealed), readFileSync(path, "latin1")];
  await (await funded("unsealed")).close();
  assert.ok(readFileSync(town.path("unsealed"), "latin1").includes('"secret"'));
  assert.ok(!stored.includes(words) && !stored.includes('"secret"') && !stored.includes('"seed"'));
  for (const storageKey of [undefined, "5b".repeat(32), "", "password"]) {
    await fails(Wallet.open(path, { ...town.options, storageKey }), "invalid_key");
    await fails(Wallet.restore(path, { ...town.options, storageKey }, words), "invalid_key");
  }
  await fails(Wallet.open(town.path("unsealed"), options), "invalid_key");
  assert.ok(readFileSync(path, "latin1") === stored);
  const again = await Wallet.open(path, options);
  assert.deepEqual([await available(again), expect(await again.send("tip", 5), "sent").token], [left, token]);
  expect(await again.settle("tip"), "back");
  assert.equal(await available(sealed), await available(again));
});
