"""Many quiet relays, and builders whose network carries only so many packets a second.

    unshare -n python3 stress_model.py --relays 40 --room 2 --queue 2 --fault pause:10

Each relay sends as much as one of the 4,624 did. The load never changes. The narrow builders' links get `--room` times the packets
that they need while all is calm. Then comes one short fault: `pause`, `squeeze`, `starve`, `restart` or `none`,
with its seconds. Each line shows whether the builders have recovered.
"""
import argparse
import base64
import http.client
import itertools
import json
import os
import random
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in ("steps", "attacks", "bugs")]
from ferro import Tx, coin
from harness import Net, need, spawn

PACKET = 1514


def sh(command):
    return subprocess.run(command.split(), check=True, capture_output=True, text=True).stdout


def own_namespace():
    """Only a new namespace has a loopback that is down, or has carried nothing. No other may be shaped."""
    links = json.loads(sh("ip -j -s link"))
    need(all(it["stats64"]["tx"]["packets"] == 0 for it in links), "it needs a network namespace of its own")
    sh("ip link set lo up mtu 1500 gso_max_segs 1")
    sh("tc qdisc add dev lo ingress")


def metrics(node):
    connection = http.client.HTTPConnection("127.0.0.1", node.rpc_port, timeout=3)
    try:
        connection.request("GET", "/metrics", None, {"Authorization": "Basic " + base64.b64encode(b"user:password").decode()})
        lines = connection.getresponse().read().decode().splitlines()
    except OSError:
        return {}
    finally:
        connection.close()
    return {line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1]) for line in lines if line and line[0] != "#"}


def tcp():
    names, values = [line.split()[1:] for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")]
    return dict(zip(names, map(int, values), strict=False))


def start(node, peers=(), outbound=0, settings=""):
    """Like `Node.start`, but each node has an address of its own, from which it also dials."""
    net = node.net
    (node.dir / "network.toml").write_text(f"block_vbytes = {net.block_vbytes}\nblock_interval_s = {net.interval}\n" + "".join(
        f'[[builders]]\nid = "{it.id}"\naddress = "{it.ip}:{it.port}"\n' for it in net.builders))
    contacts = json.dumps([f"{it.id}@{it.ip}:{it.port}" for it in peers])
    (node.dir / "node.toml").write_text(
        f'listen = "{node.ip}:{node.port}"\nlog = "{os.environ.get("LOG", "info")}"\n[rpc]\nauth = "user:password"\nlisten = "127.0.0.1:{node.rpc_port}"\n'
        f"[peers]\noutbound = {outbound}\naddnode = {contacts}\n{settings}")
    node.again()


class Line:
    """A builder's way to the network. Both directions share it, and every packet costs the same, as in a tunnel.

    Its queue is behind the loopback's ingress. TCP would know of one at the egress, and would send nothing in it again.
    """

    def __init__(self, node, number):
        self.name = f"line{number}"
        sh(f"ip link add name {self.name} up type ifb")
        self.limit(1_000_000, 0.01)
        for end in "src", "dst":
            sh(f"tc filter add dev lo parent ffff: prio {number} protocol ip u32 match ip {end} {node.ip}/32 action mirred egress redirect dev {self.name}")
        sh(f"nft add table ip {self.name}")
        sh(f"nft add chain ip {self.name} out {{ type filter hook output priority 0 ; }}")
        sh(f"nft add rule ip {self.name} out ip daddr {node.ip} tcp flags == syn counter")

    def limit(self, packets, queue_s):
        burst = PACKET * max(10, int(packets / 100))
        sh(f"tc qdisc replace dev {self.name} root handle 1: tbf rate {int(packets * PACKET)}bps mpu {PACKET} burst {burst} limit 100000000")
        sh(f"tc qdisc replace dev {self.name} parent 1:1 handle 2: pfifo limit {max(1, int(packets * queue_s))}")

    def counts(self):
        """The packets that have passed, that were dropped, that wait, and that began a connection."""
        it = next(it for it in json.loads(sh(f"tc -j -s qdisc show dev {self.name}")) if it["handle"] == "2:")
        return it["packets"], it["drops"], it["qlen"], int(re.search(r"packets (\d+)", sh(f"nft list table ip {self.name}"))[1])


class Load:
    """Sends at a steady rate to random relays, and notes when `watched` builders first hold each package."""

    def __init__(self, relays, watched, packages, payments, seconds):
        self.relays, self.watched, self.end = relays, watched, time.monotonic() + seconds
        self.coins, self.pool, self.sent, self.errors = itertools.count(1000), ThreadPoolExecutor(32), [], 0
        self.open = {node: {} for node in watched}
        self.threads = [spawn(self._send, packages, payments)] + [spawn(self._watch, node) for node in watched]

    def stop(self):
        self.end = 0
        [thread.join() for thread in self.threads]
        self.pool.shutdown(cancel_futures=True)

    def one_package_at_each(self):
        """Then each courier has both of its links."""
        list(self.pool.map(lambda relay: self._one(relay, True), self.relays))

    def _send(self, packages, payments):
        due = time.monotonic()
        while due < self.end:
            time.sleep(max(0, due - time.monotonic()))
            self.pool.submit(self._one, random.choice(self.relays), random.random() * (packages + payments) < packages)
            due += random.expovariate(packages + payments)

    def _one(self, relay, is_package):
        try:
            if not is_package:
                return relay.sendrawtransaction(Tx([coin(next(self.coins))], 1_500, outputs=2).hex)
            parent = Tx([coin(next(self.coins))], 0, version=3, anchor=True)
            child = Tx([parent.anchor, coin(next(self.coins))], 10_000, version=3)
            entry = {"at": time.monotonic(), "relay": relay}
            relay.accept(parent, child)
            self.sent.append(entry)
            for node in self.watched:
                self.open[node][child.txid] = entry
        except Exception:
            self.errors += 1

    def _watch(self, node):
        while time.monotonic() < self.end:
            time.sleep(0.2)
            with suppress(OSError):
                if txids := list(self.open[node]):
                    for txid, reply in zip(txids, node.batch([("getrawtransaction", txid) for txid in txids], 30), strict=False):
                        if reply.get("result"):
                            entry = self.open[node].pop(txid)
                            entry[node.name] = time.monotonic() - entry["at"]

    def times(self, node, since, until):
        return sorted(entry.get(node.name, float("inf")) for entry in list(self.sent) if since <= entry["at"] < until)


def network(net, args):
    builders, relays = net.builders, net.nodes[len(net.builders):]
    for n, node in enumerate(net.nodes):
        node.ip = f"127.{1 + n % 250}.{n // 250}.1"
    for node in builders:
        start(node, random.sample(relays, 2))
    for n, node in enumerate(relays):
        start(node, random.sample([it for it in relays if it is not node], args.peers),
              settings="[courier]\nenabled = false\n" if n % 5 == 4 and args.fifth else args.settings.replace("\\n", "\n"))
    for node in net.nodes:
        node.reaches(0, 90)
    return builders, relays


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, value in dict(relays=150, builders=3, narrow=1, hit=1, peers=4, packages=0.07, payments=0.65, room=2.0, queue=1.0, fault="pause:5",
                            warm=20, after=60, fifth=1, blocks=0, settings="", cc="", no_dials=0).items():
        parser.add_argument("--" + name, type=type(value), default=value)
    args = parser.parse_args()
    own_namespace()
    if args.cc:
        sh(f"ip route replace local 127.0.0.0/8 dev lo table local congctl {args.cc}")
    net = Net(args.builders, args.relays)
    with net:
        builders, relays = network(net, args)
        lines = [Line(node, n + 1) for n, node in enumerate(builders)]
        load = Load(relays, [builders[0], builders[-1]], args.packages * len(relays), args.payments * len(relays), 900)
        load.one_package_at_each()
        began, rows = time.monotonic(), []

        totals = {}

        def carried():
            """What four relays have sent through carriers since the last line."""
            old, all = dict(totals), [metrics(node) for node in relays[:4]]
            totals.update({key.split('"')[1]: sum(it.get(key, 0) for it in all) for key in all[0] if key.startswith("ferro_carried_parcels_total")})
            return " ".join(f"{key} {value - old.get(key, 0):.0f}" for key, value in totals.items())

        def watch(seconds, label):
            for _ in range(max(1, round(seconds / 5))):
                at, before, old = time.monotonic(), [line.counts() for line in lines], tcp()
                time.sleep(min(5, seconds))
                took, after, new = time.monotonic() - at, [line.counts() for line in lines], tcp()
                offered = [(a[0] + a[1] + a[2] - b[0] - b[1] - b[2]) / took for a, b in zip(after, before, strict=False)]
                m = metrics(builders[0]) if label != "pause" else {}
                links = [int(m.get(f'ferro_links{{kind="{kind}"}}', -1)) for kind in ("courier_in", "gossip_in", "gossip_out")]
                rows.append((at, at + took, f"{at - began:4.0f} {label:7} offered {[round(it) for it in (offered[0], offered[-1])]} "
                             f"dropped {(after[0][1] - before[0][1]) / took:5.0f} "
                             f"queue {after[0][2]:5} {after[-1][2]:5} dials {(after[0][3] - before[0][3]) / took:4.0f} "
                             f"resent {(new['RetransSegs'] - old['RetransSegs']) / took:5.0f} links {links} height {m.get('ferro_chain_height')} {carried()}"))
                if args.blocks and len(rows) % (args.blocks // 5) == 0:
                    builders[-1].mine()
            return offered

        watch(args.warm - 5, "warm")
        calm = watch(5, "calm")
        def narrow(room):
            [line.limit(max(1, room * rate), args.queue) for line, rate in zip(lines[:args.narrow], calm, strict=False)]
        narrow(args.room)
        if args.no_dials:
            sh(f"nft add rule ip line1 out ip daddr {builders[0].ip} tcp flags == syn drop")
        watch(10, "narrow")
        kind, seconds = args.fault.split(":")
        if kind == "pause":
            [node.pause() for node in builders[:args.hit]]
            watch(float(seconds), "pause")
            [node.resume() for node in builders[:args.hit]]
        elif kind == "squeeze":
            lines[0].limit(calm[0] / 2, args.queue * args.room * 2)
            watch(float(seconds), "squeeze")
            narrow(args.room)
        elif kind == "starve":
            starved_until = time.monotonic() + float(seconds)

            def starve(end=starved_until):
                while time.monotonic() < end:
                    builders[0].pause(), time.sleep(0.5), builders[0].resume(), time.sleep(0.002)
            thread = spawn(starve)
            watch(float(seconds), "pause")
            thread.join()
        elif kind == "restart":
            builders[0].kill()
            watch(float(seconds), "pause")
            builders[0].again()
        watch(args.after, "after")
        narrow(100)
        watch(10, "wide")
        load.stop()
        for at, until, row in rows:
            for node in load.watched:
                times = load.times(node, at, until) or [0]
                row += f" | p50 {times[len(times) // 2]:.1f} late {sum(it > 10 for it in times)}/{len(times)}"
            print(row)
        print("errors", load.errors, "dead", [node.name for node in net.nodes if node.process.poll() is not None], "load", os.getloadavg())
        if os.environ.get("KEEP"):
            for node in net.nodes[:args.builders + 20]:
                Path(os.environ["KEEP"], node.name + ".log").write_text(node.log())


if __name__ == "__main__":
    main()
