import shutil
import time
from pathlib import Path

from channels import block, hexes, in_step, is_confirmed, restart, state
from ferro import Network, Tx, coin, until
from verdicts import in_ci, reporting_case


def confirms_after_a_restart(node, tx):
    """Promise 4, for a transaction that is still valid."""
    restart(node)
    time.sleep(1)
    node.mine(3)
    if not is_confirmed(node, tx):
        assert node.testmempoolaccept([tx.hex])[0]["allowed"], "it should be valid still"
        return f"acknowledged, never double-spent and still valid, but not offered after a restart. Its status is {state(node, tx)}"


@in_ci
@reporting_case
def bump_of_one_child_keeps_its_sibling(trigger):
    """The control sends the claim in a call of its own."""
    with Network() as (node,):
        parent = Tx([coin(0)], 0, outputs=2, anchor=True)
        child, bump = (Tx([parent.anchor, coin(1)], fee) for fee in (2_000, 4_000))
        claim = Tx([parent.out(1)], 3_000)
        node.accept(parent, child, *[claim] * trigger)
        trigger or node.accept(claim)
        node.accept(parent, bump)
        assert node.holds(parent, bump, claim)
        return confirms_after_a_restart(node, claim)


@in_ci
@reporting_case
def bump_for_one_channel_keeps_the_other_channel(trigger):
    """One child pays for two commitments, and is then replaced by one that pays for the first alone."""
    with Network() as (node,):
        first, second = Tx([coin(0)], 0, anchor=True), Tx([coin(1)], 1_000, anchor=True)
        node.accept(first, second, Tx([first.anchor, second.anchor, coin(2)], 2_000))
        trigger or node.accept(second)
        node.accept(first, Tx([first.anchor, coin(2)], 6_000))
        assert node.holds(second)
        return confirms_after_a_restart(node, second)


@in_ci
@reporting_case
def rung_that_is_never_shown_replaces_nothing(trigger):
    """Only the ladder's top rung shares a coin with the claim, and its cheapest rung confirms."""
    with Network() as (node,):
        parent = Tx([coin(0)], 1_000, outputs=2, anchor=True)
        claim = Tx([parent.out(1), coin(1)], 3_000)
        rungs = [Tx([parent.anchor, parent.out(0)], 1_000), Tx([parent.anchor, parent.out(0), coin(1 if trigger else 2)], 50_000)]
        node.accept(parent, claim)
        assert node.submitladder([parent.hex], hexes(*rungs), 100)["package_msg"] == "success"
        assert node.holds(parent, claim, rungs[0])
        seen = confirms_after_a_restart(node, claim)
        assert is_confirmed(node, rungs[0])
        return seen


@in_ci
@reporting_case
def child_is_kept_if_its_replaced_parent_confirms_after_all(trigger):
    """The control's rival comes with a coin of its own, so that it supersedes nothing."""
    with Network() as (node,):
        parent = Tx([coin(0)], 1_000)
        claim = Tx([parent.out(0)], 3_000)
        node.accept(parent, claim)
        node.accept(Tx([coin(0)] + [coin(1)] * (not trigger), 9_000))
        block(node, parent)
        return confirms_after_a_restart(node, claim)


@in_ci
@reporting_case
def repeat_keeps_the_saved_parent(trigger):
    """A repeat is said to do no harm. The child was saved with its 40 kB parent, which then gets one confirmation."""
    with Network(nodes=2) as (builder, relay):
        parent = Tx([coin(0)], 50_000, pad=40_000)
        child = Tx([parent.out(0)], 1_000)
        builder.accept(parent)
        until(lambda: relay.holds(parent), "gossip")
        relay.accept(child)
        builder.abandonpackage(parent.txid)
        undone = block(builder, parent)
        in_step(builder, relay)
        trigger and relay.accept(child)
        relay.kill()
        builder.invalidateblock(undone)
        block(builder), block(builder)
        time.sleep(2)  # so that the builder has written the reorganization, and does not repeat it
        shutil.rmtree(Path(relay.entry["datadir"]) / "chain")
        builder.kill()
        builder.start(), relay.start()
        in_step(builder, relay)
        time.sleep(5)
        builder.mine(3)
        in_step(builder, relay)
        if not is_confirmed(builder, child):
            assert builder.testmempoolaccept(hexes(parent, child))[0]["allowed"], "it should be valid still"
            return f"its parent is no longer saved, so it is {state(relay, child)} for good"


@in_ci
@reporting_case
def conflict_of_an_ancestor_with_seven_confirmations_is_seen(trigger):
    with Network(nodes=2) as (builder, relay):
        parent = Tx([coin(0)], 1_000)
        child = Tx([parent.out(0)], 1_000)
        undone = block(builder, parent)
        builder.mine(6 if trigger else 5)
        in_step(builder, relay)
        relay.accept(child)

        def reorganize():
            shutil.rmtree(Path(relay.entry["datadir"]) / "chain")
            builder.invalidateblock(undone)
            block(builder, Tx([coin(0)], 2_000))
            builder.mine(8)
        restart(relay, meanwhile=reorganize)
        in_step(builder, relay)
        if state(relay, child) not in ("conflicted", "unknown"):
            return f"its state is {state(relay, child)}"


@in_ci
@reporting_case
def payment_outlives_a_partition_of_26_blocks(trigger):
    """The control is sent by `submitpackage`."""
    with Network(nodes=2, builders=2) as (node, other):
        payment = Tx([coin(0)], 1_000)
        node.setnetworkactive(False)
        node.sendrawtransaction(payment.hex) if trigger else node.accept(payment)
        node.mine(26), other.mine(27)
        time.sleep(1)
        node.setnetworkactive(True)
        in_step(node, other)
        time.sleep(3)  # so that the reorganization is written, and the restart does not repeat it
        restart(node, other)
        time.sleep(1)
        node.mine(3)
        if not is_confirmed(node, payment):
            assert node.testmempoolaccept([payment.hex])[0]["allowed"], "it should be valid still"
            return f"it is valid and unconfirmed, nobody offers it after a restart, and its status is {state(node, payment)}"
