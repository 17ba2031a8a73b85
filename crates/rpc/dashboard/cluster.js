// One cluster as a graph. Parents are to the left of their children, and colour is the chunk.
// Chunks are numbered too, in the order that a builder takes them, since not everyone sees colour.

import { read } from "./node.js";
import { empty, html, plural, rate, scaled, show, svg, whole } from "./view.js";

const BOX = { width: 92, height: 36 };
const STEP = { x: 120, y: 48 };
const DOTS = { width: 480, stepY: 24, rows: 10, columns: 16 };
/** Any smaller, and labels cannot be read. */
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

/** Labelled boxes if they fit, and otherwise dots. */
function graph(members, sought, frame) {
  const fit = ({ width, height }) => Math.min(1.15, frame.clientWidth / (width + 1), frame.clientHeight / (height + 1));
  const generations = inGenerations(members);
  const boxed = place(generations, STEP, Infinity);
  const isBoxed = fit(boxed) >= LEAST_SCALE;
  const layout = isBoxed ? boxed : asDots(generations);
  const [edge, shape] = isBoxed ? [curve, box] : [line, dot];
  const { places, width, height } = layout;
  const edges = members.flatMap((member, at) => member.parents.map((parent) => edge(places[parent], places[at])));
  const nodes = members.map(({ txid, fee_sat, vbytes, chunk }, at) =>
    svg("a", { href: `#${txid}`, class: txid === sought ? "sought" : "", style: tint(chunk) },
      svg("title", {}, `${txid}\n${whole(fee_sat)} sat for ${whole(vbytes)} vB, in chunk ${chunk + 1}`),
      shape(places[at], members[at])));
  const scale = Math.max(LEAST_SCALE, fit(layout));
  const size = { width: scale * width, height: scale * height };
  return svg("svg", { viewBox: `0 0 ${width} ${height}`, ...size }, edges, nodes);
}

/** The members' positions by generation, each in the order of its parents, which avoids most crossings. */
function inGenerations(members) {
  const [depths, generations, heights] = [[], [], []];
  members.forEach(({ parents }, at) => {
    depths[at] = Math.max(-1, ...parents.map((parent) => depths[parent])) + 1;
    (generations[depths[at]] ??= []).push(at);
  });
  const pull = (at) => sum(members[at].parents.map((parent) => heights[parent])) / (members[at].parents.length || 1);
  for (const generation of generations) {
    generation.sort((a, b) => pull(a) - pull(b));
    generation.forEach((at, row) => (heights[at] = row - generation.length / 2));
  }
  return generations;
}

/** A large generation takes several columns, and a long chain winds back and forth. */
function asDots(generations) {
  const split = (generation) => {
    const count = Math.ceil(generation.length / DOTS.rows);
    return Array.from({ length: count }, (_, column) => generation.filter((_, at) => at % count === column));
  };
  const columns = generations.flatMap(split);
  const x = DOTS.width / Math.min(columns.length, DOTS.columns);
  return place(columns, { x, y: DOTS.stepY }, DOTS.columns);
}

/** The centre of each member, with `perLine` columns to a line. */
function place(columns, step, perLine) {
  const places = [];
  let top = 0;
  for (let start = 0, isBackwards = false; start < columns.length; start += perLine, isBackwards = !isBackwards) {
    const line = columns.slice(start, start + perLine);
    const rows = Math.max(...line.map((column) => column.length));
    line.forEach((column, across) => {
      const x = ((isBackwards ? perLine - 1 - across : across) + 0.5) * step.x;
      const y = (row) => top + (row + (rows - column.length + 1) / 2) * step.y + 4;
      column.forEach((at, row) => (places[at] = { x, y: y(row), column: start + across }));
    });
    top += (rows + 0.5) * step.y;
  }
  return { places, width: Math.min(columns.length, perLine) * step.x, height: top - step.y / 2 + 4 };
}

/** An edge that skips a column bows, or it would seem to join what lies in between. */
const bowOf = (from, to, height) => (to.column - from.column > 1 ? height : 0);

function line(from, to) {
  const middle = `${(from.x + to.x) / 2} ${(from.y + to.y) / 2 - bowOf(from, to, DOTS.stepY)}`;
  return svg("path", { d: `M${from.x} ${from.y}Q${middle} ${to.x} ${to.y}` });
}

function curve(from, to) {
  const [x0, x1] = [from.x + BOX.width / 2, to.x - BOX.width / 2];
  const bow = bowOf(from, to, STEP.y * 0.7);
  return svg("path", { d: `M${x0} ${from.y}C${x0 + 18} ${from.y - bow} ${x1 - 18} ${to.y - bow} ${x1} ${to.y}` });
}

function dot({ x, y }, { chunk }) {
  return [svg("circle", { cx: x, cy: y, r: 8 }), svg("text", { x, y: y + 3.5, class: "chunk" }, chunk + 1)];
}

function box({ x, y }, member) {
  const corner = { x: x - BOX.width / 2, y: y - BOX.height / 2 };
  return [
    svg("rect", { ...corner, ...BOX, rx: 6 }),
    dot(corner, member),
    svg("text", { x, y: y - 3 }, member.txid.slice(0, 8)),
    svg("text", { x, y: y + 11 }, `${rate(member.fee_sat / member.vbytes)} sat/vB`),
  ];
}
