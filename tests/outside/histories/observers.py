"""What a run reads from its nodes, and the order of its parts."""

import http.client
import json
import os
import random
import shutil
import time
from contextlib import suppress

from ferro import Tx
from nodes import AUTH, BUILDERS, MEMBERS, NODES, RIVALS, spawn
from wallets import Story, Wallets


class Run(Wallets):
    def look(self, node, txids, pool=False, **more):
        """Statuses, between two readings of the tip."""
        reads = [("getrawmempool", False, True)] * pool
        t0 = self.now()
        got = self.p[node].batch([("getbestblockhash",)] + reads + [("getpackagestatus", t) for t in txids] + reads + [("getbestblockhash",)], 12)
        if any("result" in it or "error" in it for it in got):
            pools = [got[1].get("result"), got[-2].get("result")] if pool else [None, None]
            self.log(
                "look",
                t0=t0,
                node=node,
                tips=[got[0].get("result"), got[-1].get("result")],
                statuses=dict(zip(txids, got[1 + pool :], strict=False)),
                pool=pools[0] and pools[0]["txids"],
                still=all(pools) and pools[0]["mempool_sequence"] == pools[1]["mempool_sequence"],
                **more,
            )
            self.learn(node, got[0].get("result"))

    def observer(self, node, r):
        home = "gw" if node in MEMBERS else node
        while self.alive:
            calls = [c for c in self.all_calls if c["node"] == home]
            calls = r.sample(calls[-25:], min(10, len(calls))) + r.sample(calls, min(6, len(calls)))
            self.look(node, list({r.choice(c["txs"] + c["rungs"][:2]).txid for c in calls}), True)
            t0 = self.now()
            got = self.p[node].batch([("getmempoolinfo",), ("getblocktemplate", {"rules": ["segwit"]})][: 1 + (r.random() < 0.2)], 2)
            if "result" in got[0]:
                self.log("price", t0=t0, node=node, **{k: got[0]["result"][k] * 1e5 for k in ("goingprice", "blockprice", "mempoolminfee")})
            if template := got[1:] and got[1].get("result"):
                self.log("template", node=node, tip=template["previousblockhash"], txs=[it["txid"] for it in template["transactions"]])
            if txs := [r.choice(c["txs"] + c["rungs"][:2]) for c in calls[-8:]]:
                points = [(tx.txid, 0) for tx in txs] + [tx.inputs[-1][:2] for tx in txs]
                got = self.p[node].batch(
                    [("getbestblockhash",)]
                    + [("gettxout", *p, False) for p in points]
                    + [("getrawtransaction", tx.txid, 1) for tx in txs]
                    + [("getbestblockhash",)],
                    2,
                )
                if got[0] == got[-1] and "result" in got[0]:
                    self.log(
                        "reads",
                        t0=t0,
                        node=node,
                        tip=got[0]["result"],
                        points=points,
                        txids=[tx.txid for tx in txs],
                        got=[it["error"]["code"] if "error" in it else it["result"] and it["result"].get("confirmations", 0) for it in got[1:-1]],
                    )
            time.sleep(r.uniform(0.2, 0.6) * (1 if self.loaded else 3))

    def lister(self, node, r):
        cursor = None
        while self.alive:
            t0, anew = self.now(), r.random() < 0.1
            got = self.p[node].batch(
                [
                    ("getbestblockhash",),
                    ("getrawmempool", False, True),
                    ("listspends", None if anew else cursor),
                    ("getrawmempool", False, True),
                    ("getbestblockhash",),
                ]
            )
            pools, got = [got[1].get("result"), got[3].get("result")], got[::2]
            pool = pools[0]["txids"] if all(pools) and pools[0]["mempool_sequence"] == pools[1]["mempool_sequence"] and node != "gw" else None
            if page := got[1].get("result"):
                self.log("spends", t0=t0, node=node, anew=anew, tips=[got[0].get("result"), got[2].get("result")], page=page, pool=pool)
                cursor = cursor if anew else page["cursor"]
            elif got[1].get("error", {}).get("code", -28) != -28:
                self.log("odd", node=node, what="listspends", reply=got[1])
            time.sleep(r.choice([0.3, 0.5, 1, 5]))

    def listener(self, node):
        last = None
        while self.alive:
            link = http.client.HTTPConnection("127.0.0.1", self.p[node].rpc, timeout=60)
            with suppress(OSError, http.client.HTTPException, ValueError):
                link.request("GET", "/events", headers={**AUTH, **({"Last-Event-ID": last} if last else {})})
                fields = {}
                for line in link.getresponse():
                    key, _, value = line.decode().rstrip("\r\n").partition(":")
                    if line.strip():
                        fields[key] = value.strip()
                        continue
                    last = fields.get("id", last)
                    if fields.get("data"):
                        event = json.loads(fields["data"])
                        if "by" in event:
                            event["by"] = [next((t.txid for t in reversed(list(self.txs.values())) if t.hex == raw), raw) for raw in event["by"]]
                        event.pop("spendingtx", None)
                        self.log("event", node=node, id=fields.get("id"), e=event)
                    fields = {}
            link.close()
            time.sleep(0.05)

    def audit(self, kind):
        """With no load, fault or block for a while: what does each node hold and say, and what would it accept?"""
        if not self.converge():
            return
        time.sleep(self.o["settle"])
        n = next(self.serial)
        tip = at = self.p["b0"].get("getbestblockhash")
        confirmed = set()
        while at:
            confirmed.update(self.blocks[at]["txs"])
            at = self.blocks[at]["prev"]
        self.spent, self.confirmed = {c[:2]: t for t in confirmed for c in self.txs[t].inputs}, confirmed
        t0 = self.now()
        for node in self.p:
            calls = [c for c in self.all_calls if c["node"] == ("gw" if node in MEMBERS else node)]
            self.look(node, list({tx.txid for c in calls for tx in c["txs"] + c["rungs"][:1]}), True, audit=n)
        txs = {tx.txid: tx for c in self.all_calls if c["node"] in self.homes for tx in c["txs"] + c["rungs"] if self.is_open(tx)}
        tests, listed = {}, {}
        for node in NODES:
            got = self.p[node].batch([("getblockcount",)] + [("testmempoolaccept", [it.hex for it in self.lineage([tx])], 0) for tx in txs.values()], 30)
            tests[node] = {
                txid: "error"
                if "result" not in it
                else next((v.get("refusal") or {"reason": v.get("reject-reason")} for v in it["result"] if not v.get("allowed")), None)
                for txid, it in zip(txs, got[1:], strict=False)
            }
            for txid, refusal in tests[node].items():
                tx = txs[txid]
                if isinstance(refusal, dict) and 0 < refusal.get("shortfall_sat", 0) < tx.out(0).value // 2:
                    tries = [self.lineage([tx])[:-1] + [Tx(tx.inputs, tx.fee + refusal["shortfall_sat"] - less, **tx.shape)] for less in (0, 1)]
                    got = [self.p[node].get("testmempoolaccept", [it.hex for it in package], 0) for package in tries]
                    self.log("quote", node=node, txid=txid, refusal=refusal, got=[it and all(v.get("allowed") for v in it) for it in got])
            for mode in "economical", "conservative":
                if estimate := self.p[node].get("estimatesmartfee", random.choice([1, 6, 100]), mode):
                    tx = Tx([self.fresh()], -(-round(estimate["feerate"] * 1e8) * 110 // 1000))
                    self.log("estimate", node=node, estimate=estimate, got=self.p[node].get("testmempoolaccept", [tx.hex], 0))
            page = self.p[node].get("listpackages", {"limit": 10_000, "superseded": True}, timeout=30) or {}
            listed[node] = [{k: v for k, v in it.items() if k != "record"} for it in page.get("packages", [])]
        self.log("audit", t0=t0, n=n, kind=kind, tip=tip, tests=tests, listed=listed)

    def blackout(self):
        self.log("fault", kind="blackout", nodes=list(self.p))
        [it.child.kill() for it in self.p.values()], [it.child.wait() for it in self.p.values()]
        self.log("blackout")
        [it.start() for it in self.p.values()]
        self.log("healed", kind="blackout", nodes=list(self.p))

    def go(self):
        r = random.Random(self.seed)

        def dice():
            return random.Random(r.random())

        try:
            self.start()
            self.stories = [Story(n, home, 10**9) for n, home in enumerate(self.homes)]
            for node in self.p:
                spawn(self.observer, node, dice())
                if node not in RIVALS:
                    spawn(self.listener, node), spawn(self.lister, node, dice())
            for _ in range(self.o["rounds"]):
                self.loaded = True
                self.log("spell")
                jobs = [spawn(job, dice()) for job in [self.miner, self.faults, self.filler] + [self.wallet] * self.o["wallets"]]
                time.sleep(self.o["spell"])
                self.loaded = False
                [it.join() for it in jobs], [it.join() for it in self.threads]
                self.audit("healed"), self.blackout(), self.audit("blackout")
            self.log("drain")
            empty = 0
            for _ in range(80):
                self.mine(r.choice(BUILDERS)), time.sleep(0.6)
                empty = 0 if self.blocks[self.best]["txs"] else empty + 1
                if empty > 8:
                    break
            self.o["settle"] = 3
            self.audit("end")
        finally:
            self.alive = self.loaded = False
            for it in self.p.values():
                if it.child:
                    it.child.kill(), it.child.wait()
                shutil.rmtree(it.dir / "old", ignore_errors=True), shutil.rmtree(it.dir / "data", ignore_errors=True)
            with self.lock:
                self.file.flush()
                self.file = open(os.devnull, "w")
