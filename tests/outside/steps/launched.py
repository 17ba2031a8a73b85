"""Blocks, restarts and reads on a network that the program launches."""
import json

from ferro import FAUCET_ADDRESS, RpcError, until
from verdicts import Broken


def promised(condition, what, seconds=10):
    try:
        return until(condition, what, seconds)
    except AssertionError as error:
        raise Broken(str(error)) from None


def height(node):
    try:
        return node.getblockcount()
    except (ConnectionError, RpcError):
        return None


def holds(node, tx):
    try:
        return bool(node.getmempoolentry(tx.txid))
    except (ConnectionError, RpcError):
        return False


def state(node, tx):
    try:
        return node.getpackagestatus(tx.txid)["state"]
    except RpcError as error:
        return None if error.code == -5 else f"error {error.code}"


def block(builder, *txs):
    return builder.generateblock(FAUCET_ADDRESS, [tx.hex for tx in txs])["hash"]


def level(builder, *others, seconds=30):
    tip = builder.getbestblockhash()
    until(lambda: all(it.answers() and it.getbestblockhash() == tip for it in others), "one tip", seconds)


def restart(node, *settings):
    node.kill()
    node.entry["command"] = node.entry["command"] + [word for it in settings for word in ("--set", it)]
    node.start()


def send_all(node, txs):
    for at in range(0, len(txs), 2_000):
        calls = [{"jsonrpc": "2.0", "id": 1, "method": "sendrawtransaction", "params": [tx.hex, 0]}
                 for tx in txs[at:at + 2_000]]
        errors = [it for it in json.loads(node.post(json.dumps(calls))[1]) if "error" in it]
        assert not errors, errors[0]
