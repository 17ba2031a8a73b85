// What `/metrics` and the status say: the headline figures, the group, the warnings, and the refusals.

import { drawGroup } from "./group.js";
import { read, readMetrics } from "./node.js";
import { bar, duration, empty, html, plural, rate, scaled, sentence, show, table, whole } from "./view.js";

/** Rates are taken over this long. */
const WINDOW_MS = 20000;
/** A ladder is on its top rung from here on, and can do no more. */
const LAST_BLOCKS = 2;
const FEW_DAYS = 3;
const STATUSES = { ok: ["good", "healthy"], starting: ["warn", "catching up"] };

export class Overview {
  status = ["quiet", "connecting"];
  warnings = [];
  #samples = [];

  constructor(root, refusals, group, share) {
    Object.assign(this, { root, refusals, group, share });
  }

  load = () => Promise.all([readMetrics(), read("status")]);

  draw([metrics, health]) {
    const sample = { ...metrics, at: performance.now() };
    const isRecent = (old) =>
      sample.at - old.at < WINDOW_MS && old.process_cpu_seconds_total <= sample.process_cpu_seconds_total;
    this.#samples = [...this.#samples.filter(isRecent), sample];
    this.status = STATUSES[health.status] ?? ["bad", health.status];
    this.warnings = this.#warnings(sample, health);
    show(this.root, this.#figures(sample, health.node).map(figure));
    drawGroup(this.group, health);
    show(this.refusals.querySelector(".body"), refusals(sample));
    this.share(sample);
  }

  /** Undefined until there are two samples. */
  #perSecond(name) {
    const [first, last] = [this.#samples[0], this.#samples.at(-1)];
    return first === last ? undefined : (1000 * (last[name] - first[name])) / (last.at - first.at);
  }

  #figures(it, node) {
    const accepted = this.#perSecond("ferro_accepted_transactions_total");
    const cpu = this.#perSecond("process_cpu_seconds_total");
    const memory = it.process_resident_memory_bytes;
    const tipAge = `${duration(it.now - it.ferro_chain_tip_timestamp_seconds)} old`;
    const builders = it.ferro_courier_builders;
    return [
      ["Next block", rate(it.ferro_going_price_sat_per_vbyte), "sat/vB",
        `${it.ferro_price_reports ? `by ${plural(it.ferro_price_reports, "builder")}; ` : ""}` +
          `the floor here is ${rate(it.ferro_pool_floor_sat_per_vbyte)}`],
      ["Pool", whole(it.ferro_pool_transactions), "tx",
        `${scaled(it.ferro_pool_vbytes, "vB")} of ${scaled(it.ferro_pool_limit_vbytes, "vB")}`],
      ["Accepted", accepted === undefined ? "–" : rate(accepted), "tx/s",
        `${plural(it.ferro_replacements_total, "replacement")} so far`],
      ["Tip", whole(it.ferro_chain_height), "", it.ferro_chain_height ? tipAge : "no blocks yet"],
      ["Builders heard", whole(node.builders_heard), `of ${node.builders}`,
        builders ? `${whole(it.ferro_links.courier_out)} linked directly` : "none linked directly"],
      diskFigure(node.disk),
      ["CPU", cpu === undefined ? "–" : whole(100 * cpu), "% of a core",
        `${memory ? `${scaled(memory, "B")}, ` : ""}up ${duration(it.now - it.process_start_time_seconds)}`],
    ];
  }

  #warnings(it, health) {
    const left = it.ferro_saved_nearest_deadline_blocks;
    // A package that has only just left has no receipts either, so one sample is not enough.
    const recent = this.#samples.slice(-3);
    const poorlyHeld = recent.length > 1 && Math.min(...recent.map((old) => old.ferro_courier_poorly_held_packages));
    return [
      health.node.catching_up && ["warn", `Catching up: ${health.node.catching_up}.`],
      (health.node.disk?.days_left ?? Infinity) < FEW_DAYS && ["warn", `The disk will be full within ${FEW_DAYS} days.`],
      ...health.warnings.map((text) => ["bad", sentence(text)]),
      left > 0 && left <= LAST_BLOCKS && ["bad", `An unconfirmed ladder is ${plural(left, "block")} from its deadline.`],
      poorlyHeld > 0 && ["warn", `Fewer than half of the builders hold ${plural(poorlyHeld, "saved package")}.`],
    ].filter(Boolean);
  }
}

function diskFigure(disk) {
  if (!disk) return ["Disk", "–", "", "unknown"];
  const days = disk.days_left ?? Infinity;
  const outlook = days > 3650 ? "enough for years" : `full in ${days ? `about ${plural(days, "day")}` : "under a day"}`;
  return ["Disk", scaled(disk.free_bytes, "B"), "free", outlook];
}

const figure = ([title, value, unit, note]) =>
  html("div", {}, html("dt", {}, title), html("dd", {}, value, html("small", {}, unit)), html("dd", {}, note));

function refusals({ ferro_submissions_total: clients, ferro_gossip_refusals_total: peers }) {
  const total = (reason) => clients[reason] + peers[reason];
  const reasons = Object.keys(peers).filter(total).sort((a, b) => total(b) - total(a));
  if (reasons.length === 0) return empty("Nothing has been refused.");
  return table([
    ["Reason", "prose", (reason) => reason],
    ["", "", (reason) => bar(["quiet", total(reason) / total(reasons[0])])],
    ["Wallets", "number", (reason) => whole(clients[reason])],
    ["Peers", "number", (reason) => whole(peers[reason])],
  ], reasons);
}
