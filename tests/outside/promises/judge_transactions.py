"""Promise 4 for each transaction, whatever becomes of the record that it came in.

Every acknowledged transaction that is still valid, and was neither abandoned nor double-spent by a later saved one, is offered until it
confirms. So its node must have some record of it, and it must confirm in the end if a builder would take it.
"""

from functools import cache

from history import NEVER, Call, History, Report
from judge_pools import TEN_SECONDS, Replay


class Transactions:
    def __init__(self, history: History, report: Report, replay: Replay) -> None:
        self.history, self.report, self.replay, self.world = history, report, replay, history.world
        self.given_up = cache(self.first_excuse)

    def run(self) -> None:
        for line in self.history.of["status"]:
            for row in line["rows"]:
                self.status(line, row)
        self.fates()

    def status(self, line: dict, row: dict) -> None:
        n, txid, chain = line["n"], row["id"], line["tip"] and self.world.chain(line["tip"])
        calls = [call for call in self.history.holding.get(txid, ()) if call.n == n and call.u < line["t"] and self.is_contested(call)]
        if not calls or not chain or chain.home(txid) or chain.conflict([txid]):
            return
        for call in calls:
            # A status does not know a record by its ancestors.
            is_carried = any(txid not in heir.held and heir.t < line["u"] for heir in self.heirs(call, txid))
            if self.is_owed(call, txid, line["u"]) and not is_carried:
                self.report.judge(
                    "transaction-kept",
                    row["state"],
                    "lost",
                    f"{call}: at {line['t']:.2f} s there is no record of its member {txid}, which nothing has replaced",
                    call.line,
                    line,
                    once=txid,
                )

    def fates(self) -> None:
        view = self.replay.views[0]
        if self.history.settled == NEVER or not view.chain or len(view.chain.blocks[-1]["txs"]) > 1:
            return
        for call in filter(self.is_contested, self.history.acked):
            for txid in call.members:
                family = self.world.lineage([txid], view.chain.home)
                if call.u < view.line["t"] - TEN_SECONDS and all(self.is_owed(call, member, self.history.end) for member in family):
                    self.report.judge(
                        "transaction-fate",
                        self.replay.takes(view, [[txid]]) is not True,
                        "unconfirmed",
                        f"{call}: the last block is empty, and its member {txid} is valid and unconfirmed",
                        call.line,
                        view.line,
                        once=txid,
                    )

    def is_contested(self, call: Call) -> bool:
        """An armed call, or one of which nothing has a rival, is judged whole."""
        return call.method != "arm" and any(self.world.rivals(txid) for txid in call.held)

    def is_owed(self, call: Call, txid: str, t: float) -> bool:
        return txid in call.members and t < self.given_up(call, txid) and self.history.has_disk(call, t)

    def later(self, call: Call, txids: list[str]) -> list[Call]:
        """The calls with one of these that may have been saved after `call`, in the same place."""
        group = self.history.group(call.n)
        return [other for txid in txids for other in self.history.holding.get(txid, ()) if other is not call and other.n in group and other.u > call.t]

    def heirs(self, call: Call, txid: str) -> list[Call]:
        """The later calls to which a bump can have moved it, as a member or an ancestor."""
        family = [txid]
        for parent in family:
            outputs = range(len(self.world.txs[parent].outs))
            family += [child for vout in outputs for child in self.world.spenders.get((parent, vout), ()) if child not in family]
        return self.later(call, family)

    def first_excuse(self, call: Call, txid: str) -> float:
        """The first moment at which it may have been beaten by every rung of a later call, abandoned or buried."""
        history, world, rivals = self.history, self.world, self.world.rivals(txid)
        times = [other.t for other in self.later(call, rivals) if all(set(choice) & set(rivals) for choice in other.choices())]
        times += [
            line["t"]
            for holder in [call, *self.heirs(call, txid)]
            for name in holder.held
            for line in history.abandons.get(name, ())
            if line["n"] in history.group(call.n) and (not line["ok"] or line["u"] > call.t)
        ]
        ends = [txid, *(rival for member in world.lineage([txid]) for rival in world.rivals(member))]
        times += [history.buried(block, history.keep(call)) for end in ends for block in world.homes.get(end, ())]
        return min(times, default=NEVER)
