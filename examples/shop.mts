// A tea shop that takes payments through `tallow merchant`, and learns of them by webhook. It needs Node 22.18 or later.
//
//   tallow merchant configure cafe --webhook http://127.0.0.1:8000/webhook
//   SHOP_URL=http://127.0.0.1:8338/shops/cafe SHOP_KEY=tk_... WEBHOOK_SECRET=whsec_... node shop.mts

import { createHmac, randomUUID, timingSafeEqual } from "node:crypto";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import { DatabaseSync } from "node:sqlite";
import { text } from "node:stream/consumers";

const { SHOP_URL = "", SHOP_KEY = "", WEBHOOK_SECRET, PORT = "8000" } = process.env;
if (!SHOP_URL || !SHOP_KEY || !WEBHOOK_SECRET) throw new Error("set SHOP_URL, SHOP_KEY and WEBHOOK_SECRET");
const secret = Buffer.from(WEBHOOK_SECRET.replace("whsec_", ""), "base64");
const books = new DatabaseSync("shop.db");
books.exec("CREATE TABLE IF NOT EXISTS orders (id PRIMARY KEY, terms, state)");

async function put(id: string, body: string): Promise<string> {
  const reply = await fetch(`${SHOP_URL}/orders/${id}`, { method: "PUT", headers: { authorization: `Bearer ${SHOP_KEY}` }, body });
  if (!reply.ok) throw new Error(await reply.text());
  return ((await reply.json()) as { checkout_url: string }).checkout_url;
}

function checkoutUrl(): Promise<string> {
  const [id, expires_at] = [randomUUID(), Math.floor(Date.now() / 1000) + 3600];
  const terms = JSON.stringify({ amount: 21, memo: "One tea", expires_at, return_url: `http://127.0.0.1:${PORT}/` });
  books.prepare("INSERT INTO orders VALUES (?, ?, 'open')").run(id, terms);
  return put(id, terms);
}

// A server that runs from a backup lacks the latest orders. Each comes back with its outcome.
async function repeatOpenOrders(): Promise<void> {
  const open = books.prepare("SELECT id, terms FROM orders WHERE state = 'open'").all() as { id: string; terms: string }[];
  for (const { id, terms } of open) await put(id, terms).catch(console.error);
  setTimeout(() => void repeatOpenOrders(), 10_000);
}

function isGenuine({ headers }: IncomingMessage, body: string): boolean {
  const time = Number(headers["webhook-timestamp"]);
  const digest = createHmac("sha256", secret).update([headers["webhook-id"], time, body].join(".")).digest("base64");
  const [wanted, given] = [Buffer.from(`v1,${digest}`), Buffer.from(String(headers["webhook-signature"]))];
  return wanted.length === given.length && timingSafeEqual(wanted, given) && Math.abs(Date.now() / 1000 - time) < 300;
}

async function handle(request: IncomingMessage, response: ServerResponse): Promise<ServerResponse> {
  if (request.method !== "POST") {
    return response.setHeader("content-type", "text/html").end("<form method=post><button>Buy a tea for 21</button></form>");
  }
  if (request.url !== "/webhook") return response.writeHead(303, { location: await checkoutUrl() }).end();

  const body = await text(request);
  if (!isGenuine(request, body)) return response.writeHead(401).end();
  for (const { kind, order } of (JSON.parse(body) as { events: { kind: string; order: string }[] }).events) {
    // An order that is reported again is not sold again.
    if (kind !== "paid" && kind !== "expired") continue;
    const { changes } = books.prepare("UPDATE orders SET state = ? WHERE id = ? AND state = 'open'").run(kind, order);
    if (changes && kind === "paid") console.log(`sold ${order}`);
  }
  return response.writeHead(204).end();
}

void repeatOpenOrders();
createServer((request, response) => {
  handle(request, response).catch((error: unknown) => {
    console.error(error);
    response.writeHead(500).end();
  });
}).listen(Number(PORT), "127.0.0.1", () => {
  console.log(`open at http://127.0.0.1:${PORT}/`);
});
