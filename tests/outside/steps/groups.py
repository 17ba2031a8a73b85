"""A group behind a gateway, with wires that can be cut."""
import json
import queue
import socket
import subprocess
import time
from contextlib import suppress

from common import hexes
from ferro import RpcError, Tx, coin
from harness import FERRO, Net, Node, free_port, need, spawn, wait


class Wire:
    """A way to one port, which keeps bytes in order. It has a delay and a rate, and can hold all connections, or the older ones."""

    def __init__(self, node, target, delay=0.0):
        self.id, self.port, self.target, self.delay = node.id, free_port(), target, delay
        self.is_cut = self.is_closed = False
        self.is_deaf = False  # holds only what goes to the port
        self.close_delay = 0.02
        self.bytes_per_s = None  # of each connection, each way
        self.opened = self.holds_upto = 0  # connections are numbered from 1
        self.server = socket.create_server(("127.0.0.1", self.port))
        node.net.closers.append(self.close)
        spawn(self._accept)

    def close(self):
        self.is_closed = True
        with suppress(OSError):
            self.server.shutdown(socket.SHUT_RDWR)
        self.server.close()

    def _accept(self):
        with suppress(OSError):
            while True:
                near = self.server.accept()[0]
                try:
                    far = socket.create_connection(("127.0.0.1", self.target))
                except OSError:
                    near.close()
                    continue
                self.opened += 1
                for source, sink in (near, far), (far, near):
                    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    line = queue.Queue()
                    spawn(self._read, source, line), spawn(self._write, sink, line, self.opened, sink is far)

    def _read(self, source, line):
        with suppress(OSError):
            while data := source.recv(65536):
                line.put((time.monotonic(), data))
        line.put((time.monotonic(), b""))

    def _write(self, sink, line, number, is_to_port):
        free_at = 0
        with suppress(OSError):
            while True:
                sent, data = line.get()
                while not self.is_closed and (self.is_cut or self.is_deaf and is_to_port or number <= self.holds_upto
                                              or time.monotonic() < sent + self.delay):
                    time.sleep(0.002)
                if self.is_closed or not data:
                    break
                if self.bytes_per_s:
                    free_at = max(free_at, sent + self.delay) + len(data) / self.bytes_per_s
                    time.sleep(max(0, free_at - time.monotonic()))
                sink.sendall(data)
        time.sleep(self.close_delay)  # a node may drop a request whose close comes with it
        with suppress(OSError):
            sink.shutdown(socket.SHUT_WR)


class Group:
    """`with Group() as group:` runs a builder, the members and a gateway. Every link goes through a `Wire`."""

    def __init__(self, size=3, delay=0.0, settings="", gateway_settings=""):
        self.gateway_settings = gateway_settings
        self.net = Net(builders=1, relays=size)
        (self.builder, *self.members), self.settings = self.net.nodes, settings
        self.wires = {(a, b): Wire(b, b.port, delay) for a in self.members for b in self.members if a is not b}
        self.wires.update({(a, self.builder): Wire(self.builder, self.builder.port) for a in self.members})

    def __enter__(self):
        try:
            self.builder.start().reaches(0).mine(1)
            for member in self.members:
                ways = [self.wires.get((member, other), member) for other in self.members]
                listed, builder = json.dumps([f"{it.id}@127.0.0.1:{it.port}" for it in ways]), [self.wires[member, self.builder]]
                member.start(addnode=builder, published=builder, settings=f"[group]\nmembers = {listed}\n{self.settings}")
            self.gateway = self.new_gateway()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.net.__exit__()

    def new_gateway(self):
        gateway = Node(self.net, f"gateway-{len(self.net.nodes)}")
        self.net.nodes.append(gateway)
        text = f'listen = "127.0.0.1:{gateway.rpc_port}"\nauth = "user:password"\ncopies = 2\n{self.gateway_settings}'
        for member in self.members:
            self.wires[gateway, member] = wire = Wire(member, member.rpc_port)
            text += f'[[nodes]]\nrpc = "http://127.0.0.1:{wire.port}"\nauth = "user:password"\n'
        (gateway.dir / "gateway.toml").write_text(text)
        with open(gateway.dir / "log", "a") as log:
            gateway.process = subprocess.Popen([FERRO, "gateway", "--config", gateway.dir / "gateway.toml"], stdout=log, stderr=log)
        self.is_well(gateway)
        return gateway

    def is_well(self, gateway=None):
        def is_ok():
            with suppress(OSError):
                health = (gateway or self.gateway).health()[1]
                return health["status"] == "ok" and not health["warnings"] and all(role(it) in ("leader", "follower") for it in self.members)
        wait(is_ok, "a healthy group", 30)

    def leader_first(self, among=None):
        among = among or self.members
        wait(lambda: [role(it) for it in among].count("leader") == 1, "a leader")
        return sorted(among, key=lambda it: role(it) != "leader")

    def settled(self):
        """The members, with a leader first that has lasted."""
        self.is_well()
        time.sleep(1)
        return self.leader_first()

    def between(self, one, others):
        return [wire for (a, b), wire in self.wires.items() if a is one and b in others or b is one and a in others]

    def cut(self, one, others, is_cut=True):
        for wire in self.between(one, others):
            wire.is_cut = is_cut

    def mend(self):
        for wire in self.wires.values():
            wire.is_cut = False

    def block(self, *txs, at=None):
        self.builder.block(*txs)
        height = self.builder.height()
        [member.reaches(height) for member in (self.members if at is None else at)]


def info(member):
    with suppress(OSError, RpcError):
        return member.getgroupinfo(timeout=2)["group"]
    return {}


def role(member):
    return info(member).get("role")


def one_that_leads(members):
    """Has one of these take the lead, if another member has won the election."""
    wait(lambda: "leader" in map(role, members) or members[0].claimlead(), "one of them to lead", 60)
    return next(it for it in members if role(it) == "leader")


def outcome(call):
    """The result, or the error."""
    try:
        return call()
    except RpcError as error:
        return error


def is_success(result):
    return isinstance(result, dict) and result["package_msg"] == "success"


def state(node, tx):
    """Its state, or the error's code."""
    status = outcome(lambda: node.getpackagestatus(tx.txid))
    return status.code if isinstance(status, RpcError) else status["state"]


def rungs_of(*coins):
    return [Tx(coins, 1_000 << n) for n in range(11)]


def fee_at(builder, txs):
    """What the one of these rivals pays that the builder holds."""
    return next((tx.fee for tx in txs if builder.holds(tx)), None)


def point(spent):
    return {"txid": spent.txid, "vout": spent.vout}


LADDERS_COIN = coin(1)


def ladder_that_all_have(group, deadline, spent=LADDERS_COIN):
    rungs = rungs_of(spent)
    need(is_success(group.gateway.submitladder([], hexes(rungs), deadline)), "the ladder was refused")
    wait(lambda: all(state(it, rungs[0]) == "pooled" for it in group.members) and group.builder.holds(rungs[0]), "the ladder to spread")
    return rungs


def overtaken(group, first, second, arrives):
    """The gateway's links to the members stall during `first`. `second` then succeeds on new connections."""
    gateway = group.gateway
    wires = group.between(gateway, group.members)
    # So that it has kept connections. A node gives a new one only 2 s for its first request.
    [reader.join() for reader in [spawn(gateway.getrawmempool) for _ in range(8)]]
    for wire in wires:
        wire.holds_upto, wire.close_delay = 1 << 30, 0.3
    reply = outcome(first)
    need(isinstance(reply, RpcError) and reply.code == -20 and not reply.data["committed"], f"the first call got {reply}")
    for wire in wires:
        wire.holds_upto = wire.opened
    time.sleep(1.5)
    group.is_well()
    second()
    for wire in wires if arrives else []:
        wire.holds_upto = 0
    time.sleep(1)
