// The nodes that share this one's saved packages: which of them leads, and how far behind the others are.

import { html, plural, show, span, table } from "./view.js";

const STATES = {
  leader: ["good", "leads"],
  follower: ["quiet", "follows"],
  "catching-up": ["warn", "is catching up"],
  down: ["bad", "does not answer"],
};

export function drawGroup(root, { members, node }) {
  root.hidden = members.length === 0;
  show(root.querySelector(".summary"), span(...outlook(members)));
  show(root.querySelector(".body"), table([
    ["Machine", "", (member) => [
      html("span", { class: "id", title: member.id }, member.address),
      // A gateway has each member's own figures, and is none of them.
      span("quiet", !member.node && member.id === node?.id && " (this one)"),
    ]],
    ["", "", ({ state }) => span(`badge ${STATES[state][0]}`, STATES[state][1])],
    ["Its copy of the saved packages", "prose", copy],
  ], members));
}

function outlook(members) {
  const up = members.filter(({ state }) => state === "leader" || state === "follower").length;
  const spare = up - (Math.floor(members.length / 2) + 1);
  if (!members.some(({ state }) => state === "leader")) return ["bad", "No machine leads, so nothing new is acknowledged"];
  if (spare < 1) return ["warn", "Saving stops if one more machine fails or restarts"];
  return ["quiet", `Saving goes on if ${plural(spare, "machine")} ${spare === 1 ? "fails" : "fail"}`];
}

function copy({ state, behind }) {
  if (behind === null) return span("quiet", "unknown");
  if (behind > 0) return `is ${plural(behind, "change")} behind`;
  return state === "catching-up" ? "is being compared with the others" : "is up to date";
}
