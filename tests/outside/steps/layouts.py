"""Lying peers, ladders and heavy blocks, on networks that are laid out by hand."""
import socket
import struct
import threading
import time
from contextlib import suppress

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ferro import Tx, coin
from harness import handshake, need, read_varint, sha, varint
from peer import ASK, Target, checked, expand, heartbeat, listed, nonce, split_txs


class Liar:
    """Takes the place of one builder, with its key and its port, and speaks only the courier's protocol."""

    def __init__(self, node):
        self.identity = Ed25519PrivateKey.from_private_bytes(bytes.fromhex((node.dir / "node.key").read_text().strip()))
        node.kill()
        self.server = socket.create_server(("127.0.0.1", node.port))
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
                            send(receipt + b"\x02" + bytes([72]) + varint(refusal[0]) + listed(refusal[1]) + b"\x00")
                        else:
                            send(receipt + b"\x00")


class Ladder:
    """The ladder of docs/wallets.md: a commitment that pays nothing, and children whose fees double."""

    def __init__(self, k=0, count=8):
        self.parent = Tx([coin(2 * k)], 0, outputs=2, version=3, anchor=True)
        self.rungs = [Tx([self.parent.anchor, coin(2 * k + 1)], 1_000 << n, version=3) for n in range(count)]

    def submit(self, node, deadline=1_000):
        said = node.submitladder([self.parent.hex], [it.hex for it in self.rungs], deadline)["package_msg"]
        need(said == "success", f"the ladder was refused: {said}")
        return self

    def rung_at(self, node):
        """The rung that this node's pool holds."""
        return next((n for n, rung in enumerate(self.rungs) if node.holds(rung)), None)


def heavy(first_coin, count):
    """Unrelated transactions of 390 kB, each of which any pool would take."""
    return [Tx([coin(k)], 100_000, witness_pad=390_000) for k in range(first_coin, first_coin + count)]


def undo_a_payout(builder, relay, ancestors, payments, pad):
    """A stranger's transactions confirm, and in the next block so does one that spends them all and pays our wallets. All of them
    go through the builder's pool. The wallets spend what they got, in packages of 200 bytes. Then those two blocks lose to three others."""
    funds = [Tx([coin(100 + n)], 100_000, witness_pad=pad) for n in range(ancestors)]
    [builder.accept(tx) for tx in funds]
    undone = builder.mine()[0]
    builder.accept(payout := Tx([tx.out(0) for tx in funds], 10_000, outputs=payments))
    builder.mine(), relay.reaches(2)
    [relay.accept(Tx([payout.out(n)], 1_000)) for n in range(payments)]
    builder.invalidateblock(undone)
    builder.block(), builder.block(), builder.block()
    relay.reaches(3, 90)
    time.sleep(2)


def target(node):
    return Target(node.port, sha(struct.pack("<Q", node.net.block_vbytes) + b"".join(bytes.fromhex(it.id) for it in node.net.builders))[:8])
