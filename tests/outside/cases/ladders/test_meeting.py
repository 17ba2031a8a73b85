import time

from common import hexes, linked
from ferro import Tx, coin
from harness import Net, need, promise, wait
from meeting_ladders import ok, rungs, shown_fee
from verdicts import case


@case
def ladders_with_different_fee_coins_do_not_bid_against_each_other():
    with Net(relays=1) as (builder, relay):
        linked(builder, relay)
        parent = Tx([coin(0)], 0, version=3, anchor=True)
        first, second = (rungs([parent.anchor, coin(n)], fee, version=3) for n, fee in ((1, 1_000), (2, 1_500)))
        ok(relay.submitladder([parent.hex], hexes(first), 100))
        time.sleep(2)
        need(shown_fee(relay, first) == 1_000, "a ladder climbed alone")
        ok(relay.submitladder([parent.hex], hexes(second), 100))
        time.sleep(8)
        paid = [tx.fee for tx in first + second if builder.holds(tx)]
        promise(paid and paid[0] <= 3_000, f"the builder holds a child of {paid} sat, in an empty pool")


def justices(count, version, is_cheat_pooled, seconds):
    """Arms one ladder for each output of a cheat. No two share a coin. Returns what they pay once the cheat has confirmed."""
    with Net(relays=1) as (builder, relay):
        linked(builder, relay)
        cheat = Tx([coin(n) for n in range(4)], 20_000, outputs=count, version=version)
        ladders = [rungs([cheat.out(n)], version=version) for n in range(count)]
        for ladder in ladders:
            ok(relay.armladder([], hexes(ladder), 100))
        if is_cheat_pooled:
            builder.accept(cheat)
            wait(lambda: relay.holds(cheat), "the cheat to reach the relay")
            time.sleep(seconds)
        builder.block(cheat)
        relay.reaches(2)
        time.sleep(3)
        pool = set(builder.getrawmempool())
        paid = [tx.fee for ladder in ladders for tx in ladder if tx.txid in pool]
        need(len(paid) == count, f"only {len(paid)} justices reached the builder")
        return sum(paid)


@case
def justices_of_one_version_3_cheat_do_not_bid_against_each_other():
    need(justices(2, 3, False, 0) <= 4_000, "they climbed without meeting")
    paid = justices(2, 3, True, 8)
    promise(paid <= 8_000, f"two justices pay {paid} sat, where 2,000 would do")


@case
def justices_that_overfill_a_cluster_do_not_bid_against_each_other():
    need(justices(60, 2, True, 5) <= 120_000, "they climbed although all fit")
    paid = justices(70, 2, True, 20)
    promise(paid <= 280_000, f"70 justices pay {paid} sat, where 70,000 would do")
