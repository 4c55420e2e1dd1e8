// Shows the stage that the server gives the order. All that a tab adds is the token that it is sending.

import { SENTENCES, ask, element, onCopy, onSubmit, show, sleep, stored, write } from "./page.js";

const UNCHECKED = "No payment has come yet. The bank is slow to answer, so paying may take a while.";
const LATE = "By this device's clock the order's time is up, so a payment may be refused. The bank has yet to say.";
let order;
// Whether the server has said that it was confirming a token. It forgets the reason for a refusal when it restarts.
let hadToken = false;
// The token that this tab is sending, and the `cause` if the server cannot take it yet.
let sending;
// The token that its payer has agreed to give, though it is worth more than the price.
let { overpaying } = stored("sessionStorage");

function display(news = order) {
  // An answer that was overtaken must not open the order again.
  if (!order || order.state === "open") order = news;
  if (!order) return;
  const isOpen = order.state === "open";
  // Only the server can say that the shop has a token. A payer who is told so may leave.
  const progress = isOpen && (order.stage === "confirming" ? "confirming" : sending && !sending.cause && "sending");
  const expiry = new Date(1000 * order.expires_at).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
  hadToken ||= order.stage === "confirming";
  const wasRefused = order.refused || (hadToken && !["confirming", "unchecked"].includes(order.stage));
  const refused = wasRefused && !element("refusal").textContent && `The last token was not taken. ${SENTENCES[order.refused] ?? ""}`;
  const isLate = order.expires_at && 1000 * order.expires_at < Date.now();
  write({
    shop: order.shop,
    price: order.price,
    due: order.due,
    fee: order.due === order.price ? "" : ", which covers the bank's fee",
    memo: order.memo,
    status: !isOpen || progress ? "" : isLate ? LATE : order.stage === "unchecked" ? UNCHECKED : "",
    notice: sending ? sending.cause && `${sending.cause} This page keeps trying.` : refused || "",
    expiry: order.expires_at && `Valid until ${expiry}.`,
  });
  document.title = `${order.price} to ${order.shop}`;
  element("wallet").href = `cashu:${order.request}`;
  if (isOpen) element("qr").src ||= `${location.pathname}/qr.svg`;
  Object.assign(element("back"), { href: order.return_url, hidden: !order.return_url || isOpen });
  const wasInProgress = !element("confirming").hidden || !element("sending").hidden;
  show(progress || order.state);
  // The form says why the token has not paid, and on a phone it lies below the QR code.
  if (wasInProgress && !progress) element("paste").scrollIntoView({ block: "center" });
}

onCopy("copy", () => order.request);
element("qr").addEventListener("error", () => element("qr").removeAttribute("src"));

// The token is kept until its outcome is known, so that a reload asks again.
async function pay(token) {
  sending = {};
  stored("sessionStorage", { token, overpaying });
  element("overpay").hidden = true;
  display();
  const onDoubt = (cause) => {
    sending.cause = cause ?? sending.cause;
    // The payer has turned to another token. The bank lets only one pay the order.
    if (cause && element("token").value !== token) throw new Error("");
    display();
  };
  return ask("", { token, exact: token !== overpaying }, onDoubt).finally(() => {
    sending = undefined;
    stored("sessionStorage", { token: undefined, overpaying: undefined });
  });
}

onSubmit("paste", async () => {
  const token = element("token").value;
  try {
    display(await pay(token));
  } catch (refusal) {
    write({ refusal: refusal.message });
    // The next token that is pasted must replace the refused one.
    element("token").addEventListener("click", () => element("token").select(), { once: true });
    // If somebody else has just paid, the form is about to be hidden, and "Paid" alone would mislead.
    display(await ask("/state"));
    if (order.state !== "open") write({ problem: `Your token was not taken. ${refusal.message}` });
    element("overpay").hidden = refusal.cause !== "overpaid";
    element("overpay").onclick = () => {
      overpaying = token;
      element("paste").requestSubmit();
    };
    throw refusal;
  }
});

const unanswered = stored("sessionStorage").token;
if (unanswered) {
  element("token").value = unanswered;
  element("paste").requestSubmit();
}

try {
  do {
    display(await ask("/state", null, (cause) => write({ status: cause ?? "Reconnecting…" })));
    await sleep(1);
  } while (order.state === "open");
} catch (refusal) {
  write({ status: "", problem: refusal.message });
  show();
}
