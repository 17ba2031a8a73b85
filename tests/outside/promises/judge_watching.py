"""No spend of a watched outpoint is missed, and none is invented. Armed records are judged with the other calls."""

from collections import defaultdict

from history import NEVER, History, Report
from judge_calls import Replies
from rules import FAUCET, Chain
from txs import Decoded


class Watching:
    def __init__(self, history: History, report: Report, replies: Replies) -> None:
        self.history, self.report, self.replies, self.world = history, report, replies, history.world
        self.watches, self.unwatched, self.told = defaultdict(list), {}, defaultdict(list)
        self.passes = defaultdict(list)  # Each follower's pages, since the last that had no `more`.
        for line in history.of["watchoutpoints"]:
            self.watches[history.group(line["n"])[0]].append(line)
        for line in history.of["unwatchoutpoints"]:
            self.unwatched[line["vout"]] = line

    def run(self) -> None:
        for line in self.history.of["spend"]:
            self.event(line)
        beliefs: dict[str, dict] = defaultdict(dict)
        for line in self.history.of["spends"]:
            self.passes[line["follower"]].append(line)
            self.page(line, beliefs[line["follower"]])
            if not line["more"]:
                del self.passes[line["follower"]]
        for line in self.history.of["no-spends"]:
            if line["code"] not in (-28, "down", "lost", "timeout") or line["t"] > self.history.settled:
                self.report.fail(
                    "spend-listed", "error", f"node {line['n']} answered listspends with {line['code']}: {line['detail']}", line, once=line["code"]
                )
        for line in self.history.of["armed"]:
            self.armed(line)
        for view in self.replies.views:
            for before, after in zip(view.readings, view.readings[1:], strict=False):
                if before[2] != after[2]:
                    self.new_tip(view.n, before, after)

    def armed(self, line: dict) -> None:
        for call in (call for txid in line["claims"] for call in self.history.holding.get(txid, ())):
            if call.u < line["t"] and self.history.owed(call, line["u"]):
                self.report.judge("armed-listed", call.held[0] in line["listed"], "missed", f"{call}: `listarmed` leaves it out", call.line, line)

    def owed(self, n: int, start: float, end: float) -> dict[int, dict]:
        """The outpoints that this node certainly watched all through that time."""
        history, home = self.history, self.history.group(n)[0]
        return {
            line["vout"]: line
            for line in self.watches[home]
            if line["ok"]
            and line["u"] < start
            and self.unwatched.get(line["vout"], {"t": NEVER})["t"] > end
            and ((history.is_group and home in history.backends) or not history.disk_lost(home, line, end))
        }

    def page(self, line: dict, belief: dict) -> None:
        """`belief` is what a wallet knows that has read every page: the confirmed spend of each outpoint, or that the node cannot name it."""
        history, n = self.history, line["n"]
        limit = -1 if line["afresh"] else NEVER if line["undone_above"] is None else line["undone_above"]
        for vout in [vout for vout, row in belief.items() if (row["height"] or 0) > limit]:
            del belief[vout]
        for row in line["rows"]:
            self.truth(line, row)
            if row["block"] or not row["by"]:
                belief[row["vout"]] = row
        # A gateway may take the tip from another member than the spends.
        chain = line["tip"] and (n != history.gateway or line["t"] > history.settled) and self.world.chain(line["tip"])
        if chain and not line["more"]:
            self.completeness(line, belief, chain)

    def completeness(self, line: dict, belief: dict, chain: Chain) -> None:
        n, owed = line["n"], self.owed(line["n"], line["t"], line["u"])
        for vout, watch in owed.items():
            spender, row = chain.spender((FAUCET, vout)), belief.get(vout)
            if spender or (row and row["by"]):
                may_not_know = line["t"] < self.history.settled or self.history.pruned(self.history.group(n)[0])
                is_right = spender and row and ((row["by"], row["block"]) == (spender, chain.home(spender)["id"]) or (not row["by"] and may_not_know))
                text = f"coin {vout} is spent by {spender} in node {n}'s chain, and a wallet that has read every page believes {row}"
                self.report.judge("spend-listed", is_right, "not undone" if row else "missed", text, watch, line, once=vout)
        pages = self.passes[line["follower"]]
        for row in line["pooled"]:
            if row["vout"] in owed and owed[row["vout"]]["u"] < pages[0]["t"] and all(row in page["pooled"] for page in pages):
                text = f"node {n} has pooled {row['by']}, and does not list it as spending coin {row['vout']}"
                self.report.judge("spend-listed", any(row in page["rows"] for page in pages), "pooled", text, owed[row["vout"]], line, once=row["by"])
                self.pooling(line, row, owed[row["vout"]])

    def pooling(self, line: dict, row: dict, watch: dict) -> None:
        n, sent = line["n"], min((call.t for call in self.history.holding.get(row["by"], ())), default=0)
        if watch["u"] < sent and self.replies.followed(n, sent, line["u"]):
            is_told = any(event["state"] == "pooled" and event["by"] == row["by"] for event in self.told[n, row["vout"]])
            self.report.judge("spend-told", is_told, "pooled", f"node {n} has pooled {row['by']}, and no event says so", watch, line, once=(n, row["by"]))

    def truth(self, line: dict, row: dict) -> None:
        block, ending = self.world.blocks.get(row["block"]), self.unwatched.get(row["vout"])
        spenders = self.world.spenders.get((FAUCET, row["vout"]), [])
        is_true = spenders and row["by"] in ["", *spenders] and (not block or (row["by"] in block["txs"] and row["height"] in (None, block["height"])))
        if "hex" in row:
            is_true = is_true and (not row["by"] or (row["hex"] and Decoded(row["hex"]).id == row["by"]))
        self.report.judge("spend-true", is_true, "false", lambda: f"node {line['n']} tells of a spend that is none: {row}", line, once=row["vout"])
        if (
            line["k"] == "spends"
            and ending
            and ending["ok"]
            and ending["u"] < line["t"]
            and not self.history.disk_lost(self.history.group(line["n"])[0], ending, line["u"])
        ):
            self.report.fail(
                "spend-true", "unwatched", f"node {line['n']} lists coin {row['vout']}, which it no longer watches", ending, line, once=row["vout"]
            )

    def event(self, line: dict) -> None:
        self.told[line["n"], line["vout"]].append(line)
        self.truth(line, line)

    def new_tip(self, n: int, before: tuple, after: tuple) -> None:
        """Each spend that has entered or left the node's chain between two readings needs its event."""
        start, end, old, new = before[0], after[1], self.world.chain(before[2]), self.world.chain(after[2])
        if not (old and new and self.replies.followed(n, start, end)):
            return
        for vout, watch in self.owed(n, start, end).items():
            # A member that is cut off from the others cannot know what they watch.
            if not all(
                self.history.timeline.throughout("talks", (n, other), watch["t"], start) for other in self.history.backends if n in self.history.backends
            ):
                continue
            was, now = old.spender((FAUCET, vout)), new.spender((FAUCET, vout))
            for state, spender in (("undone", was), ("confirmed", now)):
                if spender and was != now:
                    is_told = any((event["state"], event["by"]) == (state, spender) and event["u"] >= start for event in self.told[n, vout])
                    text = f"at node {n}, the spend {spender} of coin {vout} was {state} between {start:.2f} and {end:.2f} s, and no event says so"
                    self.report.judge("spend-told", is_told, state, text, watch)
