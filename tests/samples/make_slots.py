"""Has a released program fill slots, for a wallet and an account, alone and as a group: see README.md.

    python3 -B tests/samples/make_slots.py PROGRAM RELEASE
"""

import base64
import json
import os
import sys
import time
import urllib.request
from typing import Any

from make import back_up, pack  # It also puts the client on the path.

from ferro import Gateway, Network, Node, Tx, coin, until  # isort: skip

LOCK_HEIGHT = 5
BLOCKS = 500
ACCOUNTS = (0, 7)
QUOTAS = "16777216 268435456 10000"


def call(node: Node, account: int, method: str, **params: Any) -> Any:
    """The operator calls in the name of an account, as a gateway does."""
    headers = {"Authorization": "Basic " + base64.b64encode(node.entry["auth"].encode()).decode()}
    if account:
        headers |= {"Ferro-Role": "account", "Ferro-Account": f"{account} {QUOTAS}"}
    body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).encode()
    with urllib.request.urlopen(urllib.request.Request(node.entry["rpc"], body, headers), timeout=30) as reply:
        result = json.load(reply)["result"]
    assert result["package_msg"] == "success", result
    return result


def hexes(*txs: Tx) -> list[str]:
    return [tx.hex for tx in txs]


def play(builder: Node, node: Node, account: int, first: int) -> dict[str, Any]:
    """Uses the coins from `first` on, and returns what must be true afterwards."""
    records: list[dict[str, Any]] = []

    def expect(tx: Tx, state: str, label: str) -> None:
        records.append({"txid": tx.txid, "state": state, "label": label})

    def close(channel: int, sequence: int, locktime: int) -> tuple[Tx, Tx, dict[str, Any]]:
        funding = coin(first + channel)
        commitment = Tx([funding], sequence, version=3, anchor=True, locktime=locktime)
        child = Tx([commitment.anchor, coin(first + 10 + channel)], 2_000, version=3)
        arming = {
            "package": hexes(commitment, child),
            "funding": {"txid": funding.txid, "vout": funding.vout},
            "label": f"state {sequence}",
            "slot": f"channel {channel}",
            "sequence": sequence,
        }
        return commitment, child, arming

    (revoked, _, lower), (_, timed, higher) = close(0, 41, LOCK_HEIGHT), close(0, 42, LOCK_HEIGHT)
    call(node, account, "armpackage", **lower)
    call(node, account, "armpackage", **higher)
    expect(timed, "armed", "state 42")

    shown, child, arming = close(1, 7, 0)
    call(node, account, "armpackage", **arming)
    until(lambda: builder.holds(child), "the close")
    bump = Tx(child.inputs, 6_000, version=3)
    call(node, account, "submitpackage", package=hexes(shown, bump), label="bump")
    expect(bump, "pooled", "bump")

    cheat = Tx([coin(first + 2)], 1_000)
    rungs = [Tx([cheat.out(0)], fee) for fee in (2_000, 8_000, 32_000)]
    funding = {"txid": cheat.inputs[0].txid, "vout": first + 2}
    call(node, account, "armladder", parents=[], children=hexes(*rungs), blocks=BLOCKS, funding=funding, label="justice")
    expect(justice := rungs[0], "armed", "justice")

    parent = Tx([coin(first + 3)], 0, version=3, anchor=True)
    rungs = [Tx([parent.anchor, coin(first + 13)], 2_000 << rung, version=3) for rung in range(4)]
    ladder = {"parents": hexes(parent), "children": hexes(*rungs), "deadline_height": BLOCKS, "label": "ladder"}
    call(node, account, "submitladder", **ladder)
    expect(rungs[0], "pooled", "ladder")
    return {
        "account": account,
        "records": records,
        "refused": [lower, close(1, 8, LOCK_HEIGHT)[2]],
        "revoked": revoked.txid,
        "timed": timed.txid,
        "cheat": cheat.hex,
        "justice": justice.txid,
    }


def leader_of(members: list[Node]) -> Node:
    return next(member for member in members if member.getgroupinfo()["group"]["role"] == "leader")


def main(program: str, release: str) -> None:
    os.environ["FERRO"] = program
    network = Network(nodes=5, group=3)
    with network as nodes:
        builder, lone, *members = nodes
        until(lambda: all(node.answers() for node in nodes), "the nodes", 60)
        with Gateway(members, copies=2):
            time.sleep(5)  # Slots and accounts wait until the leader has heard every member.
            servers = {"lone": (lone, 0), "group": (leader_of(members), 100)}
            expected = {
                name: [play(builder, node, account, first + 5 * account) for account in ACCOUNTS]
                for name, (node, first) in servers.items()
            }
        (network.dir / "expected.json").write_text(json.dumps(expected, indent=1))
        back_up(program, lone, network.dir / "backup.jsonl")
        back_up(program, members[0], network.dir / "group.jsonl")
        pack(network, ["backup.jsonl", "group.jsonl"], f"{release}-slots")


if __name__ == "__main__":
    main(*sys.argv[1:])
