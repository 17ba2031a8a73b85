"""Members that return to their group, and batches that meet a leader who lacks a block."""
import time

from common import hexes
from ferro import Tx, coin
from groups import Group, fee_at, info, ladder_that_all_have, state
from harness import happens, later, need, promise, wait
from verdicts import case


def ladder_and_bump_in_one_batch(is_leader_late):
    """The replies, the states of the ladder and of its bump, and what the builder is paid."""
    with Group() as group:
        (old, *others), gateway = group.settled(), group.gateway
        rungs, bump = [Tx([coin(2)], 1_000 << n, locktime=2) for n in range(8)], Tx([coin(2)], 5_000)
        for member in others:
            group.cut(member, [old, group.builder] if is_leader_late else [old])
        group.builder.block()
        wait(lambda: gateway.height() == 2, "the gateway to show the block")
        group.leader_first(others)
        time.sleep(0.5)
        later(0.3, group.mend)
        replies = gateway.batch([("submitladder", [], hexes(rungs), 50), ("submitpackage", [bump.hex])])
        time.sleep(1.5)
        said = [it["error"]["code"] if it.get("error") else it["result"]["package_msg"] for it in replies]
        return said, state(gateway, rungs[0]), state(gateway, bump), fee_at(group.builder, [bump, *rungs])


@case
def batch_keeps_its_order_at_a_leader_that_is_late_for_a_block():
    control = ladder_and_bump_in_one_batch(False)
    need(control == (["success"] * 2, -5, "pooled", 5_000), f"a leader that had the block gave {control}")
    said, ladder, bump, fee = ladder_and_bump_in_one_batch(True)
    promise(fee <= 5_000, f"a ladder and then its bump of 5,000 sat got {said}. They are {ladder} and {bump}, and the builder holds {fee} sat")


def fee_after_two_members_restart(has_missed_the_bump):
    with Group() as group:
        leader, knowing, away = group.settled()
        rungs, bump = ladder_that_all_have(group, deadline=6), Tx([coin(1)], 1_500)
        if has_missed_the_bump:
            away.stop()
        group.gateway.accept(bump)
        if not has_missed_the_bump:
            away.stop()
        knowing.stop(), leader.kill()
        [member.again().reaches(1) for member in (knowing, away)]

        def hears_of_the_bump():
            members = [(it["id"], it["linked"], it["applied"]) for it in info(away)["members"]]
            return (knowing.id, True, info(knowing)["applied"]) in members
        wait(hears_of_the_bump, "the two members to meet")
        [group.block(at=[knowing, away]) for _ in range(4)]
        happens(lambda: group.builder.holds(rungs[-1]), 3.5)
        return fee_at(group.builder, [bump, *rungs])


@case
def member_that_hears_a_longer_log_shows_no_rung_of_an_ended_ladder():
    need(fee_after_two_members_restart(False) == 1_500, "the ladder climbed although both members had seen its end")
    fee = fee_after_two_members_restart(True)
    promise(fee == 1_500, f"a bump of 1,500 sat had ended the ladder, and a linked member knew that. The builder holds {fee} sat")


def fee_after_an_outage(has_missed_the_bump):
    """A member loses all its links. That to the builder is back a tenth of a second before the others."""
    with Group() as group:
        *others, away = group.settled()
        rungs, bump = ladder_that_all_have(group, deadline=6), Tx([coin(1)], 1_500)
        if not has_missed_the_bump:
            group.gateway.accept(bump)
            wait(lambda: state(away, bump) == "pooled", "every copy")
        group.cut(away, [*others, group.builder, group.gateway])
        group.gateway.accept(bump)
        [group.block(at=others) for _ in range(4)]
        time.sleep(3.5)
        group.cut(away, [group.builder], False)
        time.sleep(0.1)
        group.mend()
        happens(lambda: group.builder.holds(rungs[-1]), 1.5)
        return fee_at(group.builder, [bump, *rungs])


@case
def member_that_was_cut_off_from_all_shows_no_rung_of_an_ended_ladder():
    need(fee_after_an_outage(False) == 1_500, "the ladder climbed although the member had seen its end")
    fee = fee_after_an_outage(True)
    promise(fee == 1_500, f"a bump of 1,500 sat had ended the ladder. After a member's outage, the builder holds {fee} sat")


def wait_for_a_survivors_top_rung(pauses):
    """The survivor stands still for 1.2 s at a time, and runs for 0.2 s in between."""
    with Group() as group:
        *others, survivor = group.settled()
        rungs = ladder_that_all_have(group, deadline=5)
        [member.kill() for member in others]
        time.sleep(1.5)
        survivor.pause()
        group.builder.block(), group.builder.block()
        began = time.monotonic()
        for _ in range(pauses):
            survivor.pause(), time.sleep(1.2), survivor.resume(), time.sleep(0.2)
            if group.builder.holds(rungs[-1]):
                break
        happens(lambda: group.builder.holds(rungs[-1]), 10)
        return time.monotonic() - began


@case
def sole_survivor_that_keeps_stalling_meets_its_deadline():
    need(wait_for_a_survivors_top_rung(1) < 5, "the top rung was late after a single pause")
    seconds = wait_for_a_survivors_top_rung(8)
    promise(seconds < 10, f"the top rung took {seconds:.0f} s to reach the builder")
