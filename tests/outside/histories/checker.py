"""Runs every check on a record, and tells a transaction's story."""

import json
import os

from ferro import GENESIS
from ladder_checks import LadderChecks
from nodes import BUILDERS, MEMBERS
from package_checks import PackageChecks
from stream_checks import StreamChecks
from truth import short


class Checker(PackageChecks, LadderChecks, StreamChecks):
    def report(self):
        for part in self.replies, self.pools, self.statuses, self.audits, self.delivery, self.ladders, self.events, self.spends:
            part()
        last = self.of["audit"][-1]["tip"] if self.of["audit"] else max(self.block, key=lambda h: self.block[h]["height"])
        stale = sum(h not in self.chain(last) for h in self.block)
        print(
            f"{self.root.name}: {len(self.of['call'])} calls, {len(self.spells)} faults, {len(self.block)} blocks, "
            f"{stale} undone, {len(self.of['audit'])} audits"
        )
        for name in sorted(self.checks):
            if self.broken[name] or os.environ.get("ALL"):
                print(f"  {'BROKEN' if self.broken[name] else 'held  '} {name}: {len(self.broken[name])} of {self.checks[name]}")
                [print("      ", line[: int(os.environ.get("WIDTH", 520))]) for line in list(self.broken[name].values())[: int(os.environ.get("MOST", 3))]]
        (self.root / "verdict.json").write_text(
            json.dumps(
                dict(
                    checks=self.checks,
                    broken={k: list(v.values()) for k, v in self.broken.items()},
                    calls=len(self.of["call"]),
                    faults=len(self.spells),
                    blocks=len(self.block),
                    undone=stale,
                    events=len(self.of["event"]),
                )
            )
        )
        return int(any(self.broken.values()))

    def tell(self, prefix, nodes=""):
        """Prints all that the record has about a transaction and its kin."""
        txid = next(t for t in self.tx if t.startswith(prefix))
        kin = {txid} | {t for c in self.saves[txid] for t in c["maybe"]}
        wide = kin | {r for t in kin for r in self.rivals(t) | self.children[t]} | {c[0] for t in kin for c in self.tx[t]["ins"]} - {GENESIS}
        homes = nodes.split(",") if nodes else {n for c in self.saves[txid] for n in [c["node"]] + MEMBERS * (c["node"] == "gw")}
        before, began = {}, self.tx[txid]["t"] - 15
        for it in self.rows:
            k, line = it["k"], None
            if k == "tx" and it["id"] in wide and not any(it["id"] in c["rungs"][1:] for c in self.saves[it["id"]]):
                line = it["id"], it["ins"], it["fee"], it["vsize"], it["shape"]
            elif k == "call" and (
                wide & set(it["all"] + [it.get("txid")] + [p[0] for p in it.get("points", [])])
                or it.get("funding")
                and any(it["funding"] == c.get("funding") for c in self.saves[txid])
            ):
                result = it["reply"].get("result")
                line = (
                    it["t0"],
                    it["node"],
                    it["method"],
                    it["txs"],
                    it["rungs"],
                    {k: it[k] for k in ("txid", "deadline", "blocks", "funding", "points") if k in it},
                    it["is"],
                    str(result.get("refusal", "") if isinstance(result, dict) else it["reply"])[:330],
                )
            elif k == "block" and it["t"] > began and (wide & set(it["txs"]) or os.environ.get("BLOCKS")):
                line = it["height"], it["hash"], "on", it["prev"], it.get("node"), wide & set(it["txs"]) or ""
            elif k in ("fault", "healed") and it["t"] > began and (it["kind"] == "split" or set(it["nodes"]) & set(homes)):
                line = it["kind"], it["nodes"][:7]
            elif k == "audit" and it["t"] > began:
                line = (
                    it["kind"],
                    self.block[it["tip"]]["height"],
                    {
                        n: [(p["kind"], p["state"], p.get("txids"), p["stamp"] % 10**9) for p in it["listed"].get(n, []) if kin & set(p.get("txids", []))]
                        for n in homes
                    },
                )
            elif k == "event" and it["node"] in homes and kin & set(it["e"].get("txids", [])):
                line = it["node"], {k: v for k, v in it["e"].items() if k != "children"}
            elif k == "look":
                if it["node"] in homes and txid in it["statuses"]:
                    s = it["statuses"][txid].get("result")
                    gist = (
                        (
                            s["state"],
                            s["txids"],
                            s["stamp"] % 10**9,
                            s["builders"]["holding"],
                            len(s["builders"]["refusing"]),
                            s.get("refusal", {}).get("reason"),
                        )
                        if s
                        else it["statuses"][txid].get("error", {}).get("code")
                    )
                    line = (it["node"], gist) if before.get(it["node"]) != gist and gist != -28 else None
                    before[it["node"]] = gist if gist != -28 else before.get(it["node"])
                if it["pool"] is not None and it["node"] in list(homes) + BUILDERS and before.get((it["node"], 0), set()) != (held := wide & set(it["pool"])):
                    before[it["node"], 0], line = held, (line or ()) + (it["node"], "pool", held or "")
            if line:
                print(f"{it['t']:8.3f} {k:6}", short(" ".join(map(str, line))).replace("'", "")[:700])
