import time

from answers import answer
from catching_up import answers_from
from ferro import Tx, coin
from harness import KEEPS_TWO_BLOCKS, NO_COURIER, Net, Route, happens, need, promise, wait
from verdicts import case


def follows_a_reorganization(peers_settings):
    with Net(builders=1, relays=2) as (builder, peer, relay):
        builder.start().reaches(0)
        peer.start(addnode=[builder], settings=peers_settings).reaches(0)
        relay.start(addnode=[peer], settings=KEEPS_TWO_BLOCKS + NO_COURIER).reaches(0)
        hashes = builder.mine(20)
        wait(lambda: relay.height() == 20 and relay.getblockchaininfo().get("pruneheight", 0) > 16, "pruning")
        builder.invalidateblock(hashes[-6])
        builder.block(Tx([coin(1)], 1_000))
        builder.mine(6)
        peer.reaches(21)
        return happens(lambda: relay.height() == 21, 45), relay.health()


@case
def pruned_relay_follows_a_reorganization_through_a_peer_with_every_block():
    need(follows_a_reorganization("[chain]\nkeep_blocks = 288\n")[0], "control: it did not follow a pruning peer")
    follows, health = follows_a_reorganization("")
    promise(follows, f"45 s after six blocks were undone it is still on the old branch: {health}")


KEEPS_24 = "[chain]\nkeep_blocks = 24\n"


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


@case
def a_relay_that_must_undo_a_pruned_block_gives_no_reads():
    with Net(1, 3) as (builder, whole, control, pruner):
        builder.start()
        whole.start(addnode=[builder])
        control.start(addnode=[whole], published=[])
        pruner.start(addnode=[whole], settings=KEEPS_TWO_BLOCKS, published=[])
        [node.reaches(0) for node in (builder, whole, control, pruner)]
        builder.mine(30)
        undone = builder.block(Tx([coin(1)], 1_000))
        old_tip = builder.mine(5)[-1]
        control.reaches(36), pruner.reaches(36)
        wait(lambda: pruner.getblockchaininfo().get("pruneheight", 0) > 32, "pruning", 40)
        builder.invalidateblock(undone)
        builder.block(Tx([coin(0), coin(1)], 1_000))
        builder.mine(25)
        control.reaches(56)
        wait(lambda: pruner.health()[1].get("headers", 56) == 56, "the headers")
        answered, sure, info = answers_from(pruner, old_tip, 70)
        promise(answered < 8, f"it answered from the undone branch for {answered} s, and for {sure} s without may_be_stale, "
                f"with blocks {info and info['blocks']} and headers {info and info['headers']}")


def trouble_after_a_snapshot(with_neighbour):
    with Net(1, 3) as (builder, source, relay, neighbour):
        builder.start()
        source.start(addnode=[builder], settings=KEEPS_24)
        builder.reaches(0), source.reaches(0)
        tip = [builder.block(Tx([coin(n)], 1_000)) for n in range(60)][-1]
        source.reaches(60)
        time.sleep(6)  # the builder signs the last snapshot
        relay.start(addnode=[Route(source, 0.05)], settings=KEEPS_24, published=[]).reaches(60, 30)
        need("from a snapshot height=60" in relay.log(), "it took no snapshot of the tip")
        if with_neighbour:
            neighbour.start(addnode=[relay], settings=KEEPS_24, published=[]).reaches(60, 30)
        builder.invalidateblock(tip)
        [builder.block(Tx([coin(100 + n)], 1_000)) for n in range(2)]
        if not happens(lambda: relay.height() == 61, 25):
            for n in range(3):
                builder.block(Tx([coin(200 + n)], 1_000))
                time.sleep(4)
            return (f"after a reorganization of one block, the relay did not follow for 25 s, and began {relay.log().count('fetching a snapshot')} "
                    f"downloads; three blocks later its height is {relay.height()}, its neighbour's {neighbour.height()}, and the chain's 64")


@case
def two_relays_that_started_from_a_snapshot_follow_a_reorganization():
    need(not trouble_after_a_snapshot(False), "a lone relay did not follow")
    trouble = trouble_after_a_snapshot(True)
    promise(not trouble, trouble)
