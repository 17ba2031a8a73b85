// A gateway's page: what is at risk, and its group. The pool and the peers are on each node's own page.

import { drawGroup } from "./group.js";
import { Feed, read } from "./node.js";
import { Risks } from "./risks.js";
import { html, sentence, show } from "./view.js";

const element = (id) => document.getElementById(id);
const name = (txid) => html("span", { class: "id clipped", title: txid }, txid);
let health;

const risks = new Risks(element("risks"), name, () => feeds.risks.refresh());
const feeds = {
  risks: new Feed(risks.load, (page) => risks.draw(page), report),
  group: new Feed(() => read("status"), (status) => drawGroup(element("group"), (health = status)), report),
};

function report() {
  Object.entries(feeds).forEach(([id, feed]) => element(id).classList.toggle("stale", !!feed.failure));
  const failures = new Set(Object.values(feeds).map((feed) => feed.failure).filter(Boolean));
  const warnings = feeds.group.failure ? [] : (health?.warnings ?? []).map(sentence);
  const notices = [...failures].map((why) => `${why}. What is faded is out of date. Trying again…`);
  show(element("notices"), [...notices, ...warnings].map((text) => html("p", { class: "notice bad" }, text)));

  const status = feeds.group.failure ? "unreachable" : health?.status;
  const [tone, text] = status === "ok" ? ["good", "healthy"] : status ? ["bad", status] : ["quiet", "connecting"];
  Object.assign(element("health"), { className: `badge ${tone}`, textContent: text });
}

document.onvisibilitychange = () => document.hidden || Object.values(feeds).forEach((feed) => feed.refresh());
document.onvisibilitychange();
