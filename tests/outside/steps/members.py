"""A group with builders among its members."""
import json
import socket
import subprocess
import time
from contextlib import suppress

from ferro import RpcError, Tx
from harness import FERRO, Net, Node, Route, need, spawn, wait


class Group:
    """Builders, three members and a gateway. The members are the last three nodes, and all nodes reach each other by `routes`."""

    def __init__(self, builders=1, relays=3, settings=("", "", ""), is_far=False):
        self.net, self.settings = Net(builders, relays), settings
        self.builder, self.others, self.members = self.net.nodes[0], self.net.nodes[:-3], self.net.nodes[-3:]
        self.upstream = self.others[-1] if is_far else self.builder
        self.routes = {(a, b): Route(b) for a in self.net.nodes for b in self.net.nodes if a is not b}

    def __enter__(self):
        try:
            for node in self.net.nodes:
                def ways(nodes, node=node):
                    return [self.routes.get((node, it), it) for it in nodes]
                listed = json.dumps([f"{it.id}@127.0.0.1:{it.port}" for it in ways(self.members)])
                settings = f"[group]\nmembers = {listed}\n{self.settings[self.members.index(node)]}" if node in self.members else ""
                named = [self.upstream] if node in self.members else [] if node is self.builder else [self.builder]
                node.start(addnode=ways(named), published=ways(self.net.builders), settings=settings)
            self.builder.reaches(0)
            self.block()
            self.gateway = gateway = Node(self.net, "gateway")
            self.net.nodes.append(gateway)
            text = f'listen = "127.0.0.1:{gateway.rpc_port}"\nauth = "user:password"\ncopies = 2\n'
            text += "".join(f'[[nodes]]\nrpc = "http://127.0.0.1:{it.rpc_port}"\nauth = "user:password"\n' for it in self.members)
            (gateway.dir / "gateway.toml").write_text(text)
            with open(gateway.dir / "log", "a") as log:
                gateway.process = subprocess.Popen([FERRO, "gateway", "--config", gateway.dir / "gateway.toml"], stdout=log, stderr=log)
            self.leader_first()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.net.__exit__()

    def leader_first(self):
        """The members, once all is well."""
        def is_well():
            with suppress(OSError):
                return self.gateway.health()[1]["status"] == "ok" and sorted(map(role, self.members)) == ["follower", "follower", "leader"]
        wait(is_well, "a healthy group", 30)
        time.sleep(1)
        wait(is_well, "a healthy group", 30)
        return sorted(self.members, key=lambda it: role(it) != "leader")

    def depose(self, member):
        if role(member) == "leader":
            member.kill()
            wait(lambda: "leader" in map(role, self.members), "another leader")
            member.again()
        need(self.leader_first()[0] is not member, "the wrong member leads")

    def block(self, *txs, by=None, at=None):
        """A block of just `txs`."""
        builder = by or self.builder
        builder.block(*txs)
        height = builder.height()
        [node.reaches(height) for node in at or self.others + self.members]

    def cut(self, these, those, is_cut=True):
        for (a, b), route in self.routes.items():
            if a in these and b in those or b in these and a in those:
                route.is_cut = is_cut


def role(member):
    with suppress(OSError, RpcError):
        return member.getgroupinfo(timeout=2)["group"]["role"]
    return "down"


def rungs_of(*coins, first=1_000, count=14):
    return [Tx(coins, first << n) for n in range(count)]


def fee_at(node, rivals):
    return next((tx.fee for tx in rivals if node.holds(tx)), None)


def listen(node):
    """A list that grows by the node's events."""
    events, link = [], socket.create_connection(("127.0.0.1", node.rpc_port))
    link.sendall(b"GET /events HTTP/1.0\r\nHost: 127.0.0.1\r\nAuthorization: Basic dXNlcjpwYXNzd29yZA==\r\n\r\n")
    lines = link.makefile("rb")
    need(b" 200 " in lines.readline(), "there is no stream of events")

    def read():
        with suppress(OSError), link:
            for line in lines:
                if line.startswith(b"data:"):
                    events.append(json.loads(line[5:]))
    spawn(read)
    return events
