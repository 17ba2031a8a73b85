"""A group whose members' witnesses show a loss holds what may be revoked, and nothing else."""
import time
from collections.abc import Iterator
from contextlib import contextmanager

from closes import arm_channel, is_confirmed, state_that_confirms
from common import hexes
from ferro import Tx, coin
from groups import fee_at, point, role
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
