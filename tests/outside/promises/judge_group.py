"""What only a group promises. `ferro faults --channels` checks that its answers are linearizable."""
from history import History, Report
from judge_calls import Replies
from judge_pools import TEN_SECONDS


def judge_group(history: History, report: Report, replies: Replies) -> None:
    if history.is_group:
        for line in history.of["status"]:
            judge_denials(history, report, line)
        for line in history.of["submit"]:
            if line.get("parked") and replies.roomy:
                judge_parked(history, report, replies, line)


def judge_denials(history: History, report: Report, line: dict) -> None:
    """No member denies what the group has acknowledged, whatever has become of its own disk."""
    n = line["n"]
    for row in line["rows"] if n in history.backends else ():
        for call in history.holding.get(row["id"], ()):
            if call.n in history.group(n) and call.u < line["t"] and history.owed(call, line["u"]):
                report.judge("member-sure", row["state"], "denied", f"{call}: at {line['t']:.2f} s member {n} is sure that there is no such record",
                             call.line, line, once=(n, int(line["t"] / 5)))


def judge_parked(history: History, report: Report, replies: Replies, line: dict) -> None:
    """A rescue that nothing fights reaches the builders, although it could not be committed."""
    world, end = history.world, line["u"] + TEN_SECONDS
    members = [world.by_wid[wid].id for wid in line["txs"]]
    if line["m"] != "package" or any(world.rivals(txid) or txid in history.abandons for txid in world.lineage(members)):
        return
    for builder in history.builders:
        if replies.views[builder].tip_at(line["t"]) and any(history.timeline.throughout("clear", (n, builder), line["t"] - TEN_SECONDS, end)
                                                            and history.steady(n, line["t"], end) for n in line["parked"]):
            report.judge("parked-delivery", replies.held_at(builder, members[-1], line["t"], end, False), "never held",
                         f"members {line['parked']} had parked {members[-1]}, and builder {builder} did not have it within 10 s", line, once=members[-1])
