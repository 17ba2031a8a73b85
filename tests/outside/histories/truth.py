"""What is true by a run's record, whatever the nodes say."""

# ruff: noqa: B019
# A program judges one record, so its caches may keep that alive.
import json
import re
from collections import Counter, defaultdict
from contextlib import suppress
from functools import lru_cache

from ferro import GENESIS
from nodes import MEMBERS, RIVALS, outcome

FOREVER = 1e9


def short(text):
    return re.sub(r"([0-9a-f]{6})[0-9a-f]{58,}", r"\1", str(text))


class Truth:
    def __init__(self, root):
        self.root, self.rows, self.of = root, [], defaultdict(list)
        for line in open(root / "record.jsonl"):
            with suppress(ValueError):
                self.rows.append(row := json.loads(line))
                self.of[row["k"]].append(row)
        self.o, self.checks, self.broken = self.of["options"][0], Counter(), defaultdict(dict)
        self.tx = {it["id"]: {**it, "ins": [tuple(c) for c in it["ins"]]} for it in self.of["tx"]}
        self.block = {it["hash"]: it for it in self.of["block"]}
        for it in self.of["mined"]:
            if it["hash"] in self.block:
                self.block[it["hash"]].update(t0=it["t0"], made=it["t"], node=it["node"], chosen=it["chosen"])
        self.spenders, self.children, self.blocks_of = defaultdict(set), defaultdict(set), defaultdict(list)
        for txid, tx in self.tx.items():
            for c in tx["ins"]:
                self.spenders[c].add(txid), self.children[c[0]].add(txid)
        for block in self.block.values():
            block.setdefault("t0", min([it["t0"] for it in self.of["mined"] if it["lost"]] + [block["t"] - 1]))
            [self.blocks_of[txid].append(block) for txid in block["txs"]]
        self.spells, began = [], {}
        for it in self.rows:
            if it["k"] == "fault":
                self.spells.append(began.setdefault((it["kind"], *it["nodes"]), dict(it, end=FOREVER)))
            elif it["k"] == "healed":
                began.pop((it["kind"], *it["nodes"]))["end"] = it["t"]
        self.saves, self.sent, self.ends, self.remembered = defaultdict(list), {}, defaultdict(list), defaultdict(set)
        for c in self.of["call"]:
            c["is"], c["all"] = outcome(c["reply"]), c["txs"] + c["rungs"]
            # A call in doubt may take effect until its group is whole again.
            c["end"] = c["t"] if c["is"] != "doubt" or c["node"] != "gw" else min([a["t0"] for a in self.of["audit"] if a["t"] > c["t"]] + [FOREVER])
            c["maybe"] = set(c["all"])
            if c["all"] and not c["method"].startswith("arm"):  # A parent that was refused for its fee joins the call.
                c["maybe"] |= frozenset().union(*map(self.ancestors, c["all"])) & self.remembered[c["node"]]
                if c["method"] == "sendrawtransaction" and c["is"] != "ack":
                    self.remembered[c["node"]].add(c["txs"][0])
            if c["is"] != "no":
                for txid in c["maybe"]:
                    self.saves[txid].append(c)
                    self.sent[txid] = min(c["t0"], self.sent.get(txid, FOREVER))
                if c["method"].startswith("abandon"):
                    self.ends[c["node"], c.get("txid") or tuple(c["funding"])].append(c)
        for txid, blocks in self.blocks_of.items():
            self.sent[txid] = min([b["t0"] for b in blocks if b.get("chosen", True)] + [self.sent.get(txid, FOREVER)])
        self.prices, self.looks = defaultdict(list), defaultdict(list)
        for it in self.of["look"]:
            it["tip"] = it["tips"][0] if it["tips"][0] == it["tips"][1] and it["tips"][0] in self.block else None
            self.looks[it["node"]].append(it)
        [self.prices[it["node"]].append((it["t"], it["goingprice"])) for it in self.of["price"]]

    def check(self, name, holds, key, say):
        self.checks[name] += 1
        if not holds and key not in self.broken[name]:
            self.broken[name][key] = short(say())

    # ---- What is true

    @lru_cache(None)
    def chain(self, tip):
        """The height of each confirmed transaction."""
        block = self.block[tip]
        return {**(self.chain(block["prev"]) if block["prev"] else {}), **dict.fromkeys(block["txs"] + [tip], block["height"])}

    @lru_cache(None)
    def ancestors(self, txid):
        parents = {c[0] for c in self.tx[txid]["ins"]} - {GENESIS}
        return frozenset(parents.union(*map(self.ancestors, parents)))

    @lru_cache(None)
    def descendants(self, txid):
        return frozenset(self.children[txid].union(*map(self.descendants, self.children[txid])))

    @lru_cache(None)
    def rivals(self, txid):
        return frozenset(t for c in self.tx[txid]["ins"] for t in self.spenders[c]) - {txid}

    @lru_cache(None)
    def is_dead(self, tip, txid):
        chain = self.chain(tip)
        return txid not in chain and any(r in chain for t in self.ancestors(txid) | {txid} for r in self.rivals(t))

    def is_unlocked(self, tip, txid):
        shape, chain, height = self.tx[txid]["shape"], self.chain(tip), self.block[tip]["height"]
        wait = shape.get("sequence", 0)
        return shape.get("locktime", 0) <= height and (
            not wait or all((0 if t == GENESIS else chain.get(t, FOREVER)) + wait <= height + 1 for t, _ in self.tx[txid]["ins"])
        )

    def troubles(self, nodes, since, until):
        return [f for f in self.spells if f["t"] < until and f["end"] > since and (f["kind"] == "split" or set(f["nodes"]) & set(nodes))]

    def coins(self, txids):
        return {c for t in txids for c in self.tx[t]["ins"]}

    def same_calls(self, c):
        """The calls with the same members at the same node that may have taken effect, `c` among them."""
        return [d for d in self.saves[c["all"][0]] if d["node"] == c["node"] and set(d["all"]) == set(c["all"])]

    def surely_repeated(self, c):
        """The acknowledged calls that `c` repeats, with no abandonment or burial possible in between."""
        if "repeated" not in c:
            ends = [e for d in self.same_calls(c) for name in [*d["maybe"], tuple(d.get("funding") or ())] for e in self.ends[c["node"], name]]
            keep = min(self.o["keep"], 24 if any(d["method"] == "sendrawtransaction" for d in self.same_calls(c)) else FOREVER)
            c["repeated"] = [
                d
                for d in self.same_calls(c)
                if d["is"] == "ack"
                and d["t"] < c["t0"]
                and d["maybe"] == c["maybe"]
                and d["method"].startswith("arm") == c["method"].startswith("arm")
                and not any(e["end"] > d["t0"] and e["t0"] < c["end"] for e in ends)
                and not self.may_be_buried(c["all"], c["end"], keep)
            ]
        return c["repeated"]

    def is_older_wish(self, d, c):
        """`d` repeats a call that was over before `c` was first made, so it cannot end `c`."""
        first = min(it["t0"] for it in self.same_calls(c) + [c])
        return any(it["t"] < first for it in self.surely_repeated(d))

    def bumps(self, c, at, is_strict=False):
        """The calls that may have superseded `c`, or a part of it. Strictly, an earlier call in doubt is void instead."""
        later = {
            id(d): d
            for t in c["maybe"]
            for r in self.rivals(t) - c["maybe"]
            for d in self.saves[r]
            if d["node"] == c["node"] and d["t" if is_strict else "end"] > c["t0"] and d["t0"] < at and not self.is_older_wish(d, c)
        }
        above = frozenset().union(*map(self.ancestors, c["all"]))
        return [d for d in later.values() if all(k in self.coins(c["maybe"]) or k[0] in d["maybe"] for k in self.coins(set(d["all"]) - above))]

    def is_surely_superseded(self, c, d):
        if d["is"] != "ack" or d["t0"] < c["end"] or "arm" in c["method"] + d["method"] or d["maybe"] != set(d["all"]) or set(c["rungs"]) & set(d["all"]):
            return False
        ends = [e for txid in d["all"] for e in self.ends[d["node"], txid] if e["is"] == "ack" and e["t"] < d["t0"]]
        if any(it["t0"] < c["end"] and not any(it["end"] < e["t0"] for e in ends) for it in self.same_calls(d)):
            return False  # It may be a repeat of a call from before `c`, which was not abandoned since.
        old, new = c["txs"] + c["rungs"][:1], d["txs"] + d["rungs"][-1:]
        beaten = [t for t in old if self.rivals(t) & set(new)]
        paid = sum(self.tx[t]["fee"] for t in new if t not in c["maybe"] and not any(t in self.ancestors(o) for o in old))
        return bool(beaten) and paid > sum(self.tx[t]["fee"] for t in beaten) and all(k in self.coins(old) or k[0] in new for k in self.coins(new))

    def may_be_buried(self, txids, at, keep):
        """Some branch has settled one of them that deep."""
        top = max(b["height"] for b in self.block.values() if b["t0"] < at)
        kin = {r for t in txids for a in self.ancestors(t) | {t} for r in self.rivals(a)} | set(txids)
        return any(b["height"] + keep - 1 <= top for t in kin for b in self.blocks_of[t])

    def is_owed(self, c, txid, since, until):
        """The node has acknowledged it in `c`, and no call can have ended that."""
        if c["is"] != "ack" or c["t"] > since:
            return False
        names = [name for d in self.same_calls(c) for name in d["maybe"]] + [tuple(c.get("funding") or ())]
        if any(e["end"] > c["t0"] and e["t0"] < until for name in names for e in self.ends[c["node"], name]):
            return False
        return not any(txid in d["maybe"] or self.rivals(txid) & d["maybe"] for d in self.bumps(c, until))

    def always_beats(self, d, txid):
        """A member of `d` double-spends it, or every rung does. Some rungs may never be shown."""
        return bool(self.rivals(txid) & set(d["txs"])) or bool(d["rungs"]) and set(d["rungs"]) <= self.rivals(txid)

    def has_ended(self, c, txid, at):
        """Why `c` surely no longer holds it, if so."""
        if c["node"] in RIVALS and any(f["kind"] == "old" for f in self.troubles([c["node"]], c["t0"], at)):
            return None
        for name in c["all"] + [txid]:
            for e in self.ends[c["node"], name]:
                if e["is"] == "ack" and e["t0"] > c["t"] and e["t"] < at:
                    if name == txid or not self.bumps(c, e["t"]) and not self.may_be_buried(c["all"], e["t"], self.o["keep"]):
                        return "abandoned"
        bumps = sorted(self.bumps(c, at), key=lambda d: d["t0"])
        if bumps and bumps[0]["t"] < at and self.is_surely_superseded(c, bumps[0]) and self.always_beats(bumps[0], txid):
            return "beaten"
        for e in self.ends[c["node"], tuple(c.get("funding") or ())]:
            if e["is"] == "ack" and e["t0"] > c["end"] and e["t"] < at and any(self.sent.get(a, FOREVER) > e["t"] for a in self.ancestors(c["all"][0])):
                return "disarmed"

    def waits_for_a_beaten_parent(self, node, status, chain, at):
        """Only such a package is not offered. Its `asked` is false, so its `holding` means nothing."""
        above = frozenset().union(*map(self.ancestors, status["txids"])) - set(chain)
        calls = [d for a in above for r in self.rivals(a) for d in self.saves[r] if d["node"] == ("gw" if node in MEMBERS else node) and d["t0"] < at]
        return status["state"] == "waiting" and status.get("refusal", {}).get("reason") == "bad-txns-inputs-missingorspent" and bool(calls)

    def may_be_beaten(self, node, txid, at):
        """A later call at that node may have superseded a record with it, and double-spends it."""
        return any(self.rivals(txid) & d["maybe"] for c in self.saves[txid] if c["node"] == node for d in self.bumps(c, at))

    def anchored(self, c):
        """The call's parents that its rungs spend, if they take only anchors from them."""
        taken = [(t, vout) for t, vout in self.coins(c["rungs"]) if t in c["txs"]]
        shapes = {t: self.tx[t]["shape"] for t, _ in taken}
        return set(shapes) if all(shapes[t].get("anchor") and vout == shapes[t].get("outputs", 1) for t, vout in taken) else set()

    def may_come_unconfirmed(self, c):
        """Not each of its nodes had shown, since its last fault, a tip with those parents that no branch without them matched."""
        if "unconfirmed" not in c:
            other = max(b["height"] for h, b in self.block.items() if b["t0"] < c["end"] and not self.anchored(c) <= self.chain(h).keys())

            def had_them(node):
                since = max([f["end"] for f in self.troubles([node], 0, c["end"]) if f["kind"] not in ("cut", "split", "pause")] + [0])
                return any(since < it["t0"] and it["t"] < c["t0"] and it["tip"] and self.block[it["tip"]]["height"] > other for it in self.looks[node])

            c["unconfirmed"] = not all(map(had_them, MEMBERS if c["node"] == "gw" else [c["node"]]))
        return c["unconfirmed"]

    def may_rest(self, c, chain):
        """Its goal may be its parents, and they are on this chain."""
        goal = self.anchored(c)
        if not goal or not all(t in chain for t in goal) or any(d.get("rung_is_goal") for d in self.surely_repeated(c) + [c]):
            return False
        return any(self.anchored(d) and self.may_come_unconfirmed(d) for d in self.saves[c["rungs"][0]] + [c] if d["node"] == c["node"])

    def sure_goal(self, first):
        """The parents, if they are surely the goal of every copy of the ladder with this first rung."""

        def came_unconfirmed(c):
            return any(all(b["t0"] > c["end"] for b in self.blocks_of[t]) for t in self.anchored(c))

        copies = [c for c in self.saves[first] if c["rungs"]]
        is_sure = all(not c.get("rung_is_goal") and any(map(came_unconfirmed, self.surely_repeated(c) + [c])) for c in copies)
        return set().union(*map(self.anchored, copies)) if is_sure else set()

    def siblings(self, txid):
        """The other children of its version 3 parents, which the pool treats as its conflicts."""
        parents = {t for t, _ in self.tx[txid]["ins"] if t != GENESIS and self.tx[t]["shape"].get("version") == 3}
        return {k for t in parents for k in self.children[t]} - {txid}

    def asks_too_much_alone(self, builder, c, txid, look):
        """Only this builder refuses the ladder, and `txid` is a rung beyond halfway to the top."""
        status = txid in c["rungs"] and look["statuses"].get(c["rungs"][0], {}).get("result")
        if not status or [self.o["ids"][it["builder"]] for it in status["builders"]["refusing"]] != [builder]:
            return False
        shown = next((k for k, t in enumerate(c["rungs"]) if t in status["txids"]), FOREVER)
        return c["rungs"].index(txid) > (shown + len(c["rungs"])) // 2

    def is_behind_a_ladder(self, c, node, look, tip, pool):
        """By its node's `look`, `node` refuses it for a pooled rung of another ladder of its node. Its own deadline is not near."""
        if not c["rungs"] or self.block[tip]["height"] >= self.deadline(c, self.chain(tip), max) - 2:
            return False
        status = look["statuses"].get(c["rungs"][0], {}).get("result") or {}
        refusals = {self.o["ids"][it["builder"]]: it["refusal"] for it in status.get("builders", {}).get("refusing", [])}
        refusals[look["node"]] = status.get("refusal") or {}
        others = set(refusals.get(node, {}).get("conflicts", [])) & pool - set(c["rungs"])
        return any(d["node"] == c["node"] and t in d["rungs"] and not self.has_ended(d, t, look["t0"]) for t in others for d in self.saves[t])
