"""What makes a ladder climb, and what keeps it from climbing. Each case passes its control first."""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Net, Route, case, need, promise, run_cases, wait
from ferro import Tx, coin
from remainder_cases import hexes, rungs_on, saved, shown_sat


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


CLOSE = Tx([coin(0)], 0, anchor=True)


def rungs_climbed(while_apart):
    """In three blocks that leave out the rung which their builder holds. Beforehand the two pools are briefly apart."""
    with Net(relays=1) as (builder, relay):
        builder.start().reaches(0).mine()
        route = Route(builder)
        relay.start(addnode=[route], published=[route]).reaches(1)
        route.is_cut = True
        while_apart(builder, relay)
        route.is_cut = False
        rungs = [Tx([CLOSE.anchor, coin(1)], 1_000 << n) for n in range(7)]
        saved(relay.armladder([CLOSE.hex], hexes(rungs), 100))

        def held():
            time.sleep(2)
            wait(lambda: any(map(builder.holds, rungs)), "the builder to hold a rung")
            return [builder.holds(rung) for rung in rungs].index(True)
        first = last = held()
        for _ in range(3):
            builder.block()
            last = held()
        return last - first


def climbs_as_its_control_does(control, trouble):
    with ThreadPoolExecutor() as both:
        usual, climbed = both.map(rungs_climbed, (control, trouble))
    need(usual == 3, f"the control climbed {usual} rungs")
    promise(climbed == 3, f"three blocks passed over the rung that their builder held, and it climbed {climbed} rungs")


@case
def a_ladder_climbs_although_only_its_own_node_has_a_rival_of_its_parent():
    def refused_once(builder, _):
        builder.accept(Tx([coin(0)], 1_200))

    def pinned_at_home(builder, relay):
        refused_once(builder, relay)
        relay.accept(Tx([coin(0)], 100_000, pad=90_000))
    climbs_as_its_control_does(refused_once, pinned_at_home)


@case
def a_ladder_climbs_although_it_waits_behind_one_that_no_builder_holds():
    def pinned_coin(builder, _):
        builder.accept(Tx([coin(2)], 100_000, pad=90_000))

    def pinned_fellow(builder, relay):
        pinned_coin(builder, relay)
        saved(relay.submitladder([CLOSE.hex], hexes(Tx([CLOSE.anchor, coin(2)], 10_000 * n) for n in range(1, 9)), 100))
    climbs_as_its_control_does(pinned_coin, pinned_fellow)


def first_sweep_sat(blocks):
    """Arms a claim, and a ladder that sweeps it after a delay of eight blocks."""
    with Net() as (node,):
        node.start().reaches(0).mine(20)
        commitment = Tx([coin(0)], 1_000)
        claim = Tx([commitment.out(0)], 1_000)
        rungs = [Tx([claim.out(0)], 1_000 << n, sequence=8) for n in range(12)]
        saved(node.armladder([claim.hex], hexes(rungs), blocks))
        node.block(commitment)
        wait(lambda: node.holds(claim), "the ladder to fire")
        for _ in range(8):
            node.mine()
            time.sleep(0.2)
        wait(lambda: shown_sat(node, rungs), "the delay to end")
        return shown_sat(node, rungs)


@case
def an_armed_deadline_does_not_fall_within_the_delay_of_its_own_parent():
    need(first_sweep_sat(100) == 1_000, "it climbed with a distant deadline")
    paid = first_sweep_sat(6)
    promise(paid == 1_000, f"the first rung that any block could hold pays {paid} sat, not 1000")


if __name__ == "__main__":
    run_cases()
