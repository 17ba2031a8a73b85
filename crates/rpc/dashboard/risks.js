// What would not make the next block, nearest deadline first. A node and a gateway both open on this.

import { read } from "./node.js";
import { empty, html, plural, rate, show, span, table, whole } from "./view.js";

const REASONS = {
  "under-price": "It pays less than the next block's price",
  rival: "It must outbid a rival",
  refused: "It is refused",
  "missing-ancestor": "An ancestor of it is missing",
  late: "Nothing keeps it out any more",
  held: "It is held back, since it may have been revoked",
};

export class Risks {
  /** Where each page up to the present one starts. */
  #pages = [undefined];

  /** `name` shows a txid. */
  constructor(root, name, refresh) {
    Object.assign(this, { root, name, refresh });
    const buttons = ["Previous", "Next"].map((text) => html("button", { name: text.toLowerCase() }, text));
    const pager = html("div", { class: "pager", hidden: "" }, buttons);
    root.append(html("div", { class: "heading" }, html("h2", {}, "At risk"), span("summary"), pager), html("div", { class: "body" }));
  }

  load = () => read("risks", { after: this.#pages.at(-1) });

  draw(page) {
    const { records, next, height } = page;
    const turns = { previous: this.#pages.length > 1 && this.#pages.slice(0, -1), next: next && [...this.#pages, next] };
    for (const [name, pages] of Object.entries(turns)) {
      const onclick = () => {
        this.#pages = pages;
        this.refresh();
      };
      Object.assign(this.root.querySelector(`[name=${name}]`), { disabled: !pages, onclick });
    }
    this.root.querySelector(".pager").hidden = !turns.previous && !turns.next;
    show(this.root.querySelector(".summary"), summary(page));
    const nothing = turns.previous ? "There are no more." : "Nothing is at risk.";
    show(this.root.querySelector(".body"), records.length === 0 ? empty(nothing) : table([
      // A label is a customer's, and must not turn the text around it.
      ["Label", "label", name],
      ["Package", "", ({ txids }) => this.name(txids.at(-1))],
      ["Deadline", "", (it) => deadline(it, height)],
      ["sat/vB", "number", ({ feerate }) => rate(feerate)],
      ["Short by", "number", ({ shortfall_sat }) => (shortfall_sat ? `${whole(shortfall_sat)} sat` : span("quiet", "–"))],
      ["Ladder", "", ladder],
      ["Why", "prose", why],
    ], records));
  }
}

const name = ({ label, account }) => [
  account && span("quiet", `account ${account} `),
  label ? html("bdi", {}, label) : !account && span("quiet", "–"),
];

function summary({ at_risk, missed, armed_under_price, held, going_price, may_be_stale }) {
  return [
    missed > 0 && span("badge bad", `${plural(missed, "deadline")} missed`),
    at_risk > missed && span("badge warn", `${whole(at_risk - missed)} would miss the next block`),
    held > 0 && span("badge warn", `${whole(held)} held back`),
    armed_under_price > 0 && span("badge warn", `${whole(armed_under_price)} armed under the price`),
    may_be_stale && span("badge quiet", "may be out of date"),
    span("quiet", `The next block takes ${rate(going_price)} sat/vB`),
  ];
}

function deadline({ state, deadline_height, blocks }, height) {
  if (state === "armed") return span("quiet", blocks === undefined ? "armed" : `armed, then ${plural(blocks, "block")}`);
  if (deadline_height === undefined) return span("quiet", "none");
  const left = deadline_height - height;
  return left > 0 ? span(left > 2 ? "" : "bad", `in ${plural(left, "block")}`) : span("bad", `missed block ${whole(deadline_height)}`);
}

function ladder({ ladder, state }) {
  if (!ladder) return span("quiet", "–");
  const place = state === "armed" ? plural(ladder.rungs, "rung") : `rung ${ladder.rung + 1} of ${ladder.rungs}`;
  return [place, span("quiet", `, up to ${rate(ladder.top_feerate)} sat/vB`)];
}

const why = ({ reason, refusal }) =>
  html("span", { title: refusal?.detail ?? "" }, REASONS[reason] ?? reason, refusal && span("quiet", ` (${refusal.reason})`));
