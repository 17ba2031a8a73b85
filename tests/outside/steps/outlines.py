"""Blocks that a script signs with a builder's key, from docs/wire.md, and a peer that serves them."""
import struct
import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ferro import P2WPKH, _hash, _sized
from harness import HEADERS, HEADERS_Q, OUTLINE, OUTLINE_Q, TXS, TXS_Q, UNAVAILABLE, Peer, hash_of, read_varint
from peer import listed


def coinbase(height, sat, witness_root):
    """Its txid, and its bytes."""
    number = bytes([0x50 + height]) if height <= 16 else _sized(height.to_bytes(height.bit_length() // 8 + 1, "little"))
    body = b"\x01" + bytes(32) + b"\xff" * 4 + _sized(number + _sized(struct.pack("<Q", time.monotonic_ns()))) + b"\xff" * 4
    body += b"\x02" + struct.pack("<q", sat) + _sized(P2WPKH)
    body += bytes(8) + _sized(bytes.fromhex("6a24aa21a9ed") + _hash(witness_root + bytes(32)))
    return _hash(b"\x02\0\0\0" + body + bytes(4)), b"\x02\0\0\0\x00\x01" + body + b"\x01" + _sized(bytes(32)) + bytes(4)


def key_of(builder):
    """`builder` is a node of the network, which need not run."""
    return Ed25519PrivateKey.from_private_bytes(bytes.fromhex((builder.dir / "node.key").read_text()))


def signed_header(builder, parent, merkle_root, unix_s):
    headers = (struct.pack("<I", 0x2000_0000) + parent + merkle_root + struct.pack("<III", unix_s, 0x207F_FFFF, n) for n in range(1_000))
    header = next(it for it in headers if hash_of(it)[31] < 0x7F)
    return header + struct.pack("<H", builder.net.builders.index(builder)) + key_of(builder).sign(b"ferrocoin block" + hash_of(header))


def tree(leaves, index):
    """The root, the branch of leaf `index`, and the pages' hashes."""
    nodes, branch, pages, height = list(leaves), b"", None, 0
    while len(nodes) > 1:
        pages = nodes if height == 8 else pages
        branch += b"".join(nodes[index ^ 1:(index ^ 1) + 1])
        nodes = [_hash(nodes[at] + nodes[min(at + 1, len(nodes) - 1)]) for at in range(0, len(nodes), 2)]
        index, height = index // 2, height + 1
    return nodes[0], branch, b"".join(pages or nodes)


class Block:
    """Among the wtxids, the coinbase's leaf is all zeros if it is true."""

    def __init__(self, builder, parent, height, txs=(), sat=1, first_leaf=bytes(32), unix_s=None):
        self.txs = [None, *(bytes.fromhex(it.hex) for it in txs)]
        leaves = [first_leaf, *map(_hash, self.txs[1:])]
        witness_root, last_branch, pages = tree(leaves, len(txs))
        txid, self.txs[0] = coinbase(height, sat, witness_root)
        root, branch, _ = tree([txid, *(bytes.fromhex(it.txid)[::-1] for it in txs)], 0)
        self.header = signed_header(builder, bytes.fromhex(parent)[::-1], root, unix_s or int(time.time()) + height)
        self.hash = hash_of(self.header)[::-1].hex()
        self.outline = self.header + struct.pack("<I", len(leaves)) + branch + leaves[-1] + last_branch + pages + self.txs[0]


def empty_branch(builder, parent, height, count, **first):
    """`count` blocks after `parent`, which is at `height`. `first` is for the first of them."""
    blocks = [Block(builder, parent, height + 1, **first)]
    while len(blocks) < count:
        blocks.append(Block(builder, blocks[-1].hash, height + 1 + len(blocks)))
    return blocks


def show(node, blocks, withholds=False, full_bytes=48 << 10):
    """A stranger announces the last of at most 128 blocks, and serves them. It ends an answer once that has `full_bytes`."""
    served = {hash_of(it.header): it for it in blocks if not withholds}

    def serve(peer, kind, fields):
        block = served.get(fields[:32])
        if kind == HEADERS_Q:
            peer.answer(HEADERS, listed([it.header for it in blocks]))
        elif kind == OUTLINE_Q and block:
            peer.answer(OUTLINE, struct.pack("<I", len(block.outline)) + block.outline)
        elif kind == TXS_Q and block:
            (count, at), position, txs = read_varint(fields, 32), -1, []
            while len(txs) < count and sum(map(len, txs)) < full_bytes:
                gap, at = read_varint(fields, at)
                position += gap + 1
                txs.append(block.txs[position])
            peer.answer(TXS, listed(txs))
        elif kind <= TXS_Q:
            peer.answer(UNAVAILABLE)
    return Peer.dial(node, blocks[-1].header, serve)
