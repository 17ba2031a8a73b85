"""Electrum servers, and wallets that use them."""
# ruff: noqa: B023 (each closure is called within its own turn of the loop)
import hashlib
import json
import os
import queue
import socket
import struct
import subprocess
from contextlib import contextmanager, suppress

from ferro import Coin, FAUCET_KEY, P2A, P2WPKH, RpcError, Tx, _count, _hash, _sized, coin
from harness import FERRO, Net, Node, free_port, spawn, wait


class Server:
    def __init__(self, node):
        self.node, self.port = node, free_port()
        node.net.closers.append(self.kill)
        self.start()

    def start(self):
        words = ["--url", f"127.0.0.1:{self.node.rpc_port}", "--listen", f"127.0.0.1:{self.port}", "--dir", self.node.dir / "index"]
        self.process = subprocess.Popen([FERRO, "electrum", *words], env={**os.environ, "FERRO_AUTH": "user:password"},
                                        stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        wait(self.connect, "the Electrum server")

    def connect(self):
        with suppress(OSError, RpcError):
            self.stream, self.told = socket.create_connection(("127.0.0.1", self.port), 100).makefile("rwb"), {}
            return self.call("blockchain.headers.subscribe")

    def kill(self):
        self.process.kill()
        self.process.wait()

    def send(self, body):
        self.stream.write(json.dumps(body).encode() + b"\n")
        self.stream.flush()
        while line := self.stream.readline():
            reply = json.loads(line)
            if "method" not in reply:
                return reply
            if "scripthash" in reply["method"]:
                self.told[reply["params"][0]] = reply["params"][1]
        raise ConnectionError("closed")

    def call(self, method, *params):
        reply = self.send({"jsonrpc": "2.0", "id": 1, "method": method, "params": params})
        if reply.get("error"):
            raise RpcError(reply["error"])
        return reply["result"]


WITNESS_SCRIPTS = {}


def script(number):
    """A P2WSH script that `Pay` can spend."""
    inner = b"\x04" + struct.pack("<I", number) + b"\x75\x51"
    outer = b"\x00\x20" + hashlib.sha256(inner).digest()
    WITNESS_SCRIPTS[outer] = inner
    return outer


def scripthash(it):
    return hashlib.sha256(it).digest()[::-1].hex()


class Pay:
    """Spends `inputs` in equal shares to `scripts`, and then to the `extra` pairs of a value and a script."""

    def __init__(self, inputs, fee, scripts, version=2, extra=(), sequence=0xFFFFFFFD, locktime=0, witness_pad=0):
        self.inputs, self.fee = list(inputs), fee
        share, rest = divmod(sum(it.value for it in self.inputs) - fee - sum(value for value, _ in extra), len(scripts))
        self.outputs = [(share + (0 if at else rest), it) for at, it in enumerate(scripts)] + list(extra)
        body = _count(len(self.inputs)) + b"".join(bytes.fromhex(it.txid)[::-1] + struct.pack("<IBI", it.vout, 0, sequence) for it in self.inputs)
        body += _count(len(self.outputs)) + b"".join(struct.pack("<q", value) + _sized(it) for value, it in self.outputs)
        head, tail = struct.pack("<I", version), struct.pack("<I", locktime)
        txid, witnesses = _hash(head + body + tail), []
        for at, spent in enumerate(self.inputs):
            if spent.script == P2WPKH:
                proof = hashlib.sha256(FAUCET_KEY + txid + struct.pack("<I", at)).digest()
                witnesses.append(b"\x02" + _sized(b"\x00" + proof + bytes(39 + witness_pad)) + _sized(FAUCET_KEY))
            else:
                witnesses.append(b"\x00" if spent.script == P2A else b"\x02" + _sized(bytes(witness_pad)) + _sized(WITNESS_SCRIPTS[spent.script]))
        raw = head + (b"\x00\x01" + body + b"".join(witnesses) if set(witnesses) != {b"\x00"} else body) + tail
        self.hex, self.size, self.txid = raw.hex(), len(raw), txid[::-1].hex()
        self.vsize = (3 * len(head + body + tail) + len(raw) + 3) // 4

    def out(self, vout):
        return Coin(self.txid, vout, *self.outputs[vout])


class Electrum:
    """`ferro electrum` in front of `node`, which may be anything with an `rpc_port`."""

    def __init__(self, net, node, *flags, index=None):
        self.port, self.process = free_port(), None
        self.dir = net.dir / f"electrum-{self.port}"
        self.dir.mkdir()
        self.command = [FERRO, "electrum", "--url", f"127.0.0.1:{node.rpc_port}", "--auth", "user:password",
                        "--listen", f"127.0.0.1:{self.port}", "--dir", index or self.dir / "index", *flags]
        self.lines = []
        net.closers.append(self.kill)

    def start(self):
        self.process = subprocess.Popen(self.command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        spawn(self.lines.extend, self.process.stdout)
        return self

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def height(self):
        with suppress(OSError, RpcError), Wallet(self) as wallet:
            return wallet.call("blockchain.headers.subscribe")["height"]

    def reaches(self, height, seconds=20):
        wait(lambda: self.height() == height, f"the index to reach height {height}", seconds)
        return self


class Wallet:
    """One connection. `statuses` and `tips` keep what it is told."""

    def __init__(self, server, host="127.0.0.1"):
        self.socket = socket.create_connection(("127.0.0.1", server.port), source_address=(host, 0))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.replies, self.statuses, self.tips, self.is_closed, self.ids = queue.Queue(), {}, [], False, 0
        spawn(self._listen)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        with suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)
        self.socket.close()

    def _listen(self):
        with suppress(OSError, ValueError), self.socket.makefile("rb") as lines:
            for message in map(json.loads, lines):
                if "method" not in message:
                    self.replies.put(message)
                elif message["method"] == "blockchain.headers.subscribe":
                    self.tips.append(message["params"][0])
                else:
                    self.statuses[message["params"][0]] = message["params"][1]
        self.is_closed = True
        self.replies.put(None)

    def request(self, method, *params):
        self.ids += 1
        return {"jsonrpc": "2.0", "id": self.ids, "method": method, "params": params}

    def send(self, *lines):
        self.socket.sendall(b"".join(json.dumps(line).encode() + b"\n" for line in lines))

    def reply(self, timeout=40):
        try:
            reply = self.replies.get(timeout=timeout)
        except queue.Empty:
            raise TimeoutError(f"no reply in {timeout} s") from None
        if reply is None:
            self.replies.put(None)
            raise ConnectionError("closed")
        return reply

    def call(self, method, *params, timeout=40):
        self.send(self.request(method, *params))
        reply = self.reply(timeout)
        if reply.get("error"):
            raise RpcError(reply["error"])
        return reply["result"]

    def history(self, it):
        return [(item["tx_hash"], item["height"]) for item in self.call("blockchain.scripthash.get_history", scripthash(it))]

    def broadcast(self, tx):
        return self.call("blockchain.transaction.broadcast", tx.hex)


def outcome(call, *args, **named):
    """The result, or the error."""
    try:
        return call(*args, **named)
    except (RpcError, OSError) as error:
        return error


def code(it):
    return it.code if isinstance(it, RpcError) else None


def start_group(builder, members, settings=""):
    """Returns a gateway in front of them, which is called as a node is."""
    contacts = json.dumps([f"{it.id}@127.0.0.1:{it.port}" for it in members])
    for member in members:
        member.start(addnode=[builder], settings=settings + (f"[group]\nmembers = {contacts}\n" if len(members) > 1 else ""))
    return start_gateway(members)


def start_gateway(members):
    net = members[0].net
    gateway = Node(net, f"gateway-{len(net.closers)}")
    text = f'listen = "127.0.0.1:{gateway.rpc_port}"\nauth = "user:password"\ncopies = {len(members) // 2 + 1}\n'
    text += "".join(f'[[nodes]]\nrpc = "http://127.0.0.1:{it.rpc_port}"\nauth = "user:password"\n' for it in members)
    (gateway.dir / "gateway.toml").write_text(text)

    def again():
        with open(gateway.dir / "log", "a") as log:
            gateway.process = subprocess.Popen([FERRO, "gateway", "--config", gateway.dir / "gateway.toml"], stdout=log, stderr=log)
        return gateway
    gateway.again = again
    net.closers.append(gateway.kill)
    again()
    wait(lambda: isinstance(outcome(gateway.getrawmempool), list), "the gateway", 30)
    return gateway


SMALL_POOL = "[pool]\nmax_vbytes = 1000000\n"


@contextmanager
def served(settings="", **rules):
    """A builder, a relay, and a server in front of the relay."""
    net = Net(1, 1, **rules)
    with net as (builder, relay):
        builder.start().reaches(0)
        relay.start(addnode=[builder], settings=settings).reaches(0)
        yield builder, relay, Electrum(net, relay).start().reaches(0)


def crowd(builder, relays):
    """Fills pools of a million vbytes at 50 sat/vB. The builder's next block still costs 1."""
    for first, count, pad, least in (100, 109, 9_000, 990_000), (1_000, 125, 0, 999_890):
        builder.batch([("sendrawtransaction", Tx([coin(first + n)], 50 * (pad + 110), pad=pad).hex, 0) for n in range(count)])
        wait(lambda: all(it.getmempoolinfo()["bytes"] > least for it in relays), "full pools")


def rescue(number):
    parent = Tx([coin(10 * number)], 0, version=3, anchor=True)
    return parent, Tx([parent.anchor, coin(10 * number + 1)], 5_000, version=3)
