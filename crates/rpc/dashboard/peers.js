// The gossip peers: what each has brought and what it has cost, the most wasteful first.

import { read } from "./node.js";
import { duration, empty, html, scaled, show, span, table, whole } from "./view.js";

export class Peers {
  constructor(root, identity) {
    Object.assign(this, { root, identity });
  }

  load = () => read("peers");

  draw({ node_id, is_builder, peers }) {
    const name = `${is_builder ? "builder" : "relay"} ${node_id.slice(0, 8)}`;
    Object.assign(this.identity, { textContent: name, title: node_id });
    document.title = `ferro · ${name}`;

    const inbound = peers.filter((peer) => peer.is_inbound).length;
    this.root.querySelector(".summary").textContent = `${peers.length - inbound} outbound, ${inbound} inbound`;
    peers.sort((a, b) => b.wasted_bytes - a.wasted_bytes);
    show(this.root.querySelector(".body"), peers.length === 0 ? empty("This node has no peers.") : table([
      ["Peer", "", (it) => html("span", { class: "id", title: it.node_id }, it.address)],
      ["Link", "", (it) => [it.is_inbound ? "in" : "out", span("quiet", it.is_builder && ", builder", `, ${duration(it.age_s)}`)]],
      ["Ping", "number", (it) => (it.round_trip_s == null ? "–" : `${whole(1000 * it.round_trip_s)} ms`)],
      ["Received", "number", (it) => scaled(it.received_bytes, "B")],
      ["Sent", "number", (it) => scaled(it.sent_bytes, "B")],
      ["New tx", "number", (it) => whole(it.accepted)],
      ["Wasted", "number", (it) => scaled(it.wasted_bytes, "B")],
      ["Timeouts", "number", (it) => span(it.timeouts ? "warn" : "", whole(it.timeouts))],
    ], peers));
  }
}
