"""Reads the compact transactions of docs/wire.md, so that a peer's script sees only Bitcoin's encoding."""
import hashlib
import io
import struct

COMPACT = 0x80
# How P2WPKH, P2WSH, P2TR and P2A begin, and how many bytes follow.
TEMPLATES = [(b"\x00\x14", 20), (b"\x00\x20", 32), (b"\x51\x20", 32), (b"\x51\x02\x4e\x73", 0)]


def count(n):
    return bytes([n]) if n < 253 else b"\xfd" + struct.pack("<H", n) if n < 65536 else b"\xfe" + struct.pack("<I", n)


def sized(data):
    return count(len(data)) + data


class Expander(io.BytesIO):
    """Copies one message's fields to `plain`."""

    def __init__(self, message):
        super().__init__(message)
        self.plain, self.previous_txid = bytearray([self.read(1)[0] - COMPACT]), b""

    def varint(self):
        byte = self.read(1)[0]
        return byte if byte < 128 else byte - 128 + (self.varint() << 7)

    def copy(self, size):
        self.plain += self.read(size)

    def copy_varint(self):
        start, value = self.tell(), self.varint()
        self.plain += self.getvalue()[start:self.tell()]
        return value

    def copy_txs(self):
        for _ in range(self.copy_varint()):
            self.copy_tx()

    def copy_tx(self):
        head = self.read(1)[0]
        version, inputs, outputs = (head >> shift & 3 or self.varint() for shift in (0, 2, 4))
        spends = [self.spend(has_witness=head & 64) for _ in range(inputs)]
        body = count(inputs) + b"".join(spend for spend, _ in spends) + count(outputs) + b"".join(self.output() for _ in range(outputs))
        start, lock_time = struct.pack("<I", version), self.read(4) if head & 128 else bytes(4)
        self.previous_txid = hashlib.sha256(hashlib.sha256(start + body + lock_time).digest()).digest()
        self.plain += start + b"\x00\x01" * bool(head & 64) + body + b"".join(witness for _, witness in spends) + lock_time

    def spend(self, has_witness):
        flags = self.read(1)[0]
        txid = self.previous_txid if flags & 8 else self.read(32)
        vout = self.varint() if flags >> 5 == 7 else flags >> 5
        script = self.read(self.varint()) if flags & 4 else b""
        sequence = self.varint() if flags & 3 == 3 else 2**32 - 1 - (flags & 3)
        spend = txid + struct.pack("<I", vout) + sized(script) + struct.pack("<I", sequence)
        if not has_witness:
            return spend, b""
        items = [self.read(self.varint()), self.read(33)] if flags & 16 else [self.read(self.varint()) for _ in range(self.varint())]
        return spend, count(len(items)) + b"".join(map(sized, items))

    def output(self):
        value, kind = self.varint(), self.varint()
        start, size = TEMPLATES[kind] if kind < len(TEMPLATES) else (b"", kind - len(TEMPLATES))
        return struct.pack("<Q", value) + sized(start + self.read(size))


def expand(message):
    """The same message, not compact."""
    if message[0] < COMPACT:
        return message
    fields = Expander(message)
    fields.copy(1)
    match tuple(fields.plain):
        case (1, 5) | (1, 6):  # Deliver and Push
            for _ in range(fields.copy_varint()):
                fields.copy_txs()
        case (3, 0):  # Offer
            fields.copy(4)
            fields.copy_varint()
            fields.copy_txs()
    return bytes(fields.plain) + fields.read()
