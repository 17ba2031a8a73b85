// The feerate diagram: the pool from its best chunk to its worst, with the next block shaded.

import { read } from "./node.js";
import { choices, rate, rounded, scaled, whole } from "./view.js";

const HEIGHT = 275;
const NEAR_BLOCKS = 3;
const OPTIONS = {
  depth: { all: "Whole pool", near: `${NEAR_BLOCKS} blocks` },
  measure: { feerate: "Feerate", fee_sat: "Total fees" },
};
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();

export class Diagram {
  #chosen = { depth: "all", measure: "feerate" };
  #data;
  #plot;

  constructor(root, seek, suggest) {
    Object.assign(this, { root, seek, suggest, chart: root.querySelector(".chart") });
    this.#rebuild();
    new ResizeObserver(() => this.#plot.setSize(this.#size())).observe(root);
    matchMedia("(prefers-color-scheme: dark)").onchange = () => this.#plot.redraw(false, true);
  }

  load = () => read("diagram");

  draw(data) {
    this.#data = data;
    const { bands } = data;
    this.chart.hidden = bands.length === 0;
    this.root.querySelector(".empty").hidden = bands.length > 0;
    // The first point is the origin, so each later one ends the band before it.
    const origin = { vbytes: 0, fee_sat: 0, feerate: bands[0]?.feerate };
    const points = bands.length ? [origin, ...bands] : [];
    const height = (band) => (this.#isRate ? Math.max(band.feerate, 0.1) : band.fee_sat);
    this.#plot.setData([points.map((band) => band.vbytes), points.map(height)]);
    this.#plot.setSize(this.#size());
    this.#describe(this.#plot.cursor.idx);
    this.suggest(bands.reduce((best, band) => (band.txs > best.txs ? band : best), bands[0])?.txid);
  }

  get #isRate() {
    return this.#chosen.measure === "feerate";
  }

  #size = () => ({ width: this.chart.clientWidth, height: HEIGHT });
  #band = (index) => (index == null ? undefined : this.#data?.bands[Math.max(0, index - 1)]);

  #rebuild() {
    for (const group of this.root.querySelectorAll(".choices")) {
      const { name } = group.dataset;
      choices(group, OPTIONS[name], this.#chosen[name], (value) => {
        this.#chosen[name] = value;
        this.#rebuild();
      });
    }
    this.#plot?.destroy();
    this.#plot = new uPlot(this.#options(), [[], []], this.chart);
    this.#plot.over.onclick = () => this.seek(this.#band(this.#plot.cursor.idx)?.txid);
    if (this.#data) this.draw(this.#data);
  }

  #options() {
    const rule = { stroke: () => colour("line"), width: 1 };
    const axis = { stroke: () => colour("quiet"), font: "12px Inter, system-ui", grid: rule, ticks: { show: false } };
    const depth = (max) => Math.min(max, this.#chosen.depth === "near" ? NEAR_BLOCKS * this.#data?.block_vbytes : max);
    const rates = (_, min, max) => [Math.min(min ?? 1, this.#data?.floor_feerate ?? 1) / 1.5, 1.5 * (max ?? 1)];
    return {
      ...this.#size(),
      legend: { show: false },
      cursor: { y: false, drag: { x: false } },
      scales: {
        x: { time: false, range: (_, min, max) => [0, max ? depth(max) : 1] },
        y: this.#isRate ? { distr: 3, range: rates } : {},
      },
      axes: [
        { ...axis, size: 30, space: 90, values: (_, ticks) => ticks.map((it) => (it ? scaled(it, "vB") : "0")) },
        {
          ...axis,
          label: this.#isRate ? "sat/vB" : "sat",
          labelFont: axis.font,
          labelSize: 16,
          size: 46,
          ...(this.#isRate && { splits: (_, __, min, max) => roundRates(min, max), filter: (_, ticks) => ticks }),
          values: (_, ticks) => ticks.map(compact),
        },
      ],
      series: [{}, {
        stroke: () => colour("rest"),
        fill: () => `${colour("rest")}26`,
        width: 2,
        points: { show: false },
        ...(this.#isRate && { paths: uPlot.paths.stepped({ align: -1 }) }),
      }],
      hooks: { draw: [(plot) => this.#mark(plot)], setCursor: [(plot) => this.#describe(plot.cursor.idx)] },
    };
  }

  /** Shades the next block, and rules a line at the floor. */
  #mark(plot) {
    if (!this.#data?.bands.length) return;
    const { block_vbytes, next_block_feerate, floor_feerate, bands } = this.#data;
    const { ctx, bbox: { left, top, width, height } } = plot;
    const px = devicePixelRatio;
    const rule = (x0, y0, x1, y1) => ctx.stroke(new Path2D(`M${x0} ${y0}L${x1} ${y1}`));
    const edge = Math.min(left + width, plot.valToPos(block_vbytes, "x", true));
    ctx.save();
    Object.assign(ctx, { font: `${12 * px}px Inter, system-ui`, lineWidth: px, textBaseline: "top" });
    ctx.fillStyle = `${colour("accent")}1c`;
    ctx.fillRect(left, top, edge - left, height);
    ctx.fillStyle = ctx.strokeStyle = colour("accent");
    const hasRoom = bands.at(-1).vbytes <= block_vbytes;
    if (!hasRoom) rule(edge, top, edge, top + height);
    const side = edge > left + width / 2 ? -1 : 1;
    ctx.textAlign = side > 0 ? "left" : "right";
    const price = hasRoom ? "room for all" : `over ${rate(next_block_feerate)} sat/vB`;
    ctx.fillText(`Next block of this pool: ${price}`, edge + side * 8 * px, top + 6 * px);
    if (this.#isRate) {
      const y = plot.valToPos(floor_feerate, "y", true);
      ctx.fillStyle = ctx.strokeStyle = colour("text");
      ctx.setLineDash([4 * px, 4 * px]);
      rule(left, y, left + width, y);
      ctx.textAlign = "left";
      ctx.fillText(`Floor, ${rate(floor_feerate)} sat/vB`, left + 8 * px, y - 17 * px);
    }
    ctx.restore();
  }

  #describe(index) {
    const band = this.#band(index);
    const hint = this.#data?.bands.length ? "Best chunks first. Click anywhere to see a cluster from there." : "";
    this.root.querySelector(".caption").textContent = band
      ? `${scaled(band.vbytes, "vB")} (${rounded(band.vbytes / this.#data.block_vbytes)} blocks) pay ` +
        `${rate(band.feerate)} sat/vB or more, and ${whole(band.fee_sat)} sat in all.`
      : hint;
  }
}

/** Ticks for a logarithmic axis: 1, 2, 5, 10…, or only the powers of ten if that would be a crowd. */
function roundRates(min, max) {
  const steps = max / min > 1000 ? [1] : [1, 2, 5];
  const ticks = Array.from({ length: 16 }, (_, power) => steps.map((step) => step * 10 ** (power - 1)));
  return ticks.flat().filter((tick) => tick >= min && tick <= max);
}
