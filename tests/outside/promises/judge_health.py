"""Compares each reading of `/health`, at a node or a gateway, with what wallets' calls really got there."""

from bisect import bisect_left
from collections import defaultdict

from history import History, Report

NEAR_S, LONGEST_CALL_S = 1, 17
GATEWAY_LAG_S = 0.25  # It knows its members only by asking them, twenty times a second.


def judge_health(history: History, report: Report) -> None:
    """If the wallets' calls of one kind fail just before a reading, during it and just after it, it must not be 200."""
    calls: dict[tuple[int, str], list[dict]] = defaultdict(list)
    for line in history.of["submit"]:
        if not line.get("role") and (line["ok"] or is_own_failure(history, line)):
            calls[line["n"], line["m"]].append(line)
    for reading in history.of["health"] + history.of["gateway-health"]:
        for (n, method), lines in calls.items():
            near = around(lines, reading, GATEWAY_LAG_S * (n == history.gateway)) if n == reading["n"] else []
            if near and not any(line["ok"] for line in near) and history.one_process(n, near[0]["t"], near[-1]["u"]):
                check = "gateway-health-calls" if n == history.gateway else "health-calls"
                text = f"node {n}'s health is 200, and the `{method}` calls before and after that failed: {near[-1].get('detail')}"
                report.judge(check, reading["http"] != 200, str(near[-1].get("code")), text, near[0], reading, near[-1], once=(n, int(reading["t"] / 5)))


def is_own_failure(history: History, line: dict) -> bool:
    """Whether a call failed for the server's sake, and not for the package's. Only the leader of a group takes calls."""
    is_sent_on = line["n"] != history.gateway and line.get("reason") == "not-leader"
    return line.get("reason") == "storage-failed" or (line.get("code") in (-20, -28) and not is_sent_on)


def around(calls: list[dict], reading: dict, lag_s: float) -> list[dict]:
    """The last call that ended `lag_s` before the reading, the first that began after it, and all that overlap those or lie between."""
    start, after = (bisect_left(calls, t, key=lambda line: line["t"]) for t in (reading["t"] - LONGEST_CALL_S, reading["u"]))
    before = [line for line in calls[start:after] if reading["t"] - NEAR_S < line["u"] + lag_s < reading["t"]]
    if not before or after == len(calls) or calls[after]["t"] > reading["u"] + NEAR_S:
        return []
    first, last = before[-1], calls[after]
    end = bisect_left(calls, last["u"], key=lambda line: line["t"])
    return [first, *(line for line in calls[start:end] if line["u"] > first["t"]), last]
