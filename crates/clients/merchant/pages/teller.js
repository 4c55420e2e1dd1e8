// All that is known of a top-up or a payout is in the URL's fragment, which browsers keep out of requests and logs.
// The forms only make that link. Money moves once it is followed, so a reload never loses a claim.

import { ask, element, onCopy, onSubmit, show, sleep, stored, write } from "./page.js";

let link = location.hash;
const terms = await ask("/terms").catch((refusal) => {
  write({ problem: `${refusal.message}.` });
  throw refusal;
});
write({ shop: terms.shop, unit: terms.unit, instructions: terms.instructions });

// Counts the unit's smallest part. A sign before three digits may part thousands, so it is taken only where it must not.
function parseAmount(text) {
  const [, whole, sign, fraction = ""] = /^(\d+)(?:([.,])(\d+))?$/.exec(text.trim()) ?? [];
  const amount = Number(whole + fraction.padEnd(terms.decimals, "0"));
  const isClear = fraction.length <= terms.decimals && !(sign === "," && fraction.length === 3);
  if (isClear && amount > 0 && Number.isSafeInteger(amount)) return amount;
  throw new Error(`write an amount such as ${(1250).toFixed(terms.decimals)}`);
}

function onDoubt(reason) {
  // Nobody should start a transfer that the bank may not take.
  element("waiting").hidden = true;
  write({ status: `Waiting for the bank. Keep this page open.${reason ? ` Last answer: ${reason}.` : ""}` });
}

function newTicket() {
  return Array.from(crypto.getRandomValues(new Uint8Array(32)), (byte) => byte.toString(16).padStart(2, "0")).join("");
}

// Going back drops a link from the history, so the first page lists them all.
const keep = (label) => stored("localStorage", { [link]: label });
const forget = () => keep(undefined);

function listClaims() {
  for (const [href, textContent] of Object.entries(stored("localStorage"))) {
    const item = document.createElement("li");
    item.append(Object.assign(document.createElement("a"), { href, textContent }));
    element("claims").prepend(item);
    element("earlier").hidden = false;
  }
}

async function follow(claim, label) {
  for (let pause = 2; ; pause = Math.min(15, pause + 0.25)) {
    const news = await ask("/top-up", claim, onDoubt);
    keep(`${label} of ${news.price}`);
    const arrival = claim.refund ? "The payout came back" : "✓ Your token is ready";
    write({ status: "", price: news.price, reference: news.reference, minted: news.token, arrival });
    element("qr").hidden = !news.qr;
    if (news.qr) element("qr").src = `data:image/svg+xml,${encodeURIComponent(news.qr)}`;
    show(news.collected ? "collected" : claim.refund && news.state === "waiting" ? "sent" : news.state);
    if (news.state !== "waiting") return;
    await sleep(pause);
  }
}

// The bank forgets a spent token sooner than its refund, so the refund takes the token's place in the link.
async function payOut(token, destination) {
  keep(`Unconfirmed payout to ${destination}`);
  onDoubt();
  const { refund, price } = await ask("/payout", { token, destination }, onDoubt).finally(forget);
  if (refund) link = `#${new URLSearchParams({ refund, destination })}`;
  history.replaceState(null, "", link);
  keep(`Payout of ${price}`);
  write({ status: "", price });
  show("sent");
  return refund;
}

async function open({ ticket, amount, token, destination, refund }) {
  write({ account: destination && `To ${destination}` });
  if (token) refund = await payOut(token, destination);
  if (refund) await follow({ ticket, refund }, "Payout");
  else if (!token) await follow({ ticket, amount: Number(amount) }, "Top-up");
}

const goTo = (claim) => (location.hash = new URLSearchParams(claim));
addEventListener("hashchange", () => location.reload());
onCopy("copy-reference", () => element("reference").textContent);
onCopy("copy-token", () => element("minted").value);
onSubmit("top-up", async () => goTo({ ticket: newTicket(), amount: parseAmount(element("amount").value) }));
onSubmit("payout", async () => goTo({ token: element("token").value, destination: element("destination").value.trim() }));

if (link) {
  const claim = Object.fromEntries(new URLSearchParams(link.slice(1)));
  await open(claim).catch((refusal) => {
    write({ status: "", problem: `${refusal.message}.` });
    show("refused");
  });
} else {
  listClaims();
  show("start");
}
