# ruff: noqa: B023 (each closure is called within its own turn of the loop)
import os
import threading
import time

from clients import Pay, Wallet, code, outcome, rescue, script, served
from ferro import Tx, coin
from harness import happens, need, promise, spawn, wait
from verdicts import case


@case
def a_client_of_the_same_server_cannot_end_a_claim_with_an_added_coin():
    def comes_back(names_the_commitment):
        with served() as (builder, relay, server), Wallet(server) as victim, Wallet(server) as partner:
            commitment = Pay([coin(0)], 500, [script(1), script(2)])
            htlc, partners_own = commitment.out(0), commitment.out(1)
            builder.block(commitment)
            server.reaches(1)
            claim, rival = Pay([htlc], 2_000, [script(3)]), Pay([htlc, partners_own], 3_000, [script(4)])
            victim.broadcast(claim)
            partner.call("blockchain.transaction.broadcast_package", [commitment.hex] * names_the_commitment + [rival.hex])
            wait(lambda: builder.holds(rival), "the rival")
            status = outcome(relay.getpackagestatus, claim.txid)
            # Pools keep what was displaced only in memory.
            relay.stop(), builder.stop()
            builder.again().reaches(1).block(Pay([partners_own], 4_000, [script(4)]))
            relay.again().reaches(2)
            need(builder.testmempoolaccept([claim.hex])[0]["allowed"], "the claim is no longer valid")
            return happens(lambda: builder.holds(claim), 10), status
    need(comes_back(False)[0], "the control's claim did not come back")
    is_back, status = comes_back(True)
    promise(is_back, f"an acknowledged claim is valid, and nobody offers it. Its status was {status}")


def confirmed_family(builder, server):
    """Somebody's payout of 90 kB, its small parent, and its payees' spends. Returns packages that are parts of that."""
    root = Tx([coin(0)], 200)
    payout = Tx([root.out(0), coin(7)], 100_000, outputs=2_900)
    spends = [Tx([payout.out(n), coin(100_000 + n)], 300) for n in range(2_900)]
    builder.block(root, payout, *spends)
    server.reaches(builder.height())
    return [(root, payout, one, spends[at - gap]) for gap in range(1, 6) for at, one in enumerate(spends)]


def send_again(server, packages):
    def send(share):
        with Wallet(server) as stranger:
            while share and stranger.call("blockchain.transaction.broadcast_package", [it.hex for it in share.pop()])["success"]:
                pass
    [thread.join() for thread in [spawn(send, packages[n::8]) for n in range(8)]]


@case
def confirmed_transactions_sent_again_do_not_shut_out_a_justice():
    """The quota is a fiftieth of the default, to save time. FULL_QUOTA=1 takes the default, and 1 GiB of disk."""
    quota = 1 << 30 if os.environ.get("FULL_QUOTA") else 20_000_000
    with served(f"[saved]\nstranger_quota_bytes = {quota}\n") as (builder, relay, server), Wallet(server) as victim:
        others = [Tx([coin(1_000 + n)], 200) for n in range(4_000)]
        builder.block(*others)
        packages = confirmed_family(builder, server)
        need(isinstance(outcome(victim.broadcast, Tx([coin(1)], 50_000)), str), "the control was refused")
        send_again(server, packages[:quota // 80_000])
        send_again(server, [[it] for it in others])
        need(not builder.getrawmempool()[1:], "the stranger paid something")
        said = outcome(victim.broadcast, Tx([coin(2)], 50_000, outputs=2))
        promise(isinstance(said, str), f"after a stranger sent old transactions again, for no fee, a justice gets {str(said)[:170]}")


@case
def confirmed_transactions_sent_again_do_not_stall_the_node():
    """Default settings. It takes 1 GB of disk, and a minute and a half."""
    with served() as (builder, relay, server):
        def trouble_beside_repeats_of(tx, numbers):
            def repeat():
                with Wallet(server, "127.0.0.2") as stranger:
                    while time.monotonic() < end and not is_over.is_set():
                        outcome(stranger.call, "blockchain.transaction.broadcast_package", [tx.hex], timeout=60)
            end, is_over = time.monotonic() + 60, threading.Event()
            [spawn(repeat) for _ in range(32)]
            time.sleep(3)
            try:
                for number in numbers:
                    began, (parent, child) = time.monotonic(), rescue(number)
                    happens(lambda: outcome(relay.accept, parent, child) is None, 15) and happens(lambda: builder.holds(child), 15)
                    took = time.monotonic() - began
                    builder.mine()
                    has_block, (status, health) = happens(lambda: server.height() == builder.height(), 10), relay.health()
                    if took > 10 or not has_block or status != 200:
                        return f"a wallet's rescue took {took:.1f} s; next block shown in 10 s: {has_block}; /health is {status}: {health.get('reason')}"
            finally:
                is_over.set()
        unrelated = Tx([coin(5)], 200)
        builder.block(unrelated)
        packages = confirmed_family(builder, server)
        send_again(server, packages[:11_000])
        control = trouble_beside_repeats_of(unrelated, range(1, 5))
        need(not control, f"in the control, {control}")
        trouble = trouble_beside_repeats_of(packages[0][0], range(5, 9))
        promise(not trouble, f"beside a stranger who pays nothing, {trouble}")


@case
def a_strangers_heavy_twin_does_not_take_the_place_of_a_remembered_parent():
    with served() as (builder, relay, server), Wallet(server) as victim, Wallet(server) as stranger:
        def child_after(number, witness_pad):
            parent, child = rescue(number)
            need(code(outcome(victim.broadcast, parent)) == -26, "the parent was not refused for its fee")
            outcome(stranger.broadcast, Tx(parent.inputs, 0, version=3, anchor=True, witness_pad=witness_pad))
            return outcome(victim.broadcast, child)
        need(isinstance(child_after(1, 0), str), "the control was refused")
        said = child_after(2, 30_000)
        promise(isinstance(said, str), f"a package of 18 sat/vB gets {str(said)[:130]}")
