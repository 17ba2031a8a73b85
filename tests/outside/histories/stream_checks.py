"""The promises about events and spends."""

# ruff: noqa: B023, E731
# A check calls its lambda at once, or never.
from collections import defaultdict

from nodes import MEMBERS
from truth import FOREVER, Truth


class StreamChecks(Truth):
    def events(self):
        last, audits = defaultdict(dict), list(self.of["audit"])
        for it in self.of["event"] + [None]:
            while audits and (it is None or it["t"] > audits[0]["t"]):
                self.stream_ends(audits.pop(0), last)
            if it is None:
                break
            e, node, say = it["e"], it["node"], lambda: it
            kind, txids, home = e["event"], e.get("txids", []), "gw" if it["node"] in MEMBERS else it["node"]
            name, key = "R8 events are true", (kind, str(txids))
            if kind == "missed":
                last[node].clear()
            elif kind == "spend":
                if e["spendingtxid"]:
                    self.check(
                        name,
                        (e["txid"], e["vout"]) in self.tx[e["spendingtxid"]]["ins"]
                        and (e["state"] != "confirmed" or e["blockhash"] not in self.block or e["spendingtxid"] in self.block[e["blockhash"]]["txs"]),
                        key,
                        say,
                    )
            elif kind == "confirmed":
                self.check(
                    name, any(b["height"] == e["height"] and set(txids) <= set(self.chain(b["hash"])) for t in txids for b in self.blocks_of[t]), key, say
                )
            elif kind == "conflicted":
                self.check(name, any(b["height"] == e["height"] and self.is_dead(h, t) for h, b in self.block.items() for t in txids), key, say)
            elif kind == "displaced":
                self.check(name, all(t in self.tx for t in e["by"]), key, say)
            elif kind == "ended":
                names, saves = txids + e.get("children", []), [c for t in txids for c in self.saves[t] if c["node"] == home]
                self.check(
                    "S4 a record ends only for a reason",
                    dict(
                        abandoned=lambda: any(
                            d["t0"] < it["t"] for c in saves for t in list(c["maybe"]) + [tuple(c.get("funding") or ())] for d in self.ends[home, t]
                        ),
                        superseded=lambda: any(self.bumps(c, it["t"], True) for c in saves) or self.may_be_void(txids, home, it["t"]),
                        buried=lambda: self.may_be_buried(
                            names, it["t"], min(self.o["keep"], 24 if any(c["method"] == "sendrawtransaction" for c in saves) else FOREVER)
                        ),
                    )[e["reason"]](),
                    key,
                    say,
                )
            if kind not in ("missed", "spend", "delivered", "builder-refused"):
                last[node][frozenset(txids) - set(e.get("children", [])), tuple(e.get("children", [])[:1])] = it

    def may_be_void(self, txids, home, at):
        """No call with all of these had a verdict yet, and another call at the group bears on them."""
        own = [c for c in self.saves[txids[0]] if c["node"] == home and c["t0"] < at and set(txids) <= c["maybe"]]
        kin = [d for c in own for t in c["maybe"] for k in self.rivals(t) | {t} for d in self.saves[k] if d is not c and d["node"] == home and d["t0"] < at]
        return home == "gw" and bool(kin) and all(c["is"] == "doubt" or c["t"] > at for c in own)

    def stream_ends(self, audit, last):
        """A listener that has missed nothing knows each package's state."""
        means = dict(saved="pooled", restored="pooled", climbed="pooled", displaced="waiting", revived="pooled")
        for it in self.of["look"]:
            if it.get("audit") == audit["n"]:
                for (members, first), told in last[it["node"]].items():
                    e = told["e"]
                    reply = it["statuses"].get(first[0] if first else e["txids"][-1], {})
                    status, heard = reply.get("result"), means.get(e["event"], e["event"])
                    if status and set(status["txids"]) - set(e.get("children", [])) == members and status["state"] != "armed":
                        state = status["state"]
                        if it["node"] == "gw" and {state, heard} <= {"pooled", "waiting"}:
                            continue
                        self.check(
                            "R8 the last event gives the state",
                            heard == state,
                            (it["node"] in MEMBERS or it["node"], e["txids"][-1]),
                            lambda: (audit["t0"], state, told),
                        )
                    elif reply.get("error", {}).get("code") == -5:
                        self.check(
                            "R8 the last event gives the state",
                            heard == "ended",
                            (it["node"] in MEMBERS or it["node"], e["txids"][-1]),
                            lambda: (audit["t0"], -5, told),
                        )

    def spends(self):
        changes, views = defaultdict(lambda: defaultdict(list)), defaultdict(dict)
        for c in self.of["call"]:
            if c["is"] != "no":
                [changes[c["node"]][tuple(p)].append(c) for p in c.get("points", [])]
        for it in self.of["spends"]:
            node, page, tip = it["node"], it["page"], it["tips"][0]
            view, pooled = {} if it["anew"] else views[node], set()
            for point in [p for p, s in view.items() if s.get("height", 0) > page.get("undone_above", FOREVER)]:
                del view[point]
            for s in page["spends"]:
                if s.get("blockhash") or s.get("unknown"):
                    view[s["txid"], s["vout"]] = s
                else:
                    pooled.add((s["txid"], s["vout"], s["spendingtxid"]))
            restores = [f for f in self.troubles([node], 0, it["t"]) if f["kind"] == "restore"]
            if tip != it["tips"][1] or tip not in self.block or page["more"] or any(f["end"] > it["t0"] for f in restores):
                continue
            chain, pool = self.chain(tip), set(it.get("pool") or ())
            for point, calls in changes["gw" if node in MEMBERS else node].items():
                on = [c for c in calls if c["method"] == "watchoutpoints" and c["is"] == "ack" and c["t"] < it["t0"]]
                if on and not any(c["method"] == "unwatchoutpoints" and c["end"] > on[-1]["t0"] and c["t0"] < it["t"] for c in calls):
                    spender, told = next((t for t in self.spenders[point] if t in chain), None), view.get(point)
                    say = lambda: (it["t"], node, point, "anew" * it["anew"], "spent by", spender, chain.get(spender), "told", told)
                    for t in self.spenders[point] & pool:
                        self.check("W1 listspends has every pooled spend", (*point, t) in pooled, (node, point), say)
                    if spender:
                        self.check(
                            "W1 listspends misses no spend",
                            told and (told.get("unknown") or told["spendingtxid"] == spender and told["blockhash"] in chain),
                            (node, point),
                            say,
                        )
                    else:
                        self.check("W1 listspends invents no spend", not told or told.get("unknown") == "forgotten", (node, point), say)
