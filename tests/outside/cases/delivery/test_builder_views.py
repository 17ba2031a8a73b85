"""What a builder says while its view is old or partial: after a cut, or while its pool refills.
A builder that has yet to get a block refuses what that block has freed.
"""
import time
from contextlib import suppress

from common import hexes
from ferro import RpcError, Tx, coin
from harness import Net, Route, later, need, promise, wait
from members import fee_at, rungs_of
from remainders import ready
from verdicts import case

SMALL_BLOCK = 200_000


def result_or_code(node, *call):
    try:
        return getattr(node, call[0])(*call[1:])
    except RpcError as error:
        return error.code


def lowest_estimate(node, seconds, blocks=1):
    """The least sat/vB that the node gives for that target in that time. An error is no estimate."""
    end, seen = time.monotonic() + seconds, []
    while time.monotonic() < end:
        with suppress(OSError, RpcError):
            seen.append(round(node.estimatesmartfee(blocks, "conservative")["feerate"] * 1e5))
        time.sleep(0.01)
    need(seen, "no estimate came")
    return min(seen)


@case
def cut_off_builder_gives_no_final_refusal_for_a_missed_block():
    """spec.md §5: at a node that hears no builder, "a refusal that a newer block could lift becomes -28"."""
    with Net(2, 1) as (far, builder, relay):
        way = Route(far)
        far.start(published=[]), builder.start(addnode=[way], published=[])
        relay.start(addnode=[way], published=[])
        [it.reaches(0) for it in (far, builder, relay)]
        way.is_cut = True
        far.block(parent := Tx([coin(0)], 1_000))
        wait(lambda: all(it.health()[1]["may_be_stale"] for it in (builder, relay)), "both to say that they are cut off", 30)
        child = Tx([parent.out(0)], 2_000)
        need(result_or_code(relay, "submitpackage", [child.hex], 0) == -28, "the control, a relay, gave a verdict")
        said = result_or_code(builder, "submitpackage", [child.hex], 0)
        promise(said == -28, f"it says may_be_stale, and a child of a confirmed parent gets {said == -28 or said['package_msg']}")


@case
def builder_that_restarts_at_once_builds_with_what_it_was_carried():
    """spec.md §3: a builder that has started "reads a block's worth of its peers' pools before it builds". The wallet is back in 1.5 s."""
    def is_in_block(waits_for_gossip):
        with Net(1, 2) as (builder, relay, wallet):
            relay.start(), builder.start(addnode=[relay]).is_declared_ready().mine()
            way = Route(builder)
            wallet.start(addnode=[way], published=[way]).reaches(1), relay.reaches(1)
            time.sleep(2)
            wallet.sendrawtransaction((tx := Tx([coin(0)], 2_000)).hex)
            wait(lambda: builder.holds(tx) and (not waits_for_gossip or relay.holds(tx)), "the payment")
            builder.kill()
            way.is_cut = True
            later(1.5, lambda: setattr(way, "is_cut", False))
            return tx.txid in builder.getblock(ready(builder.again()).mine()[0], 1)["tx"]
    need(is_in_block(True), "the control, in which gossip has had its time, left it out")
    promise(all(is_in_block(False) for _ in range(3)), "its first block is empty, and lacks a payment that it had held")


@case
def estimate_does_not_collapse_while_a_builder_refills():
    with Net(1, 1, block_vbytes=SMALL_BLOCK) as (builder, relay):
        builder.start().reaches(0)
        relay.start(addnode=[builder]).reaches(0)
        builder.mine(3)
        relay.reaches(3)
        relay.batch([("sendrawtransaction", Tx([coin(n)], 5_500).hex) for n in range(8_000)])
        wait(lambda: builder.getmempoolinfo()["size"] == 8_000 and lowest_estimate(relay, 0.1) >= 50, "the backlog", 60)
        need(lowest_estimate(relay, 4) >= 50, "control: the estimate is under the backlog's price with no restart")
        builder.kill()
        builder.again()
        lowest = lowest_estimate(relay, 10)
        promise(lowest >= 50, f"with four blocks of 50 sat/vB waiting, the relay gave {lowest} sat/vB for the next block")


def lowest_after_a_restart(builders, asked, blocks):
    """Nine blocks of 50 sat/vB wait, the first builder restarts, and the node at position `asked` gives estimates."""
    with Net(builders, 1, block_vbytes=SMALL_BLOCK) as nodes:
        first, relay = nodes[0], nodes[-1]
        first.start()
        for node in nodes[1:]:
            node.start(addnode=[first])
        first.reaches(0).mine(3)
        relay.reaches(3)
        for start in 0, 9_000:
            relay.batch([("sendrawtransaction", Tx([coin(start + n)], 5_500).hex) for n in range(9_000)])
        wait(lambda: all(it.getmempoolinfo()["size"] == 18_000 for it in nodes), "the backlog", 60)
        wait(lambda: lowest_estimate(nodes[asked], 0.1, blocks) >= 50, "its price")
        need(lowest_estimate(nodes[asked], 4, blocks) >= 50, "control: the estimate is under the backlog's price with no restart")
        first.kill()
        first.again()
        return lowest_estimate(nodes[asked], 12, blocks)


@case
def far_estimate_does_not_collapse_while_a_builder_refills():
    lowest = lowest_after_a_restart(builders=1, asked=1, blocks=6)
    promise(lowest >= 50, f"with nine blocks of 50 sat/vB waiting, the relay gave {lowest} sat/vB for six blocks")


@case
def restarted_builder_gives_no_estimate_from_its_empty_pool():
    for builders in 1, 2:
        lowest = lowest_after_a_restart(builders, asked=0, blocks=6)
        promise(lowest >= 50, f"with nine blocks of 50 sat/vB waiting, one of {builders} builders gave {lowest} sat/vB for six blocks")


def fee_after_a_rival_has_died(waits):
    """The third builder takes a second or two to validate the block that conflicts a rival of 100,000 sat."""
    with Net(3, 1) as (first, second, late, relay):
        first.start(), second.start(addnode=[first])
        late.start(addnode=[first], settings="[chain]\nsignature_extra_hashes = 40000\n")
        first.reaches(0).mine()
        relay.start(addnode=[first]).reaches(1), late.reaches(1)
        time.sleep(2)
        rival, rungs = Tx([coin(0), coin(1)], 100_000), rungs_of(coin(0))
        first.accept(rival)
        wait(lambda: late.holds(rival), "the rival to spread")
        first.block(Tx([coin(n) for n in range(1, 600)], 100_000))
        for node in relay, second, *[late] * waits:
            node.reaches(2)
        relay.submitladder([], hexes(rungs), 1_000)
        late.reaches(2)
        time.sleep(1)
        return fee_at(first, rungs)


@case
def builder_that_is_late_for_a_block_raises_no_ladder():
    need(fee_after_a_rival_has_died(True) == 1_000, "the control climbed")
    fee = fee_after_a_rival_has_died(False)
    promise(fee == 1_000, f"with no live rival it pays {fee} sat")
