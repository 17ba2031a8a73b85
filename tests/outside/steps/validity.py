"""Raw transactions with any script and witness."""
import hashlib
import struct
import time
from contextlib import contextmanager, suppress

from ferro import Coin, FAUCET_KEY, P2WPKH, RpcError, _count, _hash, _sized
from harness import Net, sha, wait


def hash160(data):
    return hashlib.new("ripemd160", sha(data)).digest()


def p2wsh(script):
    return b"\x00\x20" + sha(script)


def p2sh(script):
    return b"\xa9\x14" + hash160(script) + b"\x87"


class Raw:
    """Any transaction. `witnesses` and `script_sigs` map an input's index to its own. Other inputs get the faucet's."""

    def __init__(self, inputs, outputs, version=2, locktime=0, sequences=None, witnesses=None, script_sigs=None):
        if script_sigs is None:
            script_sigs = {}
        if witnesses is None:
            witnesses = {}
        self.inputs, self.outputs, self.version, self.locktime = list(inputs), list(outputs), version, locktime
        self.sequences = sequences or [0xFFFFFFFD] * len(self.inputs)
        self.fee = sum(it.value for it in self.inputs) - sum(value for value, _ in self.outputs)
        body = _count(len(self.inputs)) + b"".join(
            bytes.fromhex(it.txid)[::-1] + struct.pack("<I", it.vout) + _sized(script_sigs.get(n, b"")) + struct.pack("<I", self.sequences[n])
            for n, it in enumerate(self.inputs))
        body += _count(len(self.outputs)) + b"".join(struct.pack("<q", value) + _sized(script) for value, script in self.outputs)
        head, tail = struct.pack("<I", version), struct.pack("<I", locktime)
        txid = _hash(head + body + tail)

        def usual(n, spent):
            return [b"\0" + sha(FAUCET_KEY + txid + struct.pack("<I", n)) + bytes(39), FAUCET_KEY] * (spent.script == P2WPKH)
        stacks = [witnesses[n] if n in witnesses else usual(n, it) for n, it in enumerate(self.inputs)]
        signed = b"".join(_count(len(stack)) + b"".join(map(_sized, stack)) for stack in stacks)
        raw = head + (b"\x00\x01" + body + signed if any(stacks) else body) + tail
        self.hex, self.size, self.txid, self.wtxid = raw.hex(), len(raw), txid[::-1].hex(), _hash(raw)[::-1].hex()
        self.vsize = (3 * len(head + body + tail) + len(raw) + 3) // 4

    def out(self, vout):
        return Coin(self.txid, vout, *self.outputs[vout])


@contextmanager
def network(relays=1, settings="", started=None, **options):
    """One builder, and relays that have it for a peer."""
    with Net(builders=1, relays=relays, **options) as nodes:
        nodes[0].start(settings=settings).reaches(0)
        for relay in nodes[1:][:started]:
            relay.start(addnode=[nodes[0]], settings=settings).reaches(0)
        yield nodes


def mine(builder, *others, blocks=1):
    """One block at a time, with time for each node to act on it."""
    for _ in range(blocks):
        made = builder.mine()[0]
        follow(builder, *others)
    return made


def follow(builder, *others):
    def has_tip(node):
        with suppress(OSError, RpcError):
            return node.getbestblockhash() == builder.getbestblockhash()
    wait(lambda: all(map(has_tip, others)), "the tip")
    time.sleep(0.4)


POINT = bytes.fromhex("04" + FAUCET_KEY[1:].hex() + "483ada7726a3c4655da4fbfc0e1108a8fd17b448a68554199c47d08ffb10d4b8")
NO_POINT = POINT[:-1] + b"\0"


def twins_of(spent, script):
    """Two spends with one txid. The heavier has three witness items, and the lighter has two."""
    return [Raw([spent], [(spent.value - 2_000, P2WPKH)], witnesses={0: [*items, b"", script]}) for items in ([bytes(40)], [])]
