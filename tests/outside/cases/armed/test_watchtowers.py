"""A watchtower's group: calls just after a firing, and a loss from before the group."""
import shutil
import time

from common import group_of
from ferro import Tx, coin
from harness import Net, happens, need, promise, wait
from storage import arm, channel, gateway_for, is_healthy, outcome, pair, point, rungs, start_group, state
from verdicts import case

CHANNELS = 12


def fired_and_cleared(builder, gateway, k):
    cheat = Tx([coin(k)], 1_000)
    ladder = rungs(cheat.out(0))
    need(gateway.armladder([], [it.hex for it in ladder], 10, point(k))["package_msg"] == "success", "it was not armed")
    builder.block(cheat)
    need(happens(lambda: state(gateway, ladder[0]) == "pooled", 10, 0.001), "it did not fire")
    gateway.abandonarmed(point(k))
    return ladder


@case
def abandonarmed_leaves_a_justice_that_has_just_fired():
    for count, check in (1, need), (3, promise):
        with Net(relays=count) as (builder, *members):
            builder.start().reaches(0).mine()
            start_group(builder, members) if count > 1 else members[0].start(addnode=[builder]).reaches(1)
            gateway = gateway_for(members)
            ladders = [fired_and_cleared(builder, gateway, k) for k in range(CHANNELS)]
            [builder.block() for _ in range(8)]
            wait(lambda: gateway.height() == builder.height(), "the blocks")  # noqa: B023
            time.sleep(2)
            seen = [(state(gateway, it[0]), builder.holds(it[-1])) for it in ladders]
            check(seen == [("pooled", True)] * CHANNELS, f"{seen.count((-5, False))} of {CHANNELS} were pooled, are now -5, and missed their deadline")


CLOSINGS = [Tx([coin(k)], 1_000) for k in range(12)]


def fired_and_bumped(gateway, k):
    ladder = [Tx([CLOSINGS[k].out(0), coin(100 + k)], 1_000 << n) for n in range(10)]
    need(gateway.armladder([], [it.hex for it in ladder], 6)["package_msg"] == "success", "it was not armed")
    need(happens(lambda: state(gateway, ladder[0]) == "pooled", 10, 0.001), "it did not fire")
    gateway.accept(Tx([CLOSINGS[k].out(0)], 3_000))
    return ladder


@case
def bump_ends_a_ladder_that_has_just_fired():
    for count, check in (1, need), (3, promise):
        with Net(relays=count) as (builder, *members):
            builder.start().reaches(0).block(*CLOSINGS)
            start_group(builder, members) if count > 1 else members[0].start(addnode=[builder]).reaches(1)
            gateway = gateway_for(members)
            ladders = [fired_and_bumped(gateway, k) for k in range(len(CLOSINGS))]
            [builder.block() for _ in range(4)]
            time.sleep(2)
            paid = sum(builder.holds(it[-1]) for it in ladders)
            check(not paid, f"{paid} of {len(ladders)} ladders replaced their bumps of 3,000 sat with rungs of 512,000")


@case
def forming_a_group_does_not_clear_a_loss():
    for forms_group, check in (False, need), (True, promise):
        with Net(relays=3) as (builder, *members):
            tower, (cheat, justice) = members[0], channel(1)
            pair(builder, tower)
            arm(tower, justice, 1)
            tower.watchoutpoints([point(1)])
            tower.stop()
            shutil.rmtree(tower.data / "saved")
            builder.block(cheat)
            for it in members if forms_group else [tower]:
                it.start(addnode=[builder], settings=group_of(members) if forms_group else "")
            tower.reaches(2)
            denies = happens(lambda: state(tower, justice) == -5, 4)  # noqa: B023
            spends = outcome(lambda: tower.listspends()["spends"])  # noqa: B023
            check(not denies, f"the lost justice is -5, listspends gives {spends} after the cheat, and healthy is {is_healthy(tower)}")
