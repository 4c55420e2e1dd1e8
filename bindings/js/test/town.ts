// A real bank and a real shop on loopback, driven by the `tallow` command that $TALLOW names.

import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

const TALLOW = process.env.TALLOW ?? "tallow";
/** Nothing that should happen takes this long, however busy the machine. */
export const PATIENCE = 120;

/** Options that can be handed to a page. */
export interface Line {
  urls: string[];
  patience: number;
}

export async function until<T>(what: string, look: () => T | Promise<T>): Promise<NonNullable<T>> {
  const deadline = Date.now() + 1000 * PATIENCE;
  while (Date.now() < deadline) {
    const found = await look();
    if (found) return found;
    await sleep(50);
  }
  throw new Error(`waited ${PATIENCE} s for ${what}`);
}

/** The outcome, which must be in this state. */
export function expect<O extends { state: string }, S extends O["state"]>(outcome: O, state: S): O & { state: S } {
  if (outcome.state !== state) throw new Error(`expected ${state}: ${outcome.state}, ${String(Reflect.get(outcome, "reason"))}`);
  return outcome as O & { state: S };
}

export class Town {
  readonly folder = mkdtempSync(join(tmpdir(), "tallow-town-"));
  readonly #children: ChildProcess[] = [];
  gateways: string[] = [];
  #shop = { url: "", key: "" };

  static async start(...flags: string[]): Promise<Town> {
    const town = new Town();
    town.#serve("dev", "--dir", "bank", "--port", "0", "--signer-threads", "1", "--gateway-threads", "1", ...flags);
    const cluster = town.path("bank/cluster.json");
    await until("the bank", () => existsSync(cluster));
    ({ gateways: town.gateways } = JSON.parse(readFileSync(cluster, "utf8")) as { gateways: string[] });
    return town;
  }

  get url(): string {
    return this.gateways[0] ?? "";
  }

  get options(): Line {
    return { urls: [this.url], patience: PATIENCE };
  }

  path(name: string): string {
    return join(this.folder, name);
  }

  #serve(...command: string[]): () => string {
    const child = spawn(TALLOW, command, { cwd: this.folder });
    let output = "";
    for (const stream of [child.stdout, child.stderr]) stream.on("data", (text: Buffer) => (output += text.toString()));
    this.#children.push(child);
    return () => output;
  }

  async run(...command: string[]): Promise<string> {
    return (await promisify(execFile)(TALLOW, command, { cwd: this.folder })).stdout.trim();
  }

  issue(amount: number | bigint): Promise<string> {
    return this.run("issue", "--dir", "bank", amount.toString(), "--order", crypto.randomUUID());
  }

  /** The core system reports a transfer that cites a deposit's request. */
  transfer(request: string): Promise<string> {
    return this.run("treasury", "--dir", "bank", "deposit", request, crypto.randomUUID());
  }

  async openShop(): Promise<void> {
    const { key } = JSON.parse(await this.run("merchant", "add-shop", "--url", this.url, "cafe")) as { key: string };
    const output = this.#serve("merchant", "serve", "--listen", "127.0.0.1:0", "--public", "127.0.0.1:0");
    this.#shop = { key, url: await until("the shop", () => /http:\/\/[\d.:]+\d/.exec(output())?.[0]) };
  }

  /** The shop's order with this id. Given an amount, this creates it. */
  order(id: string, amount?: number): Promise<{ state: string; request: string; received?: number }> {
    const put = amount === undefined ? {} : { method: "PUT", body: JSON.stringify({ amount, memo: "One tea" }) };
    return until(`order ${id}`, async () => {
      const headers = { authorization: `Bearer ${this.#shop.key}` };
      const reply = await fetch(`${this.#shop.url}/shops/cafe/orders/${id}`, { headers, ...put });
      const order = (await reply.json()) as { state: string; request: string };
      return reply.status < 202 && order.state !== "pending" ? order : undefined;
    });
  }

  async stop(): Promise<void> {
    const running = this.#children.filter((child) => child.exitCode === null && child.signalCode === null);
    for (const child of running) child.kill();
    await Promise.all(running.map((child) => once(child, "exit")));
    rmSync(this.folder, { recursive: true, force: true });
  }
}
