import asyncio
import itertools
import signal
import time

import ferro
import peer
from common import holds, needed, promised
from ferro import Tx, coin
from hostile import Lab, PROMISE_S, couriers, empty_block, gossip_peers, raw, set_up, wait
from peer import Link
from verdicts import case


def relay_blocks(lab, one, other):
    """A stranger joins two nodes, and passes on blocks but no transactions."""
    async def join():
        queues = [asyncio.Queue(), asyncio.Queue()]

        async def forward(queue, link):
            while True:
                link.send(await queue.get())

        for at, node in enumerate((one, other)):
            take = lambda _, it, at=at: it[0] == 2 and queues[1 - at].put_nowait(it)
            peer.spawn(forward(queues[at], await Link.open(node.target, on_message=take)))
    lab.run(join())


# The courier's receipts and second offers.
def locked_until_next_block(builder):
    """A timeout transaction, which a wallet sends the moment that it sees the block."""
    tx = Tx([coin(0)], 20_000, locktime=builder.getblockcount() + 1)
    empty_block(builder)
    return tx


def child_of_next_block(builder):
    """The answer to a commitment that a counterparty has had mined without broadcasting it."""
    parent = Tx([coin(0)], 0, outputs=2)
    builder.generateblock(ferro.FAUCET_ADDRESS, [parent.hex])
    return Tx([parent.out(0)], 20_000)


def submit_at_new_tip(wallet, maker, other, make, is_behind):
    """If `is_behind`, the other builder is paused for the quarter of a second in which the block and the package come."""
    time.sleep(1)
    if is_behind:
        other.signal(signal.SIGSTOP)
    try:
        tx = make(maker)
        set_up(lambda: wallet.getblockcount() == 1 and (is_behind or other.getblockcount() == 1), "the block", 3)
        time.sleep(0.2)
        wallet.accept(tx)
        time.sleep(0.05)
    finally:
        other.signal(signal.SIGCONT)
    set_up(lambda: other.getblockcount() == 1, "the other builder to catch up", 3)
    return tx


@case
def refusal_by_a_builder_that_was_behind_is_never_withdrawn():
    """spec.md §4 and §5: `getpackagestatus` has each builder's answer. wire.md: a Notice says when "my last answer is out of date"."""
    for is_behind in (False, True):
        with Lab(builders=2) as lab:
            maker, other = lab.builders()
            wallet = lab.start()
            set_up(lambda: wallet.answers() and len(couriers(wallet)) == len(gossip_peers(wallet)) == 2, "the wallet's node")
            tx = submit_at_new_tip(wallet, maker, other, locked_until_next_block, is_behind)
            set_up(lambda: holds(maker, tx) and holds(other, tx), "both builders to hold it", PROMISE_S)
            status = lambda: wallet.getpackagestatus(tx.txid)["builders"]
            is_right = wait(lambda: status()["holding"] == 2 and not status()["refusing"], 2 * PROMISE_S) is not None
            seen = f"20 s after both builders pooled it, the status says holding {status()['holding']} of 2, and refusing " \
                   f"{[it['refusal']['reason'] for it in status()['refusing']]}"
            (promised if is_behind else needed)(is_right, seen)


def offered_again_after_lag(make):
    for is_behind in (False, True):
        # The block's maker publishes no address, as docs/network.toml allows.
        with Lab(builders=2, unpublished=1) as lab:
            maker, other = lab.builders()
            wallet = lab.island(couriers_up=1)
            relay_blocks(lab, maker, wallet)
            tx = submit_at_new_tip(wallet, maker, other, make, is_behind)
            has_arrived = wait(lambda: holds(other, tx), 2 * PROMISE_S)
            refusing = [it["refusal"]["reason"] for it in wallet.getpackagestatus(tx.txid)["builders"]["refusing"]]
            needed(other.testmempoolaccept([tx.hex], 0)[0]["allowed"] or holds(other, tx), "the builder would not take it")
            (promised if is_behind else needed)(has_arrived is not None and has_arrived < PROMISE_S,
                                                f"no builder has it 20 s after catching up; the last answer is {refusing}")


@case
def package_refused_as_non_final_is_not_offered_again():
    """Promise 3, and spec.md §4: where no honest links lead to a builder, a node "must notice and use its courier"."""
    offered_again_after_lag(locked_until_next_block)


@case
def package_whose_parent_comes_in_a_block_is_not_offered_again():
    """Promise 3, and wire.md: a Notice comes when one of the "missing parents has come"."""
    offered_again_after_lag(child_of_next_block)


@case
def package_is_not_offered_again_when_its_cluster_has_room():
    """Promise 3. A counterparty fills the parent's cluster at the builder, and then takes one member out. The control takes
    out the very member that the refusal named."""
    for is_named in (True, False):
        with Lab(builders=1) as lab:
            builder, = lab.builders()
            wallet = lab.island()
            parent = Tx([coin(0)], 5_000, outputs=64)
            pin = Tx([parent.out(1), coin(1)], 100_000, pad=40_000)
            others = [Tx([parent.out(k), coin(k)], 5_000) for k in range(2, 64)]
            lab.offer(builder, parent, pin, *others)
            rescue = Tx([parent.out(0)], 20_000)
            wallet.accept(parent, rescue)
            set_up(lambda: wallet.getpackagestatus(rescue.txid)["builders"]["refusing"], "the builder's refusal")
            lab.offer(builder, Tx([coin(1 if is_named else 2)], 120_000))
            took = wait(lambda: holds(builder, rescue), 2 * PROMISE_S)
            needed(took is not None or builder.testmempoolaccept([rescue.hex], 0)[0]["allowed"], "the builder would not take it")
            (needed if is_named else promised)(took is not None and took < PROMISE_S,
                                               "20 s after it stopped conflicting with anything, the builder lacks it")


@case
def package_with_a_confirmed_parent_is_split_and_refused():
    """Promise 3: "A package that beats the fee floor and every conflict reaches at least 95% of honest builders within 10 seconds".
    Nobody is hostile on the wire. One child replaces a rival, and its sibling pays for that."""
    with Lab(builders=2) as lab:
        builders = lab.builders()
        wallet = lab.start()
        set_up(lambda: wallet.answers() and len(couriers(wallet)) == 2, "the wallet's node")
        for k, is_confirmed in enumerate((False, True)):
            parent = Tx([coin(k)], 2_000, outputs=2)
            rival, claim, payer = Tx([parent.out(0)], 10_000), Tx([parent.out(0)], 9_000, outputs=2), Tx([parent.out(1)], 80_000)
            if is_confirmed:
                builders[0].generateblock(ferro.FAUCET_ADDRESS, [parent.hex])
                set_up(lambda: all(node.getblockcount() == 1 for node in [wallet, *builders]), "the block")
            lab.offer(builders[0], parent, rival)
            set_up(lambda: all(holds(node, rival) for node in [wallet, *builders]), "the rival to spread")
            needed(all(it["allowed"] or it.get("reject-reason") in (None, "txn-already-in-mempool", "txn-already-known")
                       for node in builders for it in node.testmempoolaccept([parent.hex, claim.hex, payer.hex], 0)),
                   "the builders would not take the package")
            wallet.accept(parent, claim, payer)
            took = wait(lambda: all(holds(node, claim) and holds(node, payer) for node in builders), 2 * PROMISE_S)
            refusing = [it["refusal"]["reason"] for it in wallet.getpackagestatus(claim.txid)["builders"]["refusing"]]
            (promised if is_confirmed else needed)(took is not None and took < PROMISE_S,
                                                   f"acknowledged and pooled, but after 20 s the builders still say {refusing}")


@case
def pinned_package_starves_the_repeats_of_all_others():
    """Promise 3. A counterparty keeps bumping its pin on one large, well-paying package of the node. Another package, whose own
    pin has gone, must still be offered again. The control leaves the first pin alone."""
    for is_bumping in (False, True):
        with Lab(builders=1) as lab:
            builder, = lab.builders()
            wallet = lab.island()
            large, rescue = Tx([coin(0)], 7_000_000, pad=66_000), Tx([coin(1)], 10_000)
            pins = (Tx([coin(0)], 8_000_000 + 200 * k) for k in itertools.count())
            lab.offer(builder, next(pins))
            lab.offer(builder, Tx([coin(1), coin(2)], 50_000))
            wallet.accept(large), wallet.accept(rescue)
            set_up(lambda: wallet.getpackagestatus(rescue.txid)["builders"]["refusing"], "the builder's refusal")

            async def bump():
                link = await Link.open(builder.target, courier=True)
                for serial in range(600):
                    link.send(peer.parcel(serial, [raw(next(pins))]))
                    await asyncio.sleep(0.1)

            if is_bumping:
                lab.spawn(bump())
                time.sleep(20)
            lab.offer(builder, Tx([coin(2)], 60_000))
            took = wait(lambda: holds(builder, rescue), 3 * PROMISE_S)
            needed(took is not None or builder.testmempoolaccept([rescue.hex], 0)[0]["allowed"], "the builder would not take it")
            (promised if is_bumping else needed)(took is not None and took < PROMISE_S,
                                                 f"it took {took:.0f} s" if took else "30 s after its pin had gone, the builder lacks it")


def fill_courier_places(lab, builder, wallet):
    """Strangers open courier links, one from each address, until the builder has put the wallet's node out."""
    async def flood():
        dials, links = asyncio.Semaphore(50), []

        async def one(k):
            async with dials:
                links.append(await Link.open(builder.target, courier=True, source=f"127.1.{k // 250}.{k % 250 + 1}"))

        for first in range(0, 16_500, 250):
            await asyncio.gather(*map(one, range(first, first + 250)))
            if not couriers(wallet):
                break
        [link.close() for link in links]
        return len(links)
    return lab.run(flood())


@case
def evicted_courier_stays_away_for_a_minute():
    """Promise 3, and spec.md §4: a pooled package is offered "to builders that lack it". The flood is over before the clock starts."""
    for is_evicted in (False, True):
        with Lab(builders=1) as lab:
            builder, = lab.builders()
            wallet = lab.island()
            rescue, pin, unpin = Tx([coin(0)], 20_000), Tx([coin(0), coin(1)], 50_000), Tx([coin(1)], 60_000)
            lab.offer(builder, pin)
            wallet.accept(rescue)
            set_up(lambda: wallet.getpackagestatus(rescue.txid)["builders"]["refusing"], "the builder's refusal")
            links = fill_courier_places(lab, builder, wallet) if is_evicted else 0
            needed(not is_evicted or links < 16_500, "the wallet's courier kept its place")
            set_up(lambda: len(couriers(builder)) <= 3, "the flood to leave")
            lab.offer(builder, unpin)
            needed(holds(builder, unpin), "the pin did not go")
            took = wait(lambda: holds(builder, rescue), 65)
            (promised if is_evicted else needed)(took is not None and took < PROMISE_S,
                                                 f"{links} links came and went; the package arrived {took or 65:.0f} s after the pin had gone")


@case
def receipt_says_holding_for_a_heavier_twin():
    """security.md lists a heavier twin at the builders for `sendrawtransaction`, and says "`submitpackage` depends on none of this".
    Either the builders get the wallet's own bytes, or the status must not say that all is well."""
    for pad in (0, 50_000):
        with Lab(builders=2) as lab:
            builders = lab.builders()
            wallet = lab.start()
            set_up(lambda: wallet.answers() and len(couriers(wallet)) == 2, "the wallet's node")
            parent = Tx([coin(0)], 0, outputs=2)
            child = Tx([parent.out(0)], 15_000)
            wallet.setnetworkactive(False)
            wallet.accept(parent, child)
            lab.offer(builders[0], Tx([coin(0)], 0, outputs=2, witness_pad=pad), child)
            set_up(lambda: all(holds(node, child) for node in builders), "the twin to reach the builders")
            wallet.setnetworkactive(True)
            has_own = lambda: all(node.getmempoolentry(parent.txid)["wtxid"] == parent.wtxid for node in builders)
            took = wait(has_own, PROMISE_S)
            time.sleep(1)
            status, vsize = wallet.getpackagestatus(child.txid)["builders"], builders[0].getmempoolentry(parent.txid)["vsize"]
            (promised if pad else needed)(took is not None or status["holding"] < 2,
                                          f"the status says holding 2 of 2, while the builders have it at {15_000 / (vsize + child.vsize):.1f} "
                                          f"sat/vB and not {15_000 / (parent.vsize + child.vsize):.0f}")
