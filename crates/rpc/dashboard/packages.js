// The saved packages, a page at a time and newest first.

import { read } from "./node.js";
import { bar, choices, empty, html, plural, rate, show, span, table, txLink, whole } from "./view.js";

const TONES = { pooled: "good", waiting: "warn", confirmed: "quiet", conflicted: "bad" };
const MAX_CONFLICTS = 2;
const isOpen = ({ state }) => ["pooled", "waiting", "unknown"].includes(state);

export class Packages {
  #state = "all";
  /** Where each page up to the present one starts. */
  #pages = [undefined];
  #metrics;

  constructor(root, sought, seek, refresh) {
    Object.assign(this, { root, sought, seek, refresh });
  }

  /** Takes the totals and the tip from the node's metrics. */
  count(metrics) {
    this.#metrics = metrics;
    this.#drawChoices();
  }

  load() {
    const state = this.#state === "all" ? undefined : this.#state;
    return read("packages", { txid: this.sought(), state, before: this.#pages.at(-1) });
  }

  draw({ packages, next }) {
    const pager = (name, isEnabled, turn) => {
      const button = this.root.querySelector(`[name=${name}]`);
      button.disabled = !isEnabled;
      button.onclick = () => this.#go(turn);
    };
    pager("newer", this.#pages.length > 1 && !this.sought(), this.#pages.slice(0, -1));
    pager("older", next != null, [...this.#pages, next]);
    this.#drawChoices();
    show(this.root.querySelector(".body"), packages.length === 0 ? empty(this.#nothing()) : table([
      ["Package", "", ({ txid, status }) => [txLink(txid), span("quiet", ` ${status.txids.length} tx`)]],
      ["Label", "label", ({ status }) => status.label && html("bdi", {}, status.label)],
      ["State", "", ({ status }) => span(`badge ${TONES[status.state] ?? TONES.waiting}`, status.state)],
      ["sat/vB", "number", ({ feerate }) => rate(feerate)],
      ["Builders holding", "", receipts],
      ["Ladder", "", (it) => ladder(it, this.#metrics?.ferro_chain_height)],
      ["What it lacks", "prose", (it) => lacks(it, this.#metrics?.ferro_next_block_sat_per_vbyte)],
    ], packages));
  }

  #go(pages) {
    this.#pages = pages;
    this.refresh();
  }

  #drawChoices() {
    const { unjudged = 0, ...saved } = this.#metrics?.ferro_saved_packages ?? {};
    const counts = Object.keys(TONES).map((it) => [it, (saved[it] ?? 0) + (it === "waiting" ? unjudged : 0)]);
    const all = ["all", counts.reduce((total, [, count]) => total + count, 0)];
    const label = ([it, count]) => [it, `${it[0].toUpperCase()}${it.slice(1)} ${whole(count)}`];
    const armed = this.#metrics?.ferro_armed_records;
    show(this.root.querySelector(".summary"), armed > 0 && span("", plural(armed, "armed record")));
    const labels = Object.fromEntries([all, ...counts].map(label));
    choices(this.root.querySelector(".choices"), labels, this.sought() ? undefined : this.#state, (state) => {
      this.#state = state;
      this.seek();
      this.#go([undefined]);
    });
  }

  #nothing() {
    if (this.sought()) return "No saved package holds that transaction.";
    if (this.#pages.length > 1) return "There are no older ones.";
    if (this.#state !== "all") return `No package is ${this.#state}.`;
    if (this.#metrics?.ferro_armed_records > 0) return "Only armed records are saved. Each appears here when it fires.";
    return "Nothing is saved. What wallets submit to this node appears here.";
  }
}

function receipts({ status }) {
  if (!isOpen(status)) return span("quiet", "–");
  const { total, holding, refusing } = status.builders;
  return [bar(["good", holding / total], ["bad", refusing.length / total]), `${holding} of ${total}`];
}

function ladder({ ladder, status }, height) {
  if (!ladder) return span("quiet", "–");
  const left = ladder.deadline_height - height;
  const time = left > 0 ? `, ${plural(left, "block")} left` : ", past its deadline";
  const deadline = isOpen(status) && height !== undefined && span(left > 2 ? "quiet" : "bad", time);
  return [`rung ${ladder.rung + 1} of ${ladder.rungs}`, deadline];
}

function lacks({ feerate, status }, nextBlockFeerate) {
  if (status.state === "confirmed") return span("quiet", `Nothing: ${plural(status.confirmations, "confirmation")}`);
  if (status.state === "conflicted") return "A conflict of it is in the chain";
  const { total, holding, refusing } = status.builders;
  const lines = status.refusal ? [quote("This node", status.refusal)] : [];
  // Of the builders that give one reason, the dearest speaks for all.
  for (const reason of new Set(refusing.map(({ refusal }) => refusal.reason))) {
    const same = refusing.map(({ refusal }) => refusal).filter((it) => it.reason === reason);
    same.sort((a, b) => (b.shortfall_sat ?? 0) - (a.shortfall_sat ?? 0));
    lines.push(quote(plural(same.length, "builder"), same[0]));
  }
  const silent = total - holding - refusing.length;
  if (silent > 0) lines.push(html("div", { class: "quiet" }, `An answer from ${plural(silent, "builder")}`));
  if (lines.length > 0) return lines;
  if (status.state === "waiting") return span("quiet", "Only its turn to be offered again");
  // The node rounds this feerate down to a thousandth.
  if (feerate + 0.001 < nextBlockFeerate) return `It pays less than the next block's ${rate(nextBlockFeerate)} sat/vB`;
  return span("quiet", "Only a block");
}

function quote(who, { reason, detail, shortfall_sat, conflicts }) {
  const more = conflicts.length - MAX_CONFLICTS;
  return html("div", { title: detail },
    span("quiet", `${who}: `),
    shortfall_sat === undefined ? reason : [span("warn", `${whole(shortfall_sat)} sat short`), ` (${reason})`],
    conflicts.length > 0 && span("quiet", " against"),
    conflicts.slice(0, MAX_CONFLICTS).map((txid) => [" ", txLink(txid)]),
    more > 0 && span("quiet", ` and ${more} more`));
}
