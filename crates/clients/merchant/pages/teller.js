// All that is known of a top-up or a payout is in the URL's fragment, which browsers keep out of requests and logs.
// The forms only make that link. So a reload never loses a claim. Opening a link orders no payout: that takes a click.

import { ask, element, onCopy, onSubmit, show, sleep, stored, write } from "./page.js";

const WAITING = "Waiting for the bank. Keep this page open.";
const RECEIVE_NOW = "Receive this token in your wallet now. Until then, whoever sees it can spend it.";
const PARTLY_SPENT = "Some of this token's coins are already spent, so a wallet may refuse it. Only the rest is still money.";
// How the list of links words each state, for a top-up and for a payout.
const STATES = {
  waiting: ["waiting for your transfer", "ordered"],
  ready: ["your token is ready", "rejected, and your token is ready"],
  expired: ["your token has expired", "rejected, and your token has expired"],
  collected: ["collected", "rejected, and collected"],
  cancelled: ["cancelled", "rejected, and cancelled"],
};

// This comes before any wait, or the page could go on to show a link that the browser has left.
addEventListener("hashchange", () => location.reload());
let link = location.hash;
const terms = await ask("/terms").catch((refusal) => {
  write({ problem: refusal.message });
  throw refusal;
});
write({ shop: terms.shop, unit: terms.unit, instructions: terms.instructions });

const read = (href) => Object.fromEntries(new URLSearchParams(href.slice(1)));
const linkTo = (claim) => `#${new URLSearchParams(Object.entries(claim).filter(([, value]) => value))}`;
const stateOf = (news) => (news.collected ? "collected" : news.state);
const hasExpired = (news) => stateOf(news) === "ready" && news.expired;
// What to ask the server about a link. A payout has nothing to ask until it has a refund.
const question = ({ ticket, amount, refund }) => (refund ? { ticket, refund } : { ticket, amount: Number(amount) });

// Counts the unit's smallest part. A sign before three digits may part thousands, so it is taken only where it must not.
function parseAmount(text) {
  const [, whole, sign, fraction = ""] = /^(\d+)(?:([.,])(\d+))?$/.exec(text.trim()) ?? [];
  const amount = Number(whole + fraction.padEnd(terms.decimals, "0"));
  const isClear = fraction.length <= terms.decimals && !(sign === "," && fraction.length === 3);
  if (isClear && amount > 0 && Number.isSafeInteger(amount)) return amount;
  throw new Error(`Write an amount such as ${(1250).toFixed(terms.decimals)}.`);
}

// A known cause replaces whatever the page has said so far, since that may no longer be true.
function onDoubt(cause) {
  write({ status: cause ? "" : WAITING, cause });
  if (cause) show("held");
  // Nobody should start a transfer that the bank may not take.
  else element("waiting").hidden = element("held").hidden = true;
}

function newTicket() {
  return Array.from(crypto.getRandomValues(new Uint8Array(32)), (byte) => byte.toString(16).padStart(2, "0")).join("");
}

// Going back drops a link from the history, so the first page lists them all.
function keep(label) {
  const now = new Date().toLocaleString([], { dateStyle: "medium", timeStyle: "medium" });
  stored("localStorage", { [link]: stored("localStorage")[link] ?? `${label}, ${now}` });
}

const forget = () => stored("localStorage", { [link]: undefined });

// The links of this browser that cash out the same token, however it was wrapped and whatever text follows it.
function linksOf(text) {
  const letters = (pasted = "") => /cashu[AB].*/s.exec(pasted)?.[0].replace(/[^\w+/-]/g, "");
  const isSame = (one, other) => one && other && (one.startsWith(other) || other.startsWith(one));
  return Object.keys(stored("localStorage")).filter((href) => isSame(letters(text), letters(read(href).token)));
}

// What has become of a link, in the list's words. A payout whose answer never came is looked up by its token.
async function wordFor(claim) {
  const giveUp = (cause) => {
    throw new Error(cause ?? "not known now");
  };
  if (claim.token && !claim.refund) {
    const { token, destination, ticket } = claim;
    const payout = await ask("/payout", { token, destination, ticket, preview: true }, giveUp);
    // Only a payout that was clicked is listed, and that click may still be on its way.
    if (payout.unspent) return "the bank has not taken it yet, and still may";
    claim = { refund: payout.refund, ticket: payout.ticketless ? undefined : ticket };
  }
  const news = await ask("/top-up", question(claim), giveUp);
  return STATES[hasExpired(news) ? "expired" : stateOf(news)][claim.refund ? 1 : 0];
}

// Asks about one link at a time, the newest first.
async function listClaims() {
  const items = Object.entries(stored("localStorage")).reverse().map(([href, textContent]) => {
    const item = element("claims").appendChild(document.createElement("li"));
    item.append(Object.assign(document.createElement("a"), { href, textContent }));
    return [read(href), item.appendChild(Object.assign(document.createElement("div"), { className: "quiet small" }))];
  });
  element("earlier").hidden = !items.length;
  for (const [claim, state] of items) state.textContent = await wordFor(claim).catch((error) => error.message);
}

// Shows a top-up or a refund until its token is collected. `waiting` is the section for one that is not paid.
async function follow(claim, waiting) {
  for (let pause = 2, last; ; pause = Math.min(15, pause + 0.25)) {
    const news = await ask("/top-up", question(claim), onDoubt);
    const state = stateOf(news);
    keep(`${claim.refund ? "Payout" : "Top-up"} of ${news.price}`);
    const [arrival, advice] = hasExpired(news)
      ? ["This token has expired", "Ask the bank to redeem it, and show it to nobody else."]
      : [claim.refund ? "The payout came back" : "✓ Your token is ready", news.partly_spent ? PARTLY_SPENT : RECEIVE_NOW];
    element("arrival").classList.toggle("good", !hasExpired(news));
    write({ status: "", advice, price: news.price, reference: news.reference, minted: news.token, arrival });
    element("qr").hidden = !news.qr;
    if (news.qr) element("qr").src = `data:image/svg+xml,${encodeURIComponent(news.qr)}`;
    show(state === "waiting" ? waiting : state);
    if (state === "collected" || state === "cancelled") return;
    if (state !== last) [pause, last] = [2, state];
    await sleep(pause);
  }
}

// Gives the payout once the bank has it. An earlier click may still be on its way, so it keeps looking until the next.
async function confirmed({ token, destination, ticket }) {
  let isClicked = false;
  const click = new Promise((done) => (element("order").onclick = done)).then(() => {
    isClicked = true;
    keep(`Unconfirmed payout to ${destination}, of ${element("price").textContent}`);
    show();
    onDoubt();
  });
  for (;;) {
    const payout = await ask("/payout", { token, destination, ticket, preview: !isClicked }, onDoubt);
    write({ price: payout.price, account: `To ${destination}`, hindrance: payout.message });
    if (!payout.unspent) return payout;
    if (isClicked) continue;
    write({ status: "" });
    show("confirm");
    await Promise.race([click, sleep(3)]);
  }
}

// The bank forgets a spent token sooner than its refund, so the link gets that too.
async function payOut(claim) {
  const payout = await confirmed(claim).catch((refusal) => {
    if (claim.refund && refusal.cause === "untraced") return;
    if (!claim.refund && refusal.cause !== "untraced") forget();
    const earlier = refusal.cause === "token_spent" && linksOf(claim.token).findLast((href) => href !== link);
    if (earlier) Object.assign(element("earlier-payout"), { href: earlier, hidden: false });
    throw refusal;
  });
  if (!payout) return follow(claim, "unreturned");
  if (claim.refund !== payout.refund) {
    forget();
    claim.refund = payout.refund;
    // Every link of one payout must lead to the same token.
    if (payout.ticketless) delete claim.ticket;
    history.replaceState(null, "", (link = linkTo(claim)));
  }
  keep(`Payout of ${payout.price}`);
  write({ status: WAITING });
  return follow(claim, "sent");
}

// The ticket comes last, so that a link that is cut short cannot pass for another.
// It never returns, so a form stays disabled until the page has reloaded, and a second tap makes no second link.
const goTo = (claim, ticket) => new Promise(() => (location.hash = linkTo({ ...claim, ticket })));
onCopy("copy-reference", () => element("reference").textContent);
onCopy("copy-token", () => element("minted").value);
onSubmit("top-up", async () => goTo({ amount: parseAmount(element("amount").value) }, newTicket()));
onSubmit("payout", async () => {
  const [token, destination] = [element("token").value, element("destination").value.trim()];
  if (!destination) throw new Error("Write the account to pay.");
  // The same ticket makes this the same payout, in case an earlier click has ordered that.
  await goTo({ token, destination }, linksOf(token).map((href) => read(href).ticket).find(Boolean) ?? newTicket());
});

if (link) {
  const claim = read(link);
  const amount = claim.amount && (claim.amount / 10 ** terms.decimals).toFixed(terms.decimals);
  const draft = { amount, token: claim.token, destination: claim.destination };
  for (const again of document.querySelectorAll(".again")) again.onclick = () => void stored("sessionStorage", { draft });
  onDoubt();
  // Anybody can write a refund, so only a token shows that a payout was ordered.
  await (claim.token ? payOut(claim) : follow(claim, claim.refund ? "unreturned" : "waiting")).catch((refusal) => {
    write({ status: "", problem: refusal.message });
    show("refused");
  });
} else {
  // "Start again" gives the form back as it was filled in, once.
  for (const [id, value] of Object.entries(stored("sessionStorage").draft ?? {})) element(id).value = value;
  stored("sessionStorage", { draft: undefined });
  show("start");
  await listClaims();
}
