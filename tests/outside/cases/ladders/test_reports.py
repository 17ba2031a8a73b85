import signal
import socket
import struct
import threading
import time
import tomllib
from contextlib import suppress
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from common import block, hexes
from ferro import Network, RpcError, Tx, coin, sat, until
from harness import handshake, sha
from imports import Ladder, promise, within
from peer import ASK, checked, expand, heartbeat, listed, nonce, read_varint, split_txs, varint
from verdicts import case

INSUFFICIENT_FEE = 72  # its code on the wire


def config(node):
    command = node.entry["command"]
    return Path(command[command.index("--config") + 1])


def going_price(node):
    """In sat/vB, and the number of reports behind it."""
    info = node.getmempoolinfo()
    return sat(info["goingprice"]) / 1000, info["pricereports"]


class Liar:
    """Takes the place of one builder, with its key and its port, and speaks only the courier's protocol."""

    def __init__(self, node):
        path = config(node)
        self.identity = Ed25519PrivateKey.from_private_bytes(bytes.fromhex((path.parent / "node.key").read_text().strip()))
        port = int(tomllib.loads(path.read_text())["listen"].rsplit(":", 1)[1])
        node.kill()
        self.server = socket.create_server(("127.0.0.1", port))
        self.server.settimeout(0.1)
        self.price = 1  # what it says that its next block costs, in sat/vB
        self.refuse = lambda txs: None  # or the shortfall and the conflicts
        self.is_over = False

    def __enter__(self):
        threading.Thread(target=self._accept, daemon=True).start()
        return self

    def __exit__(self, *_):
        self.is_over = True
        time.sleep(0.2)
        self.server.close()

    def _accept(self):
        while not self.is_over:
            with suppress(OSError):
                threading.Thread(target=self._serve, args=[self.server.accept()[0]], daemon=True).start()

    def _serve(self, link):
        lock, sent, lane, plain, received = threading.Lock(), [0], bytearray(), bytearray(), 0

        def read(size):
            data = link.recv(size, socket.MSG_WAITALL) if size else b""
            if len(data) < size:
                raise OSError("closed")
            return data

        record = lambda: read(int.from_bytes(read(2), "big"))
        write = lambda data: link.sendall(len(data).to_bytes(2, "big") + data)

        def send(message):
            with lock:
                write(seal.encrypt(nonce(sent[0]), struct.pack("<HI", len(message) + 4, len(message)) + message, None))
                sent[0] += 1

        def report(ask):
            with suppress(OSError):
                while not self.is_over:
                    send(heartbeat(self.identity, ask, self.price, False))
                    time.sleep(0.1)

        is_reporting = False
        with link, suppress(OSError):
            link.settimeout(None)
            seal, unseal = handshake(self.identity, False, record, write)
            while not self.is_over:
                plain += unseal.decrypt(nonce(received), record(), None)
                received += 1
                while len(plain) >= 2 and len(plain) >= 2 + (size := (plain[0] | plain[1] << 8) & 16383):
                    lane += plain[2:2 + size]
                    del plain[:2 + size]
                while len(lane) >= 4 and len(lane) >= 4 + (size := int.from_bytes(lane[:4], "little")):
                    message = expand(bytes(lane[4:4 + size]))
                    del lane[:4 + size]
                    if message[:2] == b"\x00\x00":
                        if not message[12]:
                            return  # no gossip
                        send(message[:13] + bytes(3))
                        send(checked())
                    elif message[:2] == b"\x00\x02":
                        send(b"\x00\x03" + message[2:])
                    elif message[:2] == ASK:
                        send(heartbeat(self.identity, message, self.price, True))
                        if not is_reporting:
                            is_reporting = True
                            threading.Thread(target=report, args=[message], daemon=True).start()
                    elif message[:2] == b"\x03\x09":
                        send(checked())
                    elif message[:2] == b"\x03\x00":
                        _, at = read_varint(message, 6)
                        receipt = b"\x03\x02" + message[2:at]
                        if refusal := self.refuse(split_txs(message, at + 1, message[at])):
                            send(receipt + b"\x02" + bytes([INSUFFICIENT_FEE]) + varint(refusal[0]) + listed(refusal[1]) + b"\x00")
                        else:
                            send(receipt + b"\x00")


def dearer_txids(child, fee_sat):
    """The txids that a `Ladder`'s child would have at 2, 4, 8… times its fee. A txid covers no signature."""
    body = child[6:6 + 1 + 2 * 41 + 1 + 31]
    value = int.from_bytes(body[-31:-23], "little")
    changes = [value - fee_sat * (2**doublings - 1) for doublings in range(1, 16)]
    return [sha(sha(child[:4] + body[:-31] + struct.pack("<q", change) + body[-23:] + child[-4:])) for change in changes]


@case
def one_builder_of_21_names_a_rung_that_it_has_guessed():
    """security.md: a builder "can invent a refusal and a quote; a ladder climbs for that only when over 5% of
    the builders ask". The liar sees only rung 0, works out the txids of dearer children, and names them as conflicts."""
    with Network(nodes=22, builders=21) as nodes, Liar(nodes[20]) as liar:
        wallet = nodes[21]
        refusing = lambda ladder: wallet.getpackagestatus(ladder.parent.txid)["builders"]["refusing"]
        liar.refuse = lambda txs: (100_000, [])
        control = Ladder(0).submit(wallet)
        until(lambda: refusing(control), "the liar's refusal", 30)
        time.sleep(1.5)
        assert control.rung(wallet) == 0, "control: a plain quote from one builder moved the ladder"

        def guess(txs):
            child = max(txs, key=lambda tx: tx[6])  # the one with two inputs
            fee_sat = 100_000_000 - int.from_bytes(child[6 + 84:6 + 92], "little")
            return 1, dearer_txids(child, fee_sat)
        liar.refuse = guess
        ladder = Ladder(1).submit(wallet)
        until(lambda: refusing(ladder), "the liar's refusal", 10)
        time.sleep(1.5)
        rung = ladder.rung(wallet)
        promise(rung == 0, f"with no block and no rival, one builder of 21 took the ladder to {ladder.says(rung)}; "
                           f"an honest builder holds that rung: {nodes[0].holds(ladder.rungs[rung])}")


def two_blocks_at_once(wallet, builder, *blocks):
    """The wallet's node is paused while the blocks are made, as one that is slow, or that reorganizes, sees them."""
    wallet.signal(signal.SIGSTOP)
    try:
        for txs in blocks:
            block(builder, *txs)
        time.sleep(0.5)
    finally:
        wallet.signal(signal.SIGCONT)
    until(lambda: wallet.getbestblockhash() == builder.getbestblockhash(), "the blocks")
    time.sleep(3)


@case
def one_builders_price_stands_alone_after_two_blocks_at_once():
    """spec.md §4: the going price is "the lower median of the reports since the block before last". security.md: one
    builder's word "counts up to halfway to the top for each block". Four builders report 1 sat/vB, and one 400."""
    with Network(nodes=6, builders=5) as nodes, Liar(nodes[4]) as liar:
        builder, wallet = nodes[0], nodes[5]
        liar.price = 400
        until(lambda: any(peer["builder"] for peer in wallet.getpeerinfo()), "links")
        time.sleep(5)
        for _ in range(2):
            block(builder)
            time.sleep(1)
        assert going_price(wallet) == (1, 5), f"control: {going_price(wallet)}"
        assert Ladder(0).submit(wallet).rung(wallet) == 0, "control: the liar moved a ladder"
        for _ in range(5):  # whether both blocks join in one step is a race
            two_blocks_at_once(wallet, builder, [], [])
            if going_price(wallet) != (1, 5):
                break
        ladder = Ladder(1).submit(wallet)
        price, reports = going_price(wallet)
        promise(ladder.rung(wallet) == 0, f"the going price is {price} sat/vB from {reports} report, and a new ladder starts on {ladder.says(ladder.rung(wallet))}")


def dear_block(n):
    """Fills a block of 10,000 vbytes at 300 sat/vB."""
    return [Tx([coin(1_000 + n)], 300 * 9_700, pad=9_590)]


@case
def reports_are_forgotten_after_two_blocks_at_once():
    """spec.md §4: the going price is "the lower median of the reports since the block before last". A backlog has just
    cleared, and every builder has said since the last block that 1 sat/vB will do."""
    with Network(nodes=4, builders=3, block_vbytes=10_000) as (builder, _, _, wallet):
        for n in range(3):
            block(builder, *dear_block(n))
            time.sleep(0.7)
        assert sat(wallet.getmempoolinfo()["blockprice"]) >= 290_000, "the blocks were not dear"
        assert going_price(wallet) == (1, 3) and Ladder(0).submit(wallet).rung(wallet) == 0, f"control: {going_price(wallet)}"
        wallet.abandonpackage(Ladder(0).parent.txid)
        for n in range(4, 14, 2):  # whether both blocks join in one step is a race
            two_blocks_at_once(wallet, builder, dear_block(n), dear_block(n + 1))
            if going_price(wallet) != (1, 3):
                break
        price, reports = going_price(wallet)
        assert going_price(builder)[0] == 1, "the builders' price has risen"
        ladder = Ladder(1).submit(wallet)
        promise(ladder.rung(wallet) == 0, f"3 s after the blocks the going price is {price} sat/vB from {reports} reports, while the builders' is 1; "
                                          f"a new ladder starts on {ladder.says(ladder.rung(wallet))}")


@case
def a_restart_sends_a_ladder_up_before_the_builders_have_reported():
    """spec.md §1: restarting a node "may cost time, never a right answer". §5: a ladder shows "only the cheapest rung…
    that would make the next block". Rung 0 is in every builder's template, and no block comes. The builders are
    further away than the node's gossip peer: they answer half a second later."""
    with Network(nodes=5, builders=3, block_vbytes=10_000) as nodes:
        builders, wallet = nodes[:3], nodes[4]

        def restart_with_slow_builders():
            wallet.kill()
            try:
                for builder in builders:
                    builder.signal(signal.SIGSTOP)
                wallet.start()
                within(3, wallet.answers)
                time.sleep(0.5)
            finally:
                for builder in builders:
                    builder.signal(signal.SIGCONT)
            until(lambda: wallet.answers() and going_price(wallet) == (1, 3), "the reports", 20)
            time.sleep(1)

        control = Ladder(0).submit(wallet)
        restart_with_slow_builders()
        assert control.rung(wallet) == 0, "control: it climbed although no block was dear"
        builders[0].mine()
        for n in range(3):
            block(builders[0], *dear_block(n))
            time.sleep(0.7)
        ladder = Ladder(1).submit(wallet)
        until(lambda: builders[0].holds(ladder.rungs[0]), "rung 0 at a builder")
        restart_with_slow_builders()
        promise(ladder.rung(wallet) == 0, f"after a restart, with no block and a going price of 1 sat/vB, it is on {ladder.says(ladder.rung(wallet))}")


@case
def blocks_from_before_a_ladder_existed_count_against_it():
    """spec.md §5: a ladder climbs "when a block passes it over". testing.md: it is no "higher than the blocks since it
    was saved explain". The node is cut off for five blocks, takes a ladder, and is back a moment later."""
    with Network(nodes=3, builders=2) as (builder, _, wallet):
        def cut_off_for(blocks, k):
            wallet.setnetworkactive(False)
            builder.mine(blocks)
            time.sleep(2)
            ladder = Ladder(k).submit(wallet)
            wallet.setnetworkactive(True)
            until(lambda: wallet.getbestblockhash() == builder.getbestblockhash() and any(map(builder.holds, ladder.rungs)), "the return", 20)
            time.sleep(1)
            return ladder
        assert cut_off_for(0, 0).rung(wallet) == 0, "control: it climbed without any block"
        ladder = cut_off_for(5, 1)
        promise(ladder.rung(wallet) == 0, f"no block has been made since it was saved, and it is on {ladder.says(ladder.rung(wallet))}")


@case
def a_remembered_parent_of_a_higher_rung_spoils_a_ladder():
    """rpc.md, `submitladder`: parents that are "already known may be left out". The wallet's own change was refused for
    its fee once and is pooled now. Only the dearer rung needs that coin."""
    with Network() as (node,):
        def submit(k, was_refused):
            change = Tx([coin(3 * k)], 0, outputs=2)
            if was_refused:
                with suppress(RpcError):
                    node.sendrawtransaction(change.hex)
            node.accept(change, Tx([change.out(1)], 2_000))
            parent = Tx([coin(3 * k + 1)], 0, outputs=2, anchor=True)
            rungs = [Tx([parent.anchor, coin(3 * k + 2)], 2_000), Tx([parent.anchor, coin(3 * k + 2), change.out(0)], 20_000)]
            return node.submitladder([parent.hex], hexes(rungs), 100)["package_msg"]
        assert submit(0, False) == "success", "control: the ladder was refused"
        said = submit(1, True)
        promise(said == "success", f"a valid ladder is refused as {said}, for ten minutes")
