"""Ladders, and records to import."""
import json
import struct
import time

from common import hexes
from ferro import Tx, coin
from peer import listed, varint
from verdicts import Failed


def promise(is_kept, seen):
    if not is_kept:
        raise Failed(seen)


def within(seconds, condition):
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            return False
        time.sleep(0.05)
    return True


def batch(node, *calls):
    """Each result, or else the error's message."""
    body = [{"jsonrpc": "2.0", "id": n, "method": method, "params": params} for n, (method, *params) in enumerate(calls)]
    return [reply["result"] if "result" in reply else "error: " + reply["error"]["message"] for reply in json.loads(node.post(json.dumps(body))[1])]


class Ladder:
    """The ladder of docs/wallets.md: a commitment that pays nothing, and children whose fees double."""

    def __init__(self, k, count=8, first_sat=1_000):
        self.parent = Tx([coin(2 * k)], 0, outputs=2, version=3, anchor=True)
        self.rungs = [Tx([self.parent.anchor, coin(2 * k + 1)], first_sat << n, version=3) for n in range(count)]

    def submit(self, node):
        result = node.submitladder([self.parent.hex], hexes(self.rungs), node.getblockcount() + 100)
        assert result["package_msg"] == "success", result
        return self

    def rung(self, node):
        shown = node.getpackagestatus(self.parent.txid)["txids"]
        return next(n for n, rung in enumerate(self.rungs) if rung.txid in shown)

    def says(self, rung):
        return f"rung {rung} of 0..{len(self.rungs) - 1} ({self.rungs[rung].fee} sat, where rung 0 pays {self.rungs[0].fee})"


def record_of(stamp, member, ancestors=()):
    """A package as `listpackages` would export it."""
    body = b"\x05" + struct.pack("<QI", stamp, 1_000) + b"\x00\x01" + listed([member]) + listed(ancestors) + bytes(3)
    return (varint(len(body)) + body + b"\x05" + bytes(5)).hex()
