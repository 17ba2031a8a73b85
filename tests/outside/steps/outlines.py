"""Blocks that a script signs with a builder's key, from docs/wire.md, and a peer that serves them."""
import struct
import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ferro import P2WPKH, _hash, _sized
from harness import HEADERS, HEADERS_Q, OUTLINE, OUTLINE_Q, UNAVAILABLE, Peer, hash_of, varint


def coinbase(height, sat, witness_root):
    """Its txid, and its bytes."""
    number = bytes([0x50 + height]) if height <= 16 else _sized(height.to_bytes(height.bit_length() // 8 + 1, "little"))
    body = b"\x01" + bytes(32) + b"\xff" * 4 + _sized(number + _sized(struct.pack("<Q", time.monotonic_ns()))) + b"\xff" * 4
    body += b"\x02" + struct.pack("<q", sat) + _sized(P2WPKH)
    body += bytes(8) + _sized(bytes.fromhex("6a24aa21a9ed") + _hash(witness_root + bytes(32)))
    return _hash(b"\x02\0\0\0" + body + bytes(4)), b"\x02\0\0\0\x00\x01" + body + b"\x01" + _sized(bytes(32)) + bytes(4)


def signed_header(builder, parent, merkle_root, unix_s):
    """`builder` is a node of the network, which need not run."""
    key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex((builder.dir / "node.key").read_text()))
    headers = (struct.pack("<I", 0x2000_0000) + parent + merkle_root + struct.pack("<III", unix_s, 0x207F_FFFF, n) for n in range(1_000))
    header = next(it for it in headers if hash_of(it)[31] < 0x7F)
    return header + struct.pack("<H", builder.net.builders.index(builder)) + key.sign(b"ferrocoin block" + hash_of(header))


class EmptyBlock:
    """Only a coinbase. The root of its wtxids is all zeros, if it is true."""

    def __init__(self, builder, parent, height, sat=1, witness_root=bytes(32)):
        txid, raw = coinbase(height, sat, witness_root)
        self.header = signed_header(builder, bytes.fromhex(parent)[::-1], txid, int(time.time()) + height)
        self.hash = hash_of(self.header)[::-1].hex()
        self.outline = self.header + struct.pack("<I", 1) + witness_root + witness_root + raw


def empty_branch(builder, parent, height, count, **first):
    """`count` blocks after `parent`, which is at `height`. `first` is for the first of them."""
    blocks = [EmptyBlock(builder, parent, height + 1, **first)]
    while len(blocks) < count:
        blocks.append(EmptyBlock(builder, blocks[-1].hash, height + 1 + len(blocks)))
    return blocks


def show(node, blocks, withholds=False):
    """A stranger announces the last of at most 128 blocks, and serves their headers and outlines."""
    outlines = {hash_of(it.header): it.outline for it in blocks if not withholds}

    def serve(peer, kind, fields):
        if kind == HEADERS_Q:
            peer.answer(HEADERS, varint(len(blocks)) + b"".join(it.header for it in blocks))
        elif kind == OUTLINE_Q and fields in outlines:
            peer.answer(OUTLINE, struct.pack("<I", len(outlines[fields])) + outlines[fields])
        elif kind <= 4 or kind == 10:
            peer.answer(UNAVAILABLE)
    return Peer.dial(node, blocks[-1].header, serve)
