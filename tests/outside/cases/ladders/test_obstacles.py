import shutil
import time

from common import hexes
from ferro import Tx, coin
from groups import fee_at, point, rungs_of
from harness import Net, Route, happens, need, promise, wait
from storage import pair
from verdicts import case


def climbs(has_side_member):
    with Net(1, 2) as nodes:
        builder, relay, wallet = nodes
        builder.start(), relay.start(addnode=[builder], settings="[pool]\nmax_vbytes = 20000\n"), wallet.start(addnode=[relay])
        [it.reaches(0) for it in nodes]
        for n in range(1, 40):  # The full relay keeps the rival from the wallet's node.
            builder.accept(last := Tx([coin(n)], 200_000 + 2_000 * n, pad=890))
        wait(lambda: relay.holds(last), "the relay to fill")
        time.sleep(1)
        parent = Tx([coin(100)], 250, outputs=2)
        side, rungs = Tx([parent.out(1)], 7_000), [Tx([parent.out(0)], fee) for fee in (5_000, 12_000, 30_000)]
        members = [parent, side] if has_side_member else [parent]
        wallet.submitladder([it.hex for it in members], [it.hex for it in rungs], 500)
        wait(lambda: builder.holds(rungs[0]), "the first rung")
        builder.accept(rival := Tx([parent.out(int(has_side_member)), coin(101)], 9_500))
        builder.abandonpackage(rival.txid)
        if happens(lambda: not builder.holds(rival), 15):
            return True
        verdicts = builder.testmempoolaccept([it.hex for it in [*members, rungs[1]]], 0)
        need(all(it.get("allowed") for it in verdicts), "the next rung would not do")
        return False


@case
def ladder_climbs_when_every_builder_refuses_its_side_member_for_fee():
    need(climbs(False), "the control, with a rival of the rung, did not climb")
    promise(climbs(True), "after 15 s the builder still refuses the first rung, and allows the second")


def dearest_fee_after_restarts(harm, rounds):
    with Net(builders=1, relays=1) as (builder, relay):
        way = Route(builder)
        hashes = builder.start().reaches(0).mine(200)
        relay.start(addnode=[way], published=[way]).reaches(200, 60)
        cheats = [Tx([coin(k)], 700) for k in range(30)]
        ladders = [rungs_of(cheat.out(0)) for cheat in cheats]
        for k, rungs in enumerate(ladders):
            relay.armladder([], hexes(rungs), 60, point(coin(k)))
        builder.block(*cheats)  # The last block, so nothing may raise a ladder.
        wait(lambda: all(builder.holds(rungs[0]) for rungs in ladders), "the first rungs")
        for turn in range(rounds):
            relay.stop()
            harm(relay.data / "chain", hashes[50 + turn])
            relay.again().reaches(201, 60)
            time.sleep(1.5)
            if (fee := max(fee_at(builder, rungs) or 0 for rungs in ladders)) > 1_000:
                break
        return fee


def damage_the_coins_and_a_block(chain, block):
    path = chain / f"{block}.block"
    data = bytearray(path.read_bytes())
    data[len(data) * 3 // 8] ^= 4
    path.write_bytes(data)
    (chain / "damaged").touch()


@case
def rebuild_past_a_damaged_block_raises_no_armed_ladder():
    need(dearest_fee_after_restarts(lambda *_: None, 1) == 1_000, "control: a plain restart raised a ladder")
    fee = dearest_fee_after_restarts(damage_the_coins_and_a_block, 10)
    promise(fee == 1_000, f"no block has come, the deadline is 60 away, and the builder holds a rung of {fee} sat")


@case
def ladder_that_the_builder_holds_climbs_although_its_own_pool_bars_it():
    for restarts, check in (False, need), (True, promise):
        with Net(relays=1) as (builder, relay):
            pair(builder, relay)
            close = Tx([coin(1)], 200, version=3)
            parent = Tx([close.out(0)], 0, anchor=True)
            rungs = [Tx([parent.anchor, coin(2)], 1_000 << n) for n in range(10)]
            block = builder.block(close)
            need(relay.reaches(2).submitladder([parent.hex], [it.hex for it in rungs], 500)["package_msg"] == "success", "it was refused")
            wait(lambda: builder.holds(rungs[0]), "the first rung")  # noqa: B023
            builder.invalidateblock(block)
            builder.block(), builder.block()
            relay.reaches(3)
            time.sleep(1)
            if restarts:
                relay.stop()
                relay.again().reaches(3)
            time.sleep(4)
            held = []
            for _ in range(5):
                held.append(next((n for n, it in enumerate(rungs) if builder.holds(it)), None))
                template = builder.getblocktemplate({"rules": ["segwit"]})["transactions"]
                need(held[-1] is not None and rungs[held[-1]].txid in [it["txid"] for it in template], "no block could have held it")
                builder.block()
                time.sleep(1.5)
            status = relay.getpackagestatus(parent.txid)
            check(held[-1] >= held[0] + 3, f"blocks passed over the rungs {held}; it is {status['state']}, with {status['builders']}")


def climb_for_a_side_member(is_parent_confirmed, is_rival_first):
    """Returns the cheapest rung that the builder allows, the one that it ends with, and whether the rival is out."""
    with Net(1, 2) as nodes:
        builder, relay, wallet = nodes
        builder.start(), relay.start(addnode=[builder], settings="[pool]\nmax_vbytes = 20000\n"), wallet.start(addnode=[relay])
        [it.reaches(0) for it in nodes]
        parent = Tx([coin(100)], 2_000, outputs=4)
        side, rival = Tx([parent.out(1), coin(101)], 300, outputs=2), Tx([coin(101), coin(106)], 5_000)
        rungs = [Tx([parent.out(0), coin(105)], 3_000 + 1_500 * k) for k in range(24)]
        if is_parent_confirmed:
            builder.block(parent)
            [it.reaches(1) for it in nodes]
        for n in range(1, 40):  # The full relay keeps the rival from the wallet's node.
            builder.accept(last := Tx([coin(n)], 2_000_000 + 2_000 * n, pad=890))
        wait(lambda: relay.holds(last), "the relay to fill")
        time.sleep(1)

        def submit():
            wallet.submitladder([parent.hex, side.hex], [it.hex for it in rungs], 500)

        if not is_rival_first:
            submit()
            wait(lambda: builder.holds(rungs[0]), "the first rung")
        wallet.pause()
        builder.accept(rival), builder.abandonpackage(rival.txid)
        replies = builder.batch([("testmempoolaccept", [parent.hex, side.hex, it.hex], 0) for it in rungs])
        wallet.resume()
        if is_rival_first:
            submit()
        time.sleep(4)
        cheapest = next(k for k, reply in enumerate(replies) if all(it.get("allowed") for it in reply["result"]))
        return cheapest, max((k for k, it in enumerate(rungs) if builder.holds(it)), default=-1), not builder.holds(rival)


def pays_only_its_price(is_parent_confirmed):
    enough, rung, has_won = climb_for_a_side_member(is_parent_confirmed, False)
    need(rung <= enough, f"the control, whose rival comes second, is on rung {rung}")
    cheapest, rung, has_won = climb_for_a_side_member(is_parent_confirmed, True)
    promise(rung <= enough + 2, f"rung {cheapest} would do, and the builder holds rung {rung} of 23. The rival is out: {has_won}")


@case
def side_members_earlier_rival_costs_only_its_price():
    pays_only_its_price(False)


@case
def side_members_earlier_rival_costs_only_its_price_beside_a_confirmed_parent():
    pays_only_its_price(True)


def pays_top(blocks=0, builder_restarts=False):
    with Net(1, 2) as nodes:
        builder, relay, wallet = nodes
        builder.start(), relay.start(addnode=[builder]), wallet.start(addnode=[builder])
        builder.reaches(0).mine(2)
        [it.reaches(2) for it in nodes]
        parent = Tx([coin(1)], 250)
        rungs, bump = [Tx([parent.out(0)], fee) for fee in (1_000, 3_000, 50_000)], Tx([parent.out(0)], 9_000)
        wallet.submitladder([parent.hex], [it.hex for it in rungs], 500)
        wait(lambda: builder.holds(rungs[0]), "the first rung")
        time.sleep(3)  # for a heartbeat, from which blocks count
        wallet.stop(), shutil.copytree(wallet.data / "saved", wallet.dir / "old")
        wallet.again().reaches(2).accept(parent, bump)
        wait(lambda: relay.holds(bump) and builder.holds(bump), "the bump")
        [builder.block() for _ in range(blocks)]
        wallet.reaches(2 + blocks).stop()
        shutil.rmtree(wallet.data / "saved"), (wallet.dir / "old").rename(wallet.data / "saved")
        if builder_restarts:
            builder.kill(), builder.again()
        wallet.again().reaches(2 + blocks, 30)
        need("incomplete" in str(wallet.health()), "the loss went unnoticed")
        return happens(lambda: builder.holds(rungs[2]), 5)


@case
def blocks_take_no_ladder_over_its_lost_bump():
    need(not pays_top(), "the control, with no block, paid too")
    promise(not pays_top(blocks=2), "its rung of 50,000 sat has replaced the wallet's bump of 9,000")


@case
def builders_restart_takes_no_ladder_over_its_lost_bump():
    promise(not pays_top(builder_restarts=True), "its rung of 50,000 sat has replaced the wallet's bump of 9,000")


def rungs_held(is_hidden):
    with Net(1, 2) as nodes:
        builder, relay, wallet = nodes
        small = "[pool]\nmax_vbytes = 20000\n" if is_hidden else ""
        builder.start(), relay.start(addnode=[builder], settings=small), wallet.start(addnode=[relay])
        [it.reaches(0) for it in nodes]
        for n in range(1, 40):  # A full relay keeps the rival from the wallet's node.
            builder.accept(last := Tx([coin(n)], 2_000_000 + 2_000 * n, pad=890))
        wait(lambda: relay.holds(last), "the relay to fill")
        time.sleep(1)
        parent, rival = Tx([coin(100)], 500, outputs=6), Tx([coin(100), coin(106)], 12_000)
        ladders = [[Tx([parent.out(n), coin(110 + n)], 3_000 + 1_500 * k) for k in range(24)] for n in range(3)]
        owner = builder if is_hidden is None else wallet
        for rungs in ladders:
            owner.submitladder([parent.hex], [it.hex for it in rungs], 500)
        wait(lambda: all(builder.holds(rungs[0]) for rungs in ladders), "the first rungs")
        time.sleep(1)
        source = relay if is_hidden is None else builder
        source.accept(rival)
        time.sleep(6)
        need(not builder.holds(rival), "the rival was not outbid")
        return [max((k for k, it in enumerate(rungs) if builder.holds(it)), default=-1) for rungs in ladders]


@case
def one_ladder_pays_for_the_rival_of_a_shared_parent():
    control = rungs_held(None)
    need(sum(k > 0 for k in control) == 1, f"the control, with the ladders at the builder, is on rungs {control}")
    seen = [rungs_held(is_hidden) for is_hidden in (False, True)]
    promise(all(sum(it) <= sum(control) for it in seen), f"{control} would do. With the rival gossiped, and hidden: {seen}")
