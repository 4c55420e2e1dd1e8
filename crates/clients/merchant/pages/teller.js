// All that is known of a top-up or a payout is in the URL's fragment, which browsers keep out of requests and logs.

import { ask, element, onCopy, onSubmit, show, sleep, write } from "./page.js";

const onDoubt = () => write({ status: "Waiting for the bank. Keep this page open." });
const terms = await ask("/terms");
write({ shop: terms.shop, unit: terms.unit, instructions: terms.instructions });

// Counts the unit's smallest part. A sign before three digits may part thousands, so it is taken only where it must not.
function parseAmount(text) {
  const [, whole, sign, fraction = ""] = /^(\d+)(?:([.,])(\d+))?$/.exec(text.trim()) ?? [];
  const amount = Number(whole + fraction.padEnd(terms.decimals, "0"));
  const isClear = fraction.length <= terms.decimals && !(sign === "," && fraction.length === 3);
  if (isClear && amount > 0 && Number.isSafeInteger(amount)) return amount;
  throw new Error(`write an amount such as ${(1250).toFixed(terms.decimals)}`);
}

function goTo(claim) {
  const bytes = Array.from(crypto.getRandomValues(new Uint8Array(32)));
  const ticket = bytes.map((byte) => byte.toString(16).padStart(2, "0")).join("");
  location.hash = new URLSearchParams({ ticket, ...claim });
}

async function follow({ ticket, amount, refund }) {
  for (let pause = 2; ; pause = Math.min(15, pause + 0.25)) {
    const news = await ask("/top-up", refund ? { ticket, refund } : { ticket, amount: Number(amount) }, onDoubt);
    const arrival = refund ? "The payout came back" : "✓ Your token is ready";
    write({ status: "", price: news.price, reference: news.reference, minted: news.token, arrival });
    element("qr").hidden = !news.qr;
    if (news.qr) element("qr").src = `data:image/svg+xml,${encodeURIComponent(news.qr)}`;
    show(refund && news.state === "waiting" ? "sent" : news.state);
    if (news.state !== "waiting") return;
    await sleep(pause);
  }
}

addEventListener("hashchange", () => location.reload());
onCopy("copy-reference", () => element("reference").textContent);
onCopy("copy-token", () => element("minted").value);
onSubmit("top-up", async () => goTo({ amount: parseAmount(element("amount").value) }));
onSubmit("payout", async () => {
  const order = { token: element("token").value, destination: element("destination").value.trim() };
  const { refund } = await ask("/payout", order, onDoubt).finally(() => write({ status: "" }));
  goTo({ refund });
});

if (location.hash) {
  const claim = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  await follow(claim).catch((refusal) => write({ status: "", problem: `${refusal.message}.` }));
} else {
  show("start");
}
