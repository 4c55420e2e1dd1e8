// A Node wallet's file, below the wallet: what a write costs, and what damage, crashes and rival writers can do to it.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { chmodSync, existsSync, mkdtempSync, readFileSync, realpathSync, rmSync, statSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { promisify } from "node:util";
import { type Change, WalletError, type WalletStorage } from "tallow-wallet";

const source = new URL("file_storage.js", import.meta.resolve("tallow-wallet")).href;
const { FileStorage } = (await import(source)) as { FileStorage: new (path: string) => WalletStorage };
const folder = mkdtempSync(join(tmpdir(), "tallow-"));
after(() => {
  rmSync(folder, { recursive: true });
});

const TURN = { patienceMs: 600_000, mayCreate: true };
const isDamaged = (error: unknown) => error instanceof WalletError && error.code === "storage_damaged";

async function rowsOf(path: string): Promise<Map<string, string>> {
  const storage = new FileStorage(path);
  return new Map(await storage.exclusive(() => storage.rows(), TURN));
}

async function write(storage: WalletStorage, changes: Change[]): Promise<void> {
  const work = async () => storage.write(await storage.revision(), [...changes, ["revision", crypto.randomUUID()]]);
  assert.ok(await storage.exclusive(work, TURN));
}

/** The arguments of a process that runs a script, in which `storage` has this file. */
function argumentsFor(path: string, script: string): string[] {
  const opening = `import fs from "node:fs"; import { FileStorage } from "${source}";
    const path = ${JSON.stringify(path)}, storage = new FileStorage(path), turn = ${JSON.stringify(TURN)};`;
  return ["--input-type=module", "--eval", opening + script];
}

const elsewhere = (path: string, script: string) => promisify(execFile)(process.execPath, argumentsFor(path, script));

void test("writes cost what they change, and the file stays near the size of its rows", async () => {
  const [path, value] = [join(folder, "large"), "x".repeat(10_000)];
  const storage = new FileStorage(path);
  await write(storage, Array.from({ length: 100 }, (_, key) => [`${key}`, value]));
  chmodSync(path, 0o640);
  let [{ size }, written] = [statSync(path), 0];
  for (let count = 0; count < 300; count++) {
    await write(storage, [["0", `${count}${value}`]]);
    const now = statSync(path).size;
    [written, size] = [written + (now > size ? now - size : now), now];
    assert.ok(size < 2_400_000);
  }
  assert.ok(written < 300 * 2 * value.length, `${written} bytes were written`);
  const rows = await rowsOf(path);
  assert.deepEqual([rows.size, rows.get("0"), statSync(path).mode & 0o777], [101, `299${value}`, 0o640]);
});

void test("a file that is cut short has its earlier writes, and a changed bit or a lost record is noticed", async () => {
  const [path, copy] = [join(folder, "small"), join(folder, "small.copy")];
  const [storage, ends] = [new FileStorage(path), [] as number[]];
  for (const value of ["a", "é b", "c"]) {
    await write(storage, [["0", value]]);
    ends.push(statSync(path).size);
  }
  const [whole, rows] = [readFileSync(path), await rowsOf(path)];
  for (let at = 1; at < whole.length; at++) {
    writeFileSync(copy, whole.subarray(0, at));
    // A record counts without its last newline.
    const value = [undefined, "a", "é b", "c"][ends.filter((end) => end - 1 <= at).length];
    // SQLite takes a file of one byte for an empty one.
    if (value ?? at === 1) assert.equal((await rowsOf(copy)).get("0"), value);
    else await assert.rejects(rowsOf(copy), isDamaged);

    writeFileSync(copy, whole.map((byte, place) => (place === at ? byte ^ 4 : byte)));
    const flipped = await rowsOf(copy).catch((error: unknown) => error);
    if (!(flipped instanceof WalletError)) assert.deepEqual(flipped, rows, `byte ${at}`);
  }
  writeFileSync(copy, Buffer.from(whole).fill(0, ends[0], ends[1]));
  await assert.rejects(rowsOf(copy), isDamaged);
});

// purse-1
void test("the zeros that a power cut leaves are passed over, and a space that has become a zero is noticed", async () => {
  const [path, copy] = [join(folder, "zeroed"), join(folder, "zeroed.copy")];
  await write(new FileStorage(path), [["0", "a"]]);
  const start = statSync(path).size;
  await write(new FileStorage(path), [["0", "x".repeat(2000)]]);
  const whole = readFileSync(path);
  const lengthAfterZeros = async (from: number, to: number) => {
    writeFileSync(copy, Buffer.from(whole).fill(0, from, to));
    return (await rowsOf(copy)).get("0")?.length;
  };
  for (const space of [whole.indexOf(" ", start), whole.lastIndexOf(" ")]) {
    await assert.rejects(lengthAfterZeros(space, space + 1), isDamaged);
  }
  const losses = [[start, start + 2], [start, 512], [512, 1024], [whole.length - 2, whole.length]] as const;
  for (const [from, to] of losses) assert.equal(await lengthAfterZeros(from, to), 1);
  // These sectors held only a newline of the record.
  for (const at of [start, whole.length - 1]) assert.equal(await lengthAfterZeros(at, at + 1), 2000);
});

void test("a crash before a rewrite's rename loses nothing", async () => {
  const path = join(folder, "crashed");
  await write(new FileStorage(path), [["0", "a"]]);
  await write(new FileStorage(path), [["1", "x".repeat(300_000)]]);
  const die = `fs.renameSync = () => process.kill(process.pid, "SIGKILL");
    (await import("node:module")).syncBuiltinESMExports();
    await storage.exclusive(async () => storage.write(await storage.revision(), [["0", "b"], ["revision", "r"]]), turn)`;
  await assert.rejects(elsewhere(path, die), { signal: "SIGKILL" });
  await write(new FileStorage(path), [["1", undefined]]);
  assert.deepEqual([(await rowsOf(path)).get("0"), existsSync(`${path}.tallow-drafts`)], ["a", false]);
  assert.ok(statSync(path).size < 200);
});

void test("a rewrite is not confirmed unless its rename has been synced", async () => {
  const path = join(folder, "unsynced");
  const fail = `const handle = await fs.promises.open(".");
    const [methods, { sync }, { renameSync }] = [Object.getPrototypeOf(handle), handle, fs];
    await handle.close();
    fs.renameSync = (from, to) => {
      renameSync(from, to);
      methods.sync = async function () {
        if ((await this.stat()).isDirectory()) throw Object.assign(new Error(), { code: "EIO" });
        return sync.call(this);
      };
    };
    (await import("node:module")).syncBuiltinESMExports();
    const written = storage.exclusive(async () => storage.write(await storage.revision(), [["revision", "r"]]), turn);
    console.log(await written.then(() => "confirmed", () => (fs.existsSync(path) ? "failed after the rename" : "failed")))`;
  assert.equal((await elsewhere(path, fail)).stdout, "failed after the rename\n");
});

// purse-2. Only root may mount a file, so this plays Linux's part.
void test("a file that is a mount point takes writes without a rewrite, and a write that needs one says why it fails", async () => {
  const [path, empty] = [join(realpathSync(folder), "bind mounted"), join(realpathSync(folder), "mounted empty")];
  await write(new FileStorage(path), [["0", "a"]]);
  writeFileSync(empty, "");
  const mounted = `const { readFileSync } = fs, line = "90 80 8:1 /host " + path.replaceAll(" ", "\\\\040") + " rw - ext4 /dev/sda1 rw\\n";
    fs.readFileSync = (name, ...rest) => (name === "/proc/self/mountinfo" ? line : readFileSync(name, ...rest));
    fs.renameSync = () => { throw Object.assign(new Error("busy"), { code: "EBUSY" }); };
    (await import("node:module")).syncBuiltinESMExports();
    for (const key of ["1", "2", "3"]) {
      const changes = [[key, "x".repeat(300_000)], ["revision", key]];
      await storage.exclusive(async () => storage.write(await storage.revision(), changes), turn);
    }`;
  await elsewhere(path, mounted);
  assert.deepEqual([...(await rowsOf(path)).keys()].sort(), ["0", "1", "2", "3", "revision"]);
  await assert.rejects(elsewhere(empty, mounted), { stderr: /is a mount point/ });
});

// Reading the lock's file ends the lock (pouch-11).
void test("a write to a file that another process has just replaced is not confirmed", async () => {
  const path = join(folder, "overtaken");
  await write(new FileStorage(path), []);
  const put = (key: string) =>
    `await storage.exclusive(async () => storage.write(await storage.revision(), [["${key}", "1"], ["revision", "${key}"]]), turn)`;
  // A torn record makes the file long enough for the rival to rewrite it.
  const overtaken = `const [{ writeSync }, { execFileSync }] = [fs, await import("node:child_process")];
    fs.writeSync = (file, bytes) => {
      fs.writeSync = writeSync;
      writeSync(file, "x".repeat(300_000));
      fs.readFileSync(path + ".lock");
      execFileSync(process.execPath, ${JSON.stringify(argumentsFor(path, put("rival")))});
      return writeSync(file, bytes);
    };
    (await import("node:module")).syncBuiltinESMExports();
    console.log(String(${put("own")}))`;
  assert.equal((await elsewhere(path, overtaken)).stdout, "false\n");
  assert.deepEqual([...(await rowsOf(path)).keys()].sort(), ["revision", "rival"]);
});

// The large row makes the writers race with rewrites too.
void test("writers that have lost their lock undo none of each other's writes", async () => {
  const path = join(folder, "raced");
  await write(new FileStorage(path), []);
  const race = (name: string) => `await storage.exclusive(async () => {
    fs.readFileSync(path + ".lock");
    for (let done = 0; done < 100; ) {
      const revision = crypto.randomUUID();
      const changes = [["${name}" + done, "1"], ["large", "x".repeat(60_000)], ["revision", revision]];
      const failed = (error) => (error.code === "storage_failed" ? false : Promise.reject(error));
      if (await storage.write(await storage.revision(), changes).catch(failed)) done++;
    }
  }, turn)`;
  await Promise.all(["a", "b", "c"].map((name) => elsewhere(path, race(name))));
  assert.equal((await rowsOf(path)).size, 302);
});
