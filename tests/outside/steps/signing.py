"""Keys, signatures and scripts of the kinds that wallets use."""
import hashlib
import os
import struct
import subprocess
from pathlib import Path

from ferro import Coin, FAUCET_KEY, P2WPKH, RpcError

FIELD = 2**256 - 2**32 - 977
ORDER = 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141
BASE = (int.from_bytes(FAUCET_KEY[1:], "big"), 0x483ADA7726A3C4655DA4FBFC0E1108A8FD17B448A68554199C47D08FFB10D4B8)
P2PKH = b"\x76\xa9\x14" + P2WPKH[2:] + b"\x88\xac"


def sha(*parts):
    return hashlib.sha256(b"".join(parts)).digest()


def tagged(tag, *parts):
    return sha(sha(tag), sha(tag), *parts)


def count(n):
    return bytes([n]) if n < 253 else b"\xfd" + struct.pack("<H", n)


def sized(data):
    return count(len(data)) + data


def word(n):
    return struct.pack("<I", n)


def wide(n):
    return n.to_bytes(32, "big")


def number(data):
    return int.from_bytes(data, "big")


def point(secret):
    def plus(a, b):
        rise, run = (3 * a[0] ** 2, 2 * a[1]) if a == b else (b[1] - a[1], b[0] - a[0])
        slope = rise * pow(run, -1, FIELD)
        x = (slope**2 - a[0] - b[0]) % FIELD
        return x, (slope * (a[0] - x) - a[1]) % FIELD

    total = BASE
    for bit in bin(secret)[3:]:
        total = plus(total, total)
        total = plus(total, BASE) if bit == "1" else total
    return total


def schnorr(secret, digest):
    def even(k):
        x, y = point(k)
        return ORDER - k if y % 2 else k, wide(x)

    (secret, key), (nonce, r) = even(secret), even(number(sha(wide(secret), digest)) % ORDER)
    return r + wide((nonce + secret * number(tagged(b"BIP0340/challenge", r, key, digest))) % ORDER)


class Shape:
    """Any transaction. `witnesses` and `scripts` map an input to its value, or to a function of (shape, input).
    A P2WPKH input that has none gets a simulated signature."""

    def __init__(self, inputs, outputs, witnesses=None, scripts=None, version=2, sequence=0xFFFFFFFD):
        self.inputs, self.outputs, self.head, self.sequence = inputs, outputs, word(version), word(sequence)
        self.points = [bytes.fromhex(c.txid)[::-1] + word(c.vout) for c in inputs]
        self.paid = [struct.pack("<q", value) + sized(script) for value, script in outputs]

        def given(table, index, default):
            entry = (table or {}).get(index, default)
            return entry(self, index) if callable(entry) else entry

        body = self.body([given(scripts, index, b"") for index in range(len(inputs))])
        stripped = self.head + body + word(0)
        txid = sha(sha(stripped))
        stacks = [given(witnesses, index, [b"\x00" + sha(FAUCET_KEY, txid, word(index)) + bytes(39), FAUCET_KEY] * (c.script == P2WPKH))
                  for index, c in enumerate(inputs)]
        witness = b"".join(count(len(stack)) + b"".join(map(sized, stack)) for stack in stacks)
        raw = self.head + b"\x00\x01" + body + witness + word(0) if any(stacks) else stripped
        self.hex, self.txid, self.size, self.stripped_size = raw.hex(), txid[::-1].hex(), len(raw), len(stripped)

    def body(self, scripts):
        spent = [at + sized(script) + self.sequence for at, script in zip(self.points, scripts, strict=True)]
        return count(len(spent)) + b"".join(spent) + count(len(self.paid)) + b"".join(self.paid)

    def out(self, vout):
        return Coin(self.txid, vout, *self.outputs[vout])

    def taproot_digest(self, index):
        values, scripts = [struct.pack("<q", c.value) for c in self.inputs], [sized(c.script) for c in self.inputs]
        return tagged(b"TapSighash", b"\x00\x00", self.head, word(0), sha(*self.points), sha(*values), sha(*scripts),
                      sha(self.sequence * len(self.inputs)), sha(*self.paid), b"\x00", word(index))

    def segwit_digest(self, index, kind):
        """For SIGHASH_ALL (1) and SINGLE|ANYONECANPAY (0x83)."""
        others = sha(sha(*self.points)) + sha(sha(self.sequence * len(self.inputs))) if kind == 1 else bytes(64)
        paid = self.paid if kind == 1 else [self.paid[index]]
        return sha(sha(self.head, others, self.points[index], sized(P2PKH), struct.pack("<q", self.inputs[index].value),
                       self.sequence, sha(sha(*paid)), word(0), word(kind)))

    def legacy_digest(self, index):
        scripts = [c.script * (k == index) for k, c in enumerate(self.inputs)]
        return sha(sha(self.head, self.body(scripts), word(0), word(1)))


def error_of(call, *params):
    try:
        call(*params)
    except RpcError as error:
        return error.args[0]
    raise AssertionError("the call succeeded")


def command(*words, node=None, given=b"", seconds=60):
    """Runs ferro, and returns its status and all that it printed. `node` goes after the subcommand's words."""
    at = 2 if words[0] == "packages" else 1
    target = ["--url", node.entry["rpc"], "--auth", node.entry["auth"]] if node else []
    line = [os.environ.get("FERRO", "target/release/ferro"), *words[:at], *target, *words[at:]]
    done = subprocess.run(list(map(str, line)), input=given, capture_output=True, timeout=seconds, check=False)
    return done.returncode, (done.stdout + done.stderr).decode(errors="replace")


def succeeds(*words, **options):
    status, text = command(*words, **options)
    assert status == 0, text
    return text


def save(folder, name, data):
    (path := Path(folder, name)).write_bytes(data)
    return path
