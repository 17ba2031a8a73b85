"""Rescues and their rivals, on a network that the program launches."""
import time

from common import hexes
from ferro import RpcError, until


def stranger(node, *txs):
    """Pooled, but not saved."""
    node.accept(*txs)
    node.abandonpackage(txs[-1].txid)


def restart(node):
    node.kill(), node.start()
    until(node.answers, "the restart", 30)


def status(node, tx):
    try:
        said = node.getpackagestatus(tx.txid)
        return " ".join([said["state"], *([f"({said['refusal']['reason']})"] if "refusal" in said else [])])
    except RpcError as error:
        return f"error {error.code}"


def soon(condition, what, seconds=2):
    """`what` is called only on failure."""
    end = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < end, what()
        time.sleep(0.02)


def allowed(node, *txs):
    return node.testmempoolaccept(hexes(txs), 0)[0]["allowed"]
