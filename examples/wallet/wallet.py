#!/usr/bin/env python3
"""The examples of docs/wallets.md, with python-bitcoinlib.

    ferro net up --dir net --nodes 4 --builders 3 --block-interval 0 &
    python3 wallet.py net
"""

import base64
import hashlib
import json
import struct
import sys
import time
import urllib.request
from pathlib import Path

import bitcoin
import bitcoin.rpc
from bitcoin.core import COIN, COutPoint, CTransaction, CTxIn, CTxInWitness, CTxOut, CTxWitness
from bitcoin.core import b2lx, b2x
from bitcoin.core.script import CScript, CScriptWitness

BUDGET_SAT = 50_000


def submit(node, package):
    """Returns None once the package is saved, or else the refusal."""
    result = node.call("submitpackage", [b2x(tx.serialize()) for tx in package], 0)
    return result.get("refusal")


def rescue(node, commitment, make_child, fee_sat):
    """Pays what the node quotes, within the budget. Returns the child that was saved."""
    while fee_sat <= BUDGET_SAT:
        child = make_child(fee_sat)
        refusal = submit(node, [commitment, child])
        if refusal is None:
            return child
        if "shortfall_sat" not in refusal:
            raise RuntimeError(f"no fee can help: {refusal['detail']}")
        print(f"{fee_sat} sat: {refusal['reason']}, {refusal['shortfall_sat']} short")
        fee_sat += refusal["shortfall_sat"]
    raise RuntimeError(f"it would cost {fee_sat} sat")


def submit_ladder(node, commitment, make_child, blocks_left):
    fees_sat = [BUDGET_SAT >> halvings for halvings in (4, 3, 2, 1, 0)]
    children = [b2x(make_child(fee_sat).serialize()) for fee_sat in fees_sat]
    deadline = node.getblockcount() + blocks_left
    result = node.call("submitladder", [b2x(commitment.serialize())], children, deadline)
    return result.get("refusal")


def follow(entry, txid):
    """Opens the stream at once, and returns its events."""
    headers = {"Authorization": "Basic " + base64.b64encode(entry["auth"].encode()).decode()}
    request = urllib.request.Request(f"{entry['rpc']}/events?txid={txid}", headers=headers)
    stream = urllib.request.urlopen(request, timeout=120)
    return (json.loads(line[5:]) for line in stream if line.startswith(b"data:"))


def advice(node, txid):
    status = node.call("getpackagestatus", txid)
    state, builders = status["state"], status["builders"]
    if state == "confirmed":
        return "count confirmations"
    if state == "conflicted":
        return "look at what spent the coins"
    if state == "waiting" or builders["refusing"]:
        return "pay the quote if the deadline is near"
    if builders["asked"] and 2 * builders["holding"] < builders["total"]:
        return "try another node if this lasts"
    return "wait for a block"


def main(directory):
    bitcoin.SelectParams("regtest")
    entries = json.loads(Path(directory, "nodes.json").read_text())
    builder, node = (connect(entry) for entry in (entries[0], entries[-1]))

    def expect(events, name):
        event = next(event for event in events if event["event"] == name)
        print(f"{name}: {advice(node, event['txids'][-1])}")

    print("A channel that the partner has pinned")
    theirs, ours = commitment(0, 10_000), commitment(0, 20_000)
    pin = child(theirs, 1, 8_000)
    assert submit(builder, [theirs, pin]) is None
    while txid(pin) not in node.call("getrawmempool"):
        time.sleep(0.05)
    events = follow(entries[-1], txid(ours))
    rescue(node, ours, lambda fee_sat: child(ours, 2, fee_sat), 2_000)
    expect(events, "delivered")
    builder.call("generatetoaddress", 1, FAUCET_ADDRESS)
    expect(events, "confirmed")

    print("A ladder that a block passes over")
    ours = commitment(3, 20_000)
    events = follow(entries[-1], txid(ours))
    assert submit_ladder(node, ours, lambda fee_sat: child(ours, 4, fee_sat), 10) is None
    expect(events, "delivered")
    builder.call("generateblock", FAUCET_ADDRESS, [])
    print("climbed to rung", next(it for it in events if it["event"] == "climbed")["rung"])
    expect(events, "delivered")
    builder.call("generatetoaddress", 1, FAUCET_ADDRESS)
    expect(events, "confirmed")


def connect(entry):
    return bitcoin.rpc.Proxy(entry["rpc"].replace("://", f"://{entry['auth']}@"), timeout=120)


# The rest stands in for a wallet's coins and keys: see the specification's second section.

FAUCET_ADDRESS = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"
FAUCET_KEY = bytes.fromhex("0279be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798")
FAUCET = CScript(bytes.fromhex("0014751e76e8199196d454941c45d1b3a323f1433bd6"))
ANCHOR = CScript(bytes.fromhex("51024e73"))
GENESIS = hashlib.sha256(b"ferrocoin genesis").digest()


def commitment(coin, balance_sat):
    """Version 3, no fee, and an anchor first."""
    outputs = [CTxOut(0, ANCHOR), CTxOut(balance_sat, FAUCET), CTxOut(COIN - balance_sat, FAUCET)]
    return signed([COutPoint(GENESIS, coin)], outputs)


def child(parent, coin, fee_sat):
    spent = [COutPoint(GENESIS, coin), COutPoint(parent.GetTxid(), 0)]
    return signed(spent, [CTxOut(COIN - fee_sat, FAUCET)])


def signed(spent, outputs):
    """Gives the first input a simulated signature. An anchor needs none."""
    inputs = [CTxIn(outpoint, nSequence=0xFFFFFFFD) for outpoint in spent]
    unsigned = CTransaction(inputs, outputs, nVersion=3)
    proof = hashlib.sha256(FAUCET_KEY + unsigned.GetTxid() + struct.pack("<I", 0)).digest()
    first = CTxInWitness(CScriptWitness([(b"\0" + proof).ljust(72, b"\0"), FAUCET_KEY]))
    witness = CTxWitness([first] + [CTxInWitness()] * (len(inputs) - 1))
    return CTransaction(inputs, outputs, nVersion=3, witness=witness)


def txid(tx):
    return b2lx(tx.GetTxid())


if __name__ == "__main__":
    main(sys.argv[1])
