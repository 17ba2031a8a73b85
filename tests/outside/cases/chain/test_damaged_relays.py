import itertools
import os
import struct
import threading
from contextlib import suppress
from pathlib import Path

import ferro
import peer
from common import needed, promised
from ferro import Tx, coin
from hostile import Lab, set_up, wait
from peer import Link
from verdicts import case


@case
def relay_with_many_damaged_pieces_follows_a_reorganization():
    with Lab(1) as lab:
        [builder] = lab.builders()
        relay = lab.start(settings="[chain]\nkeep_bytes = 100_000")
        coins = map(coin, itertools.count())

        def mine(txs):
            wide = [Tx([next(coins)], 100_000, outputs=2_500).hex for _ in range(txs)]
            return builder.generateblock(ferro.FAUCET_ADDRESS, wide)["hash"]

        set_up(relay.answers, "the relay")
        blocks = [mine(30) for _ in range(16)]
        for _ in range(7):
            blocks.append(mine(1))
            set_up(lambda: relay.getblockchaininfo()["pruneheight"] >= len(blocks) - 2, "the relay to prune")
        for piece in (Path(relay.entry["command"][-1]).parent / "data/chain/snapshot").iterdir():
            with suppress(FileNotFoundError):
                if piece.stat().st_size > 200_000:
                    os.truncate(piece, 100_000)
        builder.invalidateblock(blocks[17])
        tip = [mine(1) for _ in range(7)][-1]
        promised(wait(lambda: relay.getbestblockhash() == tip, 30) is not None, "it has not followed after 30 s")


@case
def running_relay_replaces_a_deleted_ledger():
    """docs/operating.md: "If the chain is damaged, wait." """
    with Lab(1) as lab:
        [builder], relay = lab.builders(), lab.start()
        ledger = Path(relay.entry["command"][-1]).parent / "data/chain/ledger"
        builder.mine(3)
        set_up(lambda: relay.getblockcount() == 3 and ledger.stat().st_size, "the relay")
        ledger.unlink()
        builder.mine(3)
        promised(wait(lambda: ledger.exists() and relay.getblockcount() == 6, 15) is not None, "it has no ledger after 15 s")


def follows_without_its_snapshot(is_offered_the_old_one):
    """Whether a pruning relay that has lost the list of its snapshots follows a reorganization below its blocks."""
    with Lab(1) as lab:
        [builder], relay, offers = lab.builders(), lab.start(settings="[chain]\nkeep_bytes = 1"), []
        set_up(relay.answers, "the relay")
        blocks, was_asked = [], threading.Event()
        for _ in range(8):
            blocks += builder.mine()
            set_up(lambda: relay.getblockchaininfo()["pruneheight"] >= len(blocks) - 2 and relay.getblockcount() == len(blocks), "the relay to prune")

        def stranger(link, message):
            if message[:2] == b"\x07\x01":
                offers.append(message)
            elif message[:2] == b"\x07\x00" and offers:
                link.send(*offers * is_offered_the_old_one)
                was_asked.set()

        lab.run(Link.open(builder.target, on_message=stranger, behind_hello=lambda link: link.send(b"\x07\x00" + struct.pack("<I", 7))))
        set_up(lambda: offers, "the builder's offer")
        relay.kill()
        (Path(relay.entry["command"][-1]).parent / "data/chain/snapshot" / ("0" * 64)).unlink()
        builder.invalidateblock(blocks[2])
        builder.generateblock(ferro.FAUCET_ADDRESS, [Tx([coin(0)], 1_000).hex])
        tip = builder.mine(7)[-1]
        builder.setnetworkactive(False)
        relay.start()
        lab.run(peer.guests([relay.target], on_message=stranger))
        set_up(was_asked.is_set, "the relay to ask for an offer")
        builder.setnetworkactive(True)
        return wait(lambda: relay.getbestblockhash() == tip, 15) is not None


@case
def old_offer_does_not_hold_a_relay_on_an_undone_branch():
    needed(follows_without_its_snapshot(False), "it does not follow even with no such offer")
    promised(follows_without_its_snapshot(True), "it has not followed after 15 s")
