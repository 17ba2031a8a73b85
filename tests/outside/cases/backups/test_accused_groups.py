"""A group whose members' witnesses show a loss holds what may be revoked, and nothing else."""
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager

from closes import arm_channel, channel_state, is_confirmed, state_that_confirms
from common import hexes
from ferro import Tx, coin
from groups import Group, fee_at, point, role
from harness import Net, Node, happens, need, wait
from operators import command, gateway_for, is_healthy, start_members, succeed, tried
from providers import said, succeeds
from storage import mark_complete
from verdicts import reporting_case


@contextmanager
def builder_and_group() -> Iterator[tuple[Node, list[Node], Node]]:
    with Net(relays=3) as (builder, *members):
        builder.start().reaches(0).mine()
        start_members(members, builder)
        yield builder, members, gateway_for(members)


def empty_and_restore(members: list[Node], gateway: Node) -> None:
    """The manual's recovery, up to the wallets' calls."""
    succeed(gateway, "packages", "backup", file := gateway.dir / "backup.jsonl")
    [member.wipe() for member in members]
    [member.again().reaches(1) for member in members]
    wait(lambda: "leader" in map(role, members), "a leader")
    time.sleep(3)
    wait(lambda: command(gateway, "packages", "restore", file)[0] == 0, "the restore")


@reporting_case
def justice_climbs_in_a_restored_group_while_wallets_repeat_their_calls(is_trigger: bool) -> str | None:
    """The wallet has armed it again, and the cheat confirms before `markcomplete`. In the control it confirms afterwards."""
    with builder_and_group() as (builder, members, gateway):
        cheat = Tx([coin(50)], 1_000)
        rungs = [Tx([cheat.out(0)], 2_000 << n) for n in range(8)]

        def arm() -> None:
            succeeds(said(lambda: gateway.armladder([], hexes(rungs), 500, point(coin(50)))))
        arm(), empty_and_restore(members, gateway), arm()
        if not is_trigger:
            mark_complete(*members)
        builder.block(cheat)
        wait(lambda: fee_at(builder, rungs), "the justice to fire")
        builder.accept(rival := Tx([cheat.out(0)], 9_000, outputs=2))
        if happens(lambda: fee_at(builder, rungs), 25):
            return None
        builder.mine()
        need(is_confirmed(builder, rival), "the rival did not confirm")
        return "after 25 s a rival of 9,000 sat confirmed against a justice that reaches 256,000"


@reporting_case
def restart_of_a_member_holds_no_close_that_was_armed_since_the_loss(is_trigger: bool) -> str | None:
    """The trigger is a plain restart of one member, between the wallet's arming and `markcomplete`."""
    with builder_and_group() as (builder, members, gateway):
        succeeds(arm_channel(gateway, 1))
        empty_and_restore(members, gateway)
        succeeds(arm_channel(gateway, 1))
        if is_trigger:
            members[1].stop(), members[1].again().reaches(1), time.sleep(5)
        mark_complete(*members)
        if state_that_confirms(builder):
            return None
        return f"the close that was armed again did not fire, and `listatrisk` counts {gateway.listatrisk()['held']} held"


def resumed_group(is_disk_old: bool, replaces_third: bool) -> str | None:
    """The second member misses state 2, and the third is lost. The first keeps the files beside its key."""
    with builder_and_group() as (builder, members, gateway):
        first, second, third = members
        succeeds(arm_channel(gateway, 1))
        first.back_up(), first.again()
        wait(lambda: all(map(is_healthy, [*members, gateway])), "the restart", 40)
        time.sleep(1), second.kill()
        wait(lambda: arm_channel(gateway, 2) == "success", "state 2")
        time.sleep(1), third.replace_disk()
        first.roll_back() if is_disk_old else first.kill()
        first.again(), second.again(), time.sleep(5)
        [tried(member.resumegroup) for member in (first, second)]
        wait(lambda: "leader" in map(role, (first, second)), "a leader")
        time.sleep(2)
        third.again() if replaces_third else first.markcomplete()
        time.sleep(5)
        if (confirmed := state_that_confirms(builder)) == 1:
            return f"state 1 confirmed, although state 2 was acknowledged, and /health is {gateway.health()[0]}"
        need(is_disk_old or confirmed == 2, "the latest state did not fire")
    return None


@reporting_case
def group_that_is_resumed_on_an_old_disk_publishes_no_revoked_state(is_disk_old: bool) -> str | None:
    """The operator gives the third member up by `markcomplete`, and releases nothing."""
    return resumed_group(is_disk_old, replaces_third=False)


@reporting_case
def empty_third_member_frees_no_revoked_state_of_a_resumed_group(is_disk_old: bool) -> str | None:
    """Nobody calls `markcomplete`. The third member comes back empty, with only its key."""
    return resumed_group(is_disk_old, replaces_third=True)


@reporting_case
def member_that_was_down_fires_no_revoked_state_from_old_disks(was_down: bool) -> str | None:
    """All three directories are put back. The trigger is that one member has missed state 2. It must then win the election, and a race."""
    for _ in range(8 if was_down else 2):
        with Group(delay=0.01) as group:
            succeeds(arm_channel(group.gateway, 1))
            absent = group.settled()[1]
            [member.pause() for member in group.members]
            [shutil.copytree(member.data, member.dir / "backup") for member in group.members]
            [member.resume() for member in group.members]
            if was_down:
                absent.kill()
            wait(lambda: arm_channel(group.gateway, 2, lock_height=100) == "success", "state 2")
            time.sleep(1)
            [member.roll_back() for member in group.members]
            group.builder.mine(8)
            [member.again() for member in group.members]
            if happens(lambda: group.builder.holds(channel_state(1)[0]), 4):
                return f"the builder has the revoked state, and the member that was down is the {role(absent)}"
    return None


@reporting_case
def replaced_member_accuses_no_group_that_has_recovered(is_copy_older: bool) -> str | None:
    """The key's files were copied before the group's recovery, or in the control after it."""
    with builder_and_group() as (builder, members, gateway):
        succeeds(arm_channel(gateway, 1)), time.sleep(1)
        before = {it: it.read_bytes() for it in members[0].dir.glob("node.key*")}
        empty_and_restore(members, gateway), mark_complete(*members)
        succeeds(arm_channel(gateway, 2)), time.sleep(1)
        kept = before if is_copy_older else {it: it.read_bytes() for it in before}
        members[0].replace_disk()
        [path.write_bytes(data) for path, data in kept.items()]
        members[0].again().reaches(1), time.sleep(5)
        if state_that_confirms(builder) == 2:
            return None
        return f"nothing was lost, but the close did not fire, and the members' /health is {[it.health()[0] for it in members]}"


@reporting_case
def gateway_is_not_well_while_one_follower_accuses_its_group(is_trigger: bool) -> str | None:
    """The group is emptied. The trigger is that one member keeps the files beside its key, and joins when another leads."""
    with builder_and_group() as (builder, members, gateway):
        succeeds(arm_channel(gateway, 1))
        kept = {it: it.read_bytes() for it in members[0].dir.glob("node.key*")}
        [member.replace_disk() for member in members]
        [member.again().reaches(1) for member in members]
        wait(lambda: all(map(is_healthy, [*members, gateway])), "the new group", 40)
        members[0].stop()
        wait(lambda: "leader" in map(role, members[1:]), "another leader")
        if is_trigger:
            [path.write_bytes(data) for path, data in kept.items()]
        members[0].again().reaches(1)
        wait(lambda: role(members[0]) == "follower" and all(is_healthy(it) != is_trigger for it in members), "the members' verdict")
        time.sleep(2)
        if happens(lambda: gateway.health()[0] == (503 if is_trigger else 200), 10):
            return None
        return f"the members' /health is {[it.health()[0] for it in members]}, and the gateway's is {gateway.health()[0]}"
