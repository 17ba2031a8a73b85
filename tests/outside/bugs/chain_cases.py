"""The chain, the builders' turns and the pool's rules."""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import (
    FAUCET_ADDRESS,
    Net,
    Route,
    RpcError,
    Tx,
    case,
    coin,
    happens,
    need,
    promise,
    run_cases,
    wait,
)

KEEPS_24 = "[chain]\nkeep_blocks = 24\n"


def answer(method, *params):
    """The result, or the error's code."""
    try:
        return method(*params)
    except RpcError as error:
        return error.code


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


@case
def a_node_from_a_snapshot_does_not_call_a_spent_output_unspent():
    with Net(1, 2) as (builder, pruner, late):
        builder.start()
        pruner.start(addnode=[builder], settings=KEEPS_24)
        builder.reaches(0), pruner.reaches(0)
        funding = Tx([coin(0)], 1_000)
        close = Tx([funding.out(0)], 1_000)
        builder.block(funding), builder.mine(1020), builder.block(close), builder.mine(2)
        pruner.reaches(1024)
        time.sleep(6)  # The builder signs the last snapshot.
        late.start(addnode=[pruner], settings=KEEPS_24, published=[]).reaches(1024, 40)
        need("from a snapshot" in late.log(), "it took no snapshot")

        def spender(node):
            said = answer(node.gettxspendingprevout, [{"txid": funding.txid, "vout": 0}], {"mempool_only": False})
            return said if isinstance(said, int) else said[0].get("spendingtxid")

        need(spender(pruner) == close.txid, "a pruning node that read the blocks names no spender")
        promise(spender(late) in (close.txid, -1, -28), "an output that was spent two blocks below the tip has no spender, and there is no error")


def with_dust(spent):
    """A transaction with no fee whose first output is ephemeral dust."""
    class Dusty(Tx):
        def __setattr__(self, name, value):
            if name == "outputs":
                value = [(0, spent.script), (spent.value, spent.script)]
            super().__setattr__(name, value)
    return Dusty([spent], 0, version=3)


@case
def a_stale_relay_does_not_refuse_a_sweep_for_its_parents_dust():
    with Net(1, 2) as (builder, control, relay):
        builder.start()
        route = Route(builder)
        control.start(addnode=[builder]), relay.start(addnode=[route], published=[route])
        [node.reaches(0) for node in (builder, control, relay)]
        commitment = with_dust(coin(0))
        child, sweep = Tx([commitment.out(0), coin(1)], 2_000, version=3), Tx([commitment.out(1)], 1_000, version=3)
        builder.accept(commitment, child)
        wait(lambda: relay.holds(child), "the package to spread")
        route.is_cut = True
        builder.generatetoaddress(1, FAUCET_ADDRESS)
        control.reaches(1).accept(sweep)
        wait(lambda: relay.getblockchaininfo()["may_be_stale"], "the relay to notice")
        need(answer(relay.submitpackage, [Tx([coin(2)], 1_000, locktime=1).hex]) == -28, "a lock time's refusal was not -28")
        said = answer(relay.submitpackage, [sweep.hex])
        said = said if isinstance(said, int) else said["package_msg"]
        promise(said in (-28, "success"), f"with may_be_stale, a sweep that the chain allows got {said}")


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


if __name__ == "__main__":
    run_cases()
