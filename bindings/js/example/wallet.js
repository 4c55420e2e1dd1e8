// A wallet for a phone's browser. It tops up, pays a shop's checkout, and settles a payment that was lost.

import { Wallet, WalletError, inspect } from "tallow-wallet";

/** @type {Wallet | undefined} */
let wallet;
let [unit, decimals] = ["", 0];

/** @param {string} id */
const element = (id) => /** @type {HTMLInputElement} */ (document.getElementById(id));
const options = () => ({ urls: [localStorage.getItem("bank") ?? ""], patience: 20 });

/** @param {bigint} amount */
function show(amount) {
  const digits = amount.toString().padStart(decimals + 1, "0");
  return `${decimals ? `${digits.slice(0, -decimals)}.${digits.slice(-decimals)}` : digits} ${unit}`;
}

function say(notice = "", text = "") {
  element("notice").textContent = notice;
  element("text").textContent = text;
}

/** Runs what the user asked for, and then draws the wallet. @param {() => Promise<unknown>} action */
async function act(action) {
  element("page").disabled = true;
  say("Working…");
  for (const step of [action, draw]) {
    await step().catch((/** @type {unknown} */ error) => {
      if (error instanceof WalletError && ["no_wallet", "storage_lost"].includes(error.code)) wallet = undefined;
      say(error instanceof Error ? error.message : String(error));
    });
  }
  element("setup").hidden = wallet !== undefined;
  element("wallet").hidden = element("renew").hidden = wallet === undefined;
  element("page").disabled = false;
}

/** @param {string} label @param {Record<string, () => Promise<unknown>>} actions */
function row(label, actions = {}) {
  const item = document.createElement("li");
  item.append(Object.assign(document.createElement("span"), { textContent: label }));
  for (const [textContent, action] of Object.entries(actions)) {
    item.append(Object.assign(document.createElement("button"), { textContent, onclick: () => act(action) }));
  }
  return item;
}

async function draw() {
  const own = wallet;
  element("balance").textContent = "Wallet";
  if (!own) return;
  const balance = await own.balance();
  ({ unit, decimals } = balance);
  element("balance").textContent = show(balance.available) + (balance.restoring ? " so far" : "");
  const open = balance.open.map(({ id, state, amount, outgoing }) => {
    const invoice = localStorage.getItem(`invoice ${id}`);
    if (state === "requested") return row(`Top-up of ${show(amount)}`, { Show: () => deposit(own, id, amount) });
    if (!outgoing || state === "delivered") return row(`${show(amount)}, ${state}`);
    const retry = invoice ? { Retry: () => pay(own, id, invoice) } : undefined;
    return row(`Payment of ${show(amount)}`, { ...retry, Settle: () => settle(own, id) });
  });
  element("open").replaceChildren(...open);
  const entries = await own.history({ limit: 20 });
  element("history").replaceChildren(...entries.map((it) => row(`${it.kind} ${show(it.amount)} ${it.memo ?? ""}`)));
}

/** @param {Wallet} own @param {string} id @param {bigint} amount */
async function deposit(own, id, amount) {
  const outcome = await own.deposit(id, amount);
  if (outcome.status !== "done") say(outcome.reason);
  else if (outcome.state === "received") say(`${show(amount)} has arrived.`);
  else say(`Transfer ${show(amount)} to the bank, citing this. Pay it only once, and then refresh.`, outcome.request);
  return outcome;
}

/** @param {Wallet} own @param {string} id @param {string} invoice */
async function pay(own, id, invoice) {
  // The wallet lists the payment by its id after a reload, and a retry needs the invoice too.
  localStorage.setItem(`invoice ${id}`, invoice);
  const outcome = await own.pay(id, invoice);
  if (outcome.status === "unknown") say(`Not known yet: ${outcome.reason}`);
  else if (outcome.status === "refused") say(`Refused: ${outcome.reason}`);
  else if (outcome.state === "sent") say("Give the payee this token.", outcome.token);
  else say(`Paid ${show(outcome.amount)}.`);
}

/** @param {Wallet} own @param {string} id */
async function settle(own, id) {
  const outcome = await own.settle(id);
  const verdicts = {
    back: "The payee never got it. The money is back.",
    collected: "The payee has the money, by the bank's receipts.",
    taken: "Somebody has spent the token, and the receipts do not name the payee.",
    not_paid: "The payment is called off.",
    withdrawn: "The bank is paying it out.",
  };
  say(outcome.status === "done" ? verdicts[outcome.state] : outcome.reason);
}

async function renew() {
  const outcome = await wallet?.renew();
  say(outcome?.status === "unknown" ? outcome.reason : "");
}

/** The user can pay meanwhile. If it fails, the user's next action meets the same trouble and shows it. */
function renewQuietly() {
  wallet?.renew().then(draw).catch(console.error);
}

/** @param {string} id @param {(text: string) => Promise<unknown>} action */
function onSubmit(id, action) {
  const form = /** @type {HTMLFormElement} */ (document.getElementById(id));
  form.onsubmit = (event) => {
    event.preventDefault();
    const text = form.querySelector("input")?.value.trim() ?? "";
    form.reset();
    void act(() => action(text));
  };
}

onSubmit("create", async () => {
  localStorage.setItem("bank", element("bank").value);
  wallet = await Wallet.create("example", options());
  say("Write these words down. Only they bring the money back if this browser loses it.", await wallet.words());
});

onSubmit("restore", async (words) => {
  localStorage.setItem("bank", element("bank").value);
  wallet = await Wallet.restore("example", options(), words);
  say("You can pay now, while the wallet looks for older coins. If a top-up was on its way, enter its amount again.");
  renewQuietly();
});

onSubmit("deposit", async (text) => {
  const [, whole = "", cents = ""] = /^(\d+)(?:\.(\d+))?$/.exec(text) ?? [];
  if (!wallet || !whole || cents.length > decimals) throw new Error("That is not an amount.");
  const amount = BigInt(whole + cents.padEnd(decimals, "0"));
  // Only its id and amount find a deposit again, so the id must outlast this browser's storage. A restored wallet that tops up
  // the same amount comes upon its earlier deposits in turn, and mints any that is paid.
  for (let number = 1; ; number++) {
    const { state } = await deposit(wallet, `top-up ${amount.toString()} #${number}`, amount);
    if (state !== "received" && state !== "refused") break;
  }
});

onSubmit("paste", async (text) => {
  const [own, { kind, amount, memo }] = [wallet, await inspect(text)];
  // An id that follows from the text makes pasting it again a retry, in any tab and after a restore.
  const hash = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(text));
  const id = btoa(String.fromCharCode(...new Uint8Array(hash)));
  say();
  if (own && kind === "token") {
    const outcome = await own.receive(id, text);
    say(outcome.status === "done" ? `This wallet has the token's ${show(outcome.amount)}.` : outcome.reason);
  } else if (own && confirm(`Pay ${show(amount)}, and the bank's fees? ${memo ?? ""}`)) {
    await pay(own, id, text);
  }
});

element("renew").onclick = () => act(renew);
element("words").onclick = () =>
  act(async () => {
    say("Whoever has these words has the money.", await wallet?.words());
  });

void act(async () => {
  if (localStorage.getItem("bank")) wallet = await Wallet.open("example", options());
  say();
  renewQuietly();
});
