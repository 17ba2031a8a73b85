"""Of the armings in one slot only the highest fires, and a state that its wallet has been allowed to revoke is never public."""

from collections import defaultdict

from history import NEVER, History, Report
from judge_calls import Replies
from judge_pools import PROMPTLY, TEN_SECONDS

LOSSES = ("empty", "old", "no-saved", "damaged")


class Slots:
    def __init__(self, history: History, report: Report, replies: Replies) -> None:
        self.history, self.report, self.replies, self.world = history, report, replies, history.world
        self.slots: dict[tuple, list[dict]] = defaultdict(list)
        for line in history.of["slot"]:
            self.slots[line.get("account"), line["slot"]].append(line)
        wanted = {txid for line in history.of["slot"] for txid in line["txs"]}
        self.outsiders = (set(history.holding) | set(self.world.homes)) - wanted
        sightings = [(line, txid) for kind, key in (("pool", "add"), ("block", "txs")) for line in history.of[kind] for txid in wanted.intersection(line[key])]
        self.public = {txid: line for line, txid in sorted(sightings, key=lambda sighting: -sighting[0]["u"])}

    def run(self) -> None:
        for calls in self.slots.values():
            for line in calls:
                self.reply(line, calls)
                self.publication(line, calls)
            if acked := [line for line in calls if line["ok"]]:
                self.firing(max(acked, key=lambda line: line["sequence"]), calls)
        for line in self.history.of["slot-listing"]:
            self.listing(line, self.slots[line.get("account"), line["slot"]])

    def lock(self, line: dict) -> int:
        return self.world.txs[line["txs"][1]].locktime

    def could_be_due(self, line: dict) -> float:
        """When a block of its lock's height was first made, on any branch."""
        return min((self.history.made[key] for key, block in self.world.blocks.items() if block["height"] >= self.lock(line)), default=NEVER)

    def is_replicated(self, n: int) -> bool:
        return self.history.is_group and self.history.group(n)[0] in self.history.backends

    def has_kept(self, line: dict, end: float) -> bool:
        return self.is_replicated(line["n"]) or not self.history.disk_lost(self.history.group(line["n"])[0], line, end)

    def has_forgotten(self, line: dict, end: float) -> bool:
        """Whether its lone node lost any disk after that call. Even a copy that has the call may lack its firing."""
        disks = () if self.is_replicated(line["n"]) else self.history.disks[self.history.group(line["n"])[0]]
        return any(line["t"] < start["t"] < end and start["disk"] in LOSSES for start in disks)

    def reply(self, line: dict, calls: list[dict]) -> None:
        earlier, name = [other for other in calls if other["t"] < line["t"] and other["ok"] is not False], f"sequence {line['sequence']} of `{line['slot']}`"
        higher = [other for other in earlier if other["sequence"] > line["sequence"]]
        for other in (other for other in higher if other["ok"] and self.has_kept(other, line["u"])):
            self.report.judge("slot-order", not line["ok"], "lower taken", f"{name} was acknowledged after {other['sequence']}", other, line, once=line["line"])
        if not higher and (line["ok"] or line["code"] == -8) and all(self.could_be_due(other) > line["u"] for other in earlier):
            self.report.judge("slot-order", line["ok"], "higher refused", f"{name} was refused before any state was due: {line['detail']}", line)

    def publication(self, line: dict, calls: list[dict]) -> None:
        sighting, name = self.public.get(line["txs"][0]), f"sequence {line['sequence']} of `{line['slot']}`"
        if line["ok"] is False:
            return
        if sighting:
            self.report.judge("slot-quiet", self.could_be_due(line) < sighting["u"], "early", f"{name} was public before its lock had ended", line, sighting)
        for later in (other for other in calls if other["ok"] and other["sequence"] > line["sequence"]):
            if self.has_kept(later, sighting["u"] if sighting else NEVER) and not self.has_forgotten(line, later["u"]):
                text = f"{name} is public, although {later['sequence']} was acknowledged at {later['u']:.2f} s"
                self.report.judge("slot-revoked", not sighting, "public", text, line, later, sighting, once=line["txs"][0])

    def listing(self, line: dict, calls: list[dict]) -> None:
        acked = [call for call in calls if call["ok"] and call["u"] < line["t"] and self.has_kept(call, line["u"])]
        if not acked:
            return
        best, listed = max(acked, key=lambda call: call["sequence"]), {sequence for sequence, _ in line["rows"]}
        possible = [call for call in calls if call["ok"] is not False and call["t"] < line["u"] and call["sequence"] >= best["sequence"]]
        may_have_fired = any(self.could_be_due(call) < line["u"] for call in possible)
        is_right = listed <= {call["sequence"] for call in possible} and (len(listed) == 1 or (not listed and may_have_fired))
        text = f"`listarmed` shows the sequences {sorted(listed)} of `{line['slot']}`, after {best['sequence']} was acknowledged"
        self.report.judge("slot-listed", is_right, "others" if listed else "none", text, best, line, once=best["line"])

    def firing(self, best: dict, calls: list[dict]) -> None:
        """The highest state confirms in the end, or a higher one whose call was in doubt. If nothing breaks, it is at the builders in time."""
        history, view, name = self.history, self.replies.views[0], f"sequence {best['sequence']} of `{best['slot']}`"
        possible = [call for call in calls if call["ok"] is not False and call["sequence"] >= best["sequence"]]
        lock, commitments = max(map(self.lock, possible)), {call["txs"][0] for call in possible}
        rivals = {rival for txid in commitments for rival in self.world.rivals(txid)}  # A reorganization's, which take the funding.
        if not self.replies.roomy or self.has_forgotten(calls[0], history.end) or rivals & self.outsiders:
            return
        if history.settled < NEVER and view.chain and view.chain.height > lock + 2 and len(view.chain.blocks[-1]["txs"]) == 1:
            text = f"{name} was due at {lock}, and has not confirmed by {view.chain.height}"
            self.report.judge("slot-fires", any(map(view.chain.home, commitments)), "never", text, best, view.line)
        nodes = [n for n in history.group(best["n"]) if n != history.gateway]
        due = max(next((u for _, u, _, height in self.replies.views[n].readings if height >= lock), NEVER) for n in [*nodes, *history.builders])
        start = max(due, *(call["u"] for call in possible))
        end, everyone = start + PROMPTLY + TEN_SECONDS, [*nodes, *history.builders]
        if all(self.is_well(n, everyone, lock, start, end) for n in everyone):
            for builder in history.builders:
                is_held = any(self.replies.held_at(builder, txid, start, end, False) for txid in commitments)
                self.report.judge("slot-fires", is_held, "late", f"{name} was due at {start:.2f} s, and builder {builder} lacks it 15 s later", best)

    def is_well(self, n: int, everyone: list[int], lock: int, start: float, end: float) -> bool:
        history, view = self.history, self.replies.views[n]
        return (
            history.steady(n, start - PROMPTLY, end)
            and all(history.timeline.throughout("talks", (n, other), start - PROMPTLY, end) for other in everyone)
            and not history.timeline.ever("full", n, start, end)
            and all(height >= lock for t, _, _, height in view.readings if start <= t <= end)
        )
