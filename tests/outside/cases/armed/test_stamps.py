"""The order of armings and submissions. Those with a fast clock need libfaketime."""
import os
import time
from pathlib import Path

from ferro import Tx, coin
from harness import Net, happens, need, promise, wait
from storage import arm, done, gateway_for, packages, pair, point, rungs, start_group, start_with, state
from verdicts import case

CHEAT = Tx([coin(1)], 1_000)
PACKAGE, LADDER = Tx([CHEAT.out(0)], 3_000), rungs(CHEAT.out(0))


def serve(builder, members):
    start_group(builder, members) if len(members) > 1 else members[0].start(addnode=[builder]).reaches(1)
    return gateway_for(members)


def ladder_after_the_calls(server):
    server.accept(PACKAGE)
    server.armladder([], [it.hex for it in LADDER], 50, point(1))
    wait(lambda: state(server, LADDER[0]) == "pooled", "the firing")
    time.sleep(0.6)
    arm(server, PACKAGE, 1)
    time.sleep(1)
    return state(server, LADDER[0])


@case
def a_group_keeps_the_ladder_as_a_lone_node_does():
    for count, check in (1, need), (3, promise):
        with Net(relays=count) as (builder, *members):
            builder.start().reaches(0).block(CHEAT)
            seen = ladder_after_the_calls(serve(builder, members))
            check(seen == "pooled", f"the ladder is {seen}")


@case
def a_restore_keeps_the_ladder():
    with Net(relays=2) as (builder, source, empty):
        builder.start().reaches(0).block(CHEAT)
        need(ladder_after_the_calls(serve(builder, [source])) == "pooled", "the source has ended it")
        done(packages(source, "backup", file := builder.dir / "backup.jsonl"))
        source.kill()
        said = done(packages(serve(builder, [empty]), "restore", file))
        promise(state(empty, LADDER[0]) != -5, f"after {said!r} the ladder is -5")


def restart(node, ahead_s):
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    need(library, "libfaketime is not installed")
    node.stop()
    start_with(node, {**os.environ, "LD_PRELOAD": str(library), "FAKETIME": f"{ahead_s:+}", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}).reaches(1)


def bump_ends_it(is_armed_by_the_fast_clock):
    for ahead_s, check in (0, need), (3_600, promise):
        with Net(relays=1) as (builder, relay):
            pair(builder, relay)
            ladder, bump = [Tx([coin(1)], 1_000 << n, locktime=4) for n in range(10)], Tx([coin(1)], 3_000)
            restart(relay, ahead_s)
            if not is_armed_by_the_fast_clock:
                relay.abandonarmed(point(1))
                restart(relay, 0)
            need(relay.armladder([], [it.hex for it in ladder], 3, point(1))["package_msg"] == "success", "it was not armed")
            if is_armed_by_the_fast_clock:
                restart(relay, 0)
            relay.accept(bump)
            time.sleep(0.5)
            after_bump = state(relay, ladder[0])
            [builder.block() for _ in range(5)]
            check(not happens(lambda: builder.holds(ladder[-1]), 2),  # noqa: B023
                  f"after its bump of 3,000 sat the ladder is {after_bump}, and the builder gets its rung of 512,000 sat")


@case
def bump_ends_a_ladder_that_a_fast_clock_has_armed():
    bump_ends_it(True)


@case
def bump_ends_a_ladder_whose_channel_a_fast_clock_once_cleared():
    bump_ends_it(False)
