"""A repeat ends nothing new, and whatever takes a record's place keeps its lightest witness and its highest rung."""
import time
from contextlib import contextmanager

from blocks import empty_blocks
from common import hexes, pass_over
from ferro import Tx, coin
from groups import Group, fee_at, rungs_of, state
from harness import Net, happens, need, promise, wait
from remainders import restart, saved
from verdicts import case


@contextmanager
def served(nodes):
    """A builder at height 1, what a wallet calls, and the relays behind that: a lone one, or a group."""
    if nodes > 1:
        with Group(nodes) as group:
            yield group.builder, group.gateway, group.settled()
        return
    with Net(relays=1) as (builder, relay):
        builder.start().reaches(0).mine()
        yield builder, relay.start(addnode=[builder]).reaches(1), [relay]


def ladder(node, parents, rungs, deadline):
    saved(node.submitladder(hexes(parents), hexes(rungs), deadline))


def listed_ladder(node):
    """Unlike a status, a listing makes the node judge nothing."""
    return next(it for it in node.listpackages()["packages"] if it["kind"] == "ladder" and it["state"] != "abandoned")


def bump_after_a_repeat(is_repeated, nodes, added):
    """Returns the bump's state, the fee at the builder two blocks before the deadline, and that after its restart."""
    with served(nodes) as (builder, node, others):
        parent = Tx([coin(0)], 0, anchor=True)
        old = [Tx([parent.anchor, coin(1)], fee) for fee in (1_000, 2_000, 4_000)]
        new = [Tx([parent.anchor, coin(1), *added], fee) for fee in (3_000, 30_000, 300_000, 3_000_000)]
        ladder(node, [parent], old, 6), ladder(node, [parent], new, 6)
        time.sleep(1), pass_over(builder, node, 1)
        wait(lambda: (fee_at(builder, new) or 0) > old[-1].fee, "the bump to climb")
        if is_repeated:
            node.submitladder(hexes([parent]), hexes(old), 6)  # It may be refused, or wait.
        status = state(node, new[0])
        pass_over(builder, node, 2)
        happens(lambda: builder.holds(new[-1]), 5)
        fee = fee_at(builder, old + new)
        [it.kill() for it in (builder, *others)], [it.again() for it in (builder, *others)]
        builder.reaches(4, 40)
        happens(lambda: builder.holds(new[-1]), 10)
        return status, fee, fee_at(builder, old + new)


def assert_that_the_bump_stays(nodes, *added):
    """A larger budget may take another coin."""
    need((got := bump_after_a_repeat(False, nodes, added)) == ("pooled", 3_000_000, 3_000_000), f"control: {got}")
    status, fee, later = bump_after_a_repeat(True, nodes, added)
    promise((status, fee, later) == got, f"after a repeat of the older ladder the bump's status is {status}. "
            f"At its deadline the builder has {fee} sat, not 3000000, and {later} after a restart")


@case
def a_repeat_of_an_older_ladder_does_not_end_its_bump():
    assert_that_the_bump_stays(1, coin(2))


@case
def a_repeat_of_an_older_ladder_does_not_end_its_bump_in_a_group():
    assert_that_the_bump_stays(3, coin(2))


def assert_that_the_superseded_ladder_ends_nothing(nodes):
    """The bump is still on its first rung, which the old ladder's top could outbid."""
    with served(nodes) as (builder, node, _):
        parent = Tx([coin(0)], 0, anchor=True)
        old, new = ([Tx([parent.anchor, coin(1)], fee) for fee in fees] for fees in ((1_000, 2_000, 8_000), (3_000, 3_000_000)))
        ladder(node, [parent], old, 4), ladder(node, [parent], new, 4)
        need(state(node, old[0]) == -5, "the bump did not supersede the old ladder")
        node.submitladder(hexes([parent]), hexes(old), 4)
        status = state(node, new[0])
        pass_over(builder, node, 1)
        happens(lambda: builder.holds(new[-1]), 5)
        fee = fee_at(builder, old + new)
        promise((status, fee) == ("pooled", 3_000_000), f"the bump's status is {status}, and at its deadline the builder has {fee} sat")


@case
def a_superseded_ladder_that_is_sent_again_does_not_end_its_bump():
    assert_that_the_superseded_ladder_ends_nothing(1)
    assert_that_the_superseded_ladder_ends_nothing(3)


def justice_after_a_reorganization(is_repeated):
    """Returns the justice's state and its fee at the builder, once the cheat has confirmed again."""
    with served(1) as (builder, relay, _):
        cheat, payment = Tx([coin(0)], 1_000), Tx([coin(1)], 1_500)
        rungs = [Tx([cheat.out(0), coin(1)], fee, sequence=1) for fee in (1_000, 5_000, 50_000, 500_000)]
        relay.sendrawtransaction(payment.hex)
        need(relay.armladder([], hexes(rungs), 72)["package_msg"] == "success", "the justice was refused")
        undone = builder.block(cheat)
        wait(lambda: builder.holds(rungs[1]), "the justice to outbid the payment")
        builder.invalidateblock(undone), builder.block(), builder.block(), relay.reaches(3)
        wait(lambda: relay.holds(payment) and state(relay, rungs[0]) == "waiting", "the justice to wait for its lock")
        if is_repeated:
            relay.sendrawtransaction(payment.hex)
        builder.block(cheat), relay.reaches(4)
        happens(lambda: fee_at(builder, rungs), 10)
        return state(relay, rungs[0]), fee_at(builder, rungs)


@case
def a_repeat_of_an_older_payment_does_not_end_a_fired_justice():
    need((got := justice_after_a_reorganization(False))[0] == "pooled" and got[1], f"control: {got}")
    status, fee = justice_after_a_reorganization(True)
    promise(status == "pooled" and fee, f"after a repeat of an older payment the justice's status is {status}, and the builder has no rung")


def ladder_beside_a_conflict(has_conflict, nodes):
    """Returns the fee at the builder two blocks before the deadline, and whether it has the parent after a restart."""
    with served(nodes) as (builder, relay, others):
        parent = Tx([coin(0)], 0, outputs=2, anchor=True)
        side = Tx([parent.out(0), coin(2)], 300)
        rungs = [Tx([parent.anchor, coin(1)], fee) for fee in (1_000, 5_000, 20_000, 100_000, 1_000_000)]
        ladder(relay, [parent, side], rungs, 6)
        wait(lambda: builder.holds(rungs[0]), "the first rung")
        builder.block(*[Tx([coin(2)], 5_000)] * has_conflict), pass_over(builder, relay, 2)
        happens(lambda: builder.holds(rungs[-1]), 5)
        fee = fee_at(builder, rungs)
        [it.kill() for it in (builder, *others)], [it.again() for it in (builder, *others)], builder.reaches(4, 40)
        has_parent = happens(lambda: builder.holds(parent), 10)
        need(builder.testmempoolaccept(hexes([parent, rungs[-1]]), 0)[1]["allowed"], "the builder would refuse the top rung")
        return fee, has_parent


def assert_that_the_rungs_go_on(nodes):
    need((got := ladder_beside_a_conflict(False, nodes)) == (1_000_000, True), f"control: {got}")
    fee, has_parent = ladder_beside_a_conflict(True, nodes)
    promise((fee, has_parent) == got, f"every rung is still valid, but at the deadline the builder has {fee} sat, not 1000000. "
            f"After a restart it {'has' if has_parent else 'lacks'} the parent")


@case
def a_conflict_of_a_side_member_does_not_end_the_rungs():
    assert_that_the_rungs_go_on(1)


@case
def a_conflict_of_a_side_member_does_not_end_the_rungs_in_a_group():
    assert_that_the_rungs_go_on(3)


@case
def first_submission_beside_a_confirmed_twin_keeps_its_own_witness():
    """spec.md §4: what was acknowledged "is offered until it confirms". The twin pays 0.2 sat/vB, and the wallet's own 18."""
    def fate(is_twin_first):
        with served(1) as (builder, relay, _):
            light, heavy = Tx([coin(0)], 2_000), Tx([coin(0)], 2_000, witness_pad=40_000)
            if not is_twin_first:
                relay.accept(light)
            undone = builder.block(heavy)
            relay.reaches(2)
            if is_twin_first:
                relay.accept(light)
            builder.invalidateblock(undone), builder.block(), builder.block(), relay.reaches(3)
            happens(lambda: builder.mine() and state(relay, light) == "confirmed", 12, 1)
            return state(relay, light)
    need(fate(False) == "confirmed", "the control did not confirm again")
    status = fate(True)
    promise(status == "confirmed", f"after the twin's block is undone it stays {status}, and 12 empty blocks leave it out")


@case
def remainder_of_a_ladder_keeps_its_rung():
    """spec.md §5: "A lower rung is shown again only if it confirms, or if no higher one is acceptable"."""
    def paid_sat(is_superseded):
        with served(1) as (builder, relay, _):
            parent, rival = Tx([coin(0)], 1_000), Tx([coin(0)], 100_000, outputs=2)
            rungs = rungs_of(parent.out(0))[:6]
            saved(relay.submitladder([parent.hex], hexes(rungs), 1_000))
            empty_blocks(builder, 3, relay)
            need(fee_at(builder, rungs) == 8_000, "it did not climb three rungs")
            (relay if is_superseded else builder).accept(rival)
            wait(lambda: relay.holds(rival) and builder.holds(rival), "the rival")
            relay.stop(), restart(builder)  # so that no pool brings the rung back
            builder.block(parent)
            relay.again()
            wait(lambda: fee_at(builder, rungs), "the ladder to wake")
            time.sleep(1)
            return fee_at(builder, rungs)
    need(paid_sat(False) >= 8_000, "the control fell back")
    paid = paid_sat(True)
    promise(paid >= 8_000, f"three blocks had raised it to 8000 sat, and its remainder pays {paid}")


@case
def import_of_a_known_ladder_takes_its_higher_rung():
    """spec.md §4: "the order of imports does not matter". §5: "A lower rung is shown again only if it confirms"."""
    def paid_sat(has_earlier):
        with Net(relays=2) as (builder, relay, spare):
            builder.start().reaches(0).mine()
            relay.start(addnode=[builder]).reaches(1)
            rungs = rungs_of(coin(0))
            saved(relay.submitladder([], hexes(rungs), 1_000))
            earlier = listed_ladder(relay)["record"]
            wait(lambda: builder.holds(rungs[0]), "the first rung")
            builder.accept(rival := Tx([coin(0)], 5_000, outputs=2)), builder.abandonpackage(rival.txid)
            wait(lambda: builder.holds(rungs[3]) and relay.holds(rungs[3]), "it to outbid the rival")
            latest = listed_ladder(relay)["record"]
            relay.kill(), restart(builder)
            spare.start(addnode=[builder]).reaches(1)
            [spare.importpackage(it) for it in [earlier] * has_earlier + [latest]]
            wait(lambda: fee_at(builder, rungs), "the ladder")
            time.sleep(1)
            return fee_at(builder, rungs)
    need(paid_sat(False) == 8_000, "the control fell back")
    paid = paid_sat(True)
    promise(paid >= 8_000, f"a copy that stands at 8000 sat was imported, and it pays {paid}")
