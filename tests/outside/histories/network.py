"""The network of a run, its record, its blocks and its faults."""

import itertools
import json
import random
import shutil
import signal
import subprocess
import threading
import time
from collections import Counter

from ferro import FAUCET_ADDRESS
from nodes import BUILDERS, FERRO, MEMBERS, NODES, RIVALS, Process, spawn


class Network:
    def __init__(self, root, seed, o):
        self.root, self.o, self.seed, self.began = root, o, seed, time.monotonic()
        self.file, self.lock = open(root / "record.jsonl", "w"), threading.RLock()
        self.p = {name: Process(root, name, n) for n, name in enumerate(NODES + ["gw"])}
        self.txs, self.blocks, self.best, self.height, self.confirmed, self.spent = {}, {}, None, 0, set(), {}
        self.coins, self.serial, self.stories, self.active, self.all_calls = itertools.count(), itertools.count(), [], [], []
        self.loaded, self.alive, self.level, self.cuts, self.threads = False, True, 12.0, {}, []
        self.homes, self.group_disk = o["homes"].split(","), threading.Lock()
        self.log("options", seed=seed, wall=time.time(), ids={it.id: it.name for it in self.p.values()}, **o)

    def now(self):
        return round(time.monotonic() - self.began, 4)

    def log(self, k, **fields):
        line = json.dumps({"k": k, "t": self.now(), **fields})
        with self.lock:
            self.file.write(line + "\n")

    # ---- The network

    def start(self):
        o, p = self.o, self.p
        links = json.loads(subprocess.run(["ip", "-j", "link"], capture_output=True, text=True).stdout)
        assert not any("UP" in it["flags"] for it in links), "run me under `unshare -n`"
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        network = f"block_vbytes = {o['block']}\nblock_interval_s = 0\n"
        network += "".join(f'[[builders]]\nid = "{p[b].id}"\naddress = "{p[b].ip}:21000"\n' for b in BUILDERS)
        named = dict(b0=["r0"], b1=["r0"], b2=["r1"], r0=["b2", "rp"], r1=["r0", "b1"], rp=["b0", "r1"], g0=["b0"], g1=["b1"], g2=["r0"])
        for name in NODES:
            it = p[name]
            text = (
                f'listen = "{it.ip}:21000"\n[rpc]\nauth = "user:password"\nlisten = "127.0.0.1:{it.rpc}"\n'
                f"[peers]\noutbound = {o['outbound']}\naddnode = {json.dumps([p[n].contact for n in named[name]])}\n"
                f"[pool]\nmax_vbytes = {o['builder_pool'] if name in BUILDERS else o['pool']}\n[saved]\nkeep_blocks = {o['keep']}\n"
            )
            text += "[courier]\nenabled = false\n" * (name == "r1") + f"[chain]\n{o['prune']}\n" * (name == "rp")
            text += f"[group]\nmembers = {json.dumps([p[m].contact for m in MEMBERS])}\n" * (name in MEMBERS)
            (it.dir / "node.toml").write_text(text), (it.dir / "network.toml").write_text(network)
        (p["gw"].dir / "node.toml").write_text(
            f'listen = "127.0.0.1:{p["gw"].rpc}"\nauth = "user:password"\ncopies = 2\n'
            + "".join(f'[[nodes]]\nrpc = "http://127.0.0.1:{p[m].rpc}"\nauth = "user:password"\n' for m in MEMBERS)
        )
        [it.start() for it in p.values()]
        assert self.converge(), "the network did not start"

    def set_cuts(self):
        with self.lock:
            rules = ""
            for side in self.cuts.values():
                a, b = (",".join(self.p[n].ip for n in NODES if (n in side) == flag) for flag in (True, False))
                rules += f"ip saddr {{{a}}} ip daddr {{{b}}} drop\nip saddr {{{b}}} ip daddr {{{a}}} drop\n"
            text = f"table ip cuts\ndelete table ip cuts\ntable ip cuts {{\nchain c {{\ntype filter hook input priority 0;\n{rules}}}\n}}\n"
            subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

    def learn(self, node, tip):
        """Fetches the blocks that the record lacks."""
        found = []
        while tip and tip not in self.blocks:
            block = self.p[node].get("getblock", tip, 1, timeout=2)
            if not block:
                return
            found.append(block)
            tip = block.get("previousblockhash")
        with self.lock:
            for block in reversed(found):
                if block["hash"] not in self.blocks:
                    self.blocks[block["hash"]] = it = dict(hash=block["hash"], prev=block.get("previousblockhash"), height=block["height"], txs=block["tx"][1:])
                    self.log("block", **it)
            if found and found[0]["height"] > self.height:
                self.best, self.height, confirmed, at = found[0]["hash"], found[0]["height"], set(), found[0]["hash"]
                while at:
                    confirmed.update(self.blocks[at]["txs"])
                    at = self.blocks[at]["prev"]
                self.spent, self.confirmed = {c[:2]: t for t in confirmed for c in self.txs[t].inputs}, confirmed

    def mine(self, builder, txs=None):
        t0 = self.now()
        call = ("generatetoaddress", 1, FAUCET_ADDRESS) if txs is None else ("generateblock", FAUCET_ADDRESS, [tx.hex for tx in txs])
        reply = self.p[builder].batch([call], 40)[0]
        made = reply.get("result") and (reply["result"][0] if txs is None else reply["result"]["hash"])
        self.log("mined", t0=t0, node=builder, hash=made, chosen=txs is not None, lost="lost" in reply)
        self.learn(builder, made)

    def censor(self, builder):
        """A block that leaves out every wallet."""
        if template := self.p[builder].get("getblocktemplate", {"rules": ["segwit"]}):
            self.mine(builder, [tx for it in template["transactions"] if (tx := self.txs[it["txid"]]).story is None])

    def miner(self, r):
        while self.loaded:
            self.threads.append(spawn(self.censor if r.random() < self.o["censor"] else self.mine, r.choice(BUILDERS)))
            time.sleep(self.o["gap"] * r.uniform(0.5, 1.5))

    def converge(self, seconds=75):
        began = last = time.monotonic()
        while time.monotonic() < began + seconds:
            for it in self.p.values():
                if it.child.poll() is not None:
                    self.log("exit", node=it.name, code=it.child.returncode), it.start()
            for name in [
                name for name in self.emptied if self.p[name].batch([("markcomplete",)])[0] == {"result": None} or self.p[name].health()["status"] == "ok"
            ]:
                self.emptied.discard(name)  # A rival's builder knows that its records are gone, and nobody wants them.
            health = {name: it.health() for name, it in self.p.items()}
            tips = {name: it.get("getbestblockhash", timeout=1) for name, it in self.p.items()}
            [self.learn(name, tip) for name, tip in tips.items()]
            if len(set(tips.values())) == 1 and tips["b0"] and all(it["status"] == "ok" and not it.get("warnings") for it in health.values()):
                heard = [(self.p[n].get("getblockchaininfo") or {}).get("builders_heard") for n in NODES]
                if set(heard) == {3}:
                    self.log("converged", took=time.monotonic() - began)
                    return True
            heights = {self.blocks[tip]["height"] for tip in tips.values() if tip in self.blocks}
            if len(heights) == 1 and len(set(tips.values()) - {None}) > 1 and time.monotonic() > last + 4:
                self.mine("b0")  # a tie
                last = time.monotonic()
            time.sleep(0.3)
        self.log("stuck", tips=tips, health=health)
        return False

    # ---- Faults

    def nap(self, seconds):
        end = time.monotonic() + seconds
        while self.loaded and time.monotonic() < end:
            time.sleep(0.05)

    def fault(self, r):
        kind = r.choice(self.o["faults"].split(","))
        if kind == "split":
            if "split" not in self.cuts:
                side = self.cuts["split"] = [r.choice(BUILDERS)] + [n for n in NODES[3:] if r.random() < 0.4]
                self.log("fault", kind=kind, nodes=side), self.set_cuts(), self.nap(r.uniform(5, 18))
                del self.cuts["split"]
                self.set_cuts(), self.log("healed", kind=kind, nodes=side)
            return
        it = self.p[r.choice(["r0", "r1", "rp"] if kind == "restore" else NODES + ["gw"] * (kind in ("kill", "pause")))]
        if not it.busy.acquire(False):
            return
        try:
            if it.child.poll() is not None:
                self.log("exit", node=it.name, code=it.child.returncode), it.start()
            if kind == "disk":
                whole = it.name in MEMBERS + RIVALS
                kind = r.choice(["empty", "old"] * whole + ["empty-chain", "old-chain"])
                if kind.startswith("old") and not (it.dir / "old").exists():
                    kind = "kill"
            guards = it.name in MEMBERS and kind in ("empty", "old")
            if guards and (self.p["gw"].health()["status"] != "ok" or not self.group_disk.acquire(False)):
                return
            self.log("fault", kind=kind, nodes=[it.name])
            length, data = r.choice([0.1, 1.5, 4, 8, 14]) * r.uniform(0.7, 1.3), it.dir / "data"
            if kind == "pause":
                it.child.send_signal(signal.SIGSTOP), self.nap(length), it.child.send_signal(signal.SIGCONT)
            elif kind == "cut":
                self.cuts[it.name] = [it.name]
                self.set_cuts(), self.nap(length), self.cuts.pop(it.name), self.set_cuts()
            elif kind == "restore":
                self.restore(it, r)
            else:
                it.kill(r.choice([signal.SIGKILL] * 4 + [signal.SIGTERM]))
                part = "chain" if kind.endswith("chain") else ""
                if kind == "kill":
                    if data.exists() and (not (it.dir / "old").exists() or r.random() < 0.3):
                        shutil.rmtree(it.dir / "old", ignore_errors=True), shutil.copytree(data, it.dir / "old")
                else:
                    shutil.rmtree(data / part, ignore_errors=True)
                    self.emptied.update([it.name] * (kind in ("empty", "old") and it.name in RIVALS))
                    if kind.startswith("old") and (it.dir / "old" / part).exists():
                        shutil.copytree(it.dir / "old" / part, data / part)
                self.nap(length), it.start()
            self.log("healed", kind=kind, nodes=[it.name])
            if guards:
                end = time.monotonic() + 90
                time.sleep(2)
                while time.monotonic() < end and not self.is_group_whole():
                    time.sleep(0.3)
                self.group_disk.release()
        finally:
            it.busy.release()

    def is_group_whole(self):
        members = (self.p["gw"].get("getstatus", timeout=2) or {}).get("members", [])
        return len(members) == 3 and all(m["state"] in ("leader", "follower") for m in members)

    def restore(self, it, r):
        """With its wallets held back: a backup, a lost disk or a lost `saved`, and a restore."""

        def command(word):
            return subprocess.run([FERRO, "packages", word, "--config", it.dir / "node.toml", file], capture_output=True, text=True, timeout=100)

        file = it.dir / f"backup-{next(self.serial)}"
        self.closed.add(it.name)
        try:
            while self.in_flight[it.name]:
                time.sleep(0.05)
            if command("backup").returncode == 0:
                it.kill(), shutil.rmtree(it.dir / "data" / r.choice(["", "saved"])), it.start()
                for _ in range(300):
                    if it.get("getblockcount") is not None:
                        break
                    time.sleep(0.2)
                done = command("restore")
                it.batch([("markcomplete",)])
                self.log("restored", node=it.name, code=done.returncode, said=done.stdout + done.stderr)
        finally:
            self.closed.discard(it.name)

    closed, emptied, in_flight = set(), set(), Counter()

    def faults(self, r):
        while self.loaded and self.o["faults"]:
            self.threads.append(spawn(self.fault, random.Random(r.random())))
            self.nap(r.expovariate(1 / self.o["fault_gap"]))
