// What the checkout and the teller share. Whatever comes from the server is shown as text, and never as markup.

export const element = (id) => document.getElementById(id);
export const sleep = (seconds) => new Promise((done) => setTimeout(done, 1000 * seconds));

// Sets the text of the elements with these ids. Text that has not changed keeps its selection.
export function write(texts) {
  for (const [id, text] of Object.entries(texts)) {
    if (element(id).textContent !== (text ?? "")) element(id).textContent = text;
  }
}

export function show(id) {
  for (const section of document.querySelectorAll("section")) section.hidden = section.id !== id;
}

// What a problem's code means to a customer. The server adds a `message` where it knows more.
const BROKEN_LINK = "Check that the link is whole, or ask the shop.";
export const SENTENCES = {
  invalid_request: `This link cannot be read. ${BROKEN_LINK}`,
  not_found: `There is nothing at this link. ${BROKEN_LINK}`,
  order_lost: `The shop's server does not know this link now. ${BROKEN_LINK}`,
  other_terms: "The shop has changed this order. Ask it for a new link.",
  untraced: "This is too old for the bank to say what became of it. Ask the shop.",
  invalid_token: "This token cannot be taken. It may be cut short, not genuine, or locked to somebody else.",
  unknown_keyset: "This token may be another bank's, or too old.",
  too_large: "This token is too large. Have your wallet make one with fewer coins.",
  wrong_amount: "This token is worth too little.",
  wrong_order: "This token was made for another order.",
  token_spent: "This token is already spent.",
  already_paid: "Another token has paid this order.",
  order_expired: "The order has expired.",
};

// The server closes the connection on a longer body, and a browser may then see no answer at all.
const BODY_BYTES_MAX = 128 * 1024;

function refusal({ code, message }) {
  return new Error(message ?? SENTENCES[code] ?? "That did not work. Ask the shop.", { cause: code });
}

// Gives the server's answer, or throws its refusal. Until it has either, it calls `onDoubt` with any known cause, and asks again.
export async function ask(path, body, onDoubt = () => {}) {
  const post = body && { method: "POST", headers: { "content-type": "application/json" }, body: JSON.stringify(body) };
  if (post && new Blob([post.body]).size > BODY_BYTES_MAX) throw refusal({ code: "too_large" });
  for (;;) {
    const reply = await fetch(location.pathname + path, { ...post, signal: AbortSignal.timeout(40000) }).catch(() => null);
    const answer = await reply?.json().catch(() => null);
    if (answer && reply.status === 200) return answer;
    if (answer?.detail && reply.status < 500 && ![408, 429].includes(reply.status)) throw refusal(answer);
    onDoubt(answer?.message ?? SENTENCES[answer?.code]);
    await sleep(2);
  }
}

// Runs `work` when the form is submitted, one at a time, and shows in the form whatever it throws.
export function onSubmit(id, work) {
  const form = element(id);
  const [button, alert] = [form.querySelector("button"), form.querySelector("[role=alert]")];
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    const hadFocus = form.contains(document.activeElement);
    [button.disabled, alert.textContent] = [true, ""];
    await work().catch((error) => (alert.textContent = error.message));
    button.disabled = false;
    // A button that is disabled or hidden loses the keyboard's focus.
    if (hadFocus && !form.contains(document.activeElement)) button.focus({ preventScroll: true });
  });
}

// Browsers offer the clipboard only to pages on HTTPS or loopback.
export function onCopy(id, text) {
  const [button, label] = [element(id), element(id).textContent];
  button.addEventListener("click", async () => {
    try {
      await navigator.clipboard.writeText(text());
      button.textContent = "Copied";
      await sleep(2);
      button.textContent = label;
    } catch {
      prompt("Copy this:", text());
    }
  });
}

// This page's value in `localStorage` or `sessionStorage`, after any `change`. A browser that keeps no data throws.
export function stored(storage, change) {
  try {
    const value = JSON.parse(window[storage].getItem(location.pathname)) ?? {};
    if (change) window[storage].setItem(location.pathname, JSON.stringify(Object.assign(value, change)));
    return value;
  } catch {
    return {};
  }
}
