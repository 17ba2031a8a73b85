import time

from common import hexes, linked
from ferro import Tx, coin
from groups import fee_at, is_success, rungs_of
from harness import Net, Route, happens, need, promise, wait
from meeting_ladders import ok, shown_fee
from members import Group
from verdicts import case

CHEAT = Tx([coin(0)], 1_000)
JUSTICES = [Tx([CHEAT.out(0)], fee) for fee in [*range(1_000, 16_000, 500), 1_000_000]]


def fire_a_justice(builder, node):
    """Its deadline is six blocks after the cheat, which is only pooled."""
    need(is_success(node.armladder([], hexes(JUSTICES), 6)), "the justice was refused")
    builder.accept(CHEAT)
    wait(lambda: builder.holds(JUSTICES[0]), "the justice to fire")
    time.sleep(1)


def pass_over_the_cheat(builder):
    """It stays unconfirmed for seven blocks, and is in the eighth."""
    for txs in [[]] * 7 + [[CHEAT]]:
        builder.block(*txs), time.sleep(0.4)


def justice_after_a_cut(is_cut_off):
    with Net(1, 1) as (builder, relay):
        builder.start()
        relay.start(addnode=[builder]).reaches(0)
        fire_a_justice(builder, relay)
        relay.setnetworkactive(not is_cut_off)
        pass_over_the_cheat(builder)
        relay.setnetworkactive(True), relay.reaches(8), time.sleep(2)
        return fee_at(builder, JUSTICES)


def justice_with_a_lagging_member(is_lagging):
    """A follower hears the builder's heartbeats by its courier, and loses the nodes that bring it blocks."""
    with Group(relays=4, is_far=True) as group:
        leader, other, late = group.leader_first()
        fire_a_justice(group.builder, group.gateway)
        group.cut([late], [group.upstream, leader, other], is_lagging)
        pass_over_the_cheat(group.builder)
        time.sleep(2)
        need(not is_lagging or late.height() != 9, "it got the blocks")
        group.cut([late], group.net.nodes, False)
        late.reaches(9), time.sleep(2)
        return fee_at(group.builder, JUSTICES)


def justice_after_a_split(confirms_cheat):
    """The relay is with one builder of three. The other two make six blocks without the cheat."""
    with Net(3, 1) as (near, far, other, relay):
        ways = [Route(far), Route(other)]
        far.start(published=[far, other]), other.start(addnode=[far], published=[far, other])
        near.start(addnode=ways, published=[near, *ways]), relay.start(addnode=[near], published=[near, *ways])
        far.reaches(0).mine()
        [it.reaches(1) for it in (near, other, relay)]
        fire_a_justice(near, relay)

        def cut(is_cut):
            for way in ways:
                way.is_cut = is_cut
        cut(True)
        near.block(*[CHEAT] * confirms_cheat), relay.reaches(2)
        [far.block() for _ in range(6)]
        other.reaches(7)
        # The heartbeats come by the relay's courier, and the blocks only through `near`.
        near.pause(), cut(False), time.sleep(8), near.resume()
        relay.reaches(7), time.sleep(2)
        return fee_at(far, JUSTICES)


@case
def a_split_does_not_bring_an_armed_ladders_deadline_forward():
    need((got := justice_after_a_split(False)) <= 5_000, f"control: {got}")
    fee = justice_after_a_split(True)
    promise(fee <= 5_000, f"the cheat is unconfirmed on the winning branch, and the justice pays {fee} sat, against {got}")


@case
def a_cut_does_not_bring_an_armed_ladders_deadline_forward():
    need((got := justice_after_a_cut(False)) <= 5_000, f"control: {got}")
    fee = justice_after_a_cut(True)
    promise(fee <= 5_000, f"at height 8, with its deadline at 14, the justice pays {fee} sat, and {got} without the cut")


@case
def a_lagging_member_does_not_bring_an_armed_ladders_deadline_forward():
    need((got := justice_with_a_lagging_member(False)) <= 5_000, f"control: {got}")
    fee = justice_with_a_lagging_member(True)
    promise(fee <= 5_000, f"six blocks before its deadline the justice pays {fee} sat, and {got} without the lag")


@case
def relay_that_gets_no_block_meets_an_armed_deadline():
    for has_peer, check in (True, need), (False, promise):
        with Net(relays=2) as (builder, peer, relay):
            builder.start().reaches(0).mine()
            peer.start(addnode=[builder]).reaches(1)
            relay.start(addnode=[peer]).reaches(1)
            fire_a_justice(builder, relay)
            has_peer or peer.kill()
            [builder.block(*txs) for txs in [[CHEAT]] + [[]] * 4]
            check(happens(lambda: builder.holds(JUSTICES[-1]), 25), "two blocks before the deadline, the builder lacks the top rung")  # noqa: B023


@case
def fired_ladder_on_its_top_rung_lists_its_present_deadline():
    """rpc.md: its deadline is "counted from the block that has the missing parent". That parent is only pooled."""
    def stale_deadlines(count):
        with Net() as (node,):
            node.start().reaches(0)
            rungs, stale = rungs_of(CHEAT.out(0))[:count], []
            need(is_success(node.armladder([], hexes(rungs), 50)), "the justice was refused")
            node.accept(CHEAT)
            wait(lambda: node.holds(rungs[0]), "it to fire")
            for height in range(1, 9):
                node.block()
                time.sleep(0.3)
                # Unlike a status, a listing makes the node judge nothing.
                ladder = next(it["ladder"] for it in node.listpackages()["packages"] if it["kind"] == "ladder")
                if (listed := ladder["deadline_height"]) != height + 51:
                    stale.append((listed, height + 51))
            return stale
    need(not stale_deadlines(11), "the control, which can still climb, is stale")
    stale = stale_deadlines(1)
    promise(not stale, f"0.3 s after {len(stale)} of 8 blocks, the listed deadline and the true one were {stale}")


def late_arming(is_fee_coin_confirmed):
    with Net() as (builder,):
        builder.start().reaches(0)
        cheat, change = Tx([coin(0)], 1_000), Tx([coin(1)], 1_000)
        builder.accept(change)
        builder.block(cheat, *[change] * is_fee_coin_confirmed)
        ladder = [Tx([cheat.out(0), change.out(0)], 1_000 * n) for n in range(1, 41)]
        ok(builder.armladder([], hexes(ladder), 6))
        wait(lambda: builder.holds(ladder[0]), "the ladder to fire")
        for _ in range(6):
            builder.block()
            time.sleep(0.3)
        return shown_fee(builder, ladder)


@case
def unconfirmed_fee_coin_does_not_put_off_an_armed_deadline():
    need(late_arming(True) == 40_000, "the deadline was not kept with a confirmed fee coin")
    fee = late_arming(False)
    promise(fee == 40_000, f"at its deadline the ladder pays {fee} sat, and not its top rung")


def pays_top_at_deadline(has_peer):
    with Net(relays=2) as (builder, peer, relay):
        linked(builder, peer)
        relay.start(addnode=[peer]).reaches(1)
        ladder = [Tx([coin(0)], 1_000 * n) for n in range(1, 41)]
        ok(relay.submitladder([], hexes(ladder), 6))
        wait(lambda: builder.holds(ladder[0]), "the first rung")
        if not has_peer:
            peer.kill()
        for _ in range(4):
            builder.block()
        is_on_top = happens(lambda: builder.holds(ladder[-1]), 25)
        need(relay.health()[1]["builders_heard"] == 1, "the relay does not hear the builder")
        return is_on_top


@case
def deadline_goes_by_the_height_that_the_builders_have_signed():
    need(pays_top_at_deadline(True), "the deadline was not kept with a peer")
    promise(pays_top_at_deadline(False), "one block before the deadline, the builder has lacked the top rung for 25 s")
