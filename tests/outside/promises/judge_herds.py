"""In a herd each package enters by two builders, which pass it on. So the others get it even if its node has died."""

from history import History, Report
from judge_calls import Replies
from judge_pools import TEN_SECONDS


def judge_herds(history: History, report: Report, replies: Replies) -> None:
    for call in (call for call in history.calls if call.line.get("herd") and call.method == "package" and replies.roomy):
        txid = call.members[-1]
        arrivals = [(stays[0][1], n) for n in history.builders if (stays := replies.views[n].stays.get(txid))]
        if not arrivals:
            continue
        start, first = min(arrivals)
        end = start + TEN_SECONDS
        for builder in history.builders:
            is_linked = history.timeline.throughout("talks", (first, builder), call.t, end) and all(history.steady(n, call.t, end) for n in (first, builder))
            if builder != first and is_linked:
                text = f"builder {first} had {txid} at {start:.2f} s, and builder {builder} lacks it 10 s later"
                is_held = replies.held_at(builder, txid, start, end, False)
                report.judge("herd-passed-on", is_held, "late", text, call.line, once=(builder, call.t))
