import { ask, element, onCopy, onSubmit, show, sleep, stored, write } from "./page.js";

const CONFIRMING = "Confirming the payment with the bank. Do not pay again.";
let order;
let isPaying = false;
// Why the server has neither taken nor refused the token so far.
let delay = "";
// The token that its payer has agreed to give, though it is worth more than the price.
let { overpaying } = stored("sessionStorage");

function display(news) {
  // An answer that was overtaken must not open the order again.
  if (order && order.state !== "open") return;
  order = news;
  const expiry = new Date(1000 * order.expires_at).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
  write({
    shop: order.shop,
    price: order.price,
    memo: order.memo,
    status: order.state === "open" && (order.pending || isPaying) ? CONFIRMING + delay : "",
    expiry: order.expires_at && `Valid until ${expiry}.`,
  });
  document.title = `${order.price} to ${order.shop}`;
  element("wallet").href = `cashu:${order.request}`;
  if (order.state === "open") element("qr").src ||= `${location.pathname}/qr.svg`;
  Object.assign(element("back"), { href: order.return_url, hidden: !order.return_url || order.state === "open" });
  show(order.state);
}

onCopy("copy", () => order.request);
element("qr").addEventListener("error", () => element("qr").removeAttribute("src"));

// The token is kept until its outcome is known, so that a reload asks again.
async function pay(token) {
  isPaying = true;
  stored("sessionStorage", { token, overpaying });
  element("overpay").hidden = true;
  write({ status: CONFIRMING });
  const onDelay = (reason) => (delay = reason ? ` Last answer: ${reason}.` : "");
  return ask("", { token, exact: token !== overpaying }, onDelay).finally(() => {
    [isPaying, delay] = [false, ""];
    stored("sessionStorage", { token: undefined, overpaying: undefined });
  });
}

onSubmit("paste", async () => {
  const token = element("token").value;
  try {
    display(await pay(token));
  } catch (refusal) {
    // If somebody else has just paid, the form is about to be hidden, and "Paid" alone would mislead.
    display(await ask("/state"));
    if (order.state !== "open") write({ unused: `Your token was not taken: ${refusal.message}.` });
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

function onDoubt(reason) {
  write({ status: `${isPaying ? CONFIRMING : "Reconnecting…"}${reason ? ` Last answer: ${reason}.` : ""}` });
}

try {
  do {
    display(await ask("/state", null, onDoubt));
    await sleep(1);
  } while (order.state === "open");
  write({ status: "" });
} catch {
  show("missing");
}
