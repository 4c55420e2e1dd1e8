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

// Gives the server's answer, or throws its refusal. Until it has either, it calls `onDoubt` with any reason, and asks again.
export async function ask(path, body, onDoubt = () => {}) {
  const post = body && { method: "POST", headers: { "content-type": "application/json" }, body: JSON.stringify(body) };
  for (;;) {
    const reply = await fetch(location.pathname + path, { ...post, signal: AbortSignal.timeout(40000) }).catch(() => null);
    const answer = await reply?.json().catch(() => null);
    if (answer && reply.status === 200) return answer;
    if (answer?.detail && reply.status < 500 && ![408, 429].includes(reply.status)) throw new Error(answer.detail, { cause: answer.code });
    onDoubt(answer?.detail);
    await sleep(2);
  }
}

// Runs `work` when the form is submitted, one at a time, and shows in the form whatever it throws.
export function onSubmit(id, work) {
  const form = element(id);
  const [button, alert] = [form.querySelector("button"), form.querySelector("[role=alert]")];
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    [button.disabled, alert.textContent] = [true, ""];
    await work().catch((error) => (alert.textContent = `${error.message}.`));
    button.disabled = false;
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
