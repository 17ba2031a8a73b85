"""A lone node stands in for a stopped group, from its backup. Its own backup is then merged into the group."""
import time

from harness import CASES, Net, Tx, case, coin, happens, need, promise, run_cases, wait
from storage_cases import again, arm, channel, done, gateway_for, is_healthy, packages, pair, point, rungs, start_group, state

CASES.clear()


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


if __name__ == "__main__":
    run_cases()
