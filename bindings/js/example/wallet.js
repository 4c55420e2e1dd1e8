// A wallet for a phone's browser. It tops up, pays a shop's checkout, and settles a payment that was lost.

import { Wallet, WalletError, inspect } from "tallow-wallet";

/** @type {Wallet | undefined} */
let wallet;
let [unit, decimals] = ["", 0];

/** @param {string} id */
const element = (id) => /** @type {HTMLInputElement} */ (document.getElementById(id));
/** @param {string} bank */
const options = (bank) => ({ urls: [bank], patience: 20 });
const WORKING = "Working…";
/** The parts of a balance that cannot be spent now. */
const HELD = /** @type {const} */ ([
  ["tiedUp", "waits for the bank's answer"],
  ["frozen", "is frozen by the bank"],
  ["expired", "has expired, and the bank can redeem it"],
]);

/** @param {bigint} amount */
function show(amount) {
  const digits = amount.toString().padStart(decimals + 1, "0");
  return `${decimals ? `${digits.slice(0, -decimals)}.${digits.slice(-decimals)}` : digits} ${unit}`;
}

function say(notice = "", text = "") {
  element("notice").textContent = notice;
  element("text").textContent = text;
  scrollTo(0, 0);
}

/** Runs what the user asked for, and then draws the wallet. @param {() => Promise<unknown>} action */
async function act(action) {
  element("page").disabled = true;
  say(WORKING);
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
  [element("balance").textContent, element("held").textContent] = ["Wallet", ""];
  if (!own) return;
  const balance = await own.balance();
  ({ unit, decimals } = balance);
  element("balance").textContent = show(balance.available) + (balance.restoring ? " so far" : "");
  const held = HELD.filter(([part]) => balance[part]).map(([part, words]) => `${show(balance[part])} ${words}.`);
  element("held").textContent = held.join(" ");
  const open = balance.open.map(({ id, state, amount, outgoing }) => {
    const invoice = localStorage.getItem(`invoice ${id}`);
    if (state === "requested") return row(`Top-up of ${show(amount)}, not arrived`, { Show: () => deposit(own, id, amount) });
    if (!outgoing) return row(`${show(amount)}, ${state}`);
    // That is only the payee's word, and it may never collect the coins.
    if (state === "delivered") return row(`${show(amount)}, delivered`, { "Take back": () => settle(own, id) });
    const retry = invoice ? { Retry: () => pay(own, id, invoice) } : undefined;
    return row(`Payment of ${show(amount)}`, { ...retry, Settle: () => settle(own, id) });
  });
  element("open").replaceChildren(...open);
  const entries = await own.history({ limit: 20 });
  element("history").replaceChildren(...entries.map((entry) => row(describe(entry))));
}

/** The kind `paid` is a payment to this wallet. @param {import("tallow-wallet").Entry} entry */
function describe({ kind, amount, fee, memo }) {
  return `${kind === "paid" ? "received" : kind} ${show(amount)}${fee ? `, fee ${show(fee)}` : ""} ${memo ?? ""}`;
}

/** The history's entry for each payment that went out, by its id. @param {Wallet} own */
async function payments(own) {
  const entries = await own.history({ limit: 2 ** 32 - 1 });
  return new Map(entries.filter((entry) => entry.kind === "sent").map((entry) => [entry.id, entry]));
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
  say("Paying…");
  const outcome = await own.pay(id, invoice).catch((/** @type {unknown} */ error) => {
    const isUsed = error instanceof WalletError && error.code === "id_conflict";
    throw isUsed ? new Error("This request can be paid only once. Ask for a new one.") : error;
  });
  if (outcome.status === "unknown") say(`Not known yet: ${outcome.reason}`);
  else if (outcome.status === "refused") say(`Refused: ${outcome.reason}`);
  else if (outcome.state === "sent") say("Give the payee this token.", outcome.token);
  else if ((await payments(own)).get(id)?.byCopy) say("Another copy of this wallet paid this. Nothing was paid now.");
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

/** Renews the wallet, and tells of a top-up that the bank has cancelled, which leaves no other trace. @param {Wallet} own */
async function renewAndTell(own) {
  const awaited = async () => (await own.balance()).open.filter(({ state }) => state === "requested");
  const [before, outcome, after] = [await awaited(), await own.renew(), await awaited()];
  for (const { id, amount } of before.filter(({ id }) => after.every((it) => it.id !== id))) {
    const ended = await own.deposit(id, amount);
    if (ended.status === "refused") say(`The top-up of ${show(amount)} will not arrive: ${ended.reason}`);
  }
  return outcome;
}

async function renew() {
  const outcome = wallet && (await renewAndTell(wallet));
  if (outcome?.status === "unknown") say(outcome.reason);
  else if (element("notice").textContent === WORKING) say();
}

/** The user can pay meanwhile. If it fails, the user's next action meets the same trouble and shows it. */
function renewQuietly() {
  if (wallet) renewAndTell(wallet).then(draw).catch(console.error);
}

/** @param {string} id @param {(text: string) => Promise<unknown>} action */
function onSubmit(id, action) {
  const form = /** @type {HTMLFormElement} */ (document.getElementById(id));
  form.onsubmit = (event) => {
    event.preventDefault();
    void act(async () => {
      await action(form.querySelector("input")?.value.trim() ?? "");
      form.reset();
    });
  };
}

/** A restore stores its wallet long before it returns, so the address is saved first. @param {typeof Wallet.create} make */
async function begin(make) {
  const [bank, before] = [element("bank").value, localStorage.getItem("bank")];
  localStorage.setItem("bank", bank);
  wallet = await make("example", options(bank)).catch((/** @type {unknown} */ error) => {
    // Another tab may have made a wallet meanwhile, for another bank.
    if (before) localStorage.setItem("bank", before);
    throw error;
  });
  Object.keys(localStorage).filter((key) => key !== "bank").forEach((key) => { localStorage.removeItem(key); });
  return wallet;
}

onSubmit("create", async () => {
  const own = await begin((...place) => Wallet.create(...place));
  say("Write these words down. Only they bring the money back if this browser loses it.", await own.words());
});

onSubmit("restore", async (words) => {
  await begin((...place) => Wallet.restore(...place, words));
  say("You can pay now, while the wallet looks for older coins. If a top-up was on its way, enter its amount again.");
  renewQuietly();
});

onSubmit("deposit", async (text) => {
  const [, whole = "", cents = ""] = /^(\d+)(?:\.(\d+)|,(\d\d?))?$/.exec(text)?.filter(Boolean) ?? [];
  if (!wallet || !whole || cents.length > decimals) throw new Error("That is not an amount.");
  const amount = BigInt(whole + cents.padEnd(decimals, "0"));
  // Only its id and amount find a deposit again, so the id must outlast this browser's storage. A restored wallet that tops up
  // the same amount comes upon its earlier deposits in turn, and mints any that is paid.
  let found = 0n;
  for (let number = 1; ; number++) {
    const id = `top-up ${amount.toString()} #${number}`;
    const { state } = await deposit(wallet, id, amount);
    if (state === "pending" || state === "untraced") return;
    if (state === "received" && !localStorage.getItem(id)) found++;
    localStorage.setItem(id, "seen");
    if (state === "requested") break;
  }
  // Its user was looking for a transfer that is made already, and must not be told to make another.
  if (found) say(`${show(amount * found)} has arrived from earlier top-ups. Transfer nothing, unless you want more.`);
});

onSubmit("paste", async (text) => {
  const [own, { kind, amount, memo }] = [wallet, await inspect(text)];
  if (!own) return;
  // An id that follows from the text makes pasting it again a retry, in any tab and after a restore.
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(text));
  const hash = btoa(String.fromCharCode(...new Uint8Array(digest)));
  if (kind === "token") {
    const outcome = await own.receive(hash, text);
    say(outcome.status === "done" ? `This wallet has the token's ${show(outcome.amount)}.` : outcome.reason);
    return;
  }
  // Some requests can be paid many times. Once a payment has ended, a retry of it would say "Paid" and pay nothing.
  const sent = await payments(own);
  if (sent.has(hash)) await own.renew();
  const { open } = await own.balance();
  const hasEnded = (/** @type {string} */ id) => sent.has(id) && !open.some((it) => it.id === id && it.state !== "delivered");
  let id = hash;
  for (let number = 2; hasEnded(id); number++) id = `${hash} #${number}`;
  const earlier = id === hash ? "" : "You have sent a payment for this before. ";
  const question = sent.has(id) ? "Repeat your unfinished payment of this?" : `${earlier}Pay at most ${show(amount)}, and the bank's fees?`;
  say();
  if (confirm(`${question} ${memo ?? ""}`)) await pay(own, id, text);
});

element("renew").onclick = () => act(renew);
element("words").onclick = () =>
  act(async () => {
    say("Whoever has these words has the money.", await wallet?.words());
  });

// The wallet is drawn first, since its history would wait behind a renewal that the bank does not answer.
void act(async () => {
  const bank = localStorage.getItem("bank");
  if (bank) wallet = await Wallet.open("example", options(bank));
  say();
}).then(renewQuietly);
