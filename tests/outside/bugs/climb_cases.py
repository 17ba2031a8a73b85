"""What makes a ladder climb, and what keeps it from climbing. Each case passes its control first."""
import time

from harness import Net, case, need, promise, run_cases, wait
from ferro import Tx, coin
from remainder_cases import hexes, rungs_on, saved


def linked(builder, relay):
    builder.start().reaches(0)
    builder.mine()
    relay.start(addnode=[builder]).reaches(1)


def bids_sat(node, ladders):
    """What the shown rungs pay together, pooled or not."""
    shown = {txid for rungs in ladders for txid in node.getpackagestatus(rungs[0].txid)["txids"]}
    return sum(rung.fee for rungs in ladders for rung in rungs if rung.txid in shown)


def bids_of_claims(count):
    """Each output of a commitment has a cheap claim, with a ladder on it. A cluster holds 31 such pairs."""
    with Net(relays=1) as (builder, relay):
        linked(builder, relay)
        commitment = Tx([coin(n) for n in range(4)], 20_000, outputs=count)
        relay.accept(commitment)
        claims = [Tx([commitment.out(n)], 300) for n in range(count)]
        ladders = [rungs_on(claim, 1_000) for claim in claims]
        for claim, rungs in zip(claims, ladders, strict=True):
            saved(relay.submitladder([claim.hex], hexes(rungs), 100))
        time.sleep(4)
        return bids_sat(relay, ladders)


@case
def ladders_with_parents_that_overfill_a_cluster_do_not_bid_against_each_other():
    need(bids_of_claims(31) == 31_000, "they climbed although all fit")
    bids = bids_of_claims(33)
    promise(bids <= 132_000, f"33 ladders bid {bids} sat, where 33,000 would do")


def bids_beside(has_bystander):
    """Forty closes take their fee coins from one unconfirmed payout. Its last output belongs to somebody else."""
    with Net(relays=1) as (builder, relay):
        linked(builder, relay)
        payout = Tx([coin(n) for n in range(4)], 20_000, outputs=41)
        pooled = [payout] + [Tx([payout.out(40)], 200)] * has_bystander
        builder.accept(*pooled)
        wait(lambda: relay.holds(pooled[-1]), "the relay to have the payout")
        closes = [Tx([coin(10 + n)], 0, anchor=True) for n in range(40)]
        ladders = [[Tx([close.anchor, payout.out(n)], 1_000 << k) for k in range(12)] for n, close in enumerate(closes)]
        for close, rungs in zip(closes, ladders, strict=True):
            saved(relay.submitladder([close.hex], hexes(rungs), 100))
        time.sleep(4)
        return bids_sat(relay, ladders)


@case
def a_small_payment_in_their_cluster_does_not_make_ladders_bid_against_each_other():
    need(bids_beside(False) == 40_000, "they climbed without the payment")
    bids = bids_beside(True)
    promise(bids <= 160_000, f"beside a payment of 200 sat, 40 ladders bid {bids} sat, where 40,000 would do")


if __name__ == "__main__":
    run_cases()
