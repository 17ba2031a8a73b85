"""Nodes of two releases side by side. FERRO_LAST is a program with version 2 of the wire format, such as f7429a71."""
import itertools
import threading
import time
from contextlib import contextmanager

from harness import CASES, Net, case, happens, need, promise, run_cases, wait
from ferro import Tx, coin
from connectors_cases import P2WPKH, Pay
from courier_cases import metric
from goal_cases import FEES, anchor_ladders, leave_ladder
from groups_cases import Group, hexes, info, is_success, outcome, role
from releases import last_release
from storage_cases import done, packages

CASES.clear()  # those of the imported files


@case
def old_and_new_nodes_refuse_each_other_without_a_ban():
    for is_builder_old in True, False:
        with Net(relays=1) as (builder, relay):
            with last_release():
                builder.start().reaches(0).mine()
                relay.start(addnode=[builder]).reaches(1)
            relay.accept(first := Tx([coin(0)], 2_000))
            new, old = (relay, builder) if is_builder_old else (builder, relay)
            new.stop(), new.again()
            promise(happens(lambda: "refuse this node" in relay.log(), 20), "the relay's log does not say that it is refused")
            promise(is_builder_old or "version 2 of the wire format" in builder.log(), "the builder's log does not name the version")
            for node in new, old:
                promise(metric(node, "ferro_peer_bans_total") == 0, f"{node.name} has banned a peer")
            old.stop(), old.again()
            relay.reaches(1).accept(second := Tx([coin(1)], 2_000))
            promise(happens(lambda: builder.holds(first) and builder.holds(second), 15), "they do not work together once both are new")


@case
def group_upgrades_a_member_at_a_time_and_loses_no_call():
    """The steps of the changelog: the builders first, and then the followers and the leader."""
    with last_release():
        group = Group().__enter__()
    try:
        acknowledged, refused, is_over = [], [], threading.Event()

        def pay():
            for tx in (Tx([coin(n)], 2_000) for n in itertools.takewhile(lambda _: not is_over.wait(0.05), range(5_000))):
                reply = outcome(lambda tx=tx: group.gateway.submitpackage([tx.hex]))
                acknowledged.append(tx) if is_success(reply) else refused.append(reply)
        (wallet := threading.Thread(target=pay, daemon=True)).start()
        group.builder.stop(), group.builder.again().reaches(1)
        time.sleep(16)  # until the members are stale
        for member in reversed(group.leader_first()):
            member.stop(), member.again().reaches(1)
            wait(lambda member=member: role(member) in ("leader", "follower"), "the member to return", 30)
            time.sleep(2)
        is_over.set(), wallet.join()
        need(len(acknowledged) > 100, f"only {len(acknowledged)} calls were made")
        promise(not refused, f"{len(refused)} calls failed, such as {refused[:1]}")
        promise(happens(lambda: all(map(group.builder.holds, acknowledged)), 20), "the builder lacks an acknowledged payment")
    finally:
        group.__exit__()


@contextmanager
def group_with_an_old_member():
    """Yields the group, and then checks that its old member has applied the whole log."""
    with last_release():
        group = Group().__enter__()
    try:
        old, *upgraded = reversed(group.settled())
        for node in group.builder, *upgraded:
            node.stop(), node.again().reaches(1)
        wait(lambda: "leader" in map(role, upgraded), "an upgraded leader", 60)
        leader = group.leader_first(upgraded)[0]
        yield group
        index = info(leader)["applied"]
        promise(happens(lambda: info(old)["applied"] >= index, 10), f"the old member has stopped at {info(old)['applied']} of {index}")
    finally:
        group.__exit__()


@case
def anchor_ladder_stops_no_member_that_awaits_its_upgrade():
    with group_with_an_old_member() as group:
        submitted, armed, _ = anchor_ladders()
        leave_ladder(group.gateway, [submitted[0]], submitted[1], 100)
        group.gateway.armladder([armed[0].hex], hexes(armed[1]), 100)
        wait(lambda: all(group.builder.holds(rungs[0]) for _, rungs in (submitted, armed)), "the first rungs")


def restore_beside_an_old_member(is_armed):
    close, change = anchor_ladders()[0][0], Pay([coin(200)], 500, [P2WPKH])
    rungs = [Pay([close.out(2), change.out(0)], fee, [P2WPKH]) for fee in FEES]
    with Net(builders=1, relays=0) as (source,), group_with_an_old_member() as group:
        source.start().reaches(0).mine(1)
        if is_armed:
            source.armladder([close.hex], hexes(rungs), 100)
        else:
            source.accept(change), leave_ladder(source, [close], rungs, 100)
        done(packages(source, "backup", source.dir / "backup"))
        done(packages(group.leader_first()[0], "restore", source.dir / "backup"))
        if is_armed:
            group.builder.accept(change)
        promise(happens(lambda: group.builder.holds(rungs[0]), 20), "the restored ladder was not sent")


@case
def restored_ladder_stops_no_member_that_awaits_its_upgrade():
    restore_beside_an_old_member(is_armed=False)


@case
def restored_armed_ladder_stops_no_member_that_awaits_its_upgrade():
    restore_beside_an_old_member(is_armed=True)


if __name__ == "__main__":
    run_cases()
