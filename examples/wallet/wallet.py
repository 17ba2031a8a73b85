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
from http.client import HTTPException
from pathlib import Path
from urllib.request import Request, urlopen

import bitcoin
import bitcoin.rpc
from bitcoin.core import COIN, COutPoint, CTransaction, CTxIn, CTxInWitness, CTxOut, CTxWitness
from bitcoin.core import b2lx, b2x
from bitcoin.core.script import CScript, CScriptWitness

BUDGET_SAT = 50_000
PATIENCE_S = 120
QUIET_S = 5


def call(node, method, *params):
    """Calls again while there is no reply, or one that tells nothing. That does no harm."""
    give_up = time.monotonic() + PATIENCE_S
    while time.monotonic() < give_up:
        try:
            # Unlike `node.call`, this keeps an error's `data`.
            [reply] = node._batch([{"id": 0, "method": method, "params": params}])
            if not (error := reply.get("error")):
                return reply["result"]
            if error["code"] not in (-20, -28):
                raise bitcoin.rpc.JSONRPCError(error)
            if "refusal" in error.get("data", {}):
                return error["data"]
        except (OSError, HTTPException):
            node.close()
        time.sleep(0.2)
    raise TimeoutError(f"{method} got no answer: try another node")


def submit(node, package):
    """Returns None once the package is saved, or else the refusal."""
    result = call(node, "submitpackage", [b2x(tx.serialize()) for tx in package])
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
    deadline = call(node, "getblockcount") + blocks_left
    result = call(node, "submitladder", [b2x(commitment.serialize())], children, deadline)
    return result.get("refusal")


def follow(entry, txid):
    """Its events, without end. Each time that the stream opens, the first is `missed`."""
    headers = {"Authorization": "Basic " + base64.b64encode(entry["auth"].encode()).decode()}
    while True:
        request = Request(f"{entry['rpc']}/events?txid={txid}", headers=headers)
        try:
            with urlopen(request, timeout=QUIET_S) as stream:
                yield {"event": "missed"}
                fields = {}
                for line in map(bytes.decode, stream):
                    name, _, value = line.partition(":")
                    fields[name] = value.strip()
                    # A stream opens with an id and no data, from which it can be resumed.
                    if line == "\n" and "id" in fields:
                        headers["Last-Event-ID"] = fields["id"]
                    if line == "\n" and "data" in fields:
                        yield json.loads(fields.pop("data"))
        except (OSError, HTTPException) as error:
            if getattr(error, "code", None) in (401, 403):
                raise
        time.sleep(0.2)


def wait_until(node, events, txid, is_reached):
    """An event is only a reason to ask. The status has the last word."""
    while not is_reached(status := call(node, "getpackagestatus", txid)):
        next(events)
    return status


def advice(status):
    state, builders = status["state"], status["builders"]
    if state == "confirmed":
        return "count confirmations"
    if state == "conflicted":
        return "look at what spent the coins"
    if state == "unknown":
        return "submit the missing transaction, or look at what replaced it"
    if state == "waiting" or builders["refusing"]:
        return "pay the quote if the deadline is near"
    if builders["asked"] and 2 * builders["holding"] < builders["total"]:
        return "try another node if this lasts"
    return "wait for a block"


def main(directory):
    bitcoin.SelectParams("regtest")
    entries = json.loads(Path(directory, "nodes.json").read_text())
    builder, node = (connect(entry) for entry in (entries[0], entries[-1]))

    def open_stream(parent):
        events = follow(entries[-1], txid(parent))
        next(events)
        return events

    def expect(name, is_reached):
        status = wait_until(node, events, txid(ours), is_reached)
        print(f"{name}: {advice(status)}")
        return status["txids"]

    def is_held(status):
        return status["builders"]["holding"] == status["builders"]["total"]

    def confirm():
        builder.call("generatetoaddress", 1, FAUCET_ADDRESS)
        expect("confirmed", lambda status: status["state"] == "confirmed")

    print("A channel that the partner has pinned")
    theirs, ours = commitment(0, 10_000), commitment(0, 20_000)
    pin = child(theirs, 1, 8_000)
    assert submit(builder, [theirs, pin]) is None
    while call(node, "getmempoolinfo")["size"] < call(builder, "getmempoolinfo")["size"]:
        time.sleep(0.05)
    events = open_stream(ours)
    rescue(node, ours, lambda fee_sat: child(ours, 2, fee_sat), 2_000)
    expect("delivered", is_held)
    confirm()

    print("A ladder that a block passes over")
    ours = commitment(3, 20_000)
    events = open_stream(ours)
    assert submit_ladder(node, ours, lambda fee_sat: child(ours, 4, fee_sat), 10) is None
    first_rung = expect("delivered", is_held)
    builder.call("generateblock", FAUCET_ADDRESS, [])
    expect("climbed", lambda status: status["txids"] != first_rung and is_held(status))
    confirm()


def connect(entry):
    return bitcoin.rpc.Proxy(entry["rpc"].replace("://", f"://{entry['auth']}@"), timeout=PATIENCE_S)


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
