import asyncio
import random
import threading
import time

from ferro import Tx, coin
from harness import Net, happens, need, promise, spawn, wait
from layouts import Ladder, heavy, target, undo_a_payout
from peer import Link, parcel
from verdicts import case


def saved_mb(node):
    return sum(it.stat().st_size for it in (node.data / "saved").iterdir()) // 10**6


@case
def small_records_do_not_take_gigabytes_in_a_reorganization():
    """docs/node.toml: `saved.quota_bytes` is "the most disk that open records may take". ARCHITECTURE.md: "A peer is trusted
    for nothing: every queue that it can fill has a bound". 60 saved payments of 200 bytes descend from 20 MB of a stranger's
    transactions, in blocks that are undone. The quota is 500 MB, where the default is 8 GiB."""
    def play(pad):
        with Net(1, 1) as (builder, relay):
            builder.start().reaches(0), relay.start(addnode=[builder], settings="[saved]\nquota_bytes = 500_000_000\n").reaches(0)
            undo_a_payout(builder, relay, 52, 60, pad)
            happens(lambda: saved_mb(relay) > 1_200, 15 if pad else 0, 0.2)
            size = saved_mb(relay)
            rescue = Ladder()
            return size, relay.peak_mb(), relay.submitpackage([rescue.parent.hex, rescue.rungs[3].hex], 0)["package_msg"]

    disk_mb, small_mb, said = play(0)
    need(said == "success" and disk_mb < 20, f"control: {disk_mb} MB, {said}")
    disk_mb, memory_mb, said = play(390_000)
    promise(said == "success" and disk_mb < 650, f"12 kB of saved payments became {disk_mb} MB on disk under a quota of 500 MB, the node's memory "
                                                 f"peaked at {memory_mb} MB ({small_mb} in the control), and an unrelated rescue now gets {said}")


@case
def six_block_reorganization_of_heavy_blocks_is_one_move():
    """The required 6-block reorganization. docs/spec.md §2: "Most work wins"; §3.8: it "returns the old branch's transactions";
    §5: "each block that passes a ladder over costs one rung". Six blocks lose to seven, each of 113 MB and 28,000,000 vbytes."""
    def play(txs_per_block):
        with Net(2) as (loser, winner):
            loser.start(), winner.start()
            loser.reaches(0), winner.reaches(0).mine(3), loser.reaches(3)
            loser.setnetworkactive(False)
            locked, plain = Tx([coin(10)], 100_000, locktime=8), Tx([coin(11)], 100_000)
            for n in range(6):
                loser.block(*heavy(1_000 * (n + 1), txs_per_block), *[locked, plain] * (n == 5))
            ladder = Ladder().submit(loser)
            for n in range(7):
                winner.block(*heavy(1_000 * (n + 1), txs_per_block))
            need((loser.height(), winner.height(), ladder.rung_at(loser)) == (9, 10, 0), "the branches were not made")
            loser.setnetworkactive(True)
            heights = set()
            wait(lambda: heights.add(height := loser.height()) or height == 10, "the reorganization", 120)
            time.sleep(3)
            need(loser.holds(plain), "a payment without a lock time did not return")
            has_returned = loser.holds(locked)
            # Only a block whose builder could have had the ladder passes it over.
            winner.block(), loser.reaches(11), time.sleep(1)
            return min(heights - {None}), has_returned, ladder.rung_at(loser)

    need((control := play(20)) == (9, True, 1), f"control, with blocks of 8 MB: {control}")
    lowest, has_returned, rung = seen = play(290)
    promise(seen == control, f"on its way from height 9 to 10 the node answered {lowest}; an undone payment with a lock time has {'' if has_returned else 'not '}"
                             f"returned; and a ladder pays {1_000 << rung} sat, where the control pays 2000")


def courier_link(node, on_message):
    """A stranger's courier link to a builder."""
    return Link.open(target(node), courier=True, on_message=on_message)


@case
def reorganization_of_ordinary_payments_ends_while_others_arrive():
    """A requirement: "A 6-block reorganization that returns 20,000 transactions to the pool while replacements are still arriving. Clusters
    must be re-linearized without stalling block templates." The undone payments are unrelated, with three outputs each. 20,000 pooled
    ones each spend two of those outputs, chosen at random. 500 packages a second bump those, or only spend the other outputs."""
    limit_s, per_s = 25, 500
    undone = [Tx([coin(k)], 500, outputs=3) for k in range(20_000)]
    coins = [tx.out(vout) for tx in undone for vout in range(3)]
    random.Random(1).shuffle(coins)
    pairs = [coins[2 * n:2 * n + 2] for n in range(20_000)]
    spends = [Tx(pair, 400) for pair in pairs]

    async def send(node, inputs, stop, receipts):
        link = await courier_link(node, lambda _, message: message[:2] == b"\x03\x02" and receipts.append(message[-1] == 0))
        began = time.monotonic()
        for serial in range(per_s * (limit_s + 20)):
            await asyncio.sleep(began + serial / per_s - time.monotonic())
            if stop.is_set():
                break
            link.send(parcel(serial, [bytes.fromhex(Tx(inputs[serial % len(inputs)], 800 + 400 * (serial // len(inputs))).hex)]))
        link.close()

    def seconds(inputs):
        """Until the builder's template is on the new tip, or None."""
        with Net(2) as (node, winner):
            node.start(), winner.start(), node.reaches(0), winner.reaches(0).setnetworkactive(False)
            [node.block(*undone[n::6]) for n in range(6)], winner.mine(7)
            for at in range(0, len(spends), 2_000):
                node.batch([("sendrawtransaction", tx.hex) for tx in spends[at:at + 2_000]])
            need(node.getmempoolinfo()["size"] == len(spends), "the payments were not pooled")
            stop, receipts = threading.Event(), []
            sender = spawn(lambda: asyncio.run(send(node, inputs, stop, receipts)))
            try:
                wait(lambda: sum(receipts) > 20, "the packages to be accepted")
                winner.setnetworkactive(True)
                wait(lambda: node.getblockchaininfo()["headers"] == 7, "the better branch")
                began = time.monotonic()
                if happens(lambda: node.height() == 7, limit_s, 0.1):
                    return time.monotonic() - began + 0.01
                need(node.getblocktemplate({"rules": ["segwit"]})["height"] == 7, "the template is not on the old tip")
            finally:
                stop.set(), sender.join()

    control = seconds([[coin(100_000 + k)] for k in range(1_000)])
    need(control and control < 4, f"control: with bumps of unrelated coins it took {control} s")
    bumps, payments = seconds(pairs), seconds([[it] for it in coins[40_000:]])
    says = lambda took: f"{took:.0f} s" if took else f"over {limit_s} s"
    promise(bumps and payments and max(bumps, payments) < 10, f"the tip and the templates stayed on the losing branch for {says(bumps)} under bumps, and for "
            f"{says(payments)} under plain new payments; under bumps of unrelated coins it took {control:.1f} s")


def hard_cluster(chance, first_coin):
    """24 parents, and 40 children that each spend three of them and a genesis coin, and pay more. Returns them, and those coins."""
    picks = [[n % 24, (n + 1) % 24, (n + chance.randrange(2, 24)) % 24] for n in range(40)]
    parents = [Tx([coin(first_coin + n)], chance.randrange(600, 6_000), outputs=sum(it.count(n) for it in picks)) for n in range(24)]
    unspent = [[tx.out(vout) for vout in range(len(tx.outputs))] for tx in parents]
    coins = [coin(first_coin + 24 + n) for n in range(40)]
    return parents + [Tx([unspent[n].pop() for n in pick] + [own], chance.randrange(6_000, 12_000)) for pick, own in zip(picks, coins)], coins


@case
def replacements_do_not_hold_back_the_block_after_a_reorganization():
    """A requirement: "Clusters must be re-linearized without stalling block templates". docs/spec.md §3.8: an overfilled pool "is over its
    cap until that is done". A reorganization overfills the pool, while a stranger replaces one member in each of 100 of its clusters."""
    cluster_count, per_s = 6_000, 100
    chance = random.Random(1)
    clusters = [hard_cluster(chance, 10_000 + 64 * n) for n in range(cluster_count)]
    stock_vbytes = sum(tx.vsize for txs, _ in clusters for tx in txs)
    replacements = [bytes.fromhex(Tx([coins[-1 - turn] for _, coins in clusters[at:at + 100]], 10**7).hex)
                    for turn in range(24) for at in range(0, cluster_count, 100)]

    async def send(node, parcels, per_s, answers):
        link = await courier_link(node, lambda _, message: message[:2] == b"\x03\x02" and answers.append(message[-1] == 0))
        began = time.monotonic()
        for serial, txs in enumerate(parcels):
            await asyncio.sleep(began + serial / per_s - time.monotonic())
            while serial - len(answers) > 8 and time.monotonic() < began + 120:
                await asyncio.sleep(0.001)
            link.send(parcel(serial, txs))
        await asyncio.sleep(0.5)
        link.close()

    def play(replacements):
        with Net(1) as (node,):
            node.start(settings=f"[pool]\nmax_vbytes = {stock_vbytes + 100_000}\n").reaches(0)
            undone = node.block(*[Tx([coin(k)], 10**7, pad=99_000) for k in range(100)])
            asyncio.run(send(node, [[bytes.fromhex(tx.hex) for tx in txs] for txs, _ in clusters], 10**6, []))
            need(node.getmempoolinfo()["size"] == 64 * cluster_count, "the clusters were not pooled")
            answers = []
            stranger = spawn(lambda: asyncio.run(send(node, [[it] for it in replacements], per_s, answers)))
            wait(lambda: sum(answers) > 20 or not replacements, "the replacements to be accepted")
            node.invalidateblock(undone)
            began, before = time.monotonic(), sum(answers)
            node.block(Tx([coin(999)], 1_000))
            took, accepted = time.monotonic() - began, sum(answers) - before
            stranger.join()
            return took, accepted

    need((control := play([])[0]) < 3, f"control: it took {control:.1f} s with no replacements")
    took, accepted = play(replacements)
    promise(took < control + 2, f"the next block took {took:.1f} s, in which {accepted} replacements were accepted; with none it took {control:.1f} s")
