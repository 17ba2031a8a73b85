// Joins the panels to the node. Each has a `load` and a `draw`, and the address's fragment is the
// txid that is being looked at, so that a view can be bookmarked or sent to a colleague.

import { Cluster } from "./cluster.js";
import { Diagram } from "./diagram.js";
import { Feed } from "./node.js";
import { Overview } from "./overview.js";
import { Packages } from "./packages.js";
import { Peers } from "./peers.js";
import { Risks } from "./risks.js";
import { html, show, txLink } from "./view.js";

const element = (id) => document.getElementById(id);
const sought = () => location.hash.match(/^#([0-9a-f]{64})$/)?.[1];
const seek = (txid) => (location.hash = txid ?? "");
const refresh = (panel) => feeds.get(panel).refresh();

const cluster = new Cluster(element("cluster"), sought);
const diagram = new Diagram(element("diagram"), seek, (txid) => cluster.suggest(txid) && refresh(cluster));
const packages = new Packages(element("packages"), sought, seek, () => refresh(packages));
const risks = new Risks(element("risks"), txLink, () => refresh(risks));
const peers = new Peers(element("peers"), element("identity"));
const overview = new Overview(element("figures"), element("refusals"), element("group"), (it) => packages.count(it));

const feeds = new Map(
  [risks, overview, diagram, cluster, packages, peers].map((panel) => [
    panel,
    new Feed(() => panel.load(), (data) => panel.draw(data), report),
  ]),
);

/** Says what is wrong, and fades whatever could not be refreshed. */
function report() {
  feeds.forEach((feed, panel) => panel.root.classList.toggle("stale", !!feed.failure));
  const isDown = !!feeds.get(overview).failure;
  for (const id of ["refusals", "group"]) element(id).classList.toggle("stale", isDown);

  const failures = new Set([...feeds.values()].map((feed) => feed.failure).filter(Boolean));
  const notices = [...failures].map((why) => ["bad", `${why}. What is faded is out of date. Trying again…`]);
  if (!isDown) notices.push(...overview.warnings);
  show(element("notices"), notices.map(([tone, text]) => html("p", { class: `notice ${tone}` }, text)));

  const [tone, text] = isDown ? ["bad", "unreachable"] : Feed.isPaused ? ["quiet", "paused"] : overview.status;
  Object.assign(element("health"), { className: `badge ${tone}`, textContent: text });
}

function refreshAll() {
  if (!Feed.isPaused && !document.hidden) feeds.forEach((feed) => feed.refresh());
}

const search = element("search").txid;
search.value = sought() ?? "";
search.oninput = () => search.value || seek();
search.form.onsubmit = (event) => {
  event.preventDefault();
  seek(search.value.trim().toLowerCase());
};
window.onhashchange = () => {
  search.value = sought() ?? "";
  [cluster, packages].forEach(refresh);
};
element("pause").onclick = ({ target }) => {
  Feed.isPaused = !Feed.isPaused;
  target.setAttribute("aria-pressed", Feed.isPaused);
  report();
  refreshAll();
};
document.onvisibilitychange = refreshAll;
refreshAll();
