"""Restarts nodes and sends payments, on a network that can be split."""
import json

from ferro import until


def within(seconds, condition):
    try:
        until(condition, "", seconds)
        return True
    except AssertionError:
        return False


def restart(node, *settings):
    node.kill()
    node.entry["command"] += [word for setting in settings for word in ("--set", setting)]
    node.start()
    until(node.answers, "a restart", 30)


def send_all(node, txs):
    calls = [{"jsonrpc": "2.0", "id": i, "method": "sendrawtransaction", "params": [tx.hex, 0]} for i, tx in enumerate(txs)]
    assert all("result" in reply for reply in json.loads(node.post(json.dumps(calls))[1])), "a payment was refused"


def same_tip(*nodes):
    return len({node.getbestblockhash() for node in nodes}) == 1
