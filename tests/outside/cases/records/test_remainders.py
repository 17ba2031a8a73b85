"""What a lone node saves for wallets: remainders, armed records, bumps and abandonments."""
import time

from common import hexes
from ferro import GENESIS, RpcError, Tx, coin
from harness import Net, happens, need, promise, wait
from remainders import ready, restart, rungs_on, saved, shown_sat
from verdicts import case


def state(node, tx):
    """The state, or the error's code."""
    try:
        return node.getpackagestatus(tx.txid)["state"]
    except RpcError as error:
        return error.code


def listed(node):
    """Unlike a status, a listing makes the node judge nothing."""
    return [(it["state"], len(it["txids"])) for it in node.listpackages()["packages"] if it["kind"] != "abandonment"]


def conflict_of_a_child(is_down, blocks):
    """Returns whether the builder gets the parent and the sibling again, and what the relay lists."""
    with Net(relays=1) as (builder, relay):
        ready(builder.start())
        ready(relay.start(addnode=[builder]))
        parent = Tx([coin(0)], 1_000, outputs=2)
        child, sibling = Tx([parent.out(0), coin(1)], 2_000), Tx([parent.out(1)], 2_000)
        relay.accept(parent, child, sibling)
        if is_down:
            relay.stop()
        builder.block(Tx([coin(1)], 500))
        for _ in range(blocks - 1):
            builder.block()
        if not is_down:
            relay.reaches(blocks).stop()
        builder.stop()  # which empties its pool
        builder.again()
        ready(relay.again()).reaches(blocks)
        ready(builder)
        is_offered = happens(lambda: builder.holds(parent) and builder.holds(sibling), 15)
        need(builder.testmempoolaccept(hexes([parent, sibling]))[1]["allowed"], "they are no longer valid")
        return is_offered, listed(relay), state(relay, sibling)


@case
def conflict_read_while_catching_up_leaves_no_remainder():
    need(conflict_of_a_child(False, 3)[0], "the control failed")
    is_offered, records, _ = conflict_of_a_child(True, 3)
    promise(is_offered, f"the valid parent and sibling are not offered in 15 s; the records are {records}")


@case
def conflict_read_after_long_downtime_loses_the_remainder():
    need(conflict_of_a_child(False, 150)[0], "the control failed")
    is_offered, records, status = conflict_of_a_child(True, 150)
    promise(is_offered, f"the valid parent and sibling are lost: the records are {records}, and the status is {status}")


@case
def abandoned_bump_takes_the_parent_of_a_live_record():
    def is_kept(has_bump):
        with Net() as (node,):
            ready(node.start())
            parent = Tx([coin(0)], 1_000, outputs=2)
            child, bump = Tx([parent.out(0), coin(1)], 2_000), Tx([parent.out(0), coin(2)], 9_000)
            node.accept(parent, child)
            if has_bump:
                node.accept(parent, bump)  # with another coin, so both records stay
                node.abandonpackage(bump.txid)
            restart(node)
            wait(lambda: node.holds(parent) and node.holds(child), "the first record to go on")
            node.block(Tx([coin(1)], 500))
            wait(lambda: state(node, child) == "conflicted", "the conflict")
            restart(node)
            return happens(lambda: node.holds(parent), 5), listed(node)
    need(is_kept(False)[0], "the control failed")
    is_offered, records = is_kept(True)
    promise(is_offered, f"the valid parent is no longer offered; the records are {records}")


@case
def armed_ladders_bid_against_each_other():
    with Net() as (node,):
        ready(node.start())

        def paid_sat(k, is_armed):
            cheat = Tx([coin(k)], 1_000)
            first, second = rungs_on(cheat, 1_000), rungs_on(cheat, 1_500)
            if is_armed:
                [saved(node.armladder([], hexes(rungs), 100)) for rungs in (first, second)]
            node.block(cheat)
            if not is_armed:
                [saved(node.submitladder([], hexes(rungs), 100)) for rungs in (first, second)]
            time.sleep(3)
            return shown_sat(node, first + second)
        need(paid_sat(0, False) == 1_500, "the control failed")
        paid = paid_sat(1, True)
        promise(paid is not None and paid <= 3_000, f"with no rival, an empty pool and 100 blocks left, it pays {paid} sat, not 1500")


@case
def arming_again_keeps_the_old_deadline():
    with Net() as (node,):
        ready(node.start())

        def paid_sat(k, has_fired):
            cheat = Tx([coin(k)], 1_000)
            rungs = rungs_on(cheat, 1_000)
            saved(node.armladder([], hexes(rungs), 100))
            if not has_fired:
                saved(node.armladder([], hexes(rungs), 4))
            node.block(cheat)
            wait(lambda: shown_sat(node, rungs), "the ladder to fire")
            if has_fired:
                saved(node.armladder([], hexes(rungs), 4))
            time.sleep(1)
            node.block(), node.block()
            happens(lambda: node.holds(rungs[-1]), 5)
            return shown_sat(node, rungs)
        need(paid_sat(0, False) == 2_048_000, "the control failed")
        paid = paid_sat(1, True)
        promise(paid == 2_048_000, f"two blocks before its acknowledged deadline it pays {paid} sat, not its top rung's 2048000")


@case
def arming_again_keeps_a_bad_witness():
    with Net() as (node,):
        ready(node.start())

        def is_offered(k, has_fired):
            cheat = Tx([coin(k)], 1_000)
            bad, good = Tx([cheat.out(0)], 1_000, bad_signature=True), Tx([cheat.out(0)], 1_000)
            saved(node.armpackage([bad.hex]))
            if not has_fired:
                saved(node.armpackage([good.hex]))
            node.block(cheat)
            wait(lambda: state(node, good) != "armed", "it to fire")
            if has_fired:
                saved(node.armpackage([good.hex]))
            return happens(lambda: node.holds(good), 5), node.getpackagestatus(good.txid).get("refusal", {}).get("reason")
        need(is_offered(0, False)[0], "the control failed")
        is_held, reason = is_offered(1, True)
        promise(is_held, f"the valid transaction was acknowledged and dropped; the record has {reason}")


@case
def armed_record_of_a_once_pooled_parent_never_ends():
    with Net() as (node,):
        ready(node.start())

        def end_of(k, is_pooled):
            commitment = Tx([coin(k)], 1_000)
            sweep = Tx([commitment.out(0)], 1_000, sequence=5)
            if is_pooled:
                node.accept(commitment)
            saved(node.armpackage([sweep.hex], {"txid": GENESIS, "vout": k}))
            if not is_pooled:
                node.accept(commitment)
            node.block(Tx([coin(k)], 700))  # the partner's commitment
            node.mine(150)
            happens(lambda: state(node, sweep) == -5, 5)
            return state(node, sweep)
        need(end_of(0, False) == -5, "the control failed")
        end = end_of(1, True)
        promise(end == -5, f"151 blocks after its funding was spent, with its parent missing, it is {end}")


@case
def armed_record_of_a_once_pooled_parent_fires_a_block_late():
    def fires(is_pooled):
        with Net(relays=1) as (builder, relay):
            ready(builder.start())
            ready(relay.start(addnode=[builder]))
            cheat, change = Tx([coin(0)], 1_000), Tx([coin(1)], 1_000)
            justice = Tx([cheat.out(0), change.out(0)], 5_000)
            if is_pooled:
                relay.accept(change)
            saved(relay.armpackage([justice.hex]))
            if not is_pooled:
                relay.accept(change)
            relay.stop()
            builder.block(cheat)
            builder.stop()  # which empties its pool
            builder.again()
            ready(relay.again()).reaches(1)
            wait(lambda: relay.holds(change), "the saved parent to be pooled")
            return happens(lambda: builder.holds(justice), 15), state(relay, justice)
    need(fires(False)[0], "the control failed")
    has_fired, status = fires(True)
    promise(has_fired, f"15 s after one parent is confirmed and the other pooled, it is {status}")


@case
def beaten_payment_is_offered_by_its_childs_record():
    def is_offered(is_apart):
        with Net() as (node,):
            ready(node.start())
            payment, bump = Tx([coin(0)], 1_000), Tx([coin(0)], 9_000)
            child = Tx([payment.out(0)], 1_000)
            [node.accept(*txs) for txs in ([[payment], [child]] if is_apart else [[payment, child]])]
            node.accept(bump)
            need(state(node, payment) == -5, "the payment was not superseded")
            node.abandonpackage(bump.txid)
            restart(node)
            return happens(lambda: node.holds(payment), 3)
    need(not is_offered(False), "the control failed")
    promise(not is_offered(True), "a lone node has put the superseded payment back in its empty pool")


@case
def repeat_hides_a_remainder_from_its_abandonment():
    def is_offered(has_repeat):
        with Net() as (node,):
            ready(node.start())
            parent = Tx([coin(0)], 1_000, outputs=2)
            child = Tx([parent.out(0), coin(1)], 5_000)
            node.accept(parent, child)
            block = node.block(Tx([coin(1)], 500))
            wait(lambda: state(node, child) == "conflicted", "the conflict")
            node.invalidateblock(block)
            wait(lambda: state(node, child) == "pooled", "the record to reopen")
            if has_repeat:
                node.accept(parent, child)
            node.abandonpackage(child.txid)
            restart(node)
            return happens(lambda: node.holds(parent), 3)
    need(not is_offered(False), "the control failed")
    promise(not is_offered(True), "the parent of the only package, which was abandoned, is still saved and offered")


@case
def ladder_whose_high_rungs_add_a_coin_is_not_superseded():
    with Net() as (node,):
        ready(node.start())

        def paid_sat(k, first_with_both):
            parent, ladders = Tx([coin(k)], 1_000), []
            for first_sat in 1_000, 1_500:
                rungs = [Tx([parent.out(0), coin(k + 1)] + [coin(k + 2)] * (n >= first_with_both), first_sat << n) for n in range(12)]
                saved(node.submitladder([parent.hex], hexes(rungs), 100))
                ladders += rungs
            time.sleep(2)
            return shown_sat(node, ladders)
        need(paid_sat(0, 0) == 1_500, "the control failed")
        paid = paid_sat(10, 6)
        promise(paid == 1_500, f"both ladders spend the same coins, but they bid each other up to {paid} sat, not 1500")
