"""The promises about ladders."""
# ruff: noqa: B023, E731
# A check calls its lambda at once, or never.

from collections import defaultdict
from dataclasses import dataclass

from nodes import BUILDERS, MEMBERS, NODES
from truth import FOREVER, Truth


@dataclass
class Ladder:
    """All the copies of a ladder. `loose` are the ancestors that may be unconfirmed, and `foes` what a rung may have to outbid."""

    call: dict
    rungs: list
    homes: set
    loose: set
    foes: set
    goal: set  # The parents, if they surely are its goal.
    rests_from: float = FOREVER


class LadderChecks(Truth):
    def deadline(self, c, chain, pick, at=FOREVER):
        """The earliest or the latest that a copy of this ladder has on that chain, of the calls that began before `at`."""

        def of(d):
            if "deadline" in d:
                return d["deadline"]
            parent = self.tx[d["all"][0]]["ins"][0][0]
            height, shape = chain.get(parent, FOREVER), self.tx[d["rungs"][0]]["shape"]
            if pick is min and not shape.get("sequence") and self.may_count_from_firing(d, parent):
                height = min(height, max(shape.get("locktime", 0), self.height_at(d)))
            lock = max(shape.get("locktime", 0), height + shape.get("sequence", 0) - 1)  # A count that would run out first starts there.
            if pick is max and self.sent.get(parent, FOREVER) < d["end"]:
                return d["blocks"] + max(height, lock)  # So does one for which no parent may have been missing.
            return d["blocks"] + (height if height + d["blocks"] > lock else lock)

        return pick((of(d) for d in self.saves[c["rungs"][0]] if d["rungs"] and d["t0"] < at), default=FOREVER)

    def may_count_from_firing(self, d, parent):
        """No parent may have been missing, and no `funding` tells that one from its fee coin's."""
        others = {t for t, _ in self.coins(d["txs"] + d["rungs"][:1])} - {parent, *d["txs"]}
        return bool(others) and not d.get("funding") and self.sent.get(parent, FOREVER) < d["end"]

    def height_at(self, d):
        """The lowest of the last tips that its nodes had shown before a call."""
        if "height" not in d:
            looks = [self.looks[node] for node in (MEMBERS if d["node"] == "gw" else [d["node"]])]
            d["height"] = min(next((self.block[it["tip"]]["height"] for it in reversed(own) if it["tip"] and it["t"] < d["t0"]), 0) for own in looks)
        return d["height"]

    def is_near(self, c, at):
        """Some block is within two of the deadline that its own chain gives."""
        return any(b["t0"] < at and b["height"] >= self.deadline(c, self.chain(h), min, at) - 2 for h, b in self.block.items())

    def rung_for(self, ladder, price, more=0):
        lack = sum(max(0, price * self.tx[a]["vsize"] - self.tx[a]["fee"]) for a in ladder.loose)
        own = 0 if ladder.goal and not lack else price  # A goal that pays enough needs no help.
        enough = (k for k, t in enumerate(ladder.rungs) if self.tx[t]["fee"] > max(lack + own * self.tx[t]["vsize"], more))
        return next(enough, len(ladder.rungs) - 1)

    def allowed(self, ladder, foes, at):
        """The highest rung that it may have shown: the price of a block, or its rivals', and one rung more for each block since."""
        c, first, at = ladder.call, ladder.rungs[0], min(at, ladder.rests_from)
        if self.is_near(c, at):
            return len(ladder.rungs)
        began = max([c["t0"]] + [self.sent.get(a, FOREVER) for a in self.ancestors(first)])
        # A builder may take seconds to make the block that it was asked for, and a rival may come meanwhile.
        blocks = [(b["t0"], b.get("made", b["t"])) for b in self.block.values() if b["prev"] and self.is_unlocked(b["prev"], first)]
        steps = [(min(made, at - 1e-5), None) for asked, made in blocks if asked < at and made > began]
        prices = [(t - 2, price) for n in ladder.homes | set(BUILDERS) for t, price in self.prices[n] if began - 2 < t < at + 2]
        prices += [(t, price) for t, price in self.pool_prices if began - 2 < t < at]  # The price can rise and fall between two readings.
        rung_at = {price: self.rung_for(ladder, price * 1.1) for price in {price for _, price in prices}}
        steps += [(t, rung_at[price]) for t, price in prices]
        for f in foes:
            # Only the first rung is left for a side member's rival. The next one must then replace that rung too.
            counts = foes if self.sent[f] < self.has_left_first_rung(ladder) else foes & ladder.foes
            if f not in counts:
                continue
            then = [self.tx[t] for t in counts if self.sent[t] <= self.sent[f]]
            fees = sum(tx["fee"] for tx in then) + sum(self.tx[t]["size"] for t in ladder.loose | {first})
            if not ladder.foes >= {tx["id"] for tx in then} and self.tx[first]["fee"] < sum(tx["fee"] for tx in then):
                fees += self.tx[first]["fee"]
            steps.append((self.sent[f] - 1, self.rung_for(ladder, max(tx["fee"] / tx["vsize"] for tx in then), fees) + 1))
        allowed = 0
        for t, rung in sorted(steps, key=lambda step: step[0]):
            if t < at:
                allowed = allowed + 1 if rung is None else max(allowed, rung)
        return allowed

    def has_left_first_rung(self, ladder):
        """When each of its nodes had told of a climb, after the last call that may have started it anew."""
        began = max(d["end"] for d in self.saves[ladder.rungs[0]] if not self.surely_repeated(d))
        climbs = [it for it in self.climbs[ladder.rungs[0]] if it["t"] > began]
        return max(min([it["t"] for it in climbs if it["node"] == node] + [FOREVER]) for node in ladder.homes)

    def side_foes(self, ladder):
        """What replaces a side member, if the top rung can outbid it. A side member's own feerate counts for nothing."""
        sides = {t for d in self.saves[ladder.rungs[0]] if d["rungs"] for t in d["txs"]} - self.ancestors(ladder.rungs[-1])
        budget = sum(self.tx[t]["fee"] for t in sides | ladder.loose | {ladder.rungs[-1]})
        rivals = {r for t in sides for r in self.rivals(t) if self.tx[r]["fee"] < budget}
        return {t for r in rivals for t in self.descendants(r) | {r} if self.sent.get(t, FOREVER) < FOREVER} - set(ladder.rungs)

    def rest_begins(self, ladder):
        """When each of its nodes had shown a tip with its goal, that no branch without it ever matched."""
        if not ladder.goal:
            return FOREVER
        good = {h for h in self.block if all(t in self.chain(h) for t in ladder.goal)}
        other = max(b["height"] for h, b in self.block.items() if h not in good)
        times = []
        for node in ladder.homes:
            looks = [it for it in self.looks[node] if it["tip"]]
            lost = max([f["end"] for f in self.troubles([node], 0, FOREVER) if f["kind"].startswith(("old", "empty", "restore"))] + [0])
            times.append(next((it["t"] for it in looks if it["t0"] > lost and self.block[it["tip"]]["height"] > other), FOREVER))
        return max(times + [d["end"] for d in self.saves[ladder.rungs[0]] if not self.surely_repeated(d)])

    def rests(self, ladder, seen):
        """Once the statuses have had their 5 s, no higher rung appears."""
        said = [(it, status) for t in ladder.rungs for it, status in self.said[t] if it["t0"] > ladder.rests_from + 5]
        firsts = [min((pair for pair in said if pair[0]["node"] == node), key=lambda pair: pair[0]["t"], default=None) for node in ladder.homes]
        if all(firsts):
            since = max(it["t"] for it, _ in firsts)
            known = {t for it, status in said if it["t"] <= since for t in status["txids"]} | {t for t in ladder.rungs if seen.get(t, FOREVER) <= since}
            was = max((k for k, t in enumerate(ladder.rungs) if t in known), default=0)
            higher = [t for t in ladder.rungs[was + 1 :] if t in seen or any(t in status["txids"] for _, status in said)]
            self.check("L6 nothing raises a ladder whose goal is confirmed", not higher, ladder.rungs[0], lambda: (since, ladder.rungs[0], was, higher))

    def share_rivals(self, ladders, seen):
        """Of a node's ladders with the same rivals of their parents, one pays for each. Only a fault can use up the others' 3 s of waiting."""
        foes, paid = ladders[0].foes, []
        for ladder in ladders:
            times = [seen[t] for k, t in enumerate(ladder.rungs) if t in seen and k > self.allowed(ladder, self.side_foes(ladder), seen[t])]
            paid += [(min(times), ladder.rungs[0])] if times else []
        sent, extra = min(self.sent[f] for f in foes), sorted(paid)[len(foes) :]
        extra = [(t, first) for t, first in extra if t < sent + 3 or not self.troubles([*ladders[0].homes, *BUILDERS], sent - 12, t)]
        self.check("L7 one rival pays for one climb", not extra, foes and min(foes), lambda: (ladders[0].call["node"], sent, foes, sorted(paid)))

    def keeps_up(self, ladder):
        """At an audit the price has stood for seconds. No ladder is then left under it, on a rung that all its nodes could replace."""
        c, top = ladder.call, ladder.rungs[-1]
        for it, status in (pair for pair in self.said[ladder.rungs[0]] if "audit" in pair[0] and pair[0]["tip"] and pair[1]["state"] in ("pooled", "waiting")):
            homes, chain = MEMBERS if c["node"] == "gw" else [c["node"]], self.chain(it["tip"])
            audit = next((a for a in self.of["audit"] if a["n"] == it["audit"] and a["kind"] != "end"), None)
            shown = next((t for t in status["txids"] if t in ladder.rungs), None)
            if not audit or it["node"] not in homes or not shown or shown in chain or self.may_rest(c, chain) or not self.is_owed(c, top, it["t0"], it["t"]):
                continue
            prices = [p for n in homes for t, p in self.prices[n] if it["t0"] - 8 < t < it["t0"]]
            if prices and c["node"] not in BUILDERS and all(audit["tests"][n].get(top, "closed") is None for n in homes):
                family = self.ancestors(shown) - chain.keys() | {shown}
                kin = family | {k for t in family for k in self.descendants(t) - set(ladder.rungs) if k in self.sent}
                best = max(self.tx[t]["fee"] / self.tx[t]["vsize"] for t in kin)  # No chunk pays more than its best member.
                self.check(
                    "L1 a ladder rises to the price",
                    best >= 0.9 * min(prices) or shown == top,
                    ladder.rungs[0],
                    lambda: (it["t"], it["node"], ladder.rungs[0], "pays", best, "of", min(prices), status),
                )

    def least_price(self, pool):
        """The next block of a builder with this pool costs at least this, by its transactions that have no pooled parent."""
        alone = [self.tx[t] for t in pool if not any(parent in pool for parent, _ in self.tx[t]["ins"])]
        room = self.o["block"] - 500
        for tx in sorted(alone, key=lambda tx: -tx["fee"] / tx["vsize"]):
            if (room := room - tx["vsize"]) < 0:
                return tx["fee"] / tx["vsize"]
        return 0

    def ladders(self):
        self.climbs = defaultdict(list)
        [self.climbs[it["e"]["children"][0]].append(it) for it in self.of["event"] if it["e"]["event"] == "climbed" and it["e"]["rung"]]
        self.pool_prices = [(it["t0"], self.least_price(set(it["pool"]))) for n in BUILDERS for it in self.looks[n] if it["pool"]]
        for b in (b for b in self.block.values() if b.get("chosen") is False):  # A block and what it leaves show the pool just before it.
            after = next((it["pool"] for it in self.looks[b["node"]] if it["t0"] > b["t"] and it["tip"] == b["hash"] and it["pool"]), [])
            self.pool_prices.append((b["t0"] - 0.5, self.least_price({t for t in b["txs"] + after if self.tx[t]["t"] < b["t0"]})))
        seen = {}
        for it in self.rows:
            txids = (it["pool"] or []) if it["k"] == "look" else it["txs"] if it["k"] == "block" else it["e"].get("txids", []) if it["k"] == "event" else []
            [seen.setdefault(t, it["t"]) for t in txids]
        ladders, sharing = {}, defaultdict(list)
        [ladders.setdefault(c["rungs"][0], c) for c in self.of["call"] if c["rungs"] and c["is"] != "no"]
        last = self.of["audit"][-1]["tip"] if self.of["audit"] else None
        for first, c in ladders.items():
            rungs, above = c["rungs"], self.ancestors(first)
            homes = {n for d in self.saves[first] for n in (MEMBERS if d["node"] == "gw" else [d["node"]])}
            loose = {a for a in above if not any(b["t"] < c["t0"] - 30 and last and b["hash"] in self.chain(last) for b in self.blocks_of[a])}
            foes = {r for t in loose | {first, rungs[-1]} for r in self.rivals(t)} | {
                k for a in loose if self.tx[a]["shape"].get("version") == 3 for k in self.children[a]
            }
            foes = {t for f in foes | set(rungs) for t in self.descendants(f) | {f} if self.sent.get(t, FOREVER) < FOREVER} - set(rungs) - above
            by_hand = any(t in d["txs"] for t in rungs for d in self.saves[t])

            ladder = Ladder(c, rungs, homes, loose, foes, self.sure_goal(first))
            ladder.rests_from = self.rest_begins(ladder)
            if not by_hand:
                self.rests(ladder, seen)
                if foes and len({d["node"] for d in self.saves[first]}) == 1 and all(self.rivals(f) & above for f in foes):
                    sharing[c["node"], frozenset(foes)].append(ladder)
                for k, txid in enumerate(rungs):
                    if txid in seen:
                        allowed = self.allowed(ladder, foes | self.side_foes(ladder), seen[txid])
                        self.check(
                            "L1 L3 a ladder pays no more than it must",
                            k <= allowed,
                            first,
                            lambda: (seen[txid], c["node"], first, "rung", k, "allowed", allowed),
                        )
            if foes or by_hand or self.rivals(first) & above:
                continue
            self.keeps_up(ladder)
            highest = {}
            for it, status in sorted((pair for t in rungs for pair in self.said[t]), key=lambda pair: pair[0]["t"]):
                k = next((rungs.index(t) for t in status["txids"] if t in rungs), None)
                if (
                    k is None
                    or status["state"] not in ("pooled", "waiting")
                    or not self.is_owed(c, first, it["t0"], it["t"])
                    or len({d["node"] for d in self.saves[first]}) > 1
                ):
                    continue
                was, when = highest.get(it["node"], (0, 0))
                if when < it["t0"] and not any(b["t0"] < it["t"] for t in rungs for b in self.blocks_of[t]):
                    self.check("L4 a ladder does not step down", k >= was, first, lambda: (it["t"], it["node"], first, k, "after", was, when, status))
                highest[it["node"]] = max((was, when), (k, it["t"]))
                if "audit" in it and it["tip"] and c["method"] == "submitladder" and not any(b["t0"] < it["t"] for t in rungs for b in self.blocks_of[t]):
                    # Surely passed over: by a block whose builder and this node were well for a while, and had the block before.
                    passes = [
                        b
                        for b in self.block.values()
                        if "node" in b
                        and b["hash"] in self.chain(it["tip"])
                        and b["t0"] > max(c["t"], self.block[b["prev"]]["t"]) + 1.5
                        and not self.troubles(NODES, b["t0"] - 12, b["t"])
                        and not self.may_rest(c, self.chain(b["hash"]))
                    ]
                    self.check(
                        "L2 a ladder climbs for each block that passes it over",
                        k >= min(len(passes), len(rungs) - 1),
                        first,
                        lambda: (it["t"], it["node"], first, k, len(passes)),
                    )
            for b in self.block.values():
                if b.get("chosen") is False and last and b["hash"] in self.chain(last) and b["height"] >= self.deadline(c, self.chain(b["hash"]), max):
                    price = max([p for t, p in self.prices[b["node"]] if abs(t - b["t0"]) < 5] + [40])
                    since = self.block[self.block[b["prev"]]["prev"]]["t"]
                    fit = [h for h in homes if not self.troubles([h, b["node"]] if h != "r1" else NODES, min(since, b["t0"] - 12), b["t"])]
                    if (
                        fit
                        and self.is_owed(c, rungs[-1], b["t0"] - 2, b["t"])
                        and since < b["t0"] - 2
                        and self.rung_for(ladder, 2 * price) < len(rungs) - 1
                        and self.is_unlocked(self.block[b["prev"]]["prev"], first)
                    ):
                        if not set(rungs) & set(self.chain(self.block[b["prev"]]["prev"])) or b["height"] == self.deadline(c, self.chain(b["hash"]), max):
                            self.check(
                                "L2 G4 a ladder meets its deadline",
                                set(rungs) & set(self.chain(b["hash"])) or self.may_rest(c, self.chain(b["hash"])),
                                first,
                                lambda: (b["t0"], b["height"], c["node"], first),
                            )
        [self.share_rivals(group, seen) for group in sharing.values() if len(group) > 1]
