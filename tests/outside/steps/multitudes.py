"""Nodes at addresses and on cores of their own, partitions by nft, and wallets that call by the thousand."""
import base64
import hashlib
import http.client
import json
import os
import re
import struct
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

import harness
from ferro import COIN, FAUCET_KEY, GENESIS, P2A, P2WPKH, RpcError, environment
from harness import FERRO, need, wait

CORES = sorted(os.sched_getaffinity(0))
AUTH = {"Authorization": "Basic " + base64.b64encode(b"user:password").decode()}
GENESIS_WIRE = bytes.fromhex(GENESIS)[::-1]
_sha = hashlib.sha256
_KEY_ITEM = b"\x21" + FAUCET_KEY
Call = Sequence[Any]
Out = tuple[bytes, int, int]  # a txid in wire order, an output's number and its value, which is 0 for an anchor


def cores(*places: int) -> set[int]:
    """Those of this process's cores, counted round."""
    return {CORES[place % len(CORES)] for place in places}


def genesis(number: int) -> Out:
    return GENESIS_WIRE, number, COIN


class Quick:
    """A transaction with simulated signatures that takes a few microseconds to make."""
    __slots__ = ("hex", "id", "share")

    def __init__(self, inputs: Sequence[Out], fee: int, outputs: int = 1, version: int = 2, anchor: bool = False, pad: int = 0,
                 locktime: int = 0) -> None:
        self.share, rest = divmod(sum(it[2] for it in inputs) - fee, outputs)
        body = bytes([len(inputs)]) + b"".join(txid + struct.pack("<IBI", vout, 0, 0xFFFFFFFD) for txid, vout, _ in inputs)
        body += bytes([outputs + anchor + bool(pad)]) + (struct.pack("<qB", self.share, 22) + P2WPKH) * outputs
        body += (bytes(8) + b"\x04" + P2A) * anchor
        body += bytes(8) + (b"\xfd" + struct.pack("<H", pad) if pad > 252 else bytes([pad])) + b"\x6a" + bytes(pad - 1) if pad else b""
        head, tail = struct.pack("<I", version), struct.pack("<I", locktime)
        self.id = _sha(_sha(head + body + tail).digest()).digest()
        witnesses = b"".join(
            b"\x02\x48\x00" + _sha(FAUCET_KEY + self.id + struct.pack("<I", n)).digest() + bytes(39) + _KEY_ITEM if it[2] else b"\x00"
            for n, it in enumerate(inputs))
        self.hex = (head + b"\x00\x01" + body + witnesses + tail).hex()

    @property
    def txid(self) -> str:
        return self.id[::-1].hex()

    def out(self, vout: int = 0) -> Out:
        return self.id, vout, self.share


def payment(number: int, fee: int = 2_000, pad: int = 0) -> Quick:
    return Quick([genesis(number)], fee, pad=pad)


def close(number: int, fee: int = 10_000) -> tuple[Quick, Quick]:
    """A commitment that pays nothing, and the child that pays for it. They spend two genesis coins from `number` up."""
    parent = Quick([genesis(number)], 0, version=3, anchor=True)
    return parent, Quick([(parent.id, 1, 0), genesis(number + 1)], fee, version=3)


def send(tx: Quick) -> Call:
    return "sendrawtransaction", tx.hex, 0


def submit(txs: Iterable[Quick]) -> Call:
    return "submitpackage", [tx.hex for tx in txs], 0


def outcome(reply: dict[str, Any]) -> str:
    if error := reply.get("error"):
        return f"{error['code']} {re.sub(r'[0-9a-f]{16,}|[0-9]+', 'N', error['message'])[:110]}"
    result = reply["result"]
    return result.get("package_msg", "success") if isinstance(result, dict) else "success"


class Node(harness.Node):
    """One process, with an address of its own, so that nft can cut it off."""

    def __init__(self, net: "Net", name: str) -> None:
        super().__init__(net, name)
        self.ip, self.cores, self.program = f"127.0.{len(net.nodes) + 1}.1", set(CORES), FERRO
        self.kind, self.auth = "node", AUTH
        net.nodes.append(self)

    def seen_by(self, credentials: str) -> "Node":
        """The same node, as the holder of another password calls it."""
        view = object.__new__(Node)
        vars(view).update(vars(self), auth={"Authorization": "Basic " + base64.b64encode(credentials.encode()).decode()})
        return view

    def http(self, verb: str, path: str, body: str | None = None, timeout: float = 30) -> tuple[int, Any]:
        connection = http.client.HTTPConnection("127.0.0.1", self.rpc_port, timeout=timeout)
        try:
            connection.request(verb, path, body, self.auth)
            reply = connection.getresponse()
            return reply.status, json.loads(reply.read())
        except (http.client.HTTPException, ValueError) as error:
            raise ConnectionError(repr(error)) from error
        finally:
            connection.close()

    @property
    def contact(self) -> str:
        return f"{self.id}@{self.ip}:{self.port}"

    def run(self, on: set[int] | None = None, addnode: Sequence["Node"] = (), outbound: int = 8, top: str = "", rpc: str = "",
            settings: str = "") -> "Node":
        self.cores = on or self.cores
        network = f"block_vbytes = {self.net.block_vbytes}\nblock_interval_s = {self.net.interval}\n"
        network += "".join(f'[[builders]]\nid = "{it.id}"\naddress = "{it.ip}:{it.port}"\n' for it in self.net.builders)
        (self.dir / "network.toml").write_text(network)
        if self in self.net.builders and "[pool]" not in settings:
            settings += "[pool]\nmax_vbytes = 300000000\n"
        (self.dir / "node.toml").write_text(
            f'listen = "{self.ip}:{self.port}"\n{top}[rpc]\nauth = "user:password"\nlisten = "127.0.0.1:{self.rpc_port}"\n{rpc}'
            f"[peers]\noutbound = {outbound}\naddnode = {json.dumps([it.contact for it in addnode])}\n{settings}")
        return self.again()

    def again(self) -> "Node":
        pinned = ["taskset", "-c", ",".join(map(str, self.cores))]
        with open(self.dir / "log", "a") as log:
            self.process = subprocess.Popen([*pinned, self.program, self.kind, "--config", self.dir / f"{self.kind}.toml"],
                                            stdout=log, stderr=log, env=environment(not self.process))
        return self

    def metrics(self) -> dict[str, float]:
        connection = http.client.HTTPConnection("127.0.0.1", self.rpc_port, timeout=30)
        connection.request("GET", "/metrics", headers=AUTH)
        lines = connection.getresponse().read().decode().splitlines()
        connection.close()
        return {name: float(value) for name, _, value in (line.rpartition(" ") for line in lines if not line.startswith("#"))}

    def size(self) -> int | None:
        with suppress(OSError, RpcError):
            return int(self.getmempoolinfo()["size"])
        return None

    def rss_mb(self) -> int:
        return int(Path(f"/proc/{self.process.pid}/status").read_text().split("VmRSS:")[1].split()[0]) // 1000

    def cpu_s(self) -> float:
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / 100

    def lacking(self, txs: Sequence[Quick]) -> list[Quick]:
        """Those that its pool lacks."""
        pooled = set(self.getrawmempool(timeout=120))
        return [tx for tx in txs if tx.txid not in pooled]

    def calls(self, calls: Sequence[Call], size: int = 500, threads: int = 4) -> list[dict[str, Any]]:
        """Makes the calls in batches on several connections, and returns their replies."""
        replies: list[Any] = [None] * len(calls)
        starts = iter(range(0, len(calls), size))

        def work() -> None:
            for at in starts:
                replies[at:at + size] = self.batch(calls[at:at + size], timeout=300)
        for thread in [harness.spawn(work) for _ in range(threads)]:
            thread.join()
        return replies

    def takes(self, calls: Sequence[Call], size: int = 500, threads: int = 4) -> None:
        said = Counter(map(outcome, self.calls(calls, size, threads)))
        need(set(said) == {"success"}, f"{self.name} answered {dict(said)}")


class Net(harness.Net):
    def __init__(self, builders: int = 1, relays: int = 0, interval: int = 0, block_vbytes: int = harness.BLOCK_VBYTES) -> None:
        super().__init__(0, 0, interval, block_vbytes)
        self.nodes = []
        self.builders = [Node(self, f"builder-{n}") for n in range(builders)]
        self.relays = [Node(self, f"relay-{n}") for n in range(relays)]

    def __enter__(self) -> "Net":
        return self

    def __exit__(self, *_: object) -> None:
        self.heal()
        super().__exit__()

    def begin(self) -> None:
        """Makes the first block, and waits until every running node has it."""
        self.builders[0].reaches(0, 30).mine()
        self.all_reach(1)

    def all_reach(self, height: int, seconds: int = 60) -> None:
        for node in self.nodes:
            if node.process and node.process.poll() is None:
                node.reaches(height, seconds)

    def cut(self, one: Sequence[Node], other: Sequence[Node]) -> None:
        near, far = ("{" + ",".join(it.ip for it in side) + "}" for side in (one, other))
        rules = f"ip saddr {near} ip daddr {far} drop\nip saddr {far} ip daddr {near} drop"
        subprocess.run(["nft", "-f", "-"], text=True, check=True,
                       input=f"table ip cut {{\nchain input {{\ntype filter hook input priority 0;\n{rules}\n}}\n}}\n")
        self.is_cut = True

    def narrow(self, node: Node, mbit_s: int) -> None:
        """Limits what other nodes can send to this one. Its wallets call 127.0.0.1, and are not limited."""
        for line in ("qdisc add dev lo root handle 1: htb", f"class add dev lo parent 1: classid 1:1 htb rate {mbit_s}mbit burst 128k",
                     f"filter add dev lo parent 1: protocol ip u32 match ip dst {node.ip}/32 flowid 1:1"):
            subprocess.run(["tc", *line.split()], check=True, stderr=subprocess.DEVNULL)
        self.is_narrow = True

    def heal(self) -> None:
        if vars(self).pop("is_narrow", False):
            subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)
        if vars(self).pop("is_cut", False):
            subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)

    def gateway(self, members: Sequence[Node], on: set[int] | None = None, settings: str = "") -> Node:
        gateway = Node(self, f"gateway-{len(self.nodes)}")
        gateway.kind, gateway.cores = "gateway", on or gateway.cores
        text = f'listen = "127.0.0.1:{gateway.rpc_port}"\nauth = "user:password"\ncopies = 2\n{settings}'
        text += "".join(f'[[nodes]]\nrpc = "http://127.0.0.1:{it.rpc_port}"\nauth = "user:password"\n' for it in members)
        (gateway.dir / "gateway.toml").write_text(text)

        def is_well() -> bool:
            with suppress(OSError):
                health = gateway.health()[1]
                return health["status"] == "ok" and not health["warnings"]
            return False
        gateway.again()
        wait(is_well, "a healthy group", 30)
        return gateway


def group_of(members: Sequence[Node]) -> str:
    return f"[group]\nmembers = {json.dumps([it.contact for it in members])}\n"


def group_info(member: Node) -> dict[str, Any]:
    with suppress(OSError, RpcError):
        return dict(member.getgroupinfo(timeout=3)["group"])
    return {}


def leader_first(members: Sequence[Node]) -> list[Node]:
    wait(lambda: [group_info(it).get("role") for it in members].count("leader") == 1, "a leader")
    return sorted(members, key=lambda it: group_info(it).get("role") != "leader")


class Stream:
    """Makes `rate` calls a second in batches of `size`, whatever the answers, on at most `threads` connections."""

    def __init__(self, node: Node, make: Callable[[int], tuple[Call, Quick]], rate: float, seconds: float, size: int = 100,
                 threads: int = 32) -> None:
        self.node, self.make, self.rate, self.size = node, make, rate, size
        self.starts, self.began, self.is_over = iter(range(0, int(rate * seconds), size)), time.monotonic(), False
        self.log: list[tuple[float, float, str, Quick]] = []  # when each was due, when it was answered, and how
        self.threads = [harness.spawn(self._work) for _ in range(threads)]

    def _work(self) -> None:
        connection = None
        for at in self.starts:
            due = self.began + at / self.rate
            while not self.is_over and time.monotonic() < due:
                time.sleep(min(0.2, max(0, due - time.monotonic())))
            if self.is_over:
                break
            made = [self.make(n) for n in range(at, at + self.size)]
            body = [{"jsonrpc": "2.0", "id": n, "method": call[0], "params": call[1:]} for n, (call, _) in enumerate(made)]
            try:
                connection = connection or http.client.HTTPConnection("127.0.0.1", self.node.rpc_port, timeout=120)
                connection.request("POST", "/", json.dumps(body if self.size > 1 else body[0]), self.node.auth)
                replies = json.loads(connection.getresponse().read())
                said = [outcome(it) for it in (replies if self.size > 1 else [replies])]
            except (OSError, http.client.HTTPException, ValueError) as error:
                connection, said = None, [type(error).__name__] * self.size
            now = time.monotonic()
            self.log.extend((due, now, word, tx) for word, (_, tx) in zip(said, made, strict=False))

    def stop(self) -> "Stream":
        self.is_over = True
        return self.join()

    def join(self) -> "Stream":
        for thread in self.threads:
            thread.join()
        return self

    def acknowledged(self) -> list[Quick]:
        return [tx for _, _, word, tx in self.log if word == "success"]

    def since(self, moment: float) -> tuple[dict[str, int], float]:
        """The answers that have come since then, and the longest wait for one."""
        late = [it for it in self.log[-200_000:] if it[1] >= moment]
        return dict(Counter(it[2] for it in late)), round(max((it[1] - it[0] for it in late), default=0), 2)


def paying(first: int, fee: int = 2_000, pad: int = 0) -> Callable[[int], tuple[Call, Quick]]:
    def make(n: int) -> tuple[Call, Quick]:
        tx = payment(first + n, fee + n % 997, pad)
        return send(tx), tx
    return make


def closing(first: int, fee: int = 10_000) -> Callable[[int], tuple[Call, Quick]]:
    def make(n: int) -> tuple[Call, Quick]:
        txs = close(first + 2 * n, fee + n % 997)
        return submit(txs), txs[1]
    return make
