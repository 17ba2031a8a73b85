"""Cases of what a ladder pays for: its goal, and no side member.
Cases of a ladder whose side member stays out of the pool, or out of the block that has its rung.
"""
import time
from contextlib import contextmanager

from clients import Pay, script, start_group
from common import hexes, pass_over
from confirming import commitment, is_confirmed, step
from ferro import P2WPKH, Tx, coin
from goals import FEES, OTHER_COINS, SMALL_BLOCK, anchor_ladders, crowd, leave_ladder
from groups import Group, fee_at
from harness import Net, happens, need, promise, wait
from storage import done, packages
from verdicts import case


@contextmanager
def linked(**network):
    with Net(1, 1, **network) as (builder, relay):
        builder.start().reaches(0)
        yield builder, relay.start(addnode=[builder]).reaches(0)


def shown_fee(builder, rungs):
    """The fee of the dearest rung that the builder has pooled or confirmed."""
    return max((it.fee for it in rungs if builder.holds(it) or is_confirmed(builder, it)), default=0)


@case
def anchor_ladder_stops_once_its_commitment_has_confirmed():
    with linked(block_vbytes=SMALL_BLOCK) as (builder, relay):
        closed, claimed = commitment(1, 300), commitment(2, 300)
        anchor_rungs = [Pay([closed.out(2), coin(101)], fee, [P2WPKH]) for fee in FEES]
        claim_rungs = [Pay([claimed.out(0)], fee, [P2WPKH]) for fee in FEES]
        leave_ladder(relay, [closed], anchor_rungs, 100)
        leave_ladder(relay, [claimed], claim_rungs, 100)
        wait(lambda: builder.holds(anchor_rungs[0]) and builder.holds(claim_rungs[0]), "the first rungs")
        # The partners pay for both commitments through their own anchors. Then fees rise.
        builder.block(closed, claimed, *[Pay([it.out(3), coin(200 + n)], 90_000, [P2WPKH]) for n, it in enumerate((closed, claimed))])
        relay.reaches(1)
        crowd(builder, relay, 200, 4)
        step(builder, relay), step(builder, relay)
        need(any(is_confirmed(builder, it) for it in claim_rungs), "control: a ladder that claims a balance did not climb and confirm")
        paid = shown_fee(builder, anchor_rungs)
        promise(paid <= FEES[1], f"after its commitment had confirmed, the ladder rose from {FEES[0]} to {paid} sat, to spend an anchor of 330")


@case
def anchor_ladder_stays_low_if_its_commitment_pays_enough():
    with linked(block_vbytes=SMALL_BLOCK) as (builder, relay):
        crowd(builder, relay, 50, 4)
        poor, rich = commitment(1, 300), commitment(2, 25_000)
        ladders = [[Pay([it.out(2), coin(101 + n)], fee, [P2WPKH]) for fee in FEES] for n, it in enumerate((poor, rich))]
        leave_ladder(relay, [poor], ladders[0], 100)
        leave_ladder(relay, [rich], ladders[1], 100)
        step(builder, relay)
        need(is_confirmed(builder, poor), "control: a ladder did not get a cheap commitment into the next block")
        need(is_confirmed(builder, rich), "the commitment that pays twice the price did not confirm")
        paid = shown_fee(builder, ladders[1])
        promise(paid <= FEES[1], f"the commitment pays 100 sat/vB and blocks cost 50, yet the ladder paid {paid} sat, and not {FEES[0]}")


@case
def ladders_goal_outlasts_a_group_a_backup_and_a_restart():
    with Group() as group:
        builder, (plain, submitted, armed) = group.builder, anchor_ladders()
        leave_ladder(group.gateway, [plain[0]], plain[1], 6)
        leave_ladder(group.gateway, [submitted[0]], submitted[1], 6, 0, True)
        group.gateway.armladder([armed[0].hex], hexes(armed[1]), 5, None, 0, True)
        wait(lambda: all(builder.holds(rungs[0]) for _, rungs in (plain, submitted, armed)), "the first rungs")
        leader, backup = group.settled()[0], builder.dir / "backup"
        done(packages(leader, "backup", backup))
        leader.kill()
        group.block(plain[0], submitted[0], armed[0], at=[])
        [builder.block() for _ in range(5)]

        def fees():
            return [shown_fee(builder, rungs) for _, rungs in (plain, submitted, armed)]
        wanted = [FEES[0], FEES[-1], FEES[-1]]
        happens(lambda: fees() == wanted, 20), time.sleep(3)
        promise(fees() == wanted, f"at the deadline a group's ladders pay {fees()}")
        [member.kill() for member in group.members]
        done(packages(builder, "restore", backup))
        builder.kill(), builder.again().reaches(7)
        happens(lambda: fees() == wanted, 20), time.sleep(1)
        promise(fees() == wanted, f"restored from a backup, they pay {fees()}")


def first_fee_beside(side_fee):
    """Returns what a relay's new ladder pays, where the next block costs 10 sat/vB."""
    with linked(block_vbytes=10_000) as (builder, relay):
        [builder.accept(Tx([coin(n)], 10_000, pad=890)) for n in range(10, 40)]
        wait(lambda: relay.getmempoolinfo()["goingprice"] > 0.00009, "the builder's price")
        parent = Tx([coin(0)], 0, outputs=2, anchor=True)
        rungs = [Tx([parent.anchor, coin(1)], fee) for fee in (1_000, 5_000, 20_000, 100_000, 1_000_000)]
        leave_ladder(relay, [parent, Tx([parent.out(0)], side_fee)], rungs, 100)
        wait(lambda: fee_at(builder, rungs), "a rung")
        time.sleep(2)
        return fee_at(builder, rungs)


@case
def a_cheap_side_member_does_not_send_a_ladder_to_its_top():
    need((got := first_fee_beside(1_200)) == 5_000, f"control: beside a member at 11 sat/vB it pays {got}")
    fee = first_fee_beside(220)
    promise(fee == 5_000, f"beside a member at 2 sat/vB, with no rival and no block, the ladder pays {fee} sat where 5000 makes the next block")


def climbs_beside(sequence):
    """Returns the fee at the builder after each of four blocks that leave the ladder out."""
    with linked() as (builder, relay):
        parent = Tx([coin(0)], 0, outputs=2, anchor=True)
        sweep = Tx([parent.out(0)], 3_000, sequence=sequence)
        rungs = [Tx([parent.anchor, coin(1)], 1_000 << n) for n in range(8)]
        need(relay.armladder(hexes([parent, sweep]), hexes(rungs), 100)["package_msg"] == "success", "the ladder was refused")
        wait(lambda: builder.holds(rungs[0]), "the first rung")
        time.sleep(1)
        return [pass_over(builder, relay, 1) or fee_at(builder, rungs) for _ in range(4)]


@case
def a_locked_side_member_does_not_stop_a_ladders_climb():
    need((got := climbs_beside(0xFFFFFFFD))[-1] >= 8_000, f"control: {got}")
    fees = climbs_beside(144)
    promise(fees[-1] >= 8_000, f"four blocks passed over a rung that the builder held, and it paid {fees}, not {got}")


def answer_to_a_rival(is_side_pinned):
    """Returns the ladder's fee at the builder, after a rival of 2,000 sat has taken its anchor."""
    with linked() as (builder, relay):
        parent = Tx([coin(0)], 0, outputs=2, anchor=True)
        side, rungs = Tx([parent.out(0)], 3_000), [Tx([parent.anchor, coin(1)], 1_000 << n) for n in range(6)]
        leave_ladder(relay, [parent, side], rungs, 100)
        wait(lambda: builder.holds(rungs[0]), "the first rung")
        if is_side_pinned:
            builder.accept(pin := Tx([parent.out(0)], 500_000, pad=5_000))
            wait(lambda: relay.holds(pin), "the pin to spread")
        builder.accept(Tx([parent.anchor, coin(2)], 2_000))
        happens(lambda: fee_at(builder, rungs), 12)
        need(builder.testmempoolaccept(hexes([rungs[2]]), 0)[0]["allowed"], "the builder would refuse the third rung")
        return fee_at(builder, rungs)


@case
def a_pinned_side_member_does_not_stop_a_ladders_climb():
    need((got := answer_to_a_rival(False)) == 4_000, f"control: {got}")
    promise(answer_to_a_rival(True), "12 s after a rival of 2000 sat the builder has no rung, although it would take the one of 4000")


def answer_to_a_hidden_rival(is_side_pinned):
    """The same, while a full relay keeps the rivals from the wallet's node."""
    with Net(1, 2) as nodes:
        builder, relay, wallet = nodes
        builder.start(), relay.start(addnode=[builder], settings="[pool]\nmax_vbytes = 20000\n"), wallet.start(addnode=[relay])
        [it.reaches(0) for it in nodes]
        for n in range(10, 49):
            builder.accept(last := Tx([coin(n)], 2_000_000 + 2_000 * n, pad=890))
        wait(lambda: relay.holds(last), "the relay to fill")
        parent = Tx([coin(0)], 500, outputs=2, anchor=True)
        rungs = [Tx([parent.anchor, coin(1)], 1_000 << n) for n in range(6)]
        leave_ladder(wallet, [parent, Tx([parent.out(0)], 3_000)], rungs, 100)
        wait(lambda: builder.holds(rungs[0]), "the first rung")
        for rival in [Tx([parent.out(0)], 500_000, pad=5_000)] * is_side_pinned + [Tx([parent.anchor, coin(2)], 2_000)]:
            builder.accept(rival)
        happens(lambda: fee_at(builder, rungs), 12)
        return fee_at(builder, rungs)


@case
def a_pinned_side_member_hides_no_rival_that_only_the_builder_has():
    need((got := answer_to_a_hidden_rival(False)) == 4_000, f"control: {got}")
    promise((fee := answer_to_a_hidden_rival(True)) == got, f"the builder has {fee}, and would take the rung of {got}")


def answer_to_the_partners_commitment(ours, theirs, is_builder_full=True):
    """Returns whether the builder takes our commitment, and the rung's fee. The wallet's full relay never has theirs."""
    with Net(1, 1) as (builder, relay):
        builder.start(settings="[pool]\nmax_vbytes = 600000\n").reaches(0)
        relay.start(addnode=[builder], settings="[pool]\nmax_vbytes = 200000\n").reaches(0)

        def fill(feerate, large, small):
            pads = [9_000] * large + [0] * small
            builder.batch([("sendrawtransaction", Tx([coin(next(OTHER_COINS))], feerate * (pad + 110), pad=pad).hex, 0) for pad in pads])
        fill(2_000, 21, 110)
        wait(lambda: relay.getmempoolinfo()["bytes"] > 199_880, "the relay to fill")
        if is_builder_full:
            fill(50, 70, 200)
            wait(lambda: relay.getmempoolinfo()["goingprice"] * 1e5 > 45, "the builder's price")
        builder.accept(commitment(1, theirs))
        closed = commitment(1, ours)
        rungs = [Pay([closed.out(2), coin(101)], fee, [P2WPKH]) for fee in FEES]
        leave_ladder(relay, [closed], rungs, 100)
        is_held = happens(lambda: builder.holds(closed), 12)
        time.sleep(3)
        return is_held, shown_fee(builder, rungs)


@case
def a_commitment_that_pays_its_way_outbids_a_rival_at_a_full_builder():
    need((got := answer_to_the_partners_commitment(25_000, 28_000, False)) == (True, 40_000), f"control: {got}")
    seen = answer_to_the_partners_commitment(25_000, 28_000)
    promise(seen == got, f"the rung of 40000 sat would do, and after 12 s the builder has {seen}")


@case
def a_commitment_that_outbids_its_rival_alone_needs_no_rung_at_a_full_builder():
    seen = answer_to_the_partners_commitment(40_000, 20_000)
    promise(seen == (True, 0), f"the commitment needs no help, and the builder has {seen}")


def fees_for_one_pin(builder, front, nodes, is_batch, number):
    """Eight claims are left with `front` while one pin of 70,000 sat has all their coins. Returns their fees."""
    closed = Pay([coin(number)], 1_000, [script(n) for n in range(8)])
    builder.block(closed)
    builder.accept(pin := Pay([closed.out(n) for n in range(8)], 70_000, [script(9)]))
    wait(lambda: all(it.holds(pin) for it in nodes), "the pin to spread")
    ladders = [[Pay([closed.out(n)], fee, [P2WPKH]) for fee in (8_000, 20_000, 80_000, 160_000)] for n in range(8)]
    calls = [("submitladder", [], hexes(rungs), 100) for rungs in ladders]
    [front.batch(part) for part in ([calls] if is_batch else [[call] for call in calls])]
    wait(lambda: all(fee_at(builder, rungs) for rungs in ladders), "every claim")
    time.sleep(0.5)
    fees = [fee_at(builder, rungs) for rungs in ladders]
    builder.mine()
    return fees


@case
def a_batch_of_ladders_pays_once_for_one_rival():
    def check(*network):
        need((got := fees_for_one_pin(*network, False, 1)) == [80_000] + [8_000] * 7, f"control: singly they pay {got}")
        for number in range(2, 8):
            promise((fees := fees_for_one_pin(*network, True, number)) == got, f"in one batch they pay {fees}")
    with linked() as (builder, relay):
        check(builder, relay, [relay])
    with Net(1, 3) as (builder, *members):
        check(builder.start().reaches(0), start_group(builder, members), members)


def fee_beside_a_rival_of_the_side(is_saved):
    """Returns the ladder's fee and whether the builder has the side member, 5 s after a rival of that came."""
    with linked() as (builder, relay):
        closed = commitment(1, 300)
        side, rival = Pay([closed.out(0)], 9_000, [P2WPKH]), Pay([closed.out(0)], 12_000, [script(8)])
        rungs = [Pay([closed.out(2), coin(101)], fee, [P2WPKH]) for fee in FEES]
        leave_ladder(relay, [closed, side], rungs, 100)
        wait(lambda: builder.holds(side), "the side member")
        relay.pause()
        builder.accept(rival)
        if not is_saved:
            builder.abandonpackage(rival.txid)
        relay.resume()
        time.sleep(5)
        return shown_fee(builder, rungs), builder.holds(side)


@case
def a_saved_rival_of_a_side_member_does_not_take_a_ladder_to_its_top():
    need((got := fee_beside_a_rival_of_the_side(False)) == (10_000, True), f"control: {got}")
    fee, has_side = fee_beside_a_rival_of_the_side(True)
    promise(fee <= got[0], f"for one rival of 12000 sat the ladder pays {fee}, and the side member is {'in' if has_side else 'still out'}")


def fee_after_a_loss(is_restored_first):
    """A node loses its disk once the commitment has confirmed. It gets its backup, and the ladder from the wallet."""
    with linked() as (builder, relay):
        (closed, rungs), backup = anchor_ladders()[0], builder.dir / "backup"
        leave_ladder(relay, [closed], rungs, 100)
        done(packages(relay, "backup", backup))
        relay.wipe(), builder.block(closed), relay.again().reaches(1)
        steps = [lambda: leave_ladder(relay, [closed], rungs, 100), lambda: done(packages(relay, "restore", backup))]
        [it() for it in (steps[::-1] if is_restored_first else steps)]
        time.sleep(1)
        pass_over(builder, relay, 3)
        return shown_fee(builder, rungs)


@case
def a_restore_gives_a_resent_ladder_its_goal_back():
    need((got := fee_after_a_loss(True)) == FEES[0], f"control: {got}")
    promise((fee := fee_after_a_loss(False)) == got, f"three blocks after its commitment had confirmed, the ladder pays {fee} sat")


def fee_after_a_rival(is_of_side_member, full=None):
    """One rival of 15,000 sat, which the builder's own wallet keeps sending. A `full` node keeps the side member or the rival out."""
    with Net(1, 2) as nodes:
        builder, relay, wallet = nodes
        small = {name: "[pool]\nmax_vbytes = 20000\n" * (name == full) for name in ("relay", "wallet")}
        builder.start(), relay.start(addnode=[builder], settings=small["relay"]), wallet.start(addnode=[relay], settings=small["wallet"])
        [it.reaches(0) for it in nodes]
        for n in range(10, 49):
            builder.accept(last := Tx([coin(n)], (2_000_000 if full == "relay" else 8_000) + 50 * n, pad=890))
        wait(lambda: wallet.holds(last), "the pools to fill")
        parent = Tx([coin(0)], 0, outputs=2, anchor=True)
        rungs = [Tx([parent.anchor, coin(1)], 10_000 << n) for n in range(8)]
        leave_ladder(wallet, [parent, Tx([parent.out(0)], 220)], rungs, 100)
        wait(lambda: builder.holds(rungs[0]), "the first rung")
        builder.accept(Tx([parent.out(0)] if is_of_side_member else [parent.anchor, coin(2)], 15_000))
        happens(lambda: (fee_at(builder, rungs) or 0) > 40_000, 5)
        wait(lambda: fee_at(builder, rungs), "a rung")
        return fee_at(builder, rungs)


@case
def one_rival_of_a_side_member_does_not_send_a_ladder_to_its_top():
    need((got := fee_after_a_rival(False)) == 20_000, f"control: for a rival of its rung it pays {got}")
    fees = [fee_after_a_rival(True, full) for full in (None, "wallet", "relay")]
    promise(max(fees) <= 40_000, f"for one rival of 15,000 sat it pays {fees}: with room, at a full node, and behind one")


def status_after_a_block_with(confirmed):
    """The ladder stands on its second rung. A block has its parent and that rung, but not its side member."""
    with linked() as (builder, relay):
        parent = Tx([coin(0)], 0, outputs=2, anchor=True)
        rungs = [Tx([parent.anchor, coin(1)], 1_000 << n) for n in range(4)]
        leave_ladder(relay, [parent, Tx([parent.out(0)], 220)], rungs, 100)
        wait(lambda: builder.holds(rungs[0]), "the first rung")
        time.sleep(1), builder.block()
        wait(lambda: builder.holds(rungs[1]), "the second rung")
        builder.block(parent, rungs[confirmed]), relay.reaches(2)

        def shown():
            status = relay.getpackagestatus(parent.txid)
            return status["state"], next(k for k, it in enumerate(rungs) if it.txid in status["txids"])
        happens(lambda: shown() == ("pooled", confirmed), 8)
        return shown()


@case
def ladder_with_an_open_side_member_shows_the_rung_that_has_confirmed():
    need((got := status_after_a_block_with(1)) == ("pooled", 1), f"control: after its own rung has confirmed it shows {got}")
    for rung in 0, 3:
        promise((got := status_after_a_block_with(rung)) == ("pooled", rung), f"rung {rung} has confirmed, and the status has {got}")
