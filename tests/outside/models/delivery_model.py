"""Random histories on real processes, judged by one invariant.

    FERRO=target/release/ferro python3 -B delivery_model.py [WORD...]      the fixed seeds
    ... --seeds A B [WORD...]      seeds A to B in each kind of network whose name contains a WORD
    ... --seeds A A KIND -v        one history, step by step; --steps 3,7,12 plays only those
    ... --seeds A A KIND --shrink  the fewest steps that still fail in the same way

A history submits packages, payments and ladders, pins and unpins them, makes blocks and reorganizations, and kills, pauses
and cuts off nodes. Now and then it heals everything, makes no block, and judges from outside:

    Within 10 s, a builder holds every saved record that its own `testmempoolaccept` allows,
    and every `getpackagestatus` agrees with the builders' pools and with the chain.

That is promises 3, 4 and 6, and spec.md §4. So that it accuses nobody falsely:
- A complaint counts only if it stands for 10 s on end. Records that conflict may take turns until the pools are at rest.
- A `sendrawtransaction` is owed only while its own node holds or allows it. With the courier off, any record is owed
  only along gossip links whose nodes all hold it, or allow it above their floors.
- A ladder is owed on the rung that it shows, or on any rung if no builder has one and all would take one.
- A package that all builders allowed just before the call must not then lose at all of them to the same conflicts. That is asked at once.
- Of a refusal's reason it judges only whether it is about fees, and it never judges a quote.

Each complaint names a likely cause, and `--ignore CAUSE,…` plays on past those:
    stale-refusal/REASON  the node believes a refusal that the builder would no longer give
    stale-holding         it believes that a builder holds what the builder lacks
    stale-parcel          the courier still sends ancestors that have confirmed, and they make the parcel too large
    split-parcel          the builders judged a package in parts
    heavier-twin          *holding* counts a builder that has a heavier witness
    no-fallback           gossip has no path for a payment, and the courier is not used
    waiting-payment       the same, for one that is too cheap for its own node's pool
    gossip, barred        gossip has a path and does not use it; *barred* if a relay that lacks it has dropped anything as junk
    not-restored, no-climb, no-receipt, wrong-state, lost

A seed fixes the steps, but not the timing between processes. It needs `cryptography`, and uses loopback only.
Exit 1: a promise was broken. Exit 2: a set-up did not happen.
"""
import argparse
import asyncio
import base64
import hashlib
import itertools
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections import Counter, namedtuple
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in ("steps", "attacks", "bugs")]
import ferro
import peer
from common import needed
from ferro import RpcError, coin, environment
from peer import Link, Target, sha
from verdicts import Broken, Unproven

PROMISE_S = 10
KINDS = ("ordinary", "scarce", "courier_off", "island")
FIXED_SEEDS = {"ordinary": (1, 2, 3, 4, 5, 6, 9, 22, 33, 36), "scarce": (1, 2, 6, 11, 12, 15, 18, 20, 28, 32),
               "courier_off": (1, 3, 9, 10, 15, 19, 28, 35, 37, 77), "island": (1, 2, 3, 4, 7, 11, 19, 20, 25, 35)}
FEE_REASONS = {"min relay fee not met", "mempool min fee not met", "insufficient fee", "replacement-failed"}
ORPHAN_S = 14  # A node keeps what it refused for 12 s, and tries it again by itself.


def wait(condition, seconds):
    """Whether `condition` came true in time."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        with suppress(ConnectionError, RpcError):
            if condition():
                return True
        time.sleep(0.02)
    return False


def set_up(condition, what, seconds=20):
    needed(wait(condition, seconds), f"waited {seconds} s for {what}")


# Networks.
class Node(ferro.Node):
    fault = None  # or "killed", "paused" or "cut"

    def __repr__(self):
        return self.name

    def start(self):
        self.log = Path(self.entry["command"][-1]).with_name("log")
        with self.log.open("a") as log:
            self.process = subprocess.Popen(self.entry["command"], stdout=log, stderr=log, env=environment(not self.process))
        self.pid = self.process.pid

    def metric(self, name):
        password = base64.b64encode(self.entry["auth"].encode()).decode()
        self.getblockcount()
        self.connection.request("GET", "/metrics", headers={"Authorization": f"Basic {password}"})
        lines = self.connection.getresponse().read().decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(name))

    def check_alive(self):
        needed(self.process.poll() not in (-signal.SIGHUP, -signal.SIGINT, -signal.SIGTERM), f"{self} was ended from outside")
        if self.process.poll() is not None:
            raise Broken(f"{self} died with status {self.process.returncode}: {self.log.read_text().splitlines()[-3:]}")
        return True

    @property
    def is_callable(self):
        return self.fault in (None, "cut")


class Lab:
    """Builders b0…, and relays r0…. Blocks come only on request.

    `links[k]` names the nodes that relay k dials; without it, relays find their own peers. If none leads to a builder, the relays
    are an island: strangers pass blocks to it, and nothing else, and only its couriers reach the builders.
    A `backlog` of other people's payments, at 180 sat/vB, takes up the first pages of every pool sync, as on a busy chain."""

    def __init__(self, builders=3, relays=3, links=None, courier=True, block_vbytes=30_000_000,
                 builder_pool=300_000_000, relay_pool=75_000_000, outbound=8, backlog=0):
        vars(self).update(locals())
        self.is_island = bool(links) and all(name[0] == "r" for names in links for name in names)
        self.nodes, self.txs, self.versions, self.blocks = [], {}, {}, {}

    def __enter__(self):
        self.dir, self.loop = Path(tempfile.mkdtemp(prefix="ferro-delivery-")), asyncio.new_event_loop()
        self.thread = threading.Thread(target=self.loop.run_forever, daemon=True)
        self.thread.start()
        try:
            self._start()
        except BaseException:
            self.__exit__()
            raise
        return self

    def _reserve_ports(self):
        """Twenty, below the range that outgoing connections use. The first stays bound, to keep other networks away."""
        for first in random.SystemRandom().sample(range(4_000, 10_000, 20), 300):
            with suppress(OSError):
                self.reservation = socket.create_server(("127.0.0.1", first))
                [socket.create_server(("127.0.0.1", port)).close() for port in range(first + 1, first + 20)]
                return itertools.count(first + 1)
        raise Unproven("no free ports")

    def _start(self):
        ports, auth = self._reserve_ports(), f"wallet:{os.urandom(8).hex()}"
        for name in [f"b{k}" for k in range(self.builders)] + [f"r{k}" for k in range(self.relays)]:
            command = [os.environ.get("FERRO", "target/release/ferro"), "node", "--config", str(self.dir / name / "node.toml")]
            node = Node({"name": name, "rpc": f"http://127.0.0.1:{next(ports)}", "auth": auth, "pid": None, "command": command})
            node.name, node.key, node.port = name, Ed25519PrivateKey.generate(), next(ports)
            node.id = node.key.public_key().public_bytes_raw().hex()
            self.nodes.append(node)
        self.builders, self.relays = self.nodes[:self.builders], self.nodes[self.builders:]
        contact = {node.name: f"{node.id}@127.0.0.1:{node.port}" for node in self.nodes}
        network = sha(struct.pack("<Q", self.block_vbytes) + b"".join(bytes.fromhex(it.id) for it in self.builders))[:8]
        (self.dir / "network.toml").write_text(
            f'block_vbytes = {self.block_vbytes}\nblock_interval_s = 0\nlatency = "none"\nbootstrap = []\n'
            + "".join(f'[[builders]]\nid = "{it.id}"\naddress = "127.0.0.1:{it.port}"\n' for it in self.builders))
        for node in self.nodes:
            home, is_builder, node.target = self.dir / node.name, node in self.builders, Target(node.port, network)
            added = [contact[name] for name in self.links[self.relays.index(node)]] if self.links and not is_builder else []
            home.mkdir()
            (home / "node.key").write_text(node.key.private_bytes_raw().hex() + "\n")
            (home / "node.toml").write_text(
                f'listen = "127.0.0.1:{node.port}"\nnetwork = "../network.toml"\n'
                f'[peers]\noutbound = {0 if self.links else self.outbound}\naddnode = {added}\n'
                f'[pool]\nmax_vbytes = {self.builder_pool if is_builder else self.relay_pool}\n'
                f'[courier]\nenabled = {str(self.courier).lower()}\n'
                f'[rpc]\nauth = "{auth}"\nlisten = "{node.entry["rpc"][7:]}"\n')
            node.start()
        if self.is_island:
            self.bridges = [asyncio.run_coroutine_threadsafe(self._pass_blocks(*ends), self.loop)
                            for ends in zip(self.builders, itertools.cycle(self.relays))]
        self.heal()
        others = [self.tx([coin(2 ** 30 + k)], 20_000) for k in range(self.backlog)]
        [self.hand(self.builders[0], *others[at:at + 64]) for at in range(0, len(others), 64)]
        set_up(lambda: all(node.getmempoolinfo()["size"] == self.backlog for node in self.nodes), "the backlog to spread")

    def __exit__(self, *_):
        for node in filter(lambda it: it.process, self.nodes):
            node.process.kill()
            node.process.wait()

        async def end():
            [link.close() for link in list(Link.live)]
            tasks = asyncio.all_tasks() - {asyncio.current_task()}
            [task.cancel() for task in tasks]
            await asyncio.gather(*tasks, return_exceptions=True)

        self.loop.set_exception_handler(lambda *_: None)
        self.run(end())
        self.loop.call_soon_threadsafe(self.loop.stop)
        self.thread.join()
        self.loop.close()
        self.reservation.close()
        shutil.rmtree(self.dir, ignore_errors=True)

    def run(self, job):
        return asyncio.run_coroutine_threadsafe(job, self.loop).result(60)

    async def _pass_blocks(self, *ends):
        async def forward(queue, link):
            while True:
                link.send(await queue.get())

        for _ in range(10_000):
            queues = [asyncio.Queue(), asyncio.Queue()]
            links = [await Link.open(node.target, on_message=lambda _, it, to=queues[1 - at]: it[0] == 2 and to.put_nowait(it))
                     for at, node in enumerate(ends)]
            jobs = [asyncio.create_task(job) for job in [*map(forward, queues, links), *(link.ended.wait() for link in links)]]
            await asyncio.wait(jobs, return_when=asyncio.FIRST_COMPLETED)
            [job.cancel() for job in jobs], [link.close() for link in links]
            await asyncio.sleep(0.2)

    def tx(self, inputs, fee, **shape):
        """Every transaction is made here, so the chain can be read from its txids alone."""
        tx = ferro.Tx(inputs, fee, **shape)
        tx.shape = shape
        self.txs.setdefault(tx.txid, tx)
        self.versions.setdefault(tx.txid, {})[tx.wtxid] = tx
        return tx

    def hand(self, to, *txs):
        """A stranger gives a package to one node, or to a list of them at once. None saves it."""
        async def hand_over(nodes):
            raws, answers = [bytes.fromhex(tx.hex) for tx in txs], asyncio.Queue()
            hear = lambda link, it: answers.put_nowait(it) if it[:2] == b"\x03\x02" else peer.say_gone(link, it)
            links = [await Link.open(node.target, courier=node in self.builders, on_message=hear) for node in nodes]
            for node, link in zip(nodes, links):
                link.send(peer.parcel(0, raws) if node in self.builders else peer.push(*raws))
            for node, link in zip(nodes, links):
                await peer.within(0 if link.is_closed else 2 if node in self.builders else 0.15, answers.get())
            [link.close() for link in links]

        self.run(hand_over([node for node in (to if isinstance(to, list) else [to]) if node.fault is None]))

    def harm(self, node, fault):
        if node.fault is None or fault == "killed":
            if fault == "killed":
                node.process.kill()
                node.process.wait()
            elif fault == "paused":
                node.signal(signal.SIGSTOP)
            else:
                node.setnetworkactive(False)
            node.fault = fault

    def mend(self, node):
        fault, node.fault = node.fault, None
        if fault == "killed":
            node.start()
        elif fault == "paused":
            node.signal(signal.SIGCONT)
        elif fault == "cut":
            node.setnetworkactive(True)

    @contextmanager
    def lagging(self, *nodes):
        """These nodes are a quarter of a second late for what happens meanwhile."""
        nodes = [node for node in nodes if node.fault is None]
        [self.harm(node, "paused") for node in nodes]
        try:
            yield
            time.sleep(0.25 * bool(nodes))
        finally:
            [self.mend(node) for node in nodes]

    def neighbours(self, node):
        ids = {it["node_id"] for it in node.getpeerinfo() if it["purpose"] == "gossip"}
        return [other for other in self.nodes if other.id in ids]

    def heal(self):
        """Returns once all nodes are up, linked and on one tip. Only a tie between branches takes a block."""
        [self.mend(node) for node in self.nodes]
        set_up(lambda: all(node.check_alive() and node.answers() and (len(self.nodes) == 1 or node.getpeerinfo()) for node in self.nodes), "all nodes to answer")
        set_up(lambda: all(set(self.builders) - {it} <= set(self.neighbours(it)) for it in self.builders), "the builders to link")
        for _ in range(3):
            set_up(lambda: len({node.getblockcount() for node in self.nodes}) == 1, "one height")
            if len({node.getbestblockhash() for node in self.nodes}) == 1:
                return
            self.block(self.builders[0])
        raise Unproven("the nodes stay on different branches")

    def block(self, builder, *txs):
        return builder.generateblock(ferro.FAUCET_ADDRESS, [tx.hex for tx in txs])["hash"]

    def chain(self, node, tip=None):
        """The txids in the chain that leads to `tip`, and the txid that spends each coin there."""
        confirmed, at = set(), tip or node.getbestblockhash()
        while at:
            if at not in self.blocks:
                self.blocks[at] = node.getblock(at)
            confirmed.update(self.blocks[at]["tx"][1:])
            at = self.blocks[at].get("previousblockhash")
        return confirmed, {spent[:2]: txid for txid in confirmed for spent in self.txs[txid].inputs}

    def unconfirmed(self, txs, confirmed):
        """Those of `txs` and of their ancestors, parents first."""
        found, given = {}, {tx.txid: tx for tx in txs}

        def visit(txid):
            if txid in self.txs and txid not in confirmed and txid not in found:
                [visit(spent.txid) for spent in self.txs[txid].inputs]
                found[txid] = given.get(txid, self.txs[txid])

        [visit(txid) for txid in given]
        return list(found.values())

    def fork(self, builder, depth, *txs):
        """Undoes `depth` blocks with a branch that is one longer, whose last block has `txs`."""
        parent = builder.getblockheader(builder.getblockhash(builder.getblockcount() - depth))
        self.chain(builder)
        previous, double = bytes.fromhex(parent["hash"])[::-1], lambda data: sha(sha(data))

        def root(hashes):
            pairs = zip(hashes[::2], hashes[1::2] + hashes[-1:])
            return hashes[0] if len(hashes) == 1 else root([double(left + right) for left, right in pairs])

        for k in range(1, depth + 2):
            body, height = txs if k > depth else (), parent["height"] + k
            witnesses = double(root([bytes(32)] + [bytes.fromhex(tx.wtxid)[::-1] for tx in body]) + bytes(32))
            script = (bytes([0x50 + height]) if height <= 16 else bytes([1, height])) + b"\x08" + os.urandom(8)
            middle = (b"\x01" + bytes(32) + b"\xff" * 4 + bytes([len(script)]) + script + b"\xff" * 4
                      + b"\x01" + bytes(8) + b"\x26\x6a\x24\xaa\x21\xa9\xed" + witnesses)
            coinbase = b"\x02\0\0\0\x00\x01" + middle + b"\x01\x20" + bytes(36)
            merkle = root([double(b"\x02\0\0\0" + middle + bytes(4))] + [bytes.fromhex(tx.txid)[::-1] for tx in body])
            when = max(int(time.time()), *(it["time"] for it in self.blocks.values())) + k
            headers = (struct.pack("<I", 0x20000000) + previous + merkle + struct.pack("<III", when, 0x207FFFFF, it) for it in range(999))
            header = next(it for it in headers if double(it)[31] < 0x7F)
            answer = builder.submitblock((header + bytes([1 + len(body)]) + coinbase).hex() + "".join(tx.hex for tx in body))
            previous = double(header)
        return answer


# The invariant.
Complaint = namedtuple("Complaint", "node record builder cause seen")


class Judge:
    """One look at a healed network."""

    def __init__(self, lab):
        self.lab, self.complaints, self.judged = lab, [], Counter()
        self.confirmed, self.spenders = lab.chain(lab.builders[0])
        self.pools = {node: set(node.getrawmempool()) for node in lab.nodes}
        self.listed = {node: node.listpackages()["packages"] for node in lab.nodes}
        for node, entries in self.listed.items():
            for entry in entries:
                if entry["state"] != "abandoned":
                    self.judge(node, entry)

    def holds(self, node, txs):
        return all(tx.txid in self.pools[node] or tx.txid in self.confirmed for tx in txs)

    def vsize(self, node, tx):
        """That of the twin which this node has pooled, or 0."""
        with suppress(RpcError):
            return node.getmempoolentry(tx.txid)["vsize"]
        return 0

    def state(self, txs):
        left = self.lab.unconfirmed(txs, self.confirmed)
        return "conflicted" if any(it[:2] in self.spenders for tx in left for it in tx.inputs) else "open" if left else "confirmed"

    def refusal(self, node, txs):
        """The reason for which a node would refuse `txs` now, or None."""
        verdicts = node.testmempoolaccept([tx.hex for tx in txs], 0)
        return next((it.get("reject-reason", "refused") for it in verdicts if not it["allowed"]), None)

    def passes(self, node, txs):
        """Whether promise 3 lets `txs` through this node. A relay also allows what only beats the going price."""
        if self.holds(node, txs):
            return True
        if self.refusal(node, txs):
            return False
        info, new = node.getmempoolinfo(), [tx for tx in txs if not self.holds(node, [tx])]
        rates = [tx.fee / tx.vsize for tx in new if all(it.txid != tx.txid for other in new for it in other.inputs)]
        rate = min(*rates, sum(tx.fee for tx in new) / sum(tx.vsize for tx in new))
        has_room = info["bytes"] + sum(tx.vsize for tx in new) <= info["maxmempool"]
        return node in self.lab.builders or has_room and rate * 1000 > ferro.sat(info["mempoolminfee"])

    def is_barred(self, txs):
        """Whether a relay that lacks `txs` has dropped anything as junk (rule 6), which may have been these. It only names a cause."""
        return any(it.metric("ferro_passed_over_transactions_total") for it in self.lab.relays if not self.holds(it, txs))

    def has_path(self, node, builder, txs):
        reached = [node] if self.passes(node, txs) else []
        for here in reached:
            reached += [it for it in self.lab.neighbours(here) if it not in reached and self.passes(it, txs)]
        return builder in reached

    def as_saved(self, entry, txids):
        """A record's members and their unconfirmed ancestors, with the witnesses that the node saved."""
        members = [self.lab.txs[txid] for txid in txids]
        txs = {tx.txid: tx for tx in members + self.lab.unconfirmed(members, self.confirmed)}
        versions = [sorted(self.lab.versions[txid].values(), key=lambda it: (it.hex not in entry["record"], -it.size)) for txid in txs]
        return [it[0] for it in versions]

    def spends_beaten(self, node, entry, txs):
        """Whether a later record of that node double-spends one of this one's ancestors. It is then offered to nobody (spec.md §4)."""
        later = [self.lab.txs[txid] for it in self.listed[node] if it["stamp"] > entry["stamp"] for txid in it.get("txids", [])]
        spenders = {it[:2]: tx.txid for tx in later for it in tx.inputs}
        return any(spenders.get(it[:2], tx.txid) != tx.txid for tx in txs if tx.txid not in entry["txids"] for it in tx.inputs)

    def lacks_only_a_side_member(self, txs, child, shown):
        """Whether some builder would take a rung without its side members, and those have no rival that the ladder must outbid.
        It must only from its first rung, and only if that pays less (spec.md, "Ladders")."""
        needed = {tx.txid for tx in self.lab.unconfirmed([self.lab.txs[child]], self.confirmed)}
        rung = [tx for tx in txs if tx.txid in needed]
        side = [tx for tx in self.lab.unconfirmed(txs, self.confirmed) if tx.txid not in needed]
        spenders = {it[:2]: tx.txid for tx in side for it in tx.inputs}
        is_rival = lambda tx: any(spenders.get(it[:2], tx.txid) != tx.txid for it in tx.inputs)
        rivals_sat = lambda builder: sum(tx.fee for tx in self.lab.txs.values() if tx.txid in self.pools[builder] and is_rival(tx))
        is_outbid = lambda builder: shown == 0 and rivals_sat(builder) > self.lab.txs[child].fee
        return bool(side) and any((self.holds(it, rung) or not self.refusal(it, rung)) and not is_outbid(it) for it in self.lab.builders)

    def judge(self, node, entry):
        lab, children = self.lab, entry.get("children", [])
        members = [txid for txid in entry["txids"] if txid not in children]
        rungs = [self.as_saved(entry, members + [child]) for child in children] or [self.as_saved(entry, members)]
        shown = entry["ladder"]["rung"] if children else 0
        txs, states = rungs[shown], [self.state(rung) for rung in rungs]
        state = min(states, key=["confirmed", "open", "conflicted"].index)
        name = f"{entry['kind']} {'+'.join(txid[:6] for txid in entry['txids'])}"
        by_courier, count = lab.courier and entry["kind"] != "payment", len(self.complaints)
        complain = lambda builder, cause, seen: self.complaints.append(Complaint(node, entry["id"], builder, cause, f"{node}'s {name} {seen}"))
        self.judged[state] += 1

        holders = [it for it in lab.builders if self.holds(it, txs)]
        reasons = {it: self.refusal(it, txs) for it in lab.builders if it not in holders and state == "open"}
        left = lab.unconfirmed(txs, self.confirmed)
        is_split = len(left) > 1 and len(left) < len(txs) and self.refusal(lab.builders[0], left) == "package-not-connected"
        self.judged["held"] += len(holders) * (state == "open")
        self.judged["refused"] += sum(map(bool, reasons.values()))
        for builder in [it for it, reason in reasons.items() if reason is None]:
            lacks = f"is {entry['state']}, and {builder} allows it but lacks it"
            if by_courier:
                complain(builder, "split-parcel" if is_split else "not-offered", lacks)
            elif self.has_path(node, builder, txs):
                cause = "barred" if self.is_barred(txs) else "gossip" if self.holds(node, txs) else "not-restored"
                complain(builder, cause,
                         f"{lacks}, though gossip has a path; {[it for it in lab.nodes if self.holds(it, txs)]} hold it")
            elif lab.courier and (self.holds(node, txs) or not self.refusal(node, txs)):
                complain(builder, "no-fallback" if self.holds(node, txs) or lab.is_island else "waiting-payment", lacks + "; gossip has no path")
            else:
                self.judged["not owed"] += 1
        if by_courier and children and state == "open" and all(reason in FEE_REASONS for reason in reasons.values()) \
                and not any(self.holds(it, rung) for it in lab.builders for rung in rungs):
            taken = [at for at, rung in enumerate(rungs) if at > shown and not any(self.refusal(it, rung) for it in lab.builders)]
            if taken and not self.lacks_only_a_side_member(txs, children[shown], shown):
                complain(None, "no-climb", f"stays on rung {shown}, which every builder refuses, while all allow rung {taken[0]}")

        # Asking gives the record a look, which could hide a missed wake-up. So it comes last.
        if len(self.complaints) > count:
            return
        status = node.getpackagestatus(children[shown] if children else members[-1])
        state = state if state != "open" else "pooled" if self.holds(node, txs) else "waiting"
        # A record that is or was conflicted answers for its remainder, so only the listing tells of that.
        is_listed = status["state"] == "conflicted" or any(set(it["txids"]) == set(status["txids"]) for it in self.listed[node])
        if is_listed and set(status["txids"]) > set(entry["txids"]):
            if entry["state"] != state:
                complain(None, "wrong-state", f"is {state}, and is listed as {entry['state']}")
            return
        if status["stamp"] != entry["stamp"] or children and children[shown] not in status["txids"]:
            return
        if status["state"] != state:
            return complain(None, "wrong-state", f"is {state}, and its status says {status['state']}")
        # Nobody is asked about what has a confirmed conflict, or waits for a beaten parent.
        if state == "conflicted" or not status["builders"]["asked"] and self.spends_beaten(node, entry, left):
            if status["builders"]["holding"]:
                complain(None, "stale-holding", f"is not offered, and its status says holding {status['builders']['holding']}")
            return
        if not status["builders"]["asked"]:
            return complain(None, "no-receipt", "says that the builders are not asked")
        holding, said = status["builders"]["holding"], {it["builder"]: it["refusal"]["reason"] for it in status["builders"]["refusing"]}
        if state == "confirmed":
            holders = lab.builders
        twins = [tx for tx in txs if len(lab.versions[tx.txid]) > 1]
        # Where a heavier twin is pooled, either answer will do, unless this node has the lighter one in its own pool.
        doubtful = [it for it in holders if any(self.vsize(it, tx) > tx.vsize for tx in twins)]
        twinned = [it for it in doubtful if any(self.vsize(it, tx) > self.vsize(node, tx) == tx.vsize for tx in twins)]
        for builder in lab.builders:
            reason = said.get(builder.id)
            if reason and builder in holders and builder not in doubtful:
                complain(builder, f"stale-refusal/{reason}", f"is held by {builder}, and its status says that {builder} refuses it: {reason}")
            elif reason and reasons.get(builder) and not is_split and (reason in FEE_REASONS) != (reasons[builder] in FEE_REASONS):
                complain(builder, f"stale-refusal/{reason}", f"is refused by {builder} as {reasons[builder]}, and its status says {reason}")
        # A builder passes a carried parcel on to the others only if it is valid, or lacks only fee (spec.md §4).
        unsent = [it for it, reason in reasons.items() if not by_courier and reason not in FEE_REASONS]
        counts = f"is held by {holders}, and its status says holding {holding}, refusing {len(said)}"
        if holding > len(holders):
            complain(None, "stale-holding", counts + f"; the others say {list(reasons.values())}")
        elif holding > len(holders) - len(twinned):
            complain(None, "heavier-twin", counts + f", though {twinned} have a heavier twin")
        elif not len(lab.builders) - len(unsent) <= holding + len(said) <= len(lab.builders):
            complain(None, "no-receipt", counts)


def settle(lab, ignored=(), limit_s=4 * PROMISE_S):
    """Waits for a fixed point. Returns the last look, with only the complaints that stood for 10 s on end."""
    since, start = {}, time.monotonic()
    sequences = lambda: [node.getrawmempool(False, True)["mempool_sequence"] for node in lab.nodes]
    while time.monotonic() - start < limit_s:
        before, began = sequences(), time.monotonic()
        look = Judge(lab)
        if ignored:
            look.complaints = [it for it in look.complaints if not explain(lab, look, it).cause.startswith(ignored)]
        since = {it[:3]: since.get(it[:3], time.monotonic()) for it in look.complaints}
        time.sleep(0.3)
        if not since and sequences() == before:
            return look
        if any(began - first >= PROMISE_S for first in since.values()):
            look.complaints = [explain(lab, look, it) for it in look.complaints if began - since[it[:3]] >= PROMISE_S]
            return look
    raise Broken(f"the pools did not come to rest in {limit_s} s: {[it.seen for it in look.complaints]}")


def explain(lab, look, complaint):
    """Tells a stale refusal from a stale *holding*, by what the node believes of a builder that lacks the record."""
    if complaint.cause not in ("not-offered", "no-climb"):
        return complaint
    entry = next(it for it in look.listed[complaint.node] if it["id"] == complaint.record)
    status = complaint.node.getpackagestatus((entry.get("children") or entry["txids"])[-1])["builders"]
    reasons = {it["builder"]: it["refusal"]["reason"] for it in status["refusing"]}
    if complaint.cause == "no-climb":
        said = min(set(reasons.values()) - FEE_REASONS, default=None)
        quotes = [(it["refusal"]["reason"], it["refusal"].get("shortfall_sat")) for it in status["refusing"]]
        return complaint._replace(cause=f"stale-refusal/{said}" if said else "no-climb", seen=f"{complaint.seen}; its status says {quotes}")
    said = reasons.get(complaint.builder.id)
    cause = "stale-parcel" if (said or "").startswith("package-") else f"stale-refusal/{said}" if said else "stale-holding" if status["holding"] + len(status["refusing"]) == status["total"] else "no-receipt"
    return complaint._replace(cause=cause, seen=f"{complaint.seen}; its status says {said or 'holding %d' % status['holding']}")


def describe(lab, complaint):
    """What each node has of a record, for whoever traces a complaint."""
    look = Judge(lab)
    for entry in [it for it in look.listed[complaint.node] if it["id"] == complaint.record]:
        txs = look.as_saved(entry, entry["txids"])
        yield f"the record is {show(txs)}"
        for node in lab.nodes:
            info, pooled = node.getmempoolinfo(), [tx for tx in txs if tx.txid in look.pools[node]]
            chunks = node.getmempoolcluster(pooled[0].txid)["chunks"] if pooled else []
            chunks = " ".join(f"{'+'.join(txid[:6] for txid in it['txs'][:6])}({ferro.sat(it['chunkfee'])}/{it['chunkweight'] // 4})" for it in chunks[:6])
            yield (f"{node} {'holds it' if look.holds(node, txs) else look.refusal(node, txs) or 'allows it'}; {info['bytes']} of {info['maxmempool']} vbytes; "
                   f"floor {ferro.sat(info['mempoolminfee']) / 1000}; going price {ferro.sat(info['goingprice']) / 1000}; cluster: {chunks or 'none'}")


# Random histories.
Call = namedtuple("Call", "step node method members rungs")
Pin = namedtuple("Pin", "step node txs handle fee")
WEIGHTS = dict(submit=10, repeat=1, bump=1.5, abandon=0.3, pin=6, unpin=6, twin=1, junk=2, block=4, reorganize=2,
               kill=1, pause=1.5, cut=1.5, restart=1, restart_builders=0.4, mend=3, idle=1.5, rest=0.3, batch=0.3)


def plan(kind, seed, rounds):
    """A network, and steps that each have their own dice. Each seed leaves out some kinds of step, so that the others bite."""
    dice = random.Random(f"{kind} {seed}")
    relays, shape = dice.randint(3, 5), dict(outbound=dice.choice([2, 3, 8]), courier=kind != "courier_off")
    if kind == "island":
        shape["links"] = [[f"r{(k + 1) % relays}"] for k in range(relays)]
    elif kind == "courier_off" or dice.random() < 0.4:
        towards = lambda k: [f"r{it}" for it in range(k + 1, relays)] + [f"b{dice.randrange(3)}"] * (k > 0)
        shape["links"] = [sorted({dice.choice(towards(k)) for _ in range(dice.randint(1, 2))}) for k in range(relays)]
    is_scarce = kind == "scarce" or kind != "ordinary" and dice.random() < 0.3
    if is_scarce:
        shape.update(block_vbytes=dice.choice([4_000, 10_000]), relay_pool=dice.choice([8_000, 20_000]), builder_pool=dice.choice([20_000, 40_000]))
    elif kind != "island" and seed % 2:
        shape.update(block_vbytes=10_000, backlog=2_500)
    weights = {name: weight * (name in ("submit", "mend", "unpin") or dice.random() < 0.7) for name, weight in WEIGHTS.items()}
    weights["junk"] = 5 * is_scarce
    steps = []
    for _ in range(rounds):
        steps += dice.choices(list(weights), list(weights.values()), k=dice.randint(2, 9)) + ["judge"]
    return dict(shape, relays=relays), [(at, name, dice.getrandbits(64)) for at, name in enumerate(steps)]


class History:
    """Plays steps. One that finds nothing to act on, or whose call is refused, does nothing."""

    def __init__(self, lab, say, ignored):
        self.ignored, self.lab, self.say, self.calls, self.pins, self.ended = ignored, lab, say, [], [], set()
        self.is_scarce = lab.builder_pool < 100_000

    def play(self, step, name, seed):
        self.step, self.seed, self.dice, self.coins = step, seed, random.Random(seed), map(coin, itertools.count(1_000 * step))
        try:
            getattr(self, name)()
        except (RpcError, ConnectionError) as error:
            self.say(f"{name}: {str(error)[:100]}")

    def chance(self, share):
        return self.dice.random() < share

    def pick(self, things, among=5):
        """One of the latest. The choice stays the same when other steps are left out."""
        return min(things[-among:], key=lambda it: hashlib.sha256(f"{self.seed} {it.step}".encode()).digest(), default=None)

    def some(self, nodes):
        order = self.dice.sample(nodes, len(nodes))
        return next((node for node in order if node.is_callable), None)

    def wallet(self):
        return self.some(self.lab.builders[2:] if self.chance(0.08) else self.lab.relays[:1] if self.chance(0.6) else self.lab.relays[:2])

    def victim(self):
        return self.dice.choice(self.lab.builders + self.lab.relays[:1] * 2 + self.lab.relays)

    def late(self, but):
        others = [node for node in self.lab.builders if node is not but]
        return self.dice.choice([[], [], others[:1], others[1:], others, self.lab.relays[:1]])

    def fee(self, vbytes=200):
        return int(vbytes * self.dice.choice([2, 5, 12, 30, 80]) * self.dice.uniform(1, 1.5))

    def with_ancestors(self, node, txs):
        return self.lab.unconfirmed(txs, self.lab.chain(node)[0])

    def open_calls(self, node):
        confirmed, spenders = self.lab.chain(node)
        left = [self.lab.unconfirmed(it.members + it.rungs[:1], confirmed) for it in self.calls]
        return [call for call, txs in zip(self.calls, left) if txs and not any(it[:2] in spenders for tx in txs for it in tx.inputs)]

    def call(self, node, method, members, rungs=()):
        hexes = [tx.hex for tx in members]
        if method == "sendrawtransaction":
            for tx in members:
                try:
                    node.sendrawtransaction(tx.hex, 0)
                    self.calls.append(Call(self.step, node, method, [tx], []))
                    self.say(f"{node} {method} {show([tx])}: success")
                except RpcError as error:
                    self.say(f"{node} {method} {show([tx])}: {(error.data or {}).get('reason', error.code)}")
            return
        deadline = node.getblockcount() + self.dice.choice([3, 6, 100])
        willing = {} if rungs or "split-parcel".startswith(self.ignored) else self.willing(node, hexes)
        result = node.submitladder(hexes, [tx.hex for tx in rungs], deadline) if rungs else node.submitpackage(hexes, 0)
        self.say(f"{node} {method} {show(members)} {show(rungs)}: {result['package_msg']}")
        if result["package_msg"] == "success":
            self.calls.append(Call(self.step, node, method, members, list(rungs)))
            self.check_whole(node, members, willing)

    def willing(self, node, hexes):
        """The builders that would take a package now, with their pools. None, unless all is well and the couriers are up."""
        lab, links = self.lab, [it for it in node.getpeerinfo() if it["purpose"] == "courier" and not it["inbound"]]
        with suppress(RpcError, ConnectionError):
            is_well = not any(it.fault for it in lab.nodes) and len(links) == len(set(lab.builders) - {node})
            if is_well and len(hexes) > 2 and len({it.getbestblockhash() for it in lab.nodes}) == 1:
                pools = {it: set(it.getrawmempool()) for it in lab.builders}
                return {it: pool for it, pool in pools.items() if all(each["allowed"] for each in it.testmempoolaccept(hexes, 0))}
        return {}

    def check_whole(self, node, members, willing):
        """A builder that is sent a package in parts may take one part, and then rightly refuse the rest. No later look can tell, so this
        one asks at once whether it now loses to the very conflicts that it beat just before the call."""
        def loses(builder):
            refusal = builder.testmempoolaccept([tx.hex for tx in members], 0)[-1].get("refusal", {})
            return refusal.get("reason") == "insufficient fee" and set(refusal["conflicts"]) <= willing[builder]

        # At one builder alone, another's gossip may have brought the paying part first.
        if len(willing) == len(self.lab.builders) and not wait(lambda: not all(map(loses, willing)), PROMISE_S):
            raise Broken(f"{node}'s package {show(members)} was allowed by every builder, and now loses to what it beat", "split-parcel")

    def submit(self):
        lab, dice, node = self.lab, self.dice, self.wallet()
        method = dice.choices(["submitpackage", "sendrawtransaction", "submitladder"], [5, 3, 2])[0]
        shape = dice.choice(["alone", "alone", "child", "child", "anchor", "siblings", "chain", "two parents"])
        source = dice.choice(["fresh", "fresh", "fresh", "saved", "saved", "pooled", "confirmed", "new block"])
        maker, earlier, version, first, lock = self.some(lab.builders), self.pick(self.calls), 2, next(self.coins), {}
        late, weight = self.late(maker) if source == "new block" else [], 0
        if not node or not maker:
            return
        with lab.lagging(*[it for it in late if it is not node]):
            if source == "saved" and earlier:
                base = dice.choice(earlier.members or earlier.rungs)
                first, version = base.out(dice.randrange(base.shape.get("outputs", 1))), base.shape.get("version", 2)
            elif source in ("pooled", "confirmed", "new block"):
                weight = 55_000 * (source != "pooled" and lab.block_vbytes > 100_000 and self.chance(0.3))
                base = lab.tx([first], self.fee(200 + weight) * (source == "pooled" or self.chance(0.5)), outputs=3, pad=weight)
                first = base.out(0)
                if source == "pooled":
                    lab.hand(node if lab.is_island or self.chance(0.3) else maker, base)
                    wait(lambda: node.holds(base), 0.5)
                else:
                    tip = lab.block(maker, base)
                    wait(lambda: node.getbestblockhash() == tip, 0.5)
                    lock = dice.choice([{}, {"sequence": 1}, {"locktime": node.getblockcount()}])
            elif self.chance(0.2):
                lock = {"locktime": node.getblockcount()}
            version = 3 if shape == "anchor" or source == "fresh" and shape in ("alone", "child") and self.chance(0.2) else version
            make = lambda inputs, fee, **more: lab.tx(inputs, fee, **{"outputs": 3, "version": version, **more})
            extra = dict(pad=weight * (version == 2) or dice.choice([0, 0, 0, 600]), witness_pad=dice.choice([0, 0, 0, 0, 400]))
            parent = make([first], dice.choice([0, 0, 250, self.fee()]), anchor=shape == "anchor", **lock, **extra)
            if shape == "alone":
                members, inputs = [], [first]
            elif shape == "anchor":
                members, inputs = [parent], [parent.anchor, next(self.coins)]
            elif shape == "siblings":
                members, inputs = [parent, make([parent.out(1)], self.fee())], [parent.out(0)]
            elif shape == "chain":
                members = [parent, make([parent.out(0)], dice.choice([0, self.fee()]))]
                inputs = [members[1].out(0)]
            elif shape == "two parents":
                members = [parent, make([next(self.coins)], dice.choice([0, self.fee()]))]
                inputs = [it.out(0) for it in members]
            else:
                members, inputs = [parent], [parent.out(0)]
            fee = self.fee(200 + sum(tx.vsize for tx in members))
            rungs = [make(inputs, fee * 2 ** k, **({} if members else lock)) for k in range(5 if method == "submitladder" else 1)]
            if members and not lock and self.chance(0.5 if shape == "siblings" else 0.12):
                tip = lab.block(maker, *self.with_ancestors(maker, [parent]))
                self.say(f"{maker} confirms {show([parent])}")
                wait(lambda: node.getbestblockhash() == tip, 0.5)
            if shape == "siblings" and self.chance(0.4):
                self.pin([min(members[1], rungs[0], key=lambda tx: tx.fee)], "weak")
                time.sleep(0.3)
            elif self.chance(0.3):
                self.pin(self.with_ancestors(node, members + rungs[:1])[-3:])
            elif self.chance(0.04):
                self.twin(members + rungs[:1])
            self.say(f"({shape}, on a coin that is {source}; late: {late})")
            self.call(node, method, *((members, rungs) if method == "submitladder" else (members + rungs,)))

    def repeat(self):
        call, node = self.pick(self.calls), self.wallet()
        if call and node:
            self.call(node, call.method, call.members, call.rungs)

    def bump(self):
        """By the same wallet, or by another that has the same coins."""
        call, other = self.pick(self.calls), self.wallet()
        node = call and (other if self.chance(0.4) else call.node)
        if node and node.is_callable:
            *parents, last = call.members + call.rungs[:1]
            inputs = last.inputs + [next(self.coins)] * self.chance(0.4)
            bump = self.lab.tx(inputs, last.fee + self.dice.choice([50, 500, last.fee * 2]), **last.shape)
            self.call(node, self.dice.choice(["submitpackage", "sendrawtransaction"]), parents + [bump])

    def abandon(self):
        call = self.pick(self.calls)
        if call and call.node.is_callable:
            txid = (call.members + call.rungs)[-1].txid
            self.ended.add((call.node, txid))
            call.node.abandonpackage(txid)
            self.say(f"{call.node} abandons {txid[:6]}")

    def pin(self, txs=None, style=None):
        """A counterparty's rival, which it can take back by spending its *handle* again."""
        lab, dice = self.lab, self.dice
        node = self.some(lab.relays if self.chance(0.15) else lab.builders)
        call = node and self.pick(self.open_calls(node))
        if not node or not (txs or call):
            return
        txs = txs or [tx for tx in call.members + call.rungs[:1] if tx.txid not in lab.chain(node)[0]] or call.members + call.rungs[:1]
        target, handle = dice.choice(txs), next(self.coins)
        style = style or dice.choice(["outbid", "outbid", "tie", "weak", "heavy", "family", "sibling", "crowd", "paid for"])
        total, version, spent = sum(tx.fee for tx in txs), target.shape.get("version", 2), dice.choice(target.inputs)
        pad = 0 if version == 3 else 2_500 if self.is_scarce else 20_000
        if style == "paid for" and version == 2 and spent.txid in lab.txs and lab.txs[spent.txid].shape.get("outputs") == 3:
            # Its sibling pays for the replacement, and stays when the rival is outbid.
            base = lab.txs[spent.txid]
            rivals = [base, lab.tx([spent, handle], 400), lab.tx([base.out(2 if spent.vout != 2 else 1)], 2 * total + 3_000)]
        elif style == "sibling":
            rivals = [lab.tx([target.out(2), handle], 3 * total + 2_000, version=version)]
        elif style == "crowd" and version == 2:
            # It fills the cluster, which holds 64.
            root = lab.tx([target.out(2)], 30 * 2_200, outputs=62)
            rivals = [root] + [lab.tx([root.out(k), handle if k == 0 else next(self.coins)], dice.choice([9_000, 3 * total + 9_000]))
                               for k in range(min(62, 63 - len(self.with_ancestors(node, [target]))))]
        elif style == "family":
            rivals = [lab.tx([spent], dice.choice([250, total]), outputs=2, version=version)]
            rivals.append(lab.tx([rivals[0].out(0), handle], 3 * total + 2_000, version=version))
        else:
            fee = {"tie": total + dice.randint(-50, 100), "weak": target.fee + 50, "heavy": 2 * total + 2 * pad + 500}.get(style, dice.choice([2, 5, 40]) * total + 1_000)
            rivals = [lab.tx([spent, handle], max(fee, 300), version=version, pad=pad * (style == "heavy"))]
        package = {tx.txid: tx for tx in self.with_ancestors(node, rivals) + rivals}
        lab.hand(lab.builders if node in lab.builders and self.chance(0.3) else node, *list(package.values())[:64])
        if is_pooled := node.holds(rivals[-1]):
            self.pins.append(Pin(self.step, node, rivals, handle, sum(tx.fee for tx in rivals if handle in tx.inputs)))
        self.say(f"{node} is handed a pin ({style}) {show(rivals[:3])}: {'pooled' if is_pooled else 'not pooled'}")

    def unpin(self):
        pin, other, way = self.pick(self.pins, 3), self.some(self.lab.builders), self.dice.choice(["there", "there", "there", "elsewhere", "block"])
        if not pin or not other:
            return
        self.pins.remove(pin)
        tx = self.lab.tx([pin.handle], pin.fee + 2_000)
        if way == "block":
            with self.lab.lagging(*(late := self.late(other))):
                self.lab.block(other, tx)
            way = f"in a block of {other}; late: {late}"
        else:
            self.lab.hand(way := pin.node if way == "there" else other, tx)
        self.say(f"{show([tx])} takes back {show(pin.txs[:3])}, at {way}")

    def twin(self, txs=None):
        call, node = self.pick(self.calls), self.some(self.lab.builders)
        if node and (txs or call):
            txs = txs or call.members + call.rungs[:1]
            twin = self.lab.tx(txs[0].inputs, txs[0].fee, **{**txs[0].shape, "witness_pad": self.dice.choice([0, 1_200, 1_200])})
            self.lab.hand(node, *self.with_ancestors(node, [twin] + txs[1:]))
            self.say(f"{node} is handed a twin {show([twin])}")

    def junk(self):
        node, rate = self.some(self.lab.nodes if self.chance(0.5) else self.lab.builders), self.dice.choice([3, 8, 20, 50])
        txs = [self.lab.tx([next(self.coins)], 3_000 * rate + 500 * k, pad=2_900) for k in range(self.dice.randint(2, 8) if node else 0)]
        for tx in txs:
            self.lab.hand(node, tx)
        self.pins += [Pin(self.step, node, [tx], tx.inputs[0], tx.fee) for tx in txs[-1:]]
        self.say(f"{node} is handed {len(txs)} of junk at {rate} sat/vB")

    def contents(self, builder, tip=None):
        """Nothing, or some of a record or of a pin, with its ancestors."""
        call, pin = self.pick(self.calls), self.pick(self.pins)
        whole = call.members + call.rungs[:1] if call else []
        txs = self.dice.choice([[], [], whole, whole, whole[:1], pin.txs[:1] if pin else []])
        confirmed, spenders = self.lab.chain(builder, tip)
        txs = self.lab.unconfirmed(txs, confirmed)
        coins = [it[:2] for tx in txs for it in tx.inputs]
        is_valid = len(set(coins)) == len(coins) and not any(it in spenders for it in coins)
        is_locked = tip and any({"sequence", "locktime"} & set(tx.shape) for tx in txs)
        return txs if is_valid and not is_locked and sum(tx.vsize for tx in txs) < self.lab.block_vbytes - 500 else []

    def block(self):
        if builder := self.some(self.lab.builders):
            txs = None if self.chance(0.35) else self.contents(builder)
            with self.lab.lagging(*(late := self.late(builder))):
                builder.mine() if txs is None else self.lab.block(builder, *txs)
            self.say(f"{builder} makes block {builder.getblockcount()} of {'its pool' if txs is None else show(txs)}; late: {late}")

    def reorganize(self):
        builder = self.some(self.lab.builders)
        if depth := builder and min(builder.getblockcount(), self.dice.randint(1, 3)):
            txs = self.contents(builder, builder.getblockhash(builder.getblockcount() - depth))
            with self.lab.lagging(*(late := self.late(builder))):
                answer = self.lab.fork(builder, depth, *txs)
            self.say(f"{builder} undoes {depth} blocks for {show(txs)}: {answer or 'done'}; late: {late}")

    def harm(self, fault):
        self.lab.harm(node := self.victim(), fault)
        self.say(f"{node} is {node.fault}")
        return node

    def kill(self):
        self.harm("killed")

    def pause(self):
        self.harm("paused")

    def cut(self):
        self.harm("cut")

    def restart(self):
        self.lab.mend(node := self.harm("killed"))
        self.say(f"{node} is started")
        wait(node.answers, 1)

    def restart_builders(self):
        [self.lab.harm(node, "killed") for node in self.lab.builders]
        [self.lab.mend(node) for node in self.lab.builders]
        self.say("all builders restart")

    def mend(self):
        for node in [it for it in self.lab.nodes if it.fault and self.chance(0.7)]:
            self.lab.mend(node)
            self.say(f"{node} is back")

    def idle(self):
        time.sleep(self.dice.choice([0.1, 0.3, 1.2]))

    def rest(self):
        """Long enough for caches to expire, and for a paused node to lose its links."""
        time.sleep(ORPHAN_S)

    def batch(self):
        """More records than a node retries for each block."""
        node, method = self.wallet(), self.dice.choice(["submitpackage", "sendrawtransaction"])
        for _ in range(70 if node else 0):
            self.call(node, method, [self.lab.tx([next(self.coins)], self.fee(), outputs=3)])

    def lost(self, look):
        """Complaints about acknowledged records that are open and unlisted, though no call can have ended them."""
        for at, call in enumerate(self.calls):
            txs = call.members + call.rungs
            listed = [set(it.get("txids", []) + it.get("children", [])) for it in look.listed[call.node] if it["state"] != "abandoned"]
            # A repeat or a pairing can join records, so any relative of this one that is double-spent or abandoned excuses it.
            family = self.lab.unconfirmed(txs, ())
            spenders = {it[:2]: tx.txid for tx in family for it in tx.inputs}
            rivals = [tx for other in self.calls if other.node is call.node and other is not call
                      for tx in self.lab.unconfirmed(other.members + other.rungs, ())]
            has_ended = any(spenders.get(it[:2], tx.txid) != tx.txid for tx in rivals for it in tx.inputs) \
                or any((call.node, tx.txid) in self.ended for tx in family)
            if not has_ended and look.state(call.members + call.rungs[:1]) == "open" and not any({tx.txid for tx in txs} <= it for it in listed):
                yield Complaint(call.node, at, None, "lost", f"{call.node} no longer lists {show(txs)}")


def show(txs):
    """txid(coins; fee/vsize)."""
    name = lambda it: f"g{it.vout}" if it.txid == ferro.GENESIS else f"{it.txid[:6]}:{it.vout}"
    marks = lambda tx: "".join(f" {key}={value}" for key, value in tx.shape.items()
                               if key in ("locktime", "sequence", "witness_pad") and value or (key, value) == ("version", 3))
    return "[" + ", ".join(f"{tx.txid[:6]}({' '.join(map(name, tx.inputs))}; {tx.fee}/{tx.vsize}{marks(tx)})" for tx in txs) + "]"


Outcome = namedtuple("Outcome", "word name seen causes judged log last_step", defaults=("", (), Counter(), (), None))


def run_seed(kind, seed, options, only=None):
    shape, steps = plan(kind, seed, options.rounds)
    name, log, judged, start, step = f"{kind}_seed_{seed}", [f"network: {shape}"], Counter(), time.monotonic(), None
    say = lambda text: log.append(f"{time.monotonic() - start:5.1f} s, step {step}: {text}")
    try:
        with Lab(**shape) as lab:
            history = History(lab, say, options.ignore)
            for step, action, dice in steps:
                if only is not None and step not in only:
                    continue
                if action != "judge":
                    history.play(step, action, dice)
                    continue
                lab.heal()
                look = settle(lab, options.ignore)
                complaints, judged = look.complaints + list(history.lost(look)), judged + look.judged + Counter(checks=1)
                say("judged" + "".join(f"\n        {it.cause}: {it.seen}" for it in complaints))
                if complaints and options.verbose:
                    [say(line) for line in describe(lab, complaints[0])]
                    is_over = lambda: not {it[:3] for it in complaints} & {it[:3] for it in Judge(lab).complaints} or time.sleep(0.3)
                    say("it has passed by itself" if wait(is_over, 2 * PROMISE_S) else "it still stands")
                if complaints:
                    causes = {it.cause: it.seen for it in complaints}
                    return Outcome("FAILED", name, f"at step {step}, " + "; ".join(f"({cause}) {seen}" for cause, seen in causes.items()),
                                   sorted(causes), judged, log, step)
        return Outcome("ok", name, "", (), judged, log)
    except Broken as seen:
        return Outcome("FAILED", name, f"at step {step}, ({seen.cause}) {seen}", [seen.cause], judged, log, step)
    except Exception as why:
        return Outcome("UNPROVEN", name, f"at step {step}, {why if isinstance(why, Unproven) else traceback.format_exc()}", (), judged, log)


def shrink(workers, kind, seed, options, outcome):
    """Leaves out runs of steps, and then single ones, for as long as the first cause still shows."""
    steps, cause = list(range(outcome.last_step + 1)), outcome.causes[0]
    size = max(1, len(steps) // 2)
    for _ in range(30):
        cuts = [set(steps[:-1][at:at + size]) for at in range(0, len(steps) - 1, size)]
        tries = [workers.submit(run_seed, kind, seed, options, set(steps) - cut) for cut in cuts]
        good = [(cut, it.result()) for cut, it in zip(cuts, tries) if cause in it.result().causes]
        # Often all that could go one at a time can go together.
        unions = [set().union(*(cut for cut, _ in good[:count])) for count in range(len(good), 1, -1)][:options.jobs]
        tries = [workers.submit(run_seed, kind, seed, options, set(steps) - cut) for cut in unions]
        good = [(cut, it.result()) for cut, it in zip(unions, tries) if cause in it.result().causes] + good
        if good:
            cut, outcome = good[0]
            steps = [it for it in steps if it not in cut and it <= outcome.last_step]
        elif size == 1:
            break
        size = max(1, size // 3)
    return outcome._replace(seen=f"with --steps {','.join(map(str, steps))}, {outcome.seen}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("words", nargs="*", metavar="WORD")
    parser.add_argument("--seeds", nargs=2, type=int, metavar=("A", "B"))
    parser.add_argument("--rounds", type=int, default=12, help="how often a history is judged")
    parser.add_argument("--steps", type=lambda text: set(map(int, text.split(","))))
    parser.add_argument("--jobs", type=int, default=12, help="networks at once; twelve take two cores and 3 GB")
    parser.add_argument("--ignore", type=lambda text: tuple(text.split(",")), default=(), metavar="CAUSE,…",
                        help="play on past complaints whose cause starts with one of these")
    parser.add_argument("--shrink", action="store_true")
    parser.add_argument("-v", "--verbose", action="store_true", help="print each history that fails, and watch it for 20 s more")
    options = parser.parse_args()
    is_named = lambda name: not options.words or any(word in name for word in options.words)
    seeds = [(kind, seed) for kind in KINDS for seed in (range(options.seeds[0], options.seeds[1] + 1) if options.seeds else FIXED_SEEDS[kind])
             if is_named(f"{kind}_seed_{seed}")]
    seeds.sort(key=lambda it: it[1])
    words, tallies, judged = set(), {kind: Counter() for kind in KINDS}, Counter()
    with ProcessPoolExecutor(options.jobs) as workers:
        runs = [workers.submit(run_seed, *it, options, options.steps) for it in seeds]
        for seed, run in zip(seeds, runs):
            outcome = run.result()
            if seed and options.shrink and outcome.word == "FAILED":
                outcome = shrink(workers, *seed, options, outcome)
            if (options.verbose or options.shrink) and (outcome.word != "ok" or len(runs) == 1):
                print("\n".join(f"    {line}" for line in outcome.log), file=sys.stderr, flush=True)
            print(f"{outcome.word} {outcome.name}" + f": {outcome.seen}" * (outcome.word != "ok"), flush=True)
            words.add(outcome.word)
            if seed:
                tallies[seed[0]].update(["seeds", outcome.word, *outcome.causes])
                judged += outcome.judged
    for kind, tally in tallies.items():
        if count := tally.pop("seeds", 0):
            print(f"{kind}: {tally.pop('FAILED', 0)} of {count} seeds failed; {dict(tally)}", file=sys.stderr)
    if judged:
        print(f"judged: {dict(judged)}", file=sys.stderr)
    return 1 if "FAILED" in words else 2 if "UNPROVEN" in words else 0


if __name__ == "__main__":
    sys.exit(main())
