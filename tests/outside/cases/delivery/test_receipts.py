"""A short case for each cause that the random histories of delivery_model.py found."""
import argparse
import itertools
import time

import ferro
from common import needed, promised
from delivery_model import Lab, ORPHAN_S, PROMISE_S, run_seed, set_up, settle, show, wait
from ferro import coin
from verdicts import Unproven, controlled_case


def judged(lab, is_trigger):
    """Fails the case, or its control, if the invariant is broken."""
    look = settle(lab)
    (promised if is_trigger else needed)(not look.complaints, "for 10 s, " + "; ".join(it.seen for it in look.complaints[:1]))


def receipts(node, tx):
    status = node.getpackagestatus(tx.txid)["builders"]
    return status["holding"], [it["refusal"]["reason"] for it in status["refusing"]]


def everywhere(nodes, *txs):
    set_up(lambda: all(node.holds(*txs) for node in nodes), f"{nodes} to hold {show(txs[:2])}")


def mined(lab, builder, *txs):
    tip = lab.block(builder, *txs)
    set_up(lambda: all(node.getbestblockhash() == tip for node in lab.nodes), "a block to spread")


@controlled_case
def holding_that_was_said_of_a_confirmed_package_is_never_withdrawn(is_trigger):
    """spec.md §5: `holding` is what the builders say. security.md: "a wallet should trust `builders.holding`". An ordinary network.
    Two builders hear of a reorganization a quarter of a second after the wallet's node. Then a rival replaces the package."""
    with Lab(relays=1) as lab:
        (maker, *others), (wallet,) = lab.builders, lab.relays
        rescue, rival = lab.tx([coin(0)], 10_000), lab.tx([coin(0), coin(1)], 50_000)
        wallet.accept(rescue)
        mined(lab, maker, rescue)
        with lab.lagging(*others if is_trigger else [wallet]):
            lab.fork(maker, 1)
        everywhere(lab.nodes, rescue)
        set_up(lambda: receipts(wallet, rescue) == (3, []), "three receipts")
        time.sleep(1)
        lab.hand(maker, rival)
        everywhere(lab.builders, rival)
        judged(lab, is_trigger)


@controlled_case
def parcel_keeps_an_ancestor_that_has_confirmed_again(is_trigger):
    """Promise 3, and spec.md §4: a record that no pool can hold whole waits only until its pieces "have confirmed in turns". An island.
    A reorganization undoes the parent, so that the two are over 101,000 vbytes, and the parent confirms again. The control's is lighter."""
    with Lab(links=[["r1"], ["r2"], ["r0"]]) as lab:
        maker, wallet = lab.builders[0], lab.relays[0]
        parent = lab.tx([coin(0)], 200_000, pad=60_000 if is_trigger else 30_000)
        child = lab.tx([parent.out(0)], 900_000, pad=50_000, sequence=1)
        mined(lab, maker, parent)
        wallet.accept(child)
        everywhere(lab.builders, child)
        lab.fork(maker, 1)
        set_up(lambda: len(receipts(wallet, child)[1]) == 3, "the builders to refuse the child")
        with lab.lagging(wallet):
            lab.block(maker, parent)
        everywhere([wallet], child)
        judged(lab, is_trigger)


@controlled_case
def relay_drops_a_pinned_rescue_as_junk_and_bars_its_way_back(is_trigger):
    """Promise 3, with the courier off. Blocks are scarce, and honest. A rescue that pays ten times their price is pinned at the builders
    for two blocks, and then the pin goes. In the control one builder makes both blocks."""
    with Lab(builders=2, relays=2, links=[["r1"], ["b0"]], courier=False, block_vbytes=4_000, relay_pool=20_000) as lab:
        (wallet, relay), coins, rise = lab.relays, map(coin, itertools.count(10)), itertools.count()
        rescue, pin = lab.tx([coin(0)], 11_000), lab.tx([coin(0), coin(1)], 50_000, pad=25_000)

        def traffic():
            for _ in range(3):
                lab.hand(lab.builders[0], *[lab.tx([next(coins)], 5_000 + next(rise), pad=390) for _ in range(15)])
                time.sleep(0.3)
            set_up(lambda: relay.getmempoolinfo()["bytes"] > 15_000, "the relay to fill")

        lab.hand(lab.builders[0], pin)
        everywhere(lab.builders, pin)
        wallet.accept(rescue)
        everywhere(lab.relays, rescue)
        time.sleep(ORPHAN_S)
        for builder in (lab.builders[0], lab.builders[is_trigger]):
            traffic()
            time.sleep(0.5)
            tip, = builder.mine()
            set_up(lambda: all(node.getbestblockhash() == tip for node in lab.nodes), "a block to spread")
        traffic()
        time.sleep(3)
        lab.hand(lab.builders[0], lab.tx([coin(1)], 60_000))
        judged(lab, is_trigger)


def crowd_for_two_blocks(lab, relay, makers):
    """Keeps `relay` full of what blocks take, so that it drops what the blocks of two different `makers` leave out."""
    coins, rise = map(coin, itertools.count(10)), itertools.count()
    time.sleep(ORPHAN_S)
    for maker in (*makers, None):
        for _ in range(3):
            lab.hand(lab.builders[0], *[lab.tx([next(coins)], 5_000 + next(rise), pad=390) for _ in range(15)])
            time.sleep(0.3)
        set_up(lambda: relay.getmempoolinfo()["bytes"] > 15_000, "the relay to fill")
        if maker:
            time.sleep(0.5)
            tip, = maker.mine()
            set_up(lambda: all(node.getbestblockhash() == tip for node in lab.nodes), "a block to spread")
    time.sleep(ORPHAN_S)


@controlled_case
def rescue_that_its_own_node_bars_waits_for_a_block(is_trigger):
    """Promise 3, with the courier off. Blocks are scarce, and honest. A rescue is pinned at the builders, and a second rival displaces it
    at its own node, which drops that one as junk after two blocks. Then the pin goes. The control has no second rival."""
    with Lab(builders=2, relays=1, links=[["b0"]], courier=False, block_vbytes=4_000, relay_pool=20_000) as lab:
        (wallet,), rescue, rival = lab.relays, lab.tx([coin(0)], 11_000), lab.tx([coin(0)], 13_000)
        pin = lab.tx([coin(0), coin(1)], 50_000, pad=25_000)
        lab.hand(lab.builders[0], pin)
        everywhere(lab.builders, pin)
        wallet.accept(rescue)
        if is_trigger:
            lab.hand(wallet, rival)
            everywhere([wallet], rival)
        crowd_for_two_blocks(lab, wallet, lab.builders)
        needed(not wallet.holds(rival), "the rival was not dropped")
        lab.hand(lab.builders[0], lab.tx([coin(1)], 60_000))
        judged(lab, is_trigger)


@controlled_case
def rescue_that_a_relay_bars_misses_builders_that_restart(is_trigger):
    """Promises 3 and 4, with the courier off. The only relay on the way drops a pinned rescue as junk. Then the builders restart,
    and have lost the pin. In the control one builder makes both blocks."""
    with Lab(builders=2, relays=2, links=[["r1"], ["b0"]], courier=False, block_vbytes=4_000, relay_pool=20_000) as lab:
        (wallet, relay), rescue = lab.relays, lab.tx([coin(0)], 11_000)
        pin = lab.tx([coin(0), coin(1)], 50_000, pad=25_000)
        lab.hand(lab.builders[0], pin)
        everywhere(lab.builders, pin)
        wallet.accept(rescue)
        everywhere(lab.relays, rescue)
        crowd_for_two_blocks(lab, relay, (lab.builders[0], lab.builders[is_trigger]))
        needed(relay.holds(rescue) != is_trigger, "the relay did not drop it in the trigger alone")
        [lab.harm(node, "killed") for node in lab.builders]
        lab.heal()
        set_up(lambda: lab.builders[0] in lab.neighbours(relay), "the relay to link again")
        # It is owed only if the relay has room, so smaller payments replace some.
        for txid in [it for it in relay.getrawmempool() if it != rescue.txid][:8]:
            lab.hand(relay, lab.tx(lab.txs[txid].inputs, 8_000))
        judged(lab, is_trigger)


@controlled_case
def waiting_payment_is_sent_only_after_blocks(is_trigger):
    """Promise 4: "rebroadcast after restarts". An ordinary network. The wallet's node is too full for a payment that beats the
    going price, so it waits there, and goes to the builders. They restart. The control is the same by `submitpackage`."""
    with Lab(builders=2, relays=2, links=[["r1"], ["b0"]], relay_pool=10_000) as lab:
        wallet, payment = lab.relays[0], lab.tx([coin(0)], 1_000)
        for k in range(1, 5):
            lab.hand(wallet, lab.tx([coin(k)], 150_000 + k, pad=2_900))
        set_up(lambda: ferro.sat(wallet.getmempoolinfo()["mempoolminfee"]) > 10_000, "the wallet's node to fill")
        wallet.sendrawtransaction(payment.hex, 0) if is_trigger else wallet.accept(payment)
        everywhere(lab.builders, payment)
        time.sleep(2.5)
        [lab.harm(node, "killed") for node in lab.builders]
        lab.heal()
        judged(lab, is_trigger)


@controlled_case
def payment_that_a_package_displaced_at_the_builders_is_not_offered_again(is_trigger):
    """Promises 3 and 6, on an ordinary network with default settings. A counterparty hands each builder a cheap rival whose sibling
    pays for the replacement. The payment outbids that rival, so the relays keep it, and the builders would take it back at once.
    The control is the same by `submitpackage`."""
    with Lab(relays=2, backlog=10_000) as lab:
        wallet, parent = lab.relays[0], lab.tx([coin(0)], 2_000, outputs=2)
        payment, rival, payer = lab.tx([parent.out(0)], 10_000), lab.tx([parent.out(0)], 500, outputs=2), lab.tx([parent.out(1)], 11_000)
        lab.hand(lab.builders[0], parent)
        everywhere(lab.nodes, parent)
        wallet.sendrawtransaction(payment.hex, 0) if is_trigger else wallet.accept(payment)
        everywhere(lab.nodes, payment)
        time.sleep(2.5)
        lab.hand(lab.builders, parent, rival, payer)
        everywhere(lab.nodes, payer)
        judged(lab, is_trigger)


@controlled_case
def gossip_does_not_notice_that_a_full_cluster_has_room(is_trigger):
    """Promise 3, with the courier off. A counterparty has filled the parent's cluster at the builder, and takes one member out.
    The control takes out the very member that the package would have had to replace."""
    with Lab(builders=1, relays=1, links=[["b0"]], courier=False, backlog=10_000) as lab:
        (builder,), (wallet,), parent = lab.builders, lab.relays, lab.tx([coin(0)], 5_000, outputs=64)
        rescue, pin = lab.tx([parent.out(0)], 20_000), lab.tx([parent.out(1), coin(1)], 100_000, pad=40_000)
        others = [lab.tx([parent.out(k), coin(k)], 5_000) for k in range(2, 64)]
        lab.harm(wallet, "cut")
        wallet.accept(parent, rescue, *others)
        wallet.abandonpackage(rescue.txid), wallet.accept(parent, rescue)
        lab.hand(builder, parent, pin, *others)
        lab.heal()
        time.sleep(ORPHAN_S)
        needed(wallet.holds(rescue) and not builder.holds(rescue), "the package is not pinned at the builder alone")
        lab.hand(builder, lab.tx([coin(2 if is_trigger else 1)], 120_000))
        judged(lab, is_trigger)


@controlled_case
def reminder_after_a_block_goes_only_one_hop(is_trigger):
    """Promise 3, with the courier off. A package is under the builder's floor, and a block lowers that floor. Only the node that
    saved it announces it again, and its neighbour has it already. In the control that neighbour is the builder."""
    links = [["r1" if is_trigger else "b0"], ["b0"]]
    with Lab(builders=1, relays=2, links=links, courier=False, backlog=10_000, builder_pool=1_105_000) as lab:
        (builder,), wallet, rescue = lab.builders, lab.relays[0], lab.tx([coin(0)], 1_100)
        lab.hand(builder, *[lab.tx([coin(k)], 60_000 * k, pad=2_900) for k in (1, 2)])
        set_up(lambda: ferro.sat(builder.getmempoolinfo()["mempoolminfee"]) > 20_000, "the builder's floor to rise")
        wallet.accept(rescue)
        time.sleep(ORPHAN_S)
        needed(not builder.holds(rescue), "the builder took it under its floor")
        mined(lab, builder)
        judged(lab, is_trigger)


@controlled_case
def relay_believes_that_it_holds_what_a_reorganization_took(is_trigger):
    """Promise 3, with the courier off. Within seconds a package confirms, is undone with the parent that its time lock counts from, and is
    final again. The control lets nine seconds pass after it confirms."""
    with Lab(builders=1, relays=1, links=[["b0"]], courier=False, backlog=10_000) as lab:
        (builder,), (wallet,), parent = lab.builders, lab.relays, lab.tx([coin(0)], 2_000)
        child = lab.tx([parent.out(0)], 2_000, sequence=1)
        mined(lab, builder, parent)
        time.sleep(3)
        wallet.accept(child)
        everywhere(lab.nodes, child)
        mined(lab, builder, child)
        time.sleep(0 if is_trigger else 9)
        lab.fork(builder, 2)
        set_up(lambda: wallet.getpackagestatus(child.txid)["state"] == "waiting", "the reorganization")
        mined(lab, builder, parent)
        judged(lab, is_trigger)


@controlled_case
def relay_believes_that_its_neighbour_still_has_what_came_back(is_trigger):
    """Promises 3 and 6, with the courier off. Within seconds a package spreads, loses to a rival in a block, and is revived by a
    reorganization that rules the rival out. The control lets nine seconds pass before that block."""
    with Lab(builders=1, relays=2, links=[["r1"], ["b0"]], courier=False, backlog=10_000) as lab:
        (builder,), rescue = lab.builders, lab.tx([coin(0)], 2_000)
        time.sleep(3)
        lab.relays[0].accept(rescue)
        everywhere(lab.nodes, rescue)
        time.sleep(0 if is_trigger else 9)
        mined(lab, builder, lab.tx([coin(0), coin(1)], 5_000))
        lab.fork(builder, 1, lab.tx([coin(1)], 5_000))
        everywhere(lab.relays[:1], rescue)
        judged(lab, is_trigger)


@controlled_case
def receipts_expire_while_another_builder_is_silent(is_trigger):
    """spec.md §4: a node keeps every builder's answer true. The courier is off, and two builders hold a package all along. The third
    stopped just before it was sent. In the control that one has answered first."""
    with Lab(relays=1, links=[["b0"]], courier=False) as lab:
        (wallet,), rescue = lab.relays, lab.tx([coin(0)], 10_000)
        set_up(lambda: wallet.getblockchaininfo()["builders_heard"] == 3, "three heartbeats")
        if is_trigger:
            lab.harm(lab.builders[2], "paused")
        wallet.accept(rescue)
        set_up(lambda: receipts(wallet, rescue)[0] == 3 - is_trigger, "the first receipts")
        has_fallen = wait(lambda: receipts(wallet, rescue)[0] < 2, 16)
        (promised if is_trigger else needed)(not has_fallen, "`holding` fell below 2, while two builders ran and held the package")


@controlled_case
def refusal_stands_after_a_child_has_paid(is_trigger):
    """spec.md §5: `refusing` names only builders that refuse a package. The courier is off. A stranger's child brings a refused
    parent into a full pool. The control has a courier."""
    with Lab(builders=1, relays=1, links=[["b0"]], courier=not is_trigger, builder_pool=20_000) as lab:
        (builder,), (wallet,), parent = lab.builders, lab.relays, lab.tx([coin(0)], 300)
        lab.hand(builder, *[lab.tx([coin(100 + k)], 60_000 + 500 * k, pad=2_900) for k in range(9)])
        wallet.accept(parent)
        set_up(lambda: receipts(wallet, parent)[1], "the refusal")
        lab.hand(builder, parent, lab.tx([parent.out(0)], 50_000))
        everywhere([builder], parent)
        is_true = wait(lambda: receipts(wallet, parent) == (1, []), PROMISE_S)
        (promised if is_trigger else needed)(is_true, f"the builder has held it for 10 s, and its status says {receipts(wallet, parent)}")


@controlled_case
def waiting_payments_trickle_back_to_a_restarted_builder(is_trigger):
    """Promises 3 and 4. Dearer transactions fill the relays' pools, so a node's 3,000 payments wait there, and only carriers
    take them to the builder. That restarts. The control has 100."""
    with Lab(builders=1, relays=2, links=[["r1"], ["b0"]], relay_pool=20_000) as lab:
        (builder,), wallet = lab.builders, lab.relays[0]
        [lab.hand(lab.relays, lab.tx([coin(k)], 60_000 + 500 * k, pad=2_900)) for k in range(9)]
        set_up(lambda: all(ferro.sat(it.getmempoolinfo()["mempoolminfee"]) > 15_000 for it in lab.relays), "the relays' floors to rise")
        payments = [lab.tx([coin(100 + k)], 600 + k % 500) for k in range(3_000 if is_trigger else 100)]
        [wallet.sendrawtransaction(tx.hex, 0) for tx in payments]
        lacking = lambda: len({tx.txid for tx in payments} - set(builder.getrawmempool()))
        set_up(lambda: not lacking(), "the builder to hold them")
        lab.harm(builder, "killed")
        lab.heal()
        (promised if is_trigger else needed)(wait(lambda: not lacking(), PROMISE_S), f"10 s after its start, the builder lacks {lacking()} of them")


@controlled_case
def builder_behind_a_refusing_one_gives_no_quote(is_trigger):
    """spec.md §5: a status has each builder's refusal. The node's one peer is a builder, and all three hold a pin. The control has a courier."""
    with Lab(relays=1, links=[["b0"]], courier=not is_trigger) as lab:
        (wallet,), rescue = lab.relays, lab.tx([coin(0)], 10_000)
        wallet.accept(rescue)
        everywhere(lab.nodes, rescue)
        lab.hand(lab.builders, lab.tx([coin(0), coin(1)], 50_000))
        has_all = wait(lambda: len(receipts(wallet, rescue)[1]) == 3, PROMISE_S)
        (promised if is_trigger else needed)(has_all, f"all three refuse it, and after 10 s its status says {receipts(wallet, rescue)}")


@controlled_case
def payments_are_late_at_the_one_builder_that_is_left(is_trigger):
    """Promise 3, on an island. Two builders of three go silent, and so does one of a node's two carriers. It then sends 100 payments
    a second. In the control only that carrier does."""
    with Lab(links=[["r1", "r2"], ["r2"], ["r1"]]) as lab:
        wallet, builder, due = lab.relays[0], lab.builders[0], {}
        set_up(lambda: all(it.getblockchaininfo()["builders_heard"] == 3 for it in lab.relays), "three heartbeats")
        [lab.harm(node, "paused") for node in lab.relays[2:] + lab.builders[1:] * is_trigger]
        for step in range(200):
            for tx in [lab.tx([coin(10 * step + k)], 1_000) for k in range(10) if step < 100]:
                due[wallet.sendrawtransaction(tx.hex, 0)] = time.monotonic() + PROMISE_S
            now, held = time.monotonic(), set(builder.getrawmempool())
            late = sum(at < now and txid not in held for txid, at in due.items())
            (promised if is_trigger else needed)(not late, f"the builder lacks {late} payments that are 10 s old")
            if step >= 100 and held >= set(due):
                break
            time.sleep(0.1)


@controlled_case
def refusal_of_an_old_tip_stays_under_the_floor(is_trigger):
    """Builders that get a block late refuse a payment for its missing input. Junk then lifts their floors over it. The control has no junk."""
    with Lab(relays=2, links=[["r1"], ["r0"]], builder_pool=20_000) as lab:
        (maker, *late), wallet = lab.builders, lab.relays[0]
        junk = [lab.tx([coin(1_000 + k)], 60_000 + 500 * k, pad=2_900) for k in range(9)]
        # The late builders find both the block and the payment waiting. If they take the block first, nobody refuses.
        for k in range(10):
            parent = lab.tx([coin(k)], 1_000)
            payment = lab.tx([parent.out(0)], 600)
            with lab.lagging(*late):
                tip = lab.block(maker, parent)
                set_up(lambda: all(it.getbestblockhash() == tip for it in lab.relays), "the block")
                wallet.sendrawtransaction(payment.hex, 0)
            set_up(lambda: (told := receipts(wallet, payment))[1] or told[0] == 3, "the builders' answers")
            if receipts(wallet, payment)[0] < 3:
                break
        else:
            raise Unproven("no builder refused any of ten payments")
        if is_trigger:
            lab.hand(lab.builders, *junk)
        judged(lab, is_trigger)


@controlled_case
def added_node_that_dialled_first_carries_nothing(is_trigger):
    """spec.md §4: receipts come without a courier too. Two relays have added each other, and the one that is nearer to the builder
    restarts, and so dials first. In the control it has not added the other."""
    with Lab(builders=1, relays=2, links=[["r1"], ["b0"] + ["r0"] * is_trigger], courier=False) as lab:
        (wallet, neighbour), rescue = lab.relays, lab.tx([coin(0)], 10_000)
        lab.harm(neighbour, "killed")
        time.sleep(2)
        lab.heal()
        wallet.accept(rescue)
        everywhere(lab.builders, rescue)
        has_come = wait(lambda: receipts(wallet, rescue)[0], PROMISE_S)
        (promised if is_trigger else needed)(has_come, "the builder has held it for 10 s, and the node has no receipt")


@controlled_case
def refusal_goes_when_the_parent_confirms(is_trigger):
    """spec.md §5: a builder's refusal stays until it gives a newer answer. One that has refused a child goes silent, and then another's
    block confirms the parent. The control's block is empty."""
    with Lab(relays=2, links=[["r1"], ["r0"]]) as lab:
        wallet, parent = lab.relays[0], lab.tx([coin(0)], 1_000)
        child = lab.tx([parent.out(0), coin(1)], 2_000)
        lab.hand(lab.builders, lab.tx([coin(1)], 50_000))
        wallet.accept(parent, child)
        set_up(lambda: len(receipts(wallet, child)[1]) == 3, "three refusals")
        lab.harm(lab.builders[2], "paused")
        tip = lab.block(lab.builders[0], *[parent] * is_trigger)
        set_up(lambda: wallet.getbestblockhash() == tip, "the block")
        has_gone = wait(lambda: len(receipts(wallet, child)[1]) < 3, 2)
        (promised if is_trigger else needed)(not has_gone, "a refusal has gone, with no newer answer")


@controlled_case
def lost_hint_leaves_a_holder_uncounted(is_trigger):
    """spec.md §4: a node checks that it has missed no notice. Strangers' children bring ten of its 200 refused payments into a full pool,
    while its carrier is down. In the control that restarts afterwards."""
    with Lab(builders=1, relays=2, links=[["r1"], ["b0"]], builder_pool=20_000) as lab:
        (builder,), (wallet, carrier), payments = lab.builders, lab.relays, [lab.tx([coin(k)], 300) for k in range(200)]
        lab.hand(builder, *[lab.tx([coin(1_000 + k)], 60_000 + 500 * k, pad=2_900) for k in range(9)])
        [wallet.sendrawtransaction(tx.hex, 0) for tx in payments]
        lifted = payments[-10:]
        set_up(lambda: all(receipts(wallet, tx)[1] for tx in lifted), "the refusals")
        if is_trigger:
            lab.harm(carrier, "killed")
        [lab.hand(builder, tx, lab.tx([tx.out(0)], 50_000)) for tx in lifted]
        everywhere([builder], *lifted)
        counted = lambda: sum(receipts(wallet, tx)[0] for tx in lifted)
        wait(lambda: counted() == 10, 1)
        lab.harm(carrier, "killed")
        lab.heal()
        (promised if is_trigger else needed)(wait(lambda: counted() == 10, PROMISE_S), f"after 10 s, {counted()} of the ten have their receipt")


@controlled_case
def locked_package_misses_a_branch_that_is_kept_apart(is_trigger):
    """One builder has ruled out the others' long branch, and the lock ends later on its own. In the control the others have not confirmed it."""
    with Lab(relays=1) as lab:
        (wallet,), (apart, other, _), sweep = lab.relays, lab.builders, lab.tx([coin(0)], 10_000, locktime=30)
        block = lab.block(other, lab.tx([coin(1)], 1_000))
        needed(wait(lambda: apart.getbestblockhash() == block, PROMISE_S), "the first block")
        apart.invalidateblock(block)
        apart.setnetworkactive(False)
        for builder in (other, apart):
            builder.generatetoaddress(29, ferro.FAUCET_ADDRESS)
        needed(wait(lambda: wallet.getblockcount() == 30, PROMISE_S), "the long branch")
        wallet.accept(sweep)
        lab.block(other, *[sweep] * is_trigger, unlocked := lab.tx([coin(2)], 1_000))
        apart.setnetworkactive(True)
        needed(wait(lambda: apart.holds(unlocked), 2 * PROMISE_S), "the reading of the other branch")
        time.sleep(5)  # For the courier's offer, which comes too early.
        lab.block(apart)
        (promised if is_trigger else needed)(wait(lambda: apart.holds(sweep), PROMISE_S), "10 s after its lock has ended there, the builder lacks it")


@controlled_case
def builder_that_was_away_gives_no_quote(is_trigger):
    """spec.md §4: a status has each builder's refusal. The node has no courier, and its one peer is a builder. In the control the pinned builder is never away."""
    with Lab(builders=2, relays=1, links=[["b0"]], courier=False) as lab:
        (wallet,), (near, far), payment = lab.relays, lab.builders, lab.tx([coin(0)], 10_000)
        far.setnetworkactive(not is_trigger)
        wallet.sendrawtransaction(payment.hex)
        everywhere([near], payment)
        if is_trigger:
            far.accept(lab.tx([coin(0)], 10_050))
            lab.block(near, payment)
            needed(wait(lambda: wallet.getblockcount() == 1, PROMISE_S), "the confirmation")
            lab.block(far), lab.block(far)
            far.setnetworkactive(True)
            needed(wait(lambda: wallet.getblockcount() == 2, PROMISE_S), "the reorganization")
        else:
            far.accept(lab.tx([coin(0)], 50_000))
        has_quote = wait(lambda: receipts(wallet, payment)[1], PROMISE_S)
        (promised if is_trigger else needed)(has_quote, f"one builder refuses it, and after 10 s its status says {receipts(wallet, payment)}")


@controlled_case
def every_builders_refusal_for_fee_comes_through_carriers(is_trigger):
    """The control plays the same history, and passes over missing receipts."""
    outcome = run_seed("courier_off", 7380, argparse.Namespace(rounds=12, ignore=() if is_trigger else ("no-receipt",), verbose=False))
    (promised if "no-receipt" in outcome.causes else needed)(outcome.word == "ok", outcome.seen)
