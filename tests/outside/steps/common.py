"""Small steps that cases of any feature use."""
import json
import time

import ferro
from ferro import FAUCET_ADDRESS, RpcError
from verdicts import Broken, Unproven


def state(node, tx):
    try:
        return node.getpackagestatus(tx.txid)["state"]
    except RpcError as error:
        return error.code


def group_of(members):
    return "[group]\nmembers = " + json.dumps([f"{it.id}@127.0.0.1:{it.port}" for it in members]) + "\n"


def linked(builder, relay):
    builder.start().reaches(0)
    builder.mine()
    relay.start(addnode=[builder]).reaches(1)


def promised(holds, what_was_seen):
    if not holds:
        raise Broken(what_was_seen)


def needed(happened, why):
    if not happened:
        raise Unproven(why)


def need(condition, why):
    if not condition:
        raise Unproven(why)


def hexes(txs):
    return [tx.hex for tx in txs]


def pass_over(builder, node, blocks):
    """Makes empty blocks, and gives the node time for each."""
    for _ in range(blocks):
        builder.block(), node.reaches(builder.height()), time.sleep(1)


def holds(node, tx):
    try:
        return bool(node.getmempoolentry(tx.txid))
    except ferro.RpcError:
        return False


def block(node, *txs):
    return node.generateblock(FAUCET_ADDRESS, hexes(txs))["hash"]
