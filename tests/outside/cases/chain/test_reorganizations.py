import asyncio
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import ferro
from common import holds
from ferro import FAUCET_ADDRESS, Node, Tx, coin, until
from launched import block, level, send_all, state
from peer import parcel
from pool import accept_all, courier_link, is_receipt, patient, promise
from verdicts import Broken, case, controlled_network_case


@controlled_network_case(nodes=2, builders=1)
def a_record_is_conflicted_although_its_chain_was_lost(is_triggered, builder, relay):
    """§4: a record is `conflicted` once "a conflict of it, or of an ancestor, is in the chain".

    Its 20 parents confirm in one block (16 in the control). The node loses its chain, and meanwhile one of them loses.
    """
    parents = [Tx([coin(k)], 500) for k in range(20 if is_triggered else 16)]
    undone = block(builder, *parents)
    level(builder, relay)
    child = Tx([it.out(0) for it in parents], 20_000)
    relay.accept(child)
    relay.kill()
    shutil.rmtree(Path(relay.entry["datadir"]) / "chain")
    builder.invalidateblock(undone)
    block(builder, Tx([coin(len(parents) - 1)], 900))
    builder.mine(2)
    relay.start()
    level(builder, relay)
    try:
        until(lambda: state(relay, child) == "conflicted", "")
    except AssertionError:
        raise Broken(f"a conflict of its parent is three blocks deep, and it is `{state(relay, child)}`")


@controlled_network_case(nodes=1, builders=1)
def a_template_does_not_wait_behind_searches_of_blocks(is_triggered, builder):
    """S18: a template is not stalled, for which the check of the promises allows 3 s.

    24 clients (one in the control) each repeat a search for a spend that is six blocks of 20,000 deep.
    """
    for first in range(0, 120_000, 20_000):
        block(builder, *(Tx([coin(first + k)], 1_000) for k in range(20_000)))
    send_all(builder, [Tx([coin(120_000 + k)], 1_000) for k in range(26_000)])
    time.sleep(8)  # A saved block stays in memory for 6 s, where a search is quick.
    outputs, is_over = [{"txid": coin(0).txid, "vout": coin(0).vout}], threading.Event()

    def search():
        client = Node(builder.entry)  # with a connection of its own
        while not is_over.is_set():
            assert "blockhash" in client.gettxspendingprevout(outputs, {"mempool_only": False})[0], "the spend was not found"

    clients = 24 if is_triggered else 1
    with ThreadPoolExecutor(clients) as threads:
        searches = [threads.submit(search) for _ in range(clients)]
        try:
            time.sleep(1)
            start = time.monotonic()
            template = builder.getblocktemplate({"rules": ["segwit"]})
            took = time.monotonic() - start
        finally:
            is_over.set()
    for it in searches:
        it.result()
    assert len(template["transactions"]) == 26_000, "the template is not the pool"
    if took > 3:
        raise Broken(f"a template took {took:.1f} s while {clients} clients searched blocks")


@case
def a_reorganization_ends_while_replacements_arrive():
    """A requirement: a reorganization "while replacements are still arriving. Clusters must be re-linearized without
    stalling block templates." And `plan.rs`: "no flood of admissions can keep the tip from moving"."""
    payouts, outputs, limit_s, most_s = 40, 2_500, 10, 45

    root = Tx([coin(k) for k in range(200)], 100_000, outputs=payouts)
    fans = [Tx([root.out(vout)], 100_000, outputs=outputs) for vout in range(payouts)]
    spends = [[Tx([fan.out(vout)], 200)] for fan in fans for vout in range(50, outputs)]

    async def bump(network, node, coins, stop, receipts):
        """The attacker that a node must bear: 500 small bumps a second."""
        link = await courier_link(network, node, lambda _, message: is_receipt(message) and receipts.append(message[-1] == 0))
        start = time.monotonic()
        for serial in range(500 * (most_s + 30)):
            await asyncio.sleep(start + serial / 500 - time.monotonic())
            if stop.is_set():
                break
            tx = Tx([coins[serial % len(coins)]], 200 * (1 + serial // len(coins)))
            link.send(parcel(serial, [bytes.fromhex(tx.hex)]))
        link.close()

    def play(bumped):
        """Undoes the block of the payouts and five more. Returns the seconds until the tip moved, whether it did, and the
        bumps that were accepted meanwhile."""
        network = ferro.Network()
        with network as (node,):
            block = node.generateblock(FAUCET_ADDRESS, [tx.hex for tx in [root, *fans]])["hash"]
            for first in range(10_000, 30_000, 4_000):
                node.generateblock(FAUCET_ADDRESS, [Tx([coin(k)], 200).hex for k in range(first, first + 4_000)])
            accept_all(node, spends, batch=2_000)
            stop, receipts, operator = threading.Event(), [], patient(node)
            attacker = threading.Thread(target=lambda: asyncio.run(bump(network, node, bumped, stop, receipts)))
            reorganizer = threading.Thread(target=lambda: operator.invalidateblock(block))
            attacker.start()
            try:
                ferro.until(lambda: sum(receipts) > 500, "the bumps to be accepted")
                start, before = time.monotonic(), sum(receipts)
                reorganizer.start()
                while node.getblockcount() == 6 and time.monotonic() - start < most_s:
                    time.sleep(0.05)
                return time.monotonic() - start, node.getblockcount() == 0, sum(receipts) - before
            finally:
                stop.set()
                attacker.join()
                reorganizer.is_alive() and reorganizer.join()

    control_s, has_moved, _ = play([coin(1_000 + k) for k in range(len(fans) * 5)])
    assert has_moved and control_s < limit_s / 3, f"with bumps of unrelated coins it took {control_s:.1f} s"
    took, has_moved, accepted = play([fan.out(vout) for fan in fans for vout in range(5)])
    promise(took < limit_s, f"the tip {'moved only' if has_moved else 'had not moved'} after {took:.0f} s, in which {accepted} "
                            f"small replacements were accepted; with replacements of unrelated coins it took {control_s:.1f} s")


@case
def a_long_reorganization_returns_what_is_final_on_the_new_chain():
    """Spec §3.8: "Reorganization returns the old branch's transactions, then removes […] whatever conflicts with the new
    chain, is no longer final or mature, or overfills a cluster"."""

    def play(depth):
        """Returns whether each came back: one with no lock time, and one locked to the tip that its wallet saw."""
        with ferro.Network(nodes=2, builders=2) as (loser, winner):
            winner.setnetworkactive(False)
            loser.mine(depth - 1)
            payments = [Tx([coin(0)], 1_000), Tx([coin(1)], 1_000, locktime=depth - 1)]
            loser.generateblock(FAUCET_ADDRESS, [tx.hex for tx in payments])
            best = winner.mine(depth + 1)[-1]
            winner.setnetworkactive(True)
            ferro.until(lambda: loser.getbestblockhash() == best, "the reorganization", 60)
            time.sleep(2)
            return [holds(loser, tx) for tx in payments]

    assert play(depth=250) == [True, True], "the control failed"
    plain, locked = play(depth=260)
    assert plain, "not even the plain payment returned"
    promise(locked, "a payment with lock time 259 did not return at height 261, after 260 blocks were undone; with 250 it did")


@case
def generateblock_refuses_an_invalid_block_that_it_does_not_submit():
    """`docs/rpc.md`, `generateblock`: "Error -25 if it would be invalid"."""

    def error_code(*arguments):
        try:
            node.generateblock(FAUCET_ADDRESS, *arguments)
        except ferro.RpcError as error:
            return error.code

    with ferro.Network() as (node,):
        double_spend = [Tx([coin(0)], fee).hex for fee in (1_000, 2_000)]
        assert error_code(double_spend[:1], False) is None and error_code(double_spend, True) == -25, "the control failed"
        promise(error_code(double_spend, False) == -25, "with submit=false it returned a block that spends one coin twice")
