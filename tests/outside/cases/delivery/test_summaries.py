"""Among twelve builders one answers for a payment, and a wallet that looks is shown them all."""
import time
from contextlib import nullcontext

from courier import events, metric, told
from ferro import Tx, coin
from harness import Net, happens, need, promise
from releases import last_release
from verdicts import case

BUILDERS = 12


def start(nodes, old=()):
    """The wallet's node has one carrier. The nodes at these positions run the last release."""
    *builders, carrier, wallet = nodes
    for position, (node, peers) in enumerate([*((it, []) for it in builders), (carrier, builders[:2]), (wallet, [carrier])]):
        with last_release() if position in old else nullcontext():
            node.start(addnode=peers)
    [node.reaches(0, 60) for node in nodes]
    need(happens(lambda: all(it.getblockchaininfo()["builders_heard"] == BUILDERS for it in (carrier, wallet)), 40), "builders are not heard")
    time.sleep(8)
    return builders, wallet


def pay(builders, wallet, coins):
    payments = [Tx([coin(k)], 2_000) for k in coins]
    for tx in payments:
        wallet.sendrawtransaction(tx.hex)
        time.sleep(0.05)
    promise(happens(lambda: all({tx.txid for tx in payments} <= set(it.getrawmempool()) for it in builders), 10), "a payment took over 10 s")
    return payments


def shows_all(wallet, tx):
    holding = wallet.getpackagestatus(tx.txid)["builders"]["holding"]
    promise(holding == BUILDERS, f"the first status has {holding} receipts")


@case
def a_status_and_a_stream_gather_a_payments_receipts():
    for is_stream in (False, True):
        with Net(builders=BUILDERS, relays=2) as nodes:
            builders, wallet = start(nodes)
            payments = pay(builders, wallet, [0])
            time.sleep(2)
            need(sum(metric(it, "ferro_receipt_batches_total") > 0 for it in builders) < BUILDERS, "all have signed")
            payments += pay(builders, wallet, range(1, 10))
            time.sleep(2)
            if is_stream:
                heard = events(wallet)
                payments += pay(builders, wallet, range(10, 20))
                promise(happens(lambda: all(told(heard, "delivered", tx) for tx in payments), 10), "a delivery was not told")  # noqa: B023
            [shows_all(wallet, tx) for tx in payments]


@case
def payments_pass_between_releases_that_do_and_do_not_know_summaries():
    """FERRO_LAST runs three builders, most of them, the carrier, and the wallet's node."""
    for old in (range(3), range(1, BUILDERS), [BUILDERS], [BUILDERS + 1]):
        with Net(builders=BUILDERS, relays=2) as nodes:
            builders, wallet = start(nodes, old)
            payments = pay(builders, wallet, range(40))
            time.sleep(2)
            shows_all(wallet, payments[0])
            promise(not any(metric(it, "ferro_peer_bans_total") for it in nodes), "a node was banned")


def seconds_to_a_rescue_behind_statuses(is_cut_off):
    with Net(builders=BUILDERS, relays=2) as nodes:
        builders, wallet = start(nodes)
        payments = pay(builders, wallet, range(10))
        time.sleep(2)
        if is_cut_off:
            [it.pause() for it in nodes[:-1]]
        began = time.monotonic()
        *_, reply = wallet.batch([*(("getpackagestatus", tx.txid) for tx in payments), ("submitpackage", [Tx([coin(99)], 2_000).hex])])
        need(reply.get("result"), f"the rescue got {reply}")
        return time.monotonic() - began


@case
def statuses_of_a_batch_share_their_wait_while_builders_are_silent():
    need(seconds_to_a_rescue_behind_statuses(False) < 10, "the control was slow")
    seconds = seconds_to_a_rescue_behind_statuses(True)
    promise(seconds < 10, f"ten statuses kept the rescue behind them from being saved for {seconds:.0f} s")
