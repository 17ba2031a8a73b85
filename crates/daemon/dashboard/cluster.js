// One cluster as a graph. Parents are to the left of their children, and colour is the chunk.
// Chunks are numbered too, in the order that a builder takes them, since not everyone sees colour.

import { read } from "./node.js";
import { empty, html, plural, rate, scaled, show, svg, whole } from "./view.js";

const BOX = { width: 92, height: 36 };
const STEP = { x: 124, y: 48 };
/** A graph shrinks to fit until its labels would be unreadable. After that it scrolls. */
const LEAST_SCALE = 0.7;

/** The golden angle keeps neighbouring chunks far apart in hue, however many there are. */
const tint = (chunk) => ({ color: `hsl(${(20 + 137.5 * chunk) % 360} 58% var(--chunk-lightness))` });
const sum = (values) => values.reduce((a, b) => a + b, 0);

export class Cluster {
  /** What is shown while nothing is sought. It stays until it leaves the pool. */
  #example;
  #suggestion;

  constructor(root, sought) {
    Object.assign(this, { root, sought });
    this.graph = html("div", { class: "graph" });
    this.legend = html("ul", { class: "chunks" });
    root.querySelector(".body").append(this.graph, this.legend);
  }

  /** Offers an example. Returns whether one is wanted now. */
  suggest(txid) {
    this.#suggestion = txid;
    return txid && !this.#example && !this.sought();
  }

  async load() {
    const txid = this.sought() ?? (this.#example ??= this.#suggestion);
    const members = txid ? await read("cluster", { txid }) : [];
    if (members.length === 0) this.#example = undefined;
    return members;
  }

  draw(members) {
    const sought = this.sought();
    const chunks = [];
    members.forEach((member) => (chunks[member.chunk] ??= []).push(member));
    this.root.querySelector(".summary").textContent = members.length
      ? `${sought ? "" : "an example: "}${plural(members.length, "transaction")} in ${plural(chunks.length, "chunk")}`
      : "";
    const nothing = sought ? "That transaction is not in the pool." : "Search for a txid, or click on the diagram.";
    show(this.graph, members.length ? graph(members, sought, this.graph) : empty(nothing));
    show(this.legend, chunks.map(legend));
  }
}

function legend(chunk, position) {
  const [fee, vbytes] = ["fee_sat", "vbytes"].map((name) => sum(chunk.map((member) => member[name])));
  const title = `Chunk ${position + 1}: ${whole(fee)} sat for ${scaled(vbytes, "vB")}`;
  const swatch = html("span", { class: "swatch", style: tint(position) }, html("b", {}, position + 1));
  return html("li", { title }, swatch, `${rate(fee / vbytes)} sat/vB`);
}

function graph(members, sought, frame) {
  const { places, width, height } = layOut(members);
  const edges = members.flatMap((member, at) => member.parents.map((parent) => edge(places[parent], places[at])));
  const boxes = members.map((member, at) => box(member, places[at], member.txid === sought));
  const fit = Math.min(1.15, frame.clientWidth / (width + 13), frame.clientHeight / (height + 13));
  const scale = Math.max(LEAST_SCALE, fit);
  const size = { width: scale * (width + 12), height: scale * (height + 12) };
  return svg("svg", { viewBox: `-9 -9 ${width + 12} ${height + 12}`, ...size }, edges, boxes);
}

/** A column for each generation, each in the order of its parents, which avoids most crossings. */
function layOut(members) {
  const [depths, columns, places] = [[], [], []];
  members.forEach(({ parents }, at) => {
    depths[at] = Math.max(-1, ...parents.map((parent) => depths[parent])) + 1;
    (columns[depths[at]] ??= []).push(at);
  });
  const rows = Math.max(...columns.map((column) => column.length));
  const pull = (at) => sum(members[at].parents.map((parent) => places[parent].y)) / (members[at].parents.length || 1);
  columns.forEach((column, depth) => {
    column.sort((a, b) => pull(a) - pull(b));
    column.forEach((at, row) => (places[at] = { x: depth * STEP.x, y: (row + (rows - column.length) / 2) * STEP.y }));
  });
  return { places, width: (columns.length - 1) * STEP.x + BOX.width, height: (rows - 1) * STEP.y + BOX.height };
}

function edge(from, to) {
  const [x0, y0, x1, y1] = [from.x + BOX.width, from.y + BOX.height / 2, to.x, to.y + BOX.height / 2];
  // One that skips a generation bows, so that it is not hidden behind the boxes in between.
  const bow = to.x - from.x > STEP.x ? STEP.y * 0.7 : 0;
  return svg("path", { d: `M${x0} ${y0}C${x0 + 18} ${y0 - bow} ${x1 - 18} ${y1 - bow} ${x1} ${y1}` });
}

function box({ txid, fee_sat, vbytes, chunk }, { x, y }, isSought) {
  const label = (line, text) => svg("text", { x: x + BOX.width / 2, y: y + 15 + 14 * line }, text);
  return svg("a", { href: `#${txid}`, class: isSought ? "sought" : "", style: tint(chunk) },
    svg("title", {}, `${txid}\n${whole(fee_sat)} sat for ${whole(vbytes)} vB, in chunk ${chunk + 1}`),
    svg("rect", { x, y, rx: 6, ...BOX }),
    svg("circle", { cx: x + 1, cy: y + 1, r: 8 }),
    svg("text", { x: x + 1, y: y + 5, class: "chunk" }, chunk + 1),
    label(0, txid.slice(0, 8)),
    label(1, `${rate(fee_sat / vbytes)} sat/vB`));
}
