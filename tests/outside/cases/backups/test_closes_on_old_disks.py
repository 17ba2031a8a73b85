"""A member whose witness is ahead of its disk fires no close, even one that needs no leader."""
import shutil
import time

from closes import is_confirmed
from common import hexes
from groups import role
from harness import Net, Node, happens, wait
from operators import OPERATOR, arm_state, gateway_for, start_members, timed_close, tried
from providers import Client, said, succeeds
from storage import point, state
from verdicts import reporting_case

REVOKED, LATEST = timed_close(1, 41, 6), timed_close(1, 42, 500)


def arm(wallet: Client, sequence: int, has_slot: bool) -> str:
    close = REVOKED if sequence == 41 else LATEST
    return said(arm_state, wallet, 1, sequence, close) if has_slot else said(wallet.armpackage, hexes(close), point(1))


def copy_disks_and_revoke(members: list[Node], has_slot: bool, absent: Node | None = None) -> None:
    """The copies have state 41. All members but the absent one then see it replaced by 42."""
    gateway = gateway_for(members)
    wallet = Client(gateway, OPERATOR)
    succeeds(arm(wallet, 41, has_slot))
    wait(lambda: all(state(it, REVOKED[1]) == "armed" for it in members), "state 41"), time.sleep(1)
    [it.pause() for it in members]
    [shutil.copytree(it.data, it.dir / "backup") for it in members]
    [it.resume() for it in members]
    if absent:
        time.sleep(1), absent.kill()
    if not has_slot:
        tried(lambda: wallet.abandonarmed(point(1)))
    wait(lambda: arm(wallet, 42, has_slot) == "success", "state 42")
    time.sleep(1), gateway.kill()


def hold_by_anothers_witness(builder: Node, members: list[Node]) -> None:
    """The second member misses state 42, the third is down, and the first is put back."""
    first, second, third = members
    builder.start().reaches(0).mine()
    start_members(members, builder)
    copy_disks_and_revoke(members, has_slot=False, absent=second)
    third.kill(), first.roll_back()
    first.again().reaches(1), second.again().reaches(1)
    time.sleep(2), builder.mine(8)
    wait(lambda: isinstance(risks := tried(second.listatrisk), dict) and risks["held"], "the second member to hold the close")


def gets_out(builder: Node) -> bool:
    return happens(lambda: builder.holds(REVOKED[0]) or is_confirmed(builder, REVOKED[0]), 5)


@reporting_case
def first_member_to_start_on_old_disks_fires_no_revoked_close(lacks_slot: bool) -> str | None:
    """All three directories are put back, and the files beside the keys stay. One member starts before the others."""
    with Net(relays=3) as (builder, *members):
        builder.start().reaches(0).mine()
        start_members(members, builder)
        copy_disks_and_revoke(members, not lacks_slot)
        [it.roll_back() for it in members]
        builder.mine(8)
        members[0].again().reaches(9)
        return "the builder has revoked state 41, although the member's witness is ahead of its disk" if gets_out(builder) else None


@reporting_case
def resumed_group_fires_no_revoked_close_while_its_witness_is_open(lacks_slot: bool) -> str | None:
    """The second member misses state 42, the third is lost, and the first is put back. Nobody calls `markcomplete`."""
    with Net(relays=3) as (builder, *members):
        first, second, third = members
        builder.start().reaches(0).mine()
        start_members(members, builder)
        copy_disks_and_revoke(members, not lacks_slot, absent=second)
        third.kill(), first.roll_back()
        first.again().reaches(1), second.again().reaches(1)
        wait(lambda: [tried(it.resumegroup) for it in (first, second)] and happens(lambda: "leader" in map(role, (first, second)), 3), "a leader")
        time.sleep(2), builder.mine(8)
        return f"the builder has revoked state 41, and /health is {first.health()[0]}" if gets_out(builder) else None


@reporting_case
def close_stays_held_when_the_member_whose_witness_holds_it_stops(is_stopped: bool) -> str | None:
    """The trigger is a plain stop of the first member."""
    with Net(relays=3) as (builder, *members):
        hold_by_anothers_witness(builder, members)
        if is_stopped:
            members[0].stop()
        return "the second member had listed state 41 as held, and has now sent it" if gets_out(builder) else None


@reporting_case
def close_stays_held_when_the_member_that_holds_it_restarts_alone(is_restarted: bool) -> str | None:
    """The first member has stopped. The trigger is a plain restart of the second."""
    with Net(relays=3) as (builder, *members):
        first, second, _ = members
        hold_by_anothers_witness(builder, members)
        first.stop()
        if is_restarted:
            second.stop(), second.again().reaches(9)
        return "the second member had listed state 41 as held, and has sent it after a restart" if gets_out(builder) else None
