"""A lone node stands in for a stopped group, from its backup. Its own backup is then merged into the group."""
import time

from ferro import Tx, coin
from forks import restart
from harness import Net, happens, need, promise, wait
from storage import again, arm, channel, done, gateway_for, is_healthy, packages, pair, point, rungs, start_group, state
from verdicts import case


def after_a_stand_in(count):
    with Net(relays=1 + count) as (builder, spare, *nodes):
        pair(builder, spare)
        start_group(builder, nodes) if count > 1 else nodes[0].start(addnode=[builder]).reaches(1)
        server = gateway_for(nodes) if count > 1 else nodes[0]
        ladder, bump, (cheat, justice) = rungs(coin(1), 11), Tx([coin(1)], 1_500), channel(2)
        again(lambda: server.submitladder([], [it.hex for it in ladder], 5))
        again(lambda: server.abandonarmed(point(2)))
        done(packages(server, "backup", there := builder.dir / "there"))
        [it.stop() for it in nodes]
        done(packages(spare, "restore", there))
        spare.accept(bump)
        arm(spare, justice, 2)
        need(state(spare, ladder[0]) == -5, "the ladder was not superseded")
        done(packages(spare, "backup", back := builder.dir / "back"))
        spare.stop()
        [it.again() for it in nodes]
        wait(lambda: all(map(is_healthy, [*nodes, server])), "the return")
        done(packages(server, "restore", back, "--merge"))
        time.sleep(1)
        builder.block(cheat)
        return state(server, justice), happens(lambda: builder.holds(justice), 5)


@case
def group_keeps_what_was_armed_at_its_stand_in():
    for count, check in (1, need), (3, promise):
        said, fires = after_a_stand_in(count)
        check(fires, f"the acknowledged justice is {said}, and does not fire")


@case
def group_and_its_stand_in_keep_the_order_of_their_calls():
    """The group takes calls after the stand-in's copy was made, both before and after it is away."""
    for ahead_s in 0, 60:
        with Net(relays=4) as (builder, spare, *members):
            pair(builder, spare)
            start_group(builder, members)
            gateway, (_, justice), (_, disarmed) = gateway_for(members), channel(1), channel(2)
            ladder, bump, resent, ended = rungs(coin(3), 11), Tx([coin(3)], 1_500), Tx([coin(4)], 2_000), Tx([coin(5)], 2_000)
            gateway.accept(resent)
            gateway.accept(ended)
            done(packages(gateway, "backup", there := builder.dir / "there"))
            if not ahead_s:
                gateway = restart(members, 0)
            again(lambda: gateway.abandonarmed(point(1)))  # noqa: B023
            gateway.submitladder([], [it.hex for it in ladder], 500)
            [it.stop() for it in members]
            done(packages(restart([spare], ahead_s), "restore", there))
            arm(spare, justice, 1)
            arm(spare, disarmed, 2)
            spare.accept(bump)
            spare.accept(resent)
            spare.abandonpackage(ended.txid)
            done(packages(spare, "backup", back := builder.dir / "back"))
            spare.stop()
            [it.again() for it in members]
            wait(lambda: all(map(is_healthy, [*members, gateway])), "the return")  # noqa: B023
            # Neither store has seen both the ladder and its bump, so the wallet must say that again.
            merge = packages(gateway, "restore", back, "--merge")
            disputes = merge.stderr.partition("disagree")[2]
            promise(merge.returncode and disputes.count("transaction") == 1 and bump.txid in disputes, f"{ahead_s} s ahead: {merge.stderr}")
            gateway.accept(bump)
            gateway.abandonpackage(resent.txid)
            gateway.abandonarmed(point(2))
            done(packages(gateway, "restore", back, "--merge"))
            kept, gone = ([state(gateway, it) for it in txs] for txs in ((justice, bump), (ladder[0], resent, ended, disarmed)))
            promise((kept, gone) == (["armed", "pooled"], [-5] * 4), f"{ahead_s} s ahead, the wanted are {kept}, and the ended {gone}")
