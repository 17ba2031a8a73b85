"""Groups across faults and reorganizations, with builders among their members."""
import json
import socket
import subprocess
import time
from contextlib import suppress

from harness import FERRO, Net, Node, Route, RpcError, Tx, case, coin, happens, need, promise, run_cases, spawn, wait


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


def is_beaten_parent_offered(has_reorganization):
    with Net(relays=1) as (builder, relay):
        builder.start().reaches(0).mine(1)
        relay.start(addnode=[builder]).reaches(1)

        def package(fee):
            parent = Tx([coin(0)], fee, anchor=True)
            return parent, Tx([parent.anchor, coin(1)], fee)
        (parent, child), bump = package(1_000), package(5_000)
        relay.accept(parent, child)
        if has_reorganization:
            undone = builder.block(Tx([coin(1)], 200))
            wait(lambda: relay.getpackagestatus(child.txid)["state"] == "conflicted", "the conflict")
            builder.invalidateblock(undone)
        builder.block(), builder.block(), relay.reaches(3)
        wait(lambda: relay.holds(child), "the package to be pooled again")
        relay.accept(*bump)
        need(not relay.listpackages({"txid": child.txid})["packages"], "the bump did not supersede the package")
        relay.abandonpackage(bump[1].txid)
        relay.stop(), builder.stop(), builder.again(), relay.again()
        builder.reaches(3), relay.reaches(3)
        return happens(lambda: builder.holds(parent), 4)


@case
def bump_ends_the_remainder_of_an_undone_conflict():
    need(not is_beaten_parent_offered(False), "the beaten parent came back with no reorganization")
    promise(not is_beaten_parent_offered(True), "a parent that was beaten, and whose bump was abandoned, is sent to the builder again")


def child_after_a_restart(was_beaten):
    """The parent pays 1 sat/vB and its child 100. After the restart, pools ask for 5."""
    with Net() as (builder,):
        builder.start().reaches(0).mine(1)
        parent = Tx([coin(0)], 200)
        child = Tx([parent.out(0)], 11_000)
        if was_beaten:
            builder.accept(parent, child), builder.accept(bump := Tx([coin(0)], 20_000))
            builder.abandonpackage(bump.txid)
            builder.stop(), builder.again().reaches(1)
        builder.accept(parent), builder.accept(child)
        builder.stop(), builder.start(settings="[pool]\nmin_relay_sat_per_vbyte = 5\n").reaches(1)
        need(all(it["allowed"] for it in builder.testmempoolaccept(hexes([parent, child]))), "the pool would not take the two")
        happens(lambda: builder.holds(child), 5)
        return builder.getpackagestatus(child.txid)


@case
def child_that_is_saved_again_pays_for_a_parent_that_is_saved_again():
    need(child_after_a_restart(False)["state"] == "pooled", "the child stayed out with no earlier bump")
    status = child_after_a_restart(True)
    promise(status["state"] == "pooled", f"both were acknowledged after the bump ended, and the child is not offered: {status.get('refusal')}")


def records_left_after_burial(pause):
    """Blocks reach the members 0.3 s after the builder's heartbeats, as they do over several hops."""
    with Group(relays=4, settings=["[saved]\nkeep_blocks = 2\n"] * 3, is_far=True) as group:
        payments = [Tx([coin(n)], 1_000) for n in range(2_000)]
        need(all("result" in it for it in group.gateway.batch([("sendrawtransaction", tx.hex) for tx in payments])), "a payment was refused")
        group.block(*payments), group.block()
        for (a, b), route in group.routes.items():
            route.delay = 0.3 if (a, b) == (group.others[1], group.builder) else 0.04 if a in group.members and b in group.members else 0
        group.block()
        time.sleep(pause)
        group.block(), group.block()

        def left():
            return group.gateway.listpackages({"brief": True, "limit": 1})["total"]
        happens(lambda: not left(), 6, 0.2)
        return left()


@case
def group_ends_buried_records_although_another_block_comes():
    need(records_left_after_burial(4) == 0, "records were left although the blocks were far apart")
    left = records_left_after_burial(0)
    promise(left == 0, f"{left} of 2000 records outlast `saved.keep_blocks`")


def disarming_of_a_fired_record(fee):
    """Only one follower pools what pays under 10 sat/vB. Returns what was listed as armed, and the endings that were told."""
    with Group(settings=["", *["[pool]\nmin_relay_sat_per_vbyte = 10\n"] * 2]) as group:
        gateway, low, funding = group.gateway, group.members[0], {"txid": coin(0).txid, "vout": 0}
        group.depose(low)
        cheat, events = Tx([coin(0)], fee), listen(gateway)
        justice = Tx([cheat.out(0)], fee)
        gateway.armpackage([justice.hex], funding), group.builder.accept(cheat)
        wait(lambda: group.builder.holds(justice), "the justice")
        happens(lambda: not gateway.listarmed(funding)["armed"], 3)
        listed = len(gateway.listarmed(funding)["armed"])
        gateway.abandonarmed(funding)
        time.sleep(1)
        need(gateway.getpackagestatus(justice.txid)["state"] in ("pooled", "waiting"), "what had fired did not go on")
        return listed, [it["reason"] for it in events if it["event"] == "ended"]


@case
def record_that_a_follower_fired_is_no_longer_armed():
    need(disarming_of_a_fired_record(5_000) == (0, []), "it stayed armed although every member fired it")
    listed, endings = disarming_of_a_fired_record(200)
    promise(not listed and not endings, f"it has fired and is still offered, but {listed} is listed as armed and the stream tells {endings}")


def records_after_a_channel_is_buried(is_abandoned):
    with Net() as (builder,):
        builder.start(settings="[saved]\nkeep_blocks = 3\n").reaches(0).mine(1)
        for state in range(20):
            justice = Tx([Tx([coin(0)], 1_000 + state).out(0)], 1_000)
            builder.armpackage([justice.hex], {"txid": coin(0).txid, "vout": 0})
            if is_abandoned:
                builder.abandonpackage(justice.txid)
        builder.block(Tx([coin(0)], 500))
        time.sleep(0.5)
        builder.mine(10)

        def records():
            return sum(builder.getstatus()["node"]["records"].values())
        happens(lambda: not records(), 3)
        return records()


@case
def abandonments_of_armed_records_end_with_their_channel():
    need(records_after_a_channel_is_buried(False) == 0, "blocks did not end the armed records")
    left = records_after_a_channel_is_buried(True)
    promise(left == 0, f"{left} of 20 abandonments outlast the blocks that would have ended their records")


@case
def gateway_says_to_try_again_while_its_builder_is_down():
    with Group(builders=2, relays=2) as group:
        need(group.gateway.mine(1), "the gateway made no block")
        group.members[0].kill()
        wait(lambda: "leader" in map(role, group.members), "a leader")
        time.sleep(1)
        try:
            group.gateway.mine(1)
        except RpcError as error:
            promise(error.code == -28, f"with its builder down for a moment, the gateway answers {error}")


def fee_after_a_rival_has_died(is_follower_late):
    """A block conflicts a rival of 3,000,000 sat. One follower takes a second or two to validate that block."""
    with Group(settings=["[chain]\nsignature_extra_hashes = 40000\n", "", ""]) as group:
        slow, *quick = group.members
        group.depose(slow)
        rival, rungs = Tx([coin(0), coin(1)], 3_000_000), rungs_of(coin(0))
        group.builder.accept(rival), group.builder.abandonpackage(rival.txid)
        wait(lambda: slow.holds(rival), "the rival to spread")
        group.block(Tx([coin(n) for n in range(1, 600)], 100_000), at=[group.gateway, *(quick if is_follower_late else group.members)])
        need(not group.gateway.holds(rival) and slow.holds(rival) == is_follower_late, "the pools are not as planned")
        answer = group.gateway.submitladder([], hexes(rungs), 1_000)
        need(answer["package_msg"] == "success" and rungs[0].wtxid in answer["tx-results"], "the ladder did not start on its first rung")
        slow.reaches(2)
        time.sleep(1)
        return fee_at(group.builder, rungs)


@case
def follower_that_is_late_for_a_block_raises_no_ladder():
    need(fee_after_a_rival_has_died(False) == 1_000, "the ladder climbed although every member had the block")
    fee = fee_after_a_rival_has_died(True)
    promise(fee == 1_000, f"it was acknowledged at 1000 sat with no live rival, and pays {fee} before any block")


if __name__ == "__main__":
    run_cases()
