import time
from concurrent.futures import ThreadPoolExecutor

from answers import answer
from ferro import Tx, coin
from harness import Net, Route, happens, need, promise, wait
from verdicts import case


def confirmations(node, tx):
    found = answer(node.getrawtransaction, tx.txid, 1)
    return found.get("confirmations", 0) if isinstance(found, dict) else 0


def payments_lost_to_an_absent_builder(is_cut_off):
    """One builder of three is cut off, or else paused, while a wallet makes 80 payments, each from the last one's change."""
    with Net(3, 1, interval=3) as nodes:
        absent, builder, _, relay = nodes
        [node.start() for node in nodes[:3]]
        relay.start(addnode=[builder], settings="[saved]\nkeep_blocks = 2\n")  # The default only takes longer.
        wait(lambda: all(node.height() for node in nodes), "the first block")
        absent.setnetworkactive(False) if is_cut_off else absent.pause()
        payments = []
        for _ in range(2):
            for _ in range(40):
                payments.append(Tx([payments[-1].out(0) if payments else coin(0)], 1_000))
            need(not any(it.get("error") for it in relay.batch([("sendrawtransaction", tx.hex) for tx in payments[-40:]])), "a refusal")
            wait(lambda: confirmations(relay, payments[-1]), "the payments to confirm")
        wait(lambda: answer(relay.getpackagestatus, payments[-1].txid) == -5, "their records to end", 30)
        depth = confirmations(relay, payments[-1])
        time.sleep((0.2 - time.time()) % 9)  # Its own turn has just begun.
        absent.setnetworkactive(True) if is_cut_off else absent.resume()
        time.sleep(8)
        wait(lambda: len({answer(node.getbestblockhash) for node in nodes}) == 1, "one tip")
        happens(lambda: confirmations(relay, payments[-1]), 12)
        lost = [tx for tx in payments if all(answer(node.getrawtransaction, tx.txid) == -5 for node in nodes)]
        undone = max(tip["branchlen"] for tip in relay.getchaintips())
        return lost and f"the lone builder's branch undid {undone} blocks, and no node has {len(lost)} payments that had {depth} confirmations"


@case
def one_cut_off_builder_does_not_undo_the_others_blocks():
    with ThreadPoolExecutor() as both:
        control, trouble = both.map(payments_lost_to_an_absent_builder, (False, True))
    need(not control, "a paused builder cost payments")
    promise(not trouble, trouble)


def payments_in_first_block_after_a_cut(is_paused):
    with Net(2) as (builder, other):
        routes = [Route(builder, 0.1), Route(other, 0.1)]
        builder.start(published=routes), other.start(published=routes)
        builder.reaches(0).mine()
        other.reaches(1)
        builder.setnetworkactive(False)
        other.mine(20)
        other.batch([("sendrawtransaction", Tx([coin(n)], 1_000).hex) for n in range(3_000)])
        builder.setnetworkactive(True)
        if is_paused:
            builder.pause(), time.sleep(2), builder.resume()
        return builder.getblock(builder.reaches(21).mine()[0])["nTx"] - 1


@case
def a_builder_that_catches_up_quickly_reads_its_peers_pools():
    need(payments_in_first_block_after_a_cut(True) == 3_000, "a builder that was also paused left payments out")
    taken = payments_in_first_block_after_a_cut(False)
    promise(taken == 3_000, f"after it was 20 blocks behind, its first block had {taken} of the 3,000 payments in its peer's pool")


@case
def stray_file_named_rulings_stops_no_start():
    def starts(name):
        with Net() as (node,):
            node.start().reaches(0).stop()
            (node.data / name).write_text("notes")
            node.again()
            happens(lambda: node.height() is not None or node.process.poll() is not None, 15)
            return node.height() is not None, node.log().splitlines()[-1].replace(str(node.dir), "")[-120:]
    need(starts("notes")[0], "the control did not start")
    has_started, said = starts("rulings")
    promise(has_started, f"it does not start: {said}")
