"""What only a group promises. `ferro faults --gateway` checks that its answers are linearizable."""
from history import NEVER, Call, History, Report
from judge_calls import OPEN, Replies
from judge_pools import TEN_SECONDS
from rules import FAUCET
from txs import P2WPKH

SETTLING_S = 2  # A climb that was committed just before may still be on its way.
ALONE_S = 8  # A member has been without a leader for 10 s before it outbids a rival.
NOTICING_S = 5  # For an election, or for a gateway to miss its members.


def judge_group(history: History, report: Report, replies: Replies) -> None:
    if history.is_group:
        judge_climbs(history, report, replies)
        judge_commits(history, report, replies)
        judge_outages(history, report)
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
                                                            and history.steady(n, line["t"], end)
                                                            and history.has_a_way(n, builder, line["t"], end) for n in line["parked"]):
            report.judge("parked-delivery", replies.held_at(builder, members[-1], line["t"], end, False), "never held",
                         f"members {line['parked']} had parked {members[-1]}, and builder {builder} did not have it within 10 s", line, once=members[-1])


def has_had_a_leader(history: History, n: int, start: float, end: float) -> bool:
    """Whether it may have had one: a majority has run, and it could talk to another member."""
    return not lacks_a_majority(history, start, end) and any(history.timeline.ever("talks", (n, it), start, end) for it in history.backends if it != n)


def highest_for_rivals(history: History, replies: Replies, call: Call, start: float, end: float) -> int:
    """The highest rung that a member which has long had no leader may show for a rival of that time, or -1."""
    world, own = history.world, history.world.lineage(call.rungs)
    rivals = {rival for txid in own for rival in world.rivals(txid)} - set(own)
    keys = {(txid, vout) for rung in call.rungs for txid, vout in world.txs[rung].spends if txid == FAUCET or world.txs[txid].outs[vout][1] == P2WPKH}
    # Only its wallet can spend a rung's key. Unless the others have stopped, they may have taken that bump.
    beatable = [it for it in rivals if keys.isdisjoint(world.txs[it].spends) or lacks_a_majority(history, end - SETTLING_S, end)]
    if not any(replies.held_at(builder, it, start - TEN_SECONDS, end, False) for it in beatable for builder in history.builders):
        return -1
    doomed = [tx for tx in world.txs.values() if not rivals.isdisjoint(world.lineage([tx.id]))]
    vsize = sum(world.txs[txid].vsize for txid in world.lineage(call.rungs[:1]))
    enough = max(sum(tx.fee for tx in doomed), max(tx.fee / tx.vsize for tx in doomed) * vsize) + vsize
    return next((at for at, rung in enumerate(call.rungs) if replies.roomy and world.txs[rung].fee >= enough), len(call.rungs) - 1)


def judge_climbs(history: History, report: Report, replies: Replies) -> None:
    """A member that can have no leader climbs no ladder, except to the top, or past a rival once 10 s have passed."""
    first_seen: dict[tuple[int, str], tuple[dict, str]] = {}
    for line in history.of["status"]:
        for row in line["rows"] if line["n"] in history.backends else ():
            calls = [call for call in history.holding.get(row["id"], ()) if row["id"] in call.rungs]
            if not calls or row["state"] not in OPEN or any(call.n not in history.group(line["n"]) for call in calls):
                continue
            before, shown = first_seen.get((line["n"], row["id"]), (None, None))
            start = before["t"] - SETTLING_S if before else 0
            is_frozen = lacks_a_majority(history, start, line["u"]) or is_left_with(history, calls[0], line["n"], start, line["u"])
            if not before or not is_frozen or any(call.line["u"] > before["t"] for call in calls):
                first_seen[line["n"], row["id"]] = line, row["txs"][-1]
                continue
            rungs = calls[0].rungs
            is_alone = not has_had_a_leader(history, line["n"], line["u"] - ALONE_S, line["u"])
            may_outbid = (is_alone and row["txs"][-1] in rungs[rungs.index(shown) + 1:]
                          and rungs.index(row["txs"][-1]) <= highest_for_rivals(history, replies, calls[0], before["t"], line["u"]))
            if may_outbid:
                first_seen[line["n"], row["id"]] = before, row["txs"][-1]
            report.judge("no-leader-no-climb", may_outbid or row["txs"][-1] in (*rungs[: rungs.index(shown) + 1], rungs[-1]), "climbed",
                         f"member {line['n']} raised the ladder of {row['id']}, with no majority in reach", before, line, once=row["id"])


def judge_commits(history: History, report: Report, replies: Replies) -> None:
    """While a majority is well, some submission succeeds in any five seconds, whatever has become of the rest. A full quota is no outage."""
    quota = history.setting(history.backends[0], "saved.quota_bytes", NEVER)
    full_at = [line["t"] for line in history.of["metrics"] if line["n"] in history.backends and line["open"] > 0.5 * quota]
    calls = [line for line in history.of["submit"] if line["n"] == history.gateway
             and not ("records fill" in line.get("detail", "") and any(abs(t - line["t"]) < NOTICING_S for t in full_at))]
    sure = [line for line in history.of["status"] if not any(row.get("stale") for row in line["rows"])]
    timeline = history.timeline

    def is_well(n: int, start: float, end: float) -> bool:
        has_caught_up = any(line["n"] == n and line["u"] < start and history.one_process(n, line["t"], end) for line in sure)
        is_ready = all(ok for t, _, ok in replies.views[n].answers if start <= t <= end)
        hears_a_builder = any(history.has_a_way(n, builder, start, end) for builder in history.builders)
        return has_caught_up and is_ready and hears_a_builder and not timeline.ever("full", n, start, end)

    for end in range(2 * NOTICING_S, int(history.end)):
        start, recent = end - 2 * NOTICING_S, [line for line in calls if end - NOTICING_S < line["t"] and line["u"] < end]
        if len(recent) < 10 or not history.steady(history.gateway, start, end):
            continue
        well = [n for n in history.backends if is_well(n, start, end)]
        if 2 * len(well) > len(history.backends) and all(timeline.throughout("talks", (a, b), start, end) for a in well for b in well):
            text = f"members {well} have been well since {start} s, and none of {len(recent)} submissions succeeded in the 5 s before {end} s"
            report.judge("commits-go-on", any(line["ok"] for line in recent), "stopped", text, recent[0], recent[-1])


def judge_outages(history: History, report: Report) -> None:
    """With most of its members down, a gateway refuses nothing, and is not healthy."""
    for line in history.of["gateway-health"]:
        if lacks_a_majority(history, line["t"] - NOTICING_S, line["u"]):
            report.judge("outage-said", line["http"] != 200, "health", "most members have been down for 5 s, and the gateway's health is 200", line)
    for line in history.of["submit"]:
        if line["n"] == history.gateway and lacks_a_majority(history, line["t"] - SETTLING_S, line["u"]):
            is_verdict = line["ok"] or "msg" in line or line.get("code") in (-25, -26)
            report.judge("outage-said", not is_verdict, "verdict", f"most members are down, and the gateway gave a verdict: {line.get('reason')}", line)


def lacks_a_majority(history: History, start: float, end: float) -> bool:
    return 2 * sum(history.timeline.ever("runs", n, start, end) for n in history.backends) < len(history.backends)


def is_left_with(history: History, ladder: Call, n: int, start: float, end: float) -> bool:
    """Whether that member is cut off from the others, which have ended the ladder. Until they have, gossip may bring it their higher rungs."""
    has_ended = any(line["ok"] and line["u"] < start and line["n"] in history.group(n) for rung in ladder.rungs for line in history.abandons.get(rung, ()))
    return has_ended and not any(history.timeline.ever("talks", (n, other), start, end) for other in history.backends if other != n)
