import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from catching_up import KEEPS_24
from common import hexes, linked
from ferro import RpcError, Tx, coin
from harness import Net, Route, happens, need, promise, wait
from remainders import rungs_on, saved, shown_sat
from verdicts import case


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


def sat_per_vbyte(amount):
    return round(amount * 100_000, 2)


def filler(number, rate):
    return Tx([coin(number)], rate * 10_000, pad=9_890)


def prices(node):
    return (sat_per_vbyte(node.getmempoolinfo()["blockprice"]), sat_per_vbyte(node.estimatesmartfee(1, "conservative")["feerate"]))


@case
def a_node_that_starts_from_a_snapshot_knows_what_blocks_cost():
    with Net(1, 3, block_vbytes=205_000) as (builder, pruner, control, late):
        builder.start()
        pruner.start(addnode=[builder], settings=KEEPS_24)
        builder.reaches(0), pruner.reaches(0)
        for height in range(60):
            builder.block(*[filler(20 * height + n, 50) for n in range(20)])
        pruner.reaches(60)
        wait(lambda: pruner.getblockchaininfo().get("pruneheight", 0) > 20, "pruning", 40)
        time.sleep(8)  # the builder signs the last snapshot
        control.start(addnode=[builder], settings=KEEPS_24).reaches(60)
        need(min(prices(control)) >= 49, f"a node that read the blocks says {prices(control)}")
        late.start(addnode=[pruner], settings=KEEPS_24).reaches(60, 60)
        need("snapshot" in late.log(), "it took no snapshot")
        time.sleep(5)
        with suppress(RpcError):  # -28 is no wrong answer
            promise(min(prices(late)) >= 49, f"after 60 full blocks at 50 sat/vB, blockprice and the estimate are {prices(late)}, "
                    f"and {prices(control)} at a node that read them; /health is {late.health()}")


@case
def reports_of_unheard_builders_set_no_price():
    with Net(3, 1, block_vbytes=205_000) as (*builders, relay):
        [builder.start() for builder in builders]
        relay.start(addnode=builders, settings="[pool]\nmax_vbytes = 250000\n")
        [node.reaches(0) for node in (*builders, relay)]
        for n in range(30):
            builders[0].accept(filler(n, 50))

        def going():
            return sat_per_vbyte(relay.getmempoolinfo()["goingprice"])

        def heard():
            return relay.getblockchaininfo()["builders_heard"]

        def verdict(number):
            try:
                return relay.submitpackage([Tx([coin(number)], 2_000).hex])["package_msg"]
            except RpcError as error:
                return str(error)

        wait(lambda: going() >= 49 and relay.getmempoolinfo()["size"] == 25 and heard() == 3, "the reports")
        [builder.kill() for builder in builders[1:]]
        wait(lambda: heard() == 1, "silence", 30)
        happens(lambda: going() == 1, 15)
        price, info, said = going(), relay.getmempoolinfo(), verdict(100)
        builders[0].block()  # the control: an empty block changes no report and no price, but has them counted again
        relay.reaches(1)
        need(going() == 1 and verdict(101) == "success", "the control was refused")
        promise(price == 1 and said == "success", f"with 1 of 3 builders heard, goingprice is {price} by {info['pricereports']} "
                f"reports, blockprice is {sat_per_vbyte(info['blockprice'])}, and a package of 18 sat/vB gets: {said}")
