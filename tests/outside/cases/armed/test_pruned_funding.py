"""A pruning relay restarts from a snapshot, which leaves out an old channel's funding once that is spent."""
from contextlib import contextmanager

from common import hexes
from ferro import Tx, coin
from groups import outcome, rungs_of, state
from harness import KEEPS_TWO_BLOCKS, Net, happens, need, promise, wait
from verdicts import case

FUNDING = Tx([coin(1)], 1_000)
CHANNEL = {"txid": FUNDING.txid, "vout": 0}
CLOSE = Tx([FUNDING.out(0)], 500)
RUNGS = rungs_of(FUNDING.out(0))
JUSTICE = Tx([Tx([FUNDING.out(0)], 700).out(0)], 1_000)
ENDED = -5


@contextmanager
def old_channel():
    with Net(builders=1, relays=1) as (builder, relay):
        builder.start().reaches(0).block(FUNDING)
        builder.mine(1_012)
        relay.start(addnode=[builder], settings=KEEPS_TWO_BLOCKS).reaches(1_013, 120)
        yield builder, relay


def close_and_reorganize(builder, relay, depth):
    """The close stays, far below. More than two blocks make the relay take a snapshot."""
    builder.block(CLOSE)
    hashes = builder.mine(20)
    wait(lambda: relay.height() == 1_034 and relay.getblockchaininfo().get("pruneheight", 0) > 1_031, "pruning", 60)
    builder.invalidateblock(hashes[-depth])
    builder.block(Tx([coin(2)], 1_000))
    builder.mine(depth)
    relay.reaches(1_035, 60)


def save_both(relay):
    relay.submitladder([], hexes(RUNGS), 1_070)
    relay.armpackage([JUSTICE.hex], CHANNEL)


def states_now_and_later(builder, relay):
    def states():
        return state(relay, RUNGS[0]), state(relay, JUSTICE)
    wait(lambda: -28 not in states(), "an answer", 60)
    first = states()
    builder.mine(200)
    relay.reaches(builder.height(), 120)
    happens(lambda: states() == (ENDED, ENDED), 15)
    return first, states()


def both_end(story):
    right = ("conflicted", "armed"), (ENDED, ENDED)
    for by_snapshot, check in (False, need), (True, promise):
        with old_channel() as (builder, relay):
            save_both(relay)
            story(builder, relay, by_snapshot)
            states = states_now_and_later(builder, relay)
            check(states == right, f"the ladder and the justice are {states[0]}, and 200 blocks later {states[1]}")


@case
def close_that_was_seen_outlasts_a_snapshot():
    both_end(lambda builder, relay, by_snapshot: close_and_reorganize(builder, relay, 5 if by_snapshot else 1))


@case
def close_that_a_snapshot_skips_ends_its_channels_records():
    def story(builder, relay, by_snapshot):
        wait(lambda: relay.getblockchaininfo().get("pruneheight", 0) > 1_010, "pruning", 60)
        relay.stop()
        builder.invalidateblock(builder.getblockhash(1_009 if by_snapshot else 1_013))
        builder.block(CLOSE)
        builder.mine(25)
        relay.again()
        relay.reaches(builder.height(), 60)
    both_end(story)


@case
def confirmed_package_outlasts_a_snapshot_that_forgets_its_parent():
    with old_channel() as (builder, relay):
        relay.accept(FUNDING, CLOSE)
        close_and_reorganize(builder, relay, 5)
        wait(lambda: state(relay, CLOSE) != -28, "an answer", 60)
        promise(state(relay, CLOSE) == "confirmed", f"it is {state(relay, CLOSE)}")


@case
def spend_in_a_kept_block_is_found_after_a_snapshot():
    with old_channel() as (builder, relay):
        relay.wipe()
        relay.again()
        relay.reaches(1_013, 60)
        builder.block(CLOSE)
        relay.reaches(1_014, 60)
        found = outcome(lambda: relay.gettxspendingprevout([CHANNEL], {"mempool_only": False})[0].get("spendingtxid"))
        promise(found == CLOSE.txid, f"the search gives {found}")
