// All that is known of a top-up or a payout is in the URL's fragment, which browsers keep out of requests and logs.
// The forms only make that link. So a reload never loses a claim. Opening a link orders no payout: that takes a click.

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

async function follow(claim, label, waiting) {
  for (let pause = 2; ; pause = Math.min(15, pause + 0.25)) {
    const news = await ask("/top-up", claim, onDoubt);
    keep(`${label} of ${news.price}`);
    const arrival = claim.refund ? "The payout came back" : "✓ Your token is ready";
    write({ status: "", price: news.price, reference: news.reference, minted: news.token, arrival });
    element("qr").hidden = !news.qr;
    if (news.qr) element("qr").src = `data:image/svg+xml,${encodeURIComponent(news.qr)}`;
    show(news.collected ? "collected" : news.state === "waiting" ? waiting : news.state);
    if (news.state !== "waiting") return;
    await sleep(pause);
  }
}

// Gives the payout once the bank has it. An earlier click may still be on its way, so it keeps looking until the next.
async function confirmed(token, destination) {
  const click = new Promise((done) => (element("order").onclick = () => done(true)));
  for (let isClicked = false; ; isClicked = await Promise.race([click, sleep(3)])) {
    if (isClicked) {
      keep(`Unconfirmed payout to ${destination}`);
      show();
      onDoubt();
    }
    const payout = await ask("/payout", { token, destination, preview: !isClicked }, onDoubt);
    write({ status: "", price: payout.price, account: `To ${destination}` });
    if (!payout.unspent) return payout;
    show("confirm");
  }
}

// The bank forgets a spent token sooner than its refund, so the link gets that too.
async function payOut(token, destination, earlier) {
  const payout = await confirmed(token, destination).catch((refusal) => {
    if (!earlier) forget();
    if (!earlier || refusal.cause !== "untraced") throw refusal;
  });
  if (!payout) return follow({ refund: earlier }, "Payout", "unreturned");
  forget();
  link = `#${new URLSearchParams({ token, destination, refund: payout.refund })}`;
  history.replaceState(null, "", link);
  keep(`Payout of ${payout.price}`);
  show("sent");
  return follow({ refund: payout.refund }, "Payout", "sent");
}

// Anybody can write a refund, so only a token shows that a payout was ordered.
async function open({ ticket, amount, token, destination, refund }) {
  if (token) await payOut(token, destination, refund);
  else if (refund) await follow({ ticket, refund }, "Payout", "unreturned");
  else await follow({ ticket, amount: Number(amount) }, "Top-up", "waiting");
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
