"""Blocks, restarts and health, for cases about channels' records."""
import urllib.error
import urllib.request

from ferro import FAUCET_ADDRESS, RpcError, until


def hexes(*txs):
    return [tx.hex for tx in txs]


def block(node, *txs):
    return node.generateblock(FAUCET_ADDRESS, hexes(*txs))["hash"]


def state(node, tx):
    try:
        return node.getpackagestatus(tx.txid)["state"]
    except RpcError as error:
        return f"error {error.code}"


def is_confirmed(node, tx):
    try:
        return node.getrawtransaction(tx.txid, 1).get("confirmations", 0) > 0
    except RpcError:
        return False


def restart(*nodes, meanwhile=lambda: None):
    for node in nodes:
        node.kill()
    meanwhile()
    for node in nodes:
        node.start()
    for node in nodes:
        until(node.answers, "the restart", 40)


def in_step(*nodes):
    until(lambda: all(node.answers() for node in nodes) and len({node.getbestblockhash() for node in nodes}) == 1, "one tip", 40)


def health(node):
    try:
        return urllib.request.urlopen(node.entry["rpc"] + "/health", timeout=5).status
    except urllib.error.HTTPError as error:
        return error.code
