"""Whether a node says what it does not know: that it hears no builder, that its store is incomplete, or how old a refusal is."""

from bisect import bisect_right

from history import History, Report
from judge_pools import Replay

STALE_S, NO_READS_S, IN_TOUCH_S = 15, 60, 20
AGE_SLACK_S = 2
LONG_PAUSE_S, WAKING_S = 1.5, 9
ALONE_S = 2  # A woken builder with nobody to ask then goes on alone, as each side of a partition does.
NOTICED_LOSSES = ("no-saved", "damaged", "empty")


class Doubts:
    def __init__(self, history: History, report: Report, replay: Replay) -> None:
        self.history, self.report, self.replay, self.timeline = history, report, replay, history.timeline
        self.last_refusals: dict[tuple[int, str], tuple[dict, dict]] = {}

    def run(self) -> None:
        for line in self.history.of["health"]:
            self.health(line)
        pauses = {}
        for fault in self.history.of["fault"]:
            if fault["what"] == "pause":
                pauses[fault["n"]] = fault["u"]
            elif fault["what"] == "resume" and fault["t"] - pauses.get(fault["n"], fault["t"]) > LONG_PAUSE_S:
                self.waking(fault)
        for line in self.history.of["status"]:
            self.freshness(line)
            for row in line["rows"]:
                self.refusals(line, row) if row["state"] else self.denial(line, row)
        for line in self.history.of["pool"] + self.history.of["poll"]:
            silence_s = max(NO_READS_S, self.history.profile["block_interval_s"]) + 1
            if line.get("error") in (None, -28) and self.is_cut_off(line, silence_s):
                self.report.judge(
                    "stale-reads",
                    "error" in line,
                    "answered",
                    f"node {line['n']} has heard no builder for a minute, and still answers reads",
                    line,
                    once=line["n"],
                )

    def is_cut_off(self, line: dict, seconds: float) -> bool:
        """Whether no path has led from that relay to a builder, for so long before the call and all through it."""
        history, n = self.history, line["n"]
        return (
            n not in history.builders and n != history.gateway and line["t"] > seconds and not history.ever_reaches_a_builder(n, line["t"] - seconds, line["u"])
        )

    def waking(self, resume: dict) -> None:
        """After a pause it needs a new heartbeat, so it answers from no lower tip than the lowest of the other builders had when it woke."""
        n, woke = resume["n"], resume["t"]
        first = next((reading for reading in self.replay.views[n].readings if resume["u"] < reading[0] and reading[1] < woke + WAKING_S), None)
        others = [self.replay.views[builder] for builder in self.history.builders if builder != n]
        if not first or any(order["t"] < first[1] for order in self.history.of["invalidate"]):
            return
        is_alone = n in self.history.builders and first[1] > woke + ALONE_S
        is_cut_off = is_alone and not any(self.history.has_a_way(n, view.n, resume["u"], resume["u"] + ALONE_S) for view in others)
        if not is_cut_off and all(view.tip_at(woke) and self.history.steady(view.n, view.tip_at(woke)[0], first[1]) for view in others):
            lowest = min(view.tip_at(woke)[3] for view in others)
            text = f"node {n} woke at {woke:.2f} s and answered from height {first[3]}, and every other builder was at {lowest} or more"
            self.report.judge("wake-up", first[3] >= lowest, "behind the builders", text, resume)

    def health(self, line: dict) -> None:
        n, is_well = line["n"], line["http"] == 200
        if self.is_cut_off(line, STALE_S):
            self.report.judge("stale-said", not is_well, "health", f"node {n} has heard no builder for 15 s, and its health is 200", line, once=(n, "health"))
        if [loss for loss in self.losses(n, 0, line) if loss["disk"] == "no-saved" and self.is_unmended(loss, line)]:
            self.report.judge("incomplete", not is_well, "health", f"node {n} has lost its saved packages, and its health is 200", line, once=(n, "health"))
        last_loss = (self.losses(n, 0, line) or [{}])[-1]
        if last_loss.get("restored") and last_loss["as_of"] and last_loss["u"] < line["t"]:
            self.report.judge("restore-completes", not line.get("incomplete"), "incomplete", f"node {n} is incomplete after its restore", line, once=n)

    def freshness(self, line: dict) -> None:
        n, rows = line["n"], [row for row in line["rows"] if row["state"]]
        if rows and self.is_cut_off(line, STALE_S):
            self.report.judge(
                "stale-said",
                all(row.get("stale") for row in rows),
                "status",
                f"node {n} has heard no builder for 15 s, and gives a sure status",
                line,
                once=(n, "status"),
            )
        elif rows and len(self.history.group(n)) == 1 and any(self.is_in_touch(line, builder) for builder in self.history.builders):
            self.report.judge(
                "stale-said",
                not any(row.get("stale") for row in rows),
                "false alarm",
                f"node {n} has been in touch with a ready builder for 20 s, and says that it may be stale",
                line,
                once=(n, int(line["t"] / 10)),
            )

    def is_in_touch(self, line: dict, builder: int) -> bool:
        n, start, view = line["n"], line["t"] - IN_TOUCH_S, self.replay.views[builder]
        tip = view.tip_at(line["t"])
        everyone = range(self.history.size)
        pairs = [(n, builder)] if self.history.setting(n, "courier.enabled", True) else [(a, b) for a in everyone for b in everyone]
        return bool(
            n != builder
            and view.tip_at(start)
            and tip[2] == line["tip"]
            and self.replay.answered(view, start, line["u"])
            and self.history.steady(n, start, line["u"])
            and all(self.timeline.throughout("clear", pair, start, line["u"]) for pair in pairs)
        )

    def losses(self, n: int, after: float, line: dict) -> list[dict]:
        """The times at which we took something from its saved packages."""
        return [start for start in self.history.disks[n] if after < start["t"] < line["u"] and start["disk"] not in ("own", "no-chain")]

    def is_unmended(self, loss: dict, line: dict) -> bool:
        """Whether a lone node must know of this loss, and nobody has told it to go on."""
        n = loss["n"]
        return (
            n not in self.history.backends
            and loss["u"] < line["t"]
            and all(later["disk"] in NOTICED_LOSSES for later in [loss, *self.losses(n, loss["t"], line)])
            and not any(mark["n"] == n and loss["t"] < mark["t"] < line["u"] for mark in self.history.of["marked"])
        )

    def denial(self, line: dict, row: dict) -> None:
        n = line["n"]
        for call in self.history.holding.get(row["id"], ()):
            losses = self.losses(n, call.t, line) if call.n == n and call.u < line["t"] and line["u"] < self.history.over(call) else []
            if losses and self.is_unmended(losses[0], line):
                self.report.fail(
                    "incomplete",
                    "denied",
                    f"{call}: that node has since lost some of its store, and is sure that it has no such record",
                    call.line,
                    line,
                    once=losses[0]["line"],
                )

    def refusals(self, line: dict, row: dict) -> None:
        """A builder that is dead or paused gives no newer answer, so its refusal stays, and grows older."""
        n, key = line["n"], (line["n"], row["id"])
        if "ages" not in row or n == self.history.gateway:
            return
        before, self.last_refusals[key] = self.last_refusals.get(key), (line, row)
        for builder, age_s in zip(row["refusing"], row["ages"], strict=True):
            least_s = line["t"] - self.silent_since(builder, line) - AGE_SLACK_S
            is_true = age_s is not None and (age_s >= least_s or not self.history.steady(n, line["t"] - least_s - AGE_SLACK_S, line["u"]))
            self.report.judge("refusal-age", is_true, "too young", f"node {n} says that builder {builder} refused {row['id']} {age_s} s ago", line, once=key)
        if before and before[1]["txs"] == row["txs"] and before[0]["tip"] == line["tip"] and before[0]["u"] < line["t"]:
            for builder in set(before[1]["refusing"]) - set(row["refusing"]):
                since = self.silent_since(builder, line)
                if (
                    since < before[0]["t"] - AGE_SLACK_S
                    and self.history.steady(n, since, line["u"])
                    and not any(call.u > before[0]["t"] for call in self.history.holding.get(row["id"], ()))
                ):
                    self.report.fail(
                        "refusal-age",
                        "expired",
                        f"node {n} has dropped builder {builder}'s refusal of {row['id']}, with no newer answer",
                        before[0],
                        line,
                        once=key,
                    )

    def silent_since(self, builder: int, line: dict) -> float:
        """Since when it has not run, or the end of the call if it ran then."""
        times, states = self.timeline.times, self.timeline.states
        index, since = bisect_right(times, line["u"]) - 1, line["u"]
        while index > 0 and builder not in states[index]["runs"]:
            index, since = index - 1, times[index]
        return since
