"""A group's upgrade in turn. FERRO_LAST must be the program of d8508d99."""
import itertools
import threading
import time

from common import hexes
from ferro import Tx, coin
from groups import Group, fee_at, info, is_success, outcome, role, rungs_of, state
from harness import happens, need, promise, spawn, wait
from operators import arm_state, timed_close
from providers import Client
from releases import last_release
from verdicts import case


def upgrade(member, height):
    member.stop(), member.again().reaches(height)
    wait(lambda: role(member) in ("leader", "follower"), "the member to return", 30)
    time.sleep(2)


def upgrade_with_open_slots_and_ladders(is_leader_first):
    with last_release():
        group = Group().__enter__()
    try:
        gateway, builder, members = group.gateway, group.builder, group.settled()
        wallet = Client(gateway, "user:password")
        ladders, acknowledged, states, refused, is_over = [], [], [], [], threading.Event()

        def call():
            for n in itertools.takewhile(lambda _: not is_over.wait(0.05), range(100, 3_000)):
                tx, close = Tx([coin(n)], 2_000), timed_close(1, n, 8)
                reply = outcome(lambda tx=tx: gateway.submitpackage([tx.hex], None, None, "invoice"))
                acknowledged.append(tx) if is_success(reply) else refused.append(reply)
                reply = outcome(lambda n=n, close=close: arm_state(wallet, 1, n, close))
                states.append(close) if reply == "success" else refused.append(reply)

        def open_ladder_and_slot(n):
            ladders.append(rungs := rungs_of(coin(10 + n)))
            promise(is_success(gateway.submitladder([], hexes(rungs), 100)), "a ladder was refused")
            promise(arm_state(wallet, 20 + n, 1, close := timed_close(20 + n, 1, 2 + n)) == "success", "a close was refused")
            return close

        caller = spawn(call)
        for n, member in enumerate(members if is_leader_first else reversed(members)):
            close = open_ladder_and_slot(n)
            upgrade(member, 1 + n)
            group.block()
            promise(happens(lambda close=close: builder.holds(close[1]), 15), f"no close fired with {n + 1} members upgraded")
            promise(outcome(lambda n=n: arm_state(wallet, 20 + n, 2, timed_close(20 + n, 2, 50))) != "success", "a slot went on after its close")
            is_raised = ["every member has been upgraded" in it.log() for it in members]
            promise(is_raised == [n == 2] * 3, f"with {n + 1} members upgraded, the level has risen at {is_raised}")
        is_over.set(), caller.join()
        need(len(acknowledged) > 30, f"only {len(acknowledged)} calls were made")
        promise(not refused, f"{len(refused)} calls failed, such as {refused[:1]}")
        promise(all(gateway.getpackagestatus(tx.txid)["label"] == "invoice" for tx in acknowledged), "a label was lost")
        promise(happens(lambda: all(map(builder.holds, acknowledged)), 20), "the builder lacks an acknowledged payment")
        wait(lambda: [fee_at(builder, it) for it in ladders] == [8_000, 4_000, 2_000], "a climb for each block", 15)
        [group.block() for _ in range(4)]
        promise(happens(lambda: builder.holds(states[-1][1]), 15), "the slot's last state did not fire")
        promise(all(state(it, states[-2][0]) == -5 for it in members), "a member has kept an earlier state")
        promise(all("cannot be read" not in it.log() for it in members), "a member could not read another")
    finally:
        group.__exit__()


@case
def group_with_open_slots_and_ladders_upgrades_with_its_leader_last():
    upgrade_with_open_slots_and_ladders(is_leader_first=False)


@case
def group_with_open_slots_and_ladders_upgrades_with_its_leader_first():
    upgrade_with_open_slots_and_ladders(is_leader_first=True)


@case
def upgraded_group_names_a_member_of_the_last_release_and_goes_on():
    with Group() as group:
        leader, _, old = group.settled()
        old.replace_disk()
        with last_release():
            old.again()
        wait(lambda: (info(leader)["trouble"] or {}).get("reason") == "group-outdated", "the leader to name it")
        promise(is_success(group.gateway.submitpackage([Tx([coin(1)], 2_000).hex])), "the others do not go on")
        promise(role(old) == "recovering", f"the old member is {role(old)}")
        promise(state(group.gateway, Tx([coin(1)], 2_000)) == "pooled", "the gateway reads nothing")
        promise(happens(lambda: "earlier release" in str(group.gateway.health()), 5), "the gateway does not name the cause")
        old.stop(), old.again()
        group.is_well()
