"""Ladders, and the fees that they show."""
from ferro import Tx
from harness import need


def rungs(inputs, first=1_000, count=12, **shape):
    return [Tx(inputs, first << n, **shape) for n in range(count)]


def ok(result):
    need(result["package_msg"] == "success", f"a call was refused: {result['package_msg']}")


def shown_fee(node, ladder):
    txids = node.getpackagestatus(ladder[0].txid)["txids"]
    return next(tx.fee for tx in ladder if tx.txid in txids)
