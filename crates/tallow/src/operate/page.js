// Draws /status.json once a second. Whatever the bank says goes into text nodes, never into markup.

const byId = (id) => document.getElementById(id);
const number = (value) => value.toLocaleString("en");
const date = (seconds) => new Date(seconds * 1000).toISOString().slice(0, 19).replace("T", " ") + " UTC";

/** Amounts count the currency's minor unit, and are shown at their value. */
function money(amount, { decimals }) {
  const [minor, whole] = [BigInt(amount), 10n ** BigInt(decimals)];
  return number(minor / whole) + (decimals ? `.${String(minor % whole).padStart(decimals, "0")}` : "");
}

function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

/** Keeps sums of money exact past 2^53. */
function exact(_key, value, context) {
  return Number.isInteger(value) && !Number.isSafeInteger(value) && context ? BigInt(context.source) : value;
}

function verdict(report) {
  if (report.stoppages.length) return ["down", `No payment could clear: ${report.stoppages.join("; ")}.`];
  if (report.alarms.length) return ["down", "There are alarms."];
  if (report.zones.some((zone) => !zone.survives_loss)) return ["degraded", "The bank has no zone to spare."];
  if (report.nodes.some((node) => ["down", "degraded"].includes(node.health))) {
    return ["degraded", "Some nodes need attention. The bank would still survive losing any one zone."];
  }
  if (report.warnings.length) return ["degraded", "Spares are running out. The bank would survive losing any one zone."];
  if (report.paused?.length || report.mints_held || report.frozen) {
    return ["degraded", "Some money cannot move, as listed below. Other payments clear."];
  }
  if (!report.archive) {
    return ["up", "The bank would survive losing any one zone. There is no archive, so it would not survive the loss of all its machines."];
  }
  return ["up", `${report.books.length > 1 ? "" : "All is well. "}The bank would survive losing any one zone.`];
}

function drawNode(node) {
  const detail = [node.detail || node.address, node.lag > 0 ? `${number(node.lag)} behind` : ""].filter(Boolean);
  const health = element("span", node.health, `● ${node.health}`);
  return element("div", "node", element("span", "", node.name), health, element("small", "", detail.join(", ")));
}

function drawZone(zone, { nodes, stoppages }) {
  const spare = stoppages.length
    ? element("p", "", "No payment could clear, with this zone or without it.")
    : element("p", "up", "The other zones have all that a payment needs.");
  const loss = zone.survives_loss ? spare : element("p", "down", `Without it: ${zone.lacking.join("; ")}.`);
  const own = nodes.filter((node) => node.zone === zone.name);
  return element("section", "", element("h2", "", `Zone ${zone.name}`), loss, ...own.map(drawNode));
}

function drawEpoch(epoch, report) {
  const amounts = [epoch.issued, epoch.spent, epoch.expired, epoch.outstanding].map((amount) => money(amount, report));
  const cells = [epoch.number, epoch.state + (epoch.frozen ? ", frozen" : ""), date(epoch.expires_at), ...amounts];
  return element("tr", "", ...cells.map((cell) => element("td", "", cell)));
}

const PLOTS = [
  { field: "payments_per_second", name: "Payments a second" },
  { field: "p99_millis", name: "Slowest 1% (p99)", unit: " ms" },
  { field: "errors_per_second", name: "Errors a second", isBad: true },
  { field: "backlog", name: "Requests waiting" },
  { field: "archive_lag_seconds", name: "Archive's lag", unit: " s", needsArchive: true },
];

const rounded = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });

/** One figure now, and its last minutes from zero up. The line breaks where it is not known. */
function drawPlot({ field, name, unit = "", isBad }, points) {
  const { seconds: end, [field]: now } = points.at(-1);
  const minutes = Math.max(1, Math.ceil((end - points[0].seconds) / 60));
  const peak = Math.max(...points.map((point) => point[field] ?? 0));
  const step = ({ seconds, [field]: value }, index) => {
    if (value === null) return "";
    const at = `${100 - (100 * (end - seconds)) / (60 * minutes)} ${100 - (100 * value) / (peak || 1)}`;
    return index && points[index - 1][field] !== null ? `L${at}` : `M${at}h0`;
  };
  const [svg, path] = ["svg", "path"].map((tag) => document.createElementNS("http://www.w3.org/2000/svg", tag));
  path.setAttribute("d", points.map(step).join(""));
  svg.setAttribute("viewBox", "0 0 100 100");
  svg.setAttribute("preserveAspectRatio", "none");
  svg.setAttribute("aria-hidden", "true");
  svg.append(path);
  const value = element("b", isBad && now ? "down" : "", now === null ? "–" : rounded(now) + unit);
  const scale = [`${minutes} min`, `peak ${rounded(peak)}${unit}`].map((text) => element("span", "", text));
  return element("figure", field, element("figcaption", "", name), value, svg, element("small", "", ...scale));
}

const failures = ({ in_turn, at_once }) => (at_once < in_turn ? `${in_turn} in turn, ${at_once} at once` : `${in_turn}`);

function draw(report) {
  // Without a leader the books may be any sequencer's, even one that has lost its folder.
  const hasBooks = report.unit && report.leader;
  const figures = {
    Outstanding: hasBooks ? `${money(report.outstanding, report)} ${report.unit}` : "not known yet",
    ...(report.payouts_owed ? { "To be paid out": `${money(report.payouts_owed, report)} ${report.unit}` } : {}),
    Leader: report.leader ?? "none",
    ...(report.margin ? { "Failures it can take": failures(report.margin) } : {}),
    "Log position": number(report.position),
    Ranges: report.ranges + (report.ranges_moving ? `, ${report.ranges_moving} moving` : ""),
    "Log time": date(report.time),
  };
  const drawFigure = ([name, value]) => element("div", "", element("dt", "", name), element("dd", "", value));
  document.title = byId("name").textContent = report.name;
  const warnings = [report.restart_risk, ...report.alarms].filter(Boolean);
  byId("alarms").replaceChildren(...warnings.map((warning) => element("li", "", warning)));
  const [totals, ...notices] = report.books;
  notices.push(...report.warnings.map((it) => `Warning: ${it}.`), ...report.healing.map((it) => `Healing: ${it}.`));
  byId("notices").replaceChildren(...notices.map((notice) => element("li", "", notice)));
  byId("totals").textContent = `The books${report.leader ? "" : ", which no leader has confirmed"}: ${totals}.`;
  byId("figures").replaceChildren(...Object.entries(figures).map(drawFigure));
  const plots = PLOTS.filter((plot) => report.archive || !plot.needsArchive);
  byId("plots").replaceChildren(...plots.map((plot) => drawPlot(plot, report.traffic)));
  byId("zones").replaceChildren(...report.zones.map((zone) => drawZone(zone, report)));
  byId("epochs").replaceChildren(...report.epochs.map((epoch) => drawEpoch(epoch, report)));
}

function announce([className, text], isStale) {
  if (byId("verdict").textContent !== text) Object.assign(byId("verdict"), { className, textContent: text });
  byId("report").className = isStale ? "stale" : "";
}

/** The server gives its last report while it waits for the next, which takes long when the bank hangs. */
const OLD_SECONDS = 4;
let latest = {};

function ageOf(report) {
  const { seconds } = report.traffic.at(-1);
  if (seconds !== latest.seconds) latest = { seconds, since: performance.now() };
  return Math.floor((performance.now() - latest.since) / 1000);
}

async function refresh() {
  try {
    const reply = await fetch("status.json", { cache: "no-store", signal: AbortSignal.timeout(5000) });
    const text = await reply.text();
    if (reply.ok) {
      const report = JSON.parse(text, exact);
      draw(report);
      const [age, [className, words]] = [ageOf(report), verdict(report)];
      if (age < OLD_SECONDS) announce([className, words], false);
      else announce([className === "up" ? "degraded" : className, `The bank is slow to answer. ${age} s ago: ${words}`], true);
    } else if (reply.status === 503) announce(["down", `No answer: ${text}`], true);
    else throw new Error(text);
  } catch (error) {
    announce(["degraded", `Not known, since this page's own server has failed: ${error.message}`], true);
  }
  setTimeout(refresh, 1000);
}

refresh();
