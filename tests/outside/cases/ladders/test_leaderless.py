import time

from common import hexes
from ferro import Tx, coin
from harness import happens, need, promise, wait
from members import Group, fee_at, role, rungs_of
from verdicts import case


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
