"""Groups across faults and reorganizations, with builders among their members."""
import json
import socket
import subprocess
import time
from contextlib import suppress

from harness import FERRO, Net, Node, Route, RpcError, Tx, case, coin, happens, need, promise, run_cases, spawn, wait


class Group:
    """Builders, three members and a gateway. The members are the last three nodes, and all nodes reach each other by `routes`."""

    def __init__(self, builders=1, relays=3, settings=("", "", ""), **network):
        self.net, self.settings = Net(builders, relays, **network), settings
        self.builder, self.others, self.members = self.net.nodes[0], self.net.nodes[:-3], self.net.nodes[-3:]
        self.routes = {(a, b): Route(b) for a in self.net.nodes for b in self.net.nodes if a is not b}

    def __enter__(self):
        try:
            for node in self.net.nodes:
                def ways(nodes, node=node):
                    return [self.routes.get((node, it), it) for it in nodes]
                listed = json.dumps([f"{it.id}@127.0.0.1:{it.port}" for it in ways(self.members)])
                settings = f"[group]\nmembers = {listed}\n{self.settings[self.members.index(node)]}" if node in self.members else ""
                node.start(addnode=[] if node is self.builder else ways([self.builder]), published=ways(self.net.builders), settings=settings)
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


def hexes(txs):
    return [tx.hex for tx in txs]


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


def fee_after_six_blocks(has_leader):
    with Group() as group:
        rungs = rungs_of(coin(0))
        need(group.gateway.submitladder([], hexes(rungs), 1_000)["package_msg"] == "success", "the ladder was refused")
        time.sleep(1)
        if not has_leader:
            group.cut(group.members, group.members)
            wait(lambda: "leader" not in map(role, group.members), "the leader to step down")
        for _ in range(6):
            group.block()
            time.sleep(0.4)
        group.cut(group.members, group.members, False)
        group.leader_first()
        happens(lambda: group.builder.holds(rungs[6]), 5)
        return fee_at(group.builder, rungs)


@case
def blocks_without_a_leader_count_against_a_ladder():
    need(fee_after_six_blocks(True) == 64_000, "six blocks did not cost six rungs with a leader")
    fee = fee_after_six_blocks(False)
    promise(fee == 64_000, f"six blocks passed it over, the group is whole again, and it pays {fee} sat, not 64000")


def justice_at_the_builder(has_leader):
    """The cheater's own sweep pays 5,000 sat."""
    with Group() as group:
        cheat = Tx([coin(0)], 1_000)
        rungs = rungs_of(cheat.out(0))
        need(group.gateway.armladder([], hexes(rungs), 100)["package_msg"] == "success", "the arming was refused")
        time.sleep(1)
        survivor, *others = group.members
        if not has_leader:
            [it.kill() for it in others]
            wait(lambda: role(survivor) != "leader", "the leader to step down")
        group.builder.accept(cheat, Tx([cheat.out(0)], 5_000))
        happens(lambda: fee_at(group.builder, rungs), 10)
        need(survivor.getpackagestatus(rungs[0].txid)["state"] != "armed", "it did not fire")
        return fee_at(group.builder, rungs)


@case
def ladder_that_fires_without_a_leader_starts_on_an_acceptable_rung():
    need(justice_at_the_builder(True) == 8_000, "the justice did not outbid the sweep with a leader")
    promise(justice_at_the_builder(False), "10 s after it fired, the builder has no rung, although it would take eleven of them")


def last_event_of_a_confirmed_package(has_rival):
    """A follower is cut off just before the block. Its one remaining peer may then bring it a rival."""
    with Group(relays=4) as group:
        peer, (leader, follower, late) = group.others[1], group.leader_first()
        peer.kill(), peer.start(addnode=[late], published=[]).reaches(1)
        package, events = Tx([coin(0)], 1_000), listen(group.gateway)

        def told():
            return [it["event"] for it in events if it["event"] not in ("delivered", "builder-refused")]
        group.gateway.accept(package)
        wait(lambda: peer.holds(package), "the package to spread")
        group.cut([late], group.net.nodes)
        group.block(package, at=[leader, follower])
        wait(lambda: "confirmed" in told(), "the confirmation")
        if has_rival:
            peer.accept(Tx([coin(0)], 5_000))
        time.sleep(3)
        group.cut([late], group.net.nodes, False)
        late.reaches(2), group.leader_first()
        need(all(it.getpackagestatus(package.txid)["state"] == "confirmed" for it in [*group.members, group.gateway]), "it did not confirm")
        happens(lambda: told()[-1] in ("confirmed", "missed"), 4)
        return told()


@case
def gateways_last_event_is_not_a_late_members_word():
    need(last_event_of_a_confirmed_package(False)[-1] == "confirmed", "the stream ended wrongly with no rival")
    told = last_event_of_a_confirmed_package(True)
    promise(told[-1] in ("confirmed", "missed"), f"it is confirmed at every member, and the gateway has told {told}")


if __name__ == "__main__":
    run_cases()
