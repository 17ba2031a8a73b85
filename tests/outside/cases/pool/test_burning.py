import hashlib
import struct

from channels import hexes, is_confirmed
from ferro import FAUCET_KEY, Network, P2WPKH, RpcError, Tx, coin
from signing import Shape, schnorr
from verdicts import in_ci, reporting_case

TAPROOT = b"\x51\x20" + FAUCET_KEY[1:]


def paying(tx, script):
    """`tx`, with its first output paid to `script`, and signed again."""
    outputs = [(tx.outputs[0][0], script), *tx.outputs[1:]]
    body = bytes([len(tx.inputs)]) + b"".join(bytes.fromhex(c.txid)[::-1] + struct.pack("<IBI", c.vout, 0, 0xFFFFFFFD) for c in tx.inputs)
    body += bytes([len(outputs)]) + b"".join(struct.pack("<qB", value, len(to)) + to for value, to in outputs)
    head, tail = bytes.fromhex(tx.hex[:8]), bytes(4)
    txid = hashlib.sha256(hashlib.sha256(head + body + tail).digest()).digest()

    def signed(n):
        return b"\x02\x48\x00" + hashlib.sha256(FAUCET_KEY + txid + struct.pack("<I", n)).digest() + bytes(39) + b"\x21" + FAUCET_KEY

    witnesses = b"".join(signed(n) if c.script == P2WPKH else b"\x00" for n, c in enumerate(tx.inputs))
    tx.outputs, tx.txid, tx.hex = outputs, txid[::-1].hex(), (head + b"\x00\x01" + body + witnesses + tail).hex()
    return tx


@in_ci
@reporting_case
def payment_to_taproot_is_not_burnt(trigger):
    """`maxburnamount` is 0 by default: "fail with -25 if an output that can never be spent holds more"."""
    with Network() as (node,):
        payment = paying(Tx([coin(0)], 1_000), TAPROOT if trigger else b"\x6a\x01\x00")
        try:
            node.sendrawtransaction(payment.hex)
        except RpcError as error:
            assert error.code == -25, error
            return None
        node.mine()
        spend = Shape([payment.out(0)], [(payment.out(0).value - 1_000, P2WPKH)], {0: lambda tx, n: [schnorr(1, tx.taproot_digest(n))]})
        (verdict,) = node.testmempoolaccept([spend.hex])
        if not verdict["allowed"]:
            return f"{payment.outputs[0][0]} sat confirmed to Taproot. A signed spend gets: {verdict['refusal']['detail']}"


@in_ci
@reporting_case
def burn_guard_covers_ladders(trigger):
    with Network() as (node,):
        parent = Tx([coin(0)], 0, anchor=True)
        child = paying(Tx([parent.anchor, coin(1)], 2_000), b"\x6a\x01\x00")
        try:
            reply = node.submitladder([parent.hex], [child.hex], 100) if trigger else node.submitpackage(hexes(parent, child))
        except RpcError as error:
            assert error.code == -25, error
            return None
        node.mine()
        return f"{reply['package_msg']}, and {child.outputs[0][0]} sat in an OP_RETURN confirmed: {is_confirmed(node, child)}"
