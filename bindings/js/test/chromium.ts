// Chromium, and a server for the installed package's files.

import { once } from "node:events";
import { existsSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { delimiter, extname, join } from "node:path";
import { type Browser, type BrowserContext, type Page, chromium } from "playwright-core";
import type * as Package from "tallow-wallet";
import { PATIENCE } from "./town.ts";

declare global {
  /** These two exist in the pages that `Site.tab` opens. */
  const tallow: typeof Package;
  var wallet: Package.Wallet;
}

export const PACKAGE = new URL("..", import.meta.resolve("tallow-wallet"));
const TYPES: Record<string, string> = { ".html": "text/html", ".js": "text/javascript", ".wasm": "application/wasm" };
const BLANK = `<script type="module">import * as all from "/dist/browser.js"; globalThis.tallow = all</script>`;

export class Site {
  readonly url: string;
  readonly #browser: Browser;
  readonly #close: () => void;

  private constructor(url: string, browser: Browser, close: () => void) {
    [this.url, this.#browser, this.#close] = [url, browser, close];
  }

  static async start(): Promise<Site> {
    const server = createServer((request, response) => {
      const { pathname } = new URL(request.url ?? "/", "http://localhost");
      const file = new URL(`.${pathname}`, PACKAGE);
      const type = TYPES[extname(pathname)];
      // A sandboxed page has no origin, and so the browser denies it all storage.
      if (pathname === "/sandboxed") response.setHeader("content-security-policy", "sandbox allow-scripts");
      response.writeHead(200, { "content-type": type ?? "text/html", "access-control-allow-origin": "*" });
      response.end(type && existsSync(file) ? readFileSync(file) : BLANK);
    });
    await once(server.listen(0, "127.0.0.1").unref(), "listening");
    const onPath = process.env.PATH?.split(delimiter).map((folder) => join(folder, "chromium"));
    const browser = await chromium.launch({ executablePath: process.env.CHROMIUM ?? onPath?.find(existsSync) });
    return new Site(`http://127.0.0.1:${(server.address() as AddressInfo).port}`, browser, () => server.close());
  }

  /** A phone with storage of its own. */
  async phone(): Promise<BrowserContext> {
    const context = await this.#browser.newContext({ viewport: { width: 360, height: 740 }, isMobile: true });
    context.setDefaultTimeout(1000 * PATIENCE);
    return context;
  }

  async tab(phone: BrowserContext): Promise<Page> {
    const page = await phone.newPage();
    await page.goto(this.url);
    return page;
  }

  async stop(): Promise<void> {
    await this.#browser.close();
    this.#close();
  }
}
