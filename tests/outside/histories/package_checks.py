"""The promises about replies, pools, statuses and delivery."""

# ruff: noqa: B023, E731
# A check calls its lambda at once, or never.
from collections import defaultdict

from ferro import GENESIS
from nodes import BUILDERS, MEMBERS, NODES, RIVALS
from truth import FOREVER, Truth


class PackageChecks(Truth):
    def replies(self):
        for c in self.of["call"]:
            result, error = c["reply"].get("result"), c["reply"].get("error")
            if isinstance(result, dict) and "replacement" in result and c["maybe"] == set(c["all"]):
                new = [it["txid"] for it in result["tx-results"].values() if "effective-feerate" in it.get("fees", {})]
                gain = sum(self.tx[t]["fee"] for t in new) - sum(self.tx[t]["fee"] for t in result["replaced-transactions"])
                said, size = result["replacement"], sum(self.tx[t]["size"] for t in new)  # Saved ancestors may enter with it.
                self.check(
                    "B2 a replacement pays for its bytes",
                    said["fee_gain_sat"] >= said["bytes"] >= size and (said["bytes"] > size or gain == said["fee_gain_sat"]),
                    c["t"],
                    lambda: c,
                )
            if isinstance(result, dict) and result.get("package_msg", "success") != "success":
                self.check("B2 a refusal has a reason", result["refusal"]["reason"] == result["package_msg"] != "storage-failed", c["t"], lambda: c)
            refusal = (result.get("refusal") if isinstance(result, dict) else (error or {}).get("data")) or {}
            if c["all"] and c["node"] not in RIVALS and not c["method"].startswith("arm"):
                above = frozenset().union(*map(self.ancestors, c["all"]))
                parents = {p[0] for p in self.coins(c["all"])} - {GENESIS} - set(c["all"])
                if (
                    parents
                    and all(self.tx[a]["fee"] >= self.tx[a]["vsize"] for a in above)
                    and not any(self.sent.get(r, FOREVER) < c["t"] for t in above | set(c["all"]) for r in self.rivals(t))
                    and not any(self.sent.get(r, FOREVER) < c["t"] for t in above for r in self.siblings(t) - above)
                    and all(
                        any(
                            d["node"] == c["node"] and p in d["txs"] and "arm" not in d["method"] and self.is_owed(d, p, c["t0"], c["t"]) for d in self.saves[p]
                        )
                        for p in parents
                    )
                ):
                    self.check(
                        "S11 what is saved and has no rival can be spent",
                        refusal.get("reason") != "bad-txns-inputs-missingorspent",
                        c["t"],
                        lambda: (c["t"], c["node"], c["all"][0], refusal),
                    )
            if error:
                self.check("R6 only documented errors", error["code"] in (-5, -8, -20, -25, -26, -27, -28), c["t"], lambda: c)
        for it in self.of["exit"] + self.of["stuck"] + self.of["odd"] + self.of["converged"] + self.of["restored"]:
            self.check("P2 O2 no exit, hang or failed restore", it["k"] == "converged" or it["k"] == "restored" and it["code"] == 0, it["t"], lambda: it)
        for it in self.of["quote"]:
            self.check("R6 a quote is exact", it["got"] == [True, False] or None in it["got"], it["txid"], lambda: it)
        for it in self.of["estimate"]:
            self.check("R10 an estimate is accepted", not it["got"] or it["got"][0]["allowed"], it["t"], lambda: it)
        for it in self.of["reads"]:
            if it["tip"] in self.block:
                chain, top = self.chain(it["tip"]), self.block[it["tip"]]["height"] + 1
                for (txid, vout), got in zip(it["points"], it["got"], strict=False):
                    is_there = (txid == GENESIS or txid in chain) and not any(t in chain for t in self.spenders[txid, vout])
                    self.check(
                        "R1 gettxout agrees with the tip",
                        got in (-28, top - chain.get(txid, 0) if is_there else None),
                        (it["node"], it["t"]),
                        lambda: (it["t"], it["node"], txid, vout, got),
                    )
                for txid, got in zip(it["txids"], it["got"][len(it["points"]) :], strict=False):
                    self.check(
                        "R1 getrawtransaction agrees with the tip",
                        got in ((-28, -1, top - chain[txid]) if txid in chain else (-28, -5, 0)),
                        (it["node"], it["t"]),
                        lambda: (it["t"], it["node"], txid, got, top, chain.get(txid)),
                    )

    def is_sound(self, tip, txids, is_ordered):
        chain, spent, held = self.chain(tip), set(), set() if is_ordered else set(txids)
        for txid in txids:
            ins = self.tx[txid]["ins"]
            if (
                txid in chain
                or self.is_dead(tip, txid)
                or spent & set(ins)
                or not self.is_unlocked(tip, txid)
                or any(t != GENESIS and t not in chain and t not in held for t, _ in ins)
            ):
                return txid
            spent.update(ins), held.add(txid)

    def pools(self):
        for it in self.of["template"]:
            if it["tip"] in self.block:
                bad = self.is_sound(it["tip"], it["txs"], True)
                self.check(
                    "B1 templates are valid",
                    not bad and sum(self.tx[t]["vsize"] for t in it["txs"]) <= self.o["block"],
                    bad,
                    lambda: (it["t"], it["node"], bad),
                )
        shown = (0, 0)
        for it in self.of["look"]:
            tip = it["tip"]
            if tip and it["pool"] is not None:
                bad = self.is_sound(tip, it["pool"], False)
                self.check("B1 B5 R1 pools are sound at their tip", not bad, bad, lambda: (it["t"], it["node"], bad))
            if it["pool"] is not None:
                bad = next((t for t in it["pool"] if self.tx[t]["story"] is not None and self.sent.get(t, FOREVER) > it["t"]), None)
                self.check("P4 G2 what was refused is in no pool", not bad, bad, lambda: (it["t"], it["node"], bad))
            if it["node"] == "gw" and tip:
                height = self.block[tip]["height"]
                if it["t0"] > shown[1] and not [f for f in self.troubles(["gw"], shown[1] - 1, it["t"]) if f["kind"] in ("kill", "blackout")]:
                    self.check("G6 a gateway's tip never falls", height >= shown[0], it["t"], lambda: (it["t"], height, shown))
                shown = (height, it["t"]) if it["t0"] > shown[1] else shown

    def statuses(self):
        self.said = defaultdict(list)
        for it in self.of["look"]:
            node, tip = it["node"], it["tip"]
            home = "gw" if node in MEMBERS else node
            for txid, reply in it["statuses"].items():
                status, say = reply.get("result"), lambda: (it["t"], node, txid, tip and self.block[tip]["height"], reply)
                saves = [c for c in self.saves[txid] if c["node"] == home and c["t0"] < it["t"]]
                if node in RIVALS or [f for f in self.troubles([node], it["t0"], it["t"]) if f["kind"] == "restore"]:
                    continue
                if reply.get("error", {}).get("code") == -5:
                    owed = [c for c in saves if txid in c["all"] and self.is_owed(c, txid, it["t0"], it["t"])]
                    keep = min(self.o["keep"], 24 if any(c["method"] == "sendrawtransaction" for c in saves) else FOREVER)
                    self.check("B4 S4 G6 an acknowledged record is not -5", not owed or self.may_be_buried([txid], it["t"], keep), txid, say)
                if not status:
                    continue
                if not status["may_be_stale"] or home != "gw":
                    self.check("S5 an ended or refused record has no status", not all(self.has_ended(c, txid, it["t0"]) for c in saves), txid, say)
                self.said[txid].append((it, status))
                state, txids = status["state"], status["txids"]
                armed = [c for c in saves if c["method"].startswith("arm")]
                if armed and len(armed) == len(saves) and state != "armed":
                    first = armed[0]["all"][0]
                    could = all(self.sent.get(a, FOREVER) < it["t"] for a in self.ancestors(first)) and any(
                        b["t0"] < it["t"] and self.is_unlocked(h, first) for h, b in self.block.items()
                    )
                    self.check("W2 an armed record does not fire early", could, txid, say)
                if not tip or node == "gw" and status["may_be_stale"]:
                    continue
                chain = self.chain(tip)
                left = [t for t in txids if t not in chain]
                truth = "confirmed" if not left else "conflicted" if any(self.is_dead(tip, t) for t in left) else "open"
                if state == "armed":
                    first = armed[0]["all"][0] if armed else txid
                    if "audit" in it and it["pool"] is not None:
                        due = self.is_unlocked(tip, first) and all(a in chain or a in it["pool"] for a in self.ancestors(first))
                        self.check("W2 an armed record fires", not due or truth != "open", txid, say)
                    continue
                if state == "unknown":
                    self.check("S3 unknown names a missing ancestor", status["missing"] not in chain and truth != "confirmed", txid, say)
                    continue
                self.check(
                    "S3 a state agrees with the chain", truth == (state if state in ("confirmed", "conflicted") else "open"), txid, lambda: (truth, *say())
                )
                if state == truth == "confirmed":
                    self.check("S3 confirmations", status["confirmations"] == self.block[tip]["height"] + 1 - max(chain[t] for t in txids), txid, say)
                if truth == "open" and it["still"] and node != "gw":
                    self.check("S3 pooled and waiting agree with the pool", (state == "pooled") == (set(left) <= set(it["pool"])), txid, say)
                builders = status["builders"]
                self.check("D2 no more answers than builders", builders["holding"] + len(builders["refusing"]) <= 3, txid, say)

    def audits(self):
        for audit in self.of["audit"]:
            tip, at, tests, kind = audit["tip"], audit["t0"], audit["tests"], audit["kind"]
            looks = {it["node"]: it for it in self.of["look"] if it.get("audit") == audit["n"] and it["tip"] == tip and it["pool"] is not None}
            if len(looks) < len(NODES):
                continue
            pools, chain = {node: set(it["pool"]) for node, it in looks.items()}, self.chain(tip)
            for txid in tests["b0"]:
                for c in self.saves[txid]:
                    if c["node"] in RIVALS or txid not in c["all"] or not self.is_owed(c, txid, at, at):
                        continue
                    homes = MEMBERS if c["node"] == "gw" else [c["node"]]
                    lacking = [a for a in self.ancestors(txid) if a not in chain and not all(a in pools[h] for h in homes)]
                    if c["method"].startswith("arm") and set(lacking) - set(c["all"]):
                        continue
                    if any(self.rivals(a) & d["maybe"] for d in self.bumps(c, at) for a in lacking):
                        continue  # A remainder waits for its beaten parent.
                    if any(self.may_be_beaten(c["node"], a, at) for a in lacking if a not in c["maybe"]):
                        continue  # So does a child that was saved apart.
                    rests = txid in c["rungs"] and self.may_rest(c, chain)
                    shown = (looks[homes[0]]["statuses"].get(c["rungs"][0], {}).get("result") or {}).get("txids", []) if rests else []
                    if set(shown) & set(c["rungs"]) and txid not in shown:
                        continue  # While its goal is confirmed it owes the rung that it shows, and no other.
                    for node in homes + BUILDERS:
                        if kind != "end" and self.is_behind_a_ladder(c, node, looks[node if node in homes else homes[0]], tip, pools[node]):
                            continue
                        if kind != "end" and node not in homes and self.asks_too_much_alone(node, c, txid, looks[homes[0]]):
                            continue
                        held = txid in pools[node] or txid in c["rungs"] and pools[node] & set(c["rungs"])
                        name = (
                            "S2 B4 all that is owed confirms in the end"
                            if kind == "end"
                            else "P1 its node pools what it would accept"
                            if node in homes
                            else "B3 S2 each builder has what it would accept"
                        )
                        # A relay saves what beats the going price without pooling it, and no block takes under 1 sat/vB.
                        said = (looks[node]["statuses"].get(c["all"][0], {}).get("result") or {}).get("refusal", {}).get("reason")
                        is_cheap = (
                            self.tx[txid]["fee"] < self.tx[txid]["vsize"] if kind == "end" else node not in BUILDERS and said == "mempool min fee not met"
                        )
                        self.check(
                            name,
                            held and kind != "end" or is_cheap or tests[node][txid] is not None,
                            c["all"][-1],
                            lambda: (at, kind, "lacks:", node, txid, "of", c["node"], c["method"], c["t"], looks[homes[0]]["statuses"].get(c["all"][0])),
                        )
                    if txid in c["rungs"] and not rests and self.block[tip]["height"] >= self.deadline(c, chain, max) - 2:
                        for node in homes + BUILDERS:
                            held = pools[node] & set(c["rungs"][c["rungs"].index(txid) :])
                            self.check(
                                "L2 W3 the dearest acceptable rung at the deadline",
                                held or tests[node][txid] is not None or tests[homes[0]][txid] is not None,
                                c["rungs"][0],
                                lambda: (at, kind, node, txid, c["node"]),
                            )
            if kind == "end":  # The others that are owed have confirmed, or lost to a conflict.
                self.checks["S2 B4 all that is owed confirms in the end"] += sum(
                    t not in tests["b0"] and any(c["node"] not in RIVALS and t in c["txs"] + c["rungs"][:1] and self.is_owed(c, t, at, at) for c in calls)
                    for t, calls in list(self.saves.items())
                )
            if kind == "blackout":
                self.checks["S5 ended transactions that could have come back"] += sum(
                    tests["b0"][t] is None and all(t in c["txs"] + c["rungs"][:1] and self.has_ended(c, t, at) for c in self.saves[t]) for t in tests["b0"]
                )
                for txid in set().union(*pools.values()):
                    if self.tx[txid]["story"] is not None and not self.blocks_of[txid]:
                        why = [self.has_ended(c, t, at) for t in self.descendants(txid) | {txid} for c in self.saves[t] if c["t0"] < at]
                        self.check(
                            "S5 nothing ended is offered after a restart", not all(why), txid, lambda: (at, txid, why, [n for n in pools if txid in pools[n]])
                        )
            # The builders' pools were read first, so they may lack a rung that a ladder has climbed to since.
            climbs = [it["e"] for it in self.of["event"] if it["e"]["event"] == "climbed" and at < it["t"] < audit["t"]]
            for node, it in looks.items():
                for txid, reply in it["statuses"].items():
                    status, say = reply.get("result"), lambda: (at, kind, node, txid, "held by", truth, reply)
                    truth = None
                    self.check("P2 a healed node answers", status or reply.get("error", {}).get("code") == -5, node, say)
                    if status and status["state"] in ("pooled", "waiting", "confirmed") and node not in RIVALS:
                        if status["state"] == "waiting":
                            self.check("S3 a waiting package has a refusal", "refusal" in status, txid, say)
                        if any(e["txids"] == status["txids"] for e in climbs):
                            continue
                        truth = [b for b in BUILDERS if all(t in chain or t in pools[b] for t in status["txids"])]
                        refusing = [self.o["ids"][r["builder"]] for r in status["builders"]["refusing"]]
                        if status["builders"]["asked"] or not self.waits_for_a_beaten_parent(node, status, chain, at):
                            self.check("D2 holding is true", status["builders"]["holding"] == len(truth), status["txids"][-1], say)
                        self.check("D2 a refusing builder does not hold it", not set(refusing) & set(truth), status["txids"][-1], say)
                        if status["state"] == "pooled":
                            self.check("D2 every builder holds or refuses", len(refusing) + status["builders"]["holding"] == 3, status["txids"][-1], say)
            for txid, reply in looks["g0"]["statuses"].items():

                def gist(reply):
                    status = reply.get("result")
                    return status and (status["stamp"], status["state"] if status["state"] in ("confirmed", "conflicted") else "open")

                if not self.may_be_buried([txid], at, min(24, self.o["keep"])):
                    replies = [looks[m]["statuses"][txid] for m in MEMBERS]
                    self.check(
                        "G1 the members agree",
                        len(set(map(gist, replies))) == 1,
                        txid,
                        lambda: (at, kind, txid, [(r.get("result") or {}).get("state") for r in replies], list(map(gist, replies))),
                    )

    def delivery(self):
        """What has no rival, and pays a builder's floor, is there within ten seconds in which nothing on the way fails."""
        calls = [c for c in self.of["call"] if c["is"] == "ack" and c["node"] not in RIVALS and c["method"] in ("submitpackage", "sendrawtransaction")]
        floors = [(it["t"], it["mempoolminfee"]) for it in self.of["price"] if it["node"] in BUILDERS and it["mempoolminfee"] > 1]
        looks = [
            (it, set(it["pool"]))
            for it in self.of["look"][::3]
            if it["node"] in BUILDERS and it["tip"] and it["pool"] is not None and not self.troubles([it["node"]], it["t0"] - 10, it["t"])
        ]
        for c in calls:
            family = frozenset(c["txs"]).union(*map(self.ancestors, c["txs"]))
            if any(r in self.sent for t in family for r in self.rivals(t) | self.children[t] - family):
                continue
            rate = min(self.tx[t]["fee"] / sum(self.tx[a]["vsize"] for a in self.ancestors(t) | {t}) for t in family if not self.children[t] & family)
            for it, pool in looks:
                way = NODES if c["node"] == "r1" else MEMBERS if c["node"] == "gw" else [c["node"]]
                if (
                    10 < it["t0"] - c["t"] < 60
                    and rate > 1
                    and not self.troubles(way, it["t0"] - 10, it["t"])
                    and self.is_owed(c, c["txs"][0], it["t0"], it["t"])
                ):
                    self.check(
                        "B3 a package reaches each builder in ten seconds",
                        all(t in pool or t in self.chain(it["tip"]) for t in c["txs"])
                        or any(floor >= rate for t, floor in floors if it["t"] - 12 < t < it["t"] + 2),
                        c["t"],
                        lambda: (it["t"], "lacks:", it["node"], c["txs"], "of", c["node"], c["method"], c["t"]),
                    )
