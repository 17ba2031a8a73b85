"""A batch behaves as if its calls were made in order."""
import time

from batch_model import differences, network
from blocks import empty_blocks
from clients import SMALL_POOL, crowd
from common import hexes
from ferro import Tx, coin
from groups import Group, fee_at, is_success, point, rungs_of, state
from harness import Net, happens, need, promise, wait
from remainders import ready, restart, saved
from storage import pair
from verdicts import case


def results(replies):
    return [it["error"]["code"] if it.get("error") else it["result"] for it in replies]


def call_all(node, calls, is_batch):
    """Each call's result or error code, from one batch or from one call at a time."""
    return results(node.batch(calls)) if is_batch else [results(node.batch([it]))[0] for it in calls]


@case
def batch_that_abandons_an_armed_transaction_and_submits_it_saves_it():
    """rpc.md: "A batch behaves as if its calls were made in order." Promise 4: what is acknowledged is saved."""
    def fate(is_batch):
        with Net() as (node,):
            ready(node.start())
            parent = Tx([coin(0)], 1_000)
            claim = Tx([parent.out(0)], 5_000)
            saved(node.armpackage([claim.hex]))
            said = call_all(node, [("abandonpackage", claim.txid), ("submitpackage", hexes([parent, claim]), 0)], is_batch)
            need(said[0] is None and is_success(said[1]), f"the calls got {said}")
            restart(node)
            return happens(lambda: node.holds(claim), 3), state(node, claim)
    need(fate(False) == (True, "pooled"), "the control was lost")
    is_offered, status = fate(True)
    promise(is_offered, f"the submission got success, and after a restart it is not offered; its status is {status}")


@case
def batch_at_a_full_relay_does_not_bring_back_a_bumped_payment():
    """spec.md §4: "A beaten transaction is never offered again"."""
    def fate(is_batch):
        with Net(relays=1) as (builder, relay):
            pair(builder, relay, SMALL_POOL)
            crowd(builder, [relay])
            old, bump = Tx([coin(0)], 1_000), Tx([coin(0)], 2_000, outputs=2)
            child = Tx([old.out(0)], 3_500)
            relay.accept(old)
            wait(lambda: builder.holds(old), "the payment")
            need(state(relay, old) == "waiting", "the relay is not full")
            said = call_all(relay, [("submitpackage", [it.hex], 0) for it in (bump, child)], is_batch)
            need(is_success(said[0]), f"the bump got {said[0]}")
            time.sleep(2)
            block = builder.getblock(builder.mine()[0], 1)["tx"]
            return [name for name, tx in (("the old payment", old), ("the bump", bump)) if tx.txid in block], said[1]["package_msg"]
    need(fate(False)[0] == ["the bump"], "the control did not confirm the bump")
    confirmed, said = fate(True)
    promise(confirmed == ["the bump"], f"the bump was acknowledged, the child got {said}, and the block has {confirmed}")


@case
def full_group_refuses_a_bump_that_does_not_pay_for_a_child():
    """Promise 2, and spec.md §4: a call that conflicts with a waiting record "must pay for a replacement"."""
    def fate(is_batch):
        with Group(settings=SMALL_POOL) as group:
            builder, gateway = group.builder, group.gateway
            crowd(builder, group.members)
            group.settled()
            old, bump = Tx([coin(0)], 1_000), Tx([coin(0)], 2_000, outputs=2)
            child = Tx([old.out(0)], 4_000)
            gateway.accept(old)
            wait(lambda: builder.holds(old), "the payment")
            need(state(gateway, old) == "waiting", "the group is not full")
            said = call_all(gateway, [("submitpackage", [it.hex], 0) for it in (child, bump)], is_batch)
            need(is_success(said[0]) and isinstance(said[1], dict), f"the calls got {said}")
            time.sleep(2)
            return said[1]["package_msg"], [state(gateway, it) for it in (old, child, bump)], [builder.holds(it) for it in (old, child, bump)]
    need(fate(False)[0] == "insufficient fee", "the control took the bump")
    said, states, held = fate(True)
    promise(said == "insufficient fee",
            f"a bump of 2000 sat over 5000 got {said}. The payment, its child and the bump are {states}, and the builder holds {held}")


@case
def ladder_that_was_just_armed_does_not_outbid_its_bump():
    """rpc.md: "A batch behaves as if its calls were made in order." Half of the ladders fire at once, and half with the bump."""
    def fees(is_batch):
        with Group() as group:
            group.settled()
            stories = []
            for k in range(8):
                parents = [Tx([coin(k)], 1_000)] * (k % 2)
                spent = parents[0].out(0) if parents else coin(k)
                rungs, bump = rungs_of(spent), Tx([spent], 3_000, outputs=2)
                said = call_all(group.gateway, [("armladder", [], hexes(rungs), 5), ("submitpackage", hexes([*parents, bump]), 0)], is_batch)
                need(all(map(is_success, said)), f"the calls got {said}")
                stories.append((parents, [bump, *rungs]))
            time.sleep(1)
            group.block(*(tx for parents, _ in stories for tx in parents))
            empty_blocks(group.builder, 4, group.gateway)
            time.sleep(2)
            return [fee_at(group.builder, rivals) for _, rivals in stories]
    need(set(fees(False)) == {3_000}, "the control paid a rung")
    paid = fees(True)
    promise(set(paid) == {3_000}, f"eight bumps of 3000 sat were acknowledged, and the builder holds {paid}")


@case
def ladder_that_was_armed_through_another_gateway_does_not_outbid_its_bump():
    """spec.md §6: a group "answers as one node with one disk would". A gateway hears of the others' entries every 50 ms."""
    def fees(pause_s):
        with Group() as group:
            other, stories = group.new_gateway(), []
            group.settled()
            for k in range(8):
                parent = Tx([coin(k)], 1_000)
                rungs, bump = rungs_of(parent.out(0)), Tx([parent.out(0)], 3_000, outputs=2)
                saved(other.armladder([], hexes(rungs), 5))
                time.sleep(pause_s)
                group.gateway.accept(parent, bump)
                stories.append((parent, [bump, *rungs]))
            time.sleep(1)
            group.block(*(parent for parent, _ in stories))
            empty_blocks(group.builder, 4, group.gateway)
            time.sleep(2)
            return [fee_at(group.builder, rivals) for _, rivals in stories]
    need(set(fees(0.5)) == {3_000}, "the control paid a rung")
    paid = fees(0)
    promise(set(paid) == {3_000}, f"eight bumps of 3000 sat were acknowledged, and the builder holds {paid}")


def abandon_after_firings(node, delay):
    """Fires 30 justices, one at a time, and abandons each after `delay`. Returns the errors, and how many stay saved."""
    errors, justices = [], []
    for n in range(30):
        cheat = Tx([coin(n)], 1_000)
        justices.append(justice := Tx([cheat.out(0)], 1_000))
        need(node.armpackage([justice.hex])["package_msg"] == "success", "the justice was refused")
        time.sleep(0.02), node.accept(cheat), time.sleep(delay)
        errors += [it["error"]["code"] for it in node.batch([("abandonpackage", justice.txid)]) if it.get("error")]
    time.sleep(1)
    return errors, sum(state(node, tx) != -5 for tx in justices)


@case
def a_sound_group_abandons_a_justice_that_has_just_fired():
    def fate(layout, delay):
        with network(layout) as side:
            return abandon_after_firings(side.server, delay)
    need((got := (fate("relay", 0.01), fate("group", 0.4))) == (([], 0), ([], 0)), f"control: {got}")
    errors, saved = fate("group", 0.01)
    promise(not errors and not saved, f"with no fault, {len(errors)} of 30 abandonments got {set(errors)}, and {saved} justices stay saved")


@case
def batch_arms_a_ladder_again_and_again():
    """The last terms count. They are those of the first call, which the second had changed."""
    with network("group") as side:
        funding, rungs = point(coin(0)), hexes(rungs_of(Tx([coin(0)], 1_000).out(0)))
        for is_batch, check in (False, need), (True, promise):
            said = call_all(side.server, [("armladder", [], rungs, blocks, funding) for blocks in (50, 90, 50)], is_batch)
            blocks = [it["blocks"] for it in side.server.listarmed(funding)["armed"]]
            check(all(map(is_success, said)) and blocks == [50], f"the calls got {said}, and the ladder has {blocks} blocks")
            side.server.abandonarmed(funding)


@case
def batch_of_related_calls_keeps_its_order_in_a_wide_group():
    """Each commit takes 0.16 s, and the gateway parks after a second. Every second call is a bump that falls short."""
    def verdicts(is_batch):
        with Group(delay=0.08, gateway_settings="patience_ms = 2000\n") as group:
            group.settled()
            txs = [Tx([coin(0)], fee) for n in range(1, 13) for fee in (2_000 * n, 2_000 * n + 10)]
            calls = [("submitpackage", [tx.hex], 0) for tx in txs]
            return [it["package_msg"] if isinstance(it, dict) else it for it in call_all(group.gateway, calls, is_batch)]
    need(-20 not in (singly := verdicts(False)), f"the control got {singly}")
    promise((batched := verdicts(True)) == singly, f"singly the calls got {singly}, and in a batch {batched}")


def agree(layout, seeds):
    found = next(differences(layout, seeds), None)
    promise(not found, found)


@case
def random_batches_are_as_single_calls_at_a_full_relay():
    agree("full-relay", range(40))


@case
def random_batches_are_as_single_calls_at_a_relay_with_room():
    agree("relay", range(40))


@case
def random_batches_are_as_single_calls_in_a_full_group():
    agree("full-group", range(20))


@case
def random_batches_are_as_single_calls_in_a_group_with_room():
    agree("group", range(20))
