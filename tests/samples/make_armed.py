"""Has a released program arm records and watch outpoints, alone and as a group: see README.md.

    python3 -B tests/samples/make_armed.py PROGRAM RELEASE
"""

import json
import os
import sys
import time
from typing import Any

from make import back_up, pack  # It also puts the client on the path.

from ferro import FAUCET_ADDRESS, Gateway, Network, Node, Tx, coin, until  # isort: skip

LOCK_HEIGHT = 5
BLOCKS = 500


def play(builder: Node, node: Node, first: int) -> dict[str, Any]:
    """Uses the coins from `first` on, and returns what must be true afterwards."""
    points = [{"txid": coin(first + n).txid, "vout": first + n} for n in range(6)]
    cheats = [Tx([coin(first + n)], 1_000) for n in range(5)]
    package, ladder, fired, disarmed, abandoned = (
        [Tx([cheat.out(0)], fee) for fee in (2_000, 8_000, 32_000)] for cheat in cheats
    )
    locked, payment = Tx([coin(first + 6)], 1_000, locktime=LOCK_HEIGHT), Tx([coin(first + 7)], 1_000)
    node.watchoutpoints(points)
    replies = [
        node.armpackage([package[0].hex], points[0]),
        node.armladder([], [rung.hex for rung in ladder], BLOCKS, points[1]),
        node.armladder([], [rung.hex for rung in fired], BLOCKS, points[2]),
        node.armpackage([disarmed[0].hex], points[3]),
        node.armpackage([abandoned[0].hex], points[4]),
        node.armpackage([locked.hex]),
    ]
    assert all(reply["package_msg"] == "success" for reply in replies), replies
    node.accept(payment)
    node.abandonarmed(points[3])
    node.abandonpackage(abandoned[0].txid)
    node.unwatchoutpoints(points[5:])
    builder.generateblock(FAUCET_ADDRESS, [cheats[2].hex])
    until(lambda: builder.holds(fired[0]), "the justice")
    return {
        "armed": [tx.txid for tx in (package[0], ladder[0], locked)],
        "cheats": [cheats[n].hex for n in (0, 1, 3, 4)],
        "pooled": [fired[0].txid, payment.txid],
        "deadline_height": builder.getblockcount() + BLOCKS,
        "ended": [disarmed[0].txid, abandoned[0].txid],
        "watched": 5,
    }


def two_children(node: Node, first: int) -> tuple[Tx, Tx]:
    """Saves them with their parent. The first also spends a coin of its own."""
    parent = Tx([coin(first)], 1_000, outputs=2)
    children = Tx([parent.out(0), coin(first + 1)], 1_000), Tx([parent.out(1)], 1_000)
    node.accept(parent, *children)
    return children


def lose_a_child(builder: Node, node: Node, first: int) -> tuple[Tx, Tx]:
    lost, left = two_children(node, first)
    builder.generateblock(FAUCET_ADDRESS, [Tx(lost.inputs[1:], 5_000).hex])
    until(lambda: node.getpackagestatus(lost.txid)["state"] == "conflicted", "the conflict")
    return lost, left


def leave_parts(builder: Node, node: Node, first: int, conflicted: Tx, left_by_a_block: Tx) -> dict[str, Any]:
    """Leaves remainders, a raised ladder and repeats, and returns each one's state and what is in the pool."""
    coins = map(coin, range(first + 2, first + 20))

    def ladder(parent: Tx, *spent: Any) -> list[Tx]:
        rungs = [Tx(list(spent), 2_000 << rung) for rung in range(6)]
        reply = node.submitladder([parent.hex], [rung.hex for rung in rungs], BLOCKS)
        assert reply["package_msg"] == "success", reply
        return rungs

    bumped, left_by_a_bump = two_children(node, first)
    node.accept(bump := Tx(bumped.inputs, 5_000))
    node.accept(bump)

    parent = Tx([next(coins)], 1_000)
    raised = ladder(parent, parent.out(0))
    until(lambda: builder.holds(raised[0]), "the first rung")
    builder.accept(rival := Tx([parent.out(0)], 5_000, outputs=2))
    builder.abandonpackage(rival.txid)
    until(lambda: builder.holds(raised[2]) and node.holds(raised[2]), "the climb")
    ladder(parent, parent.out(0))

    parent = Tx([next(coins)], 1_000)
    orphaned = ladder(parent, parent.out(0))
    node.accept(Tx(parent.inputs, 100_000))
    pooled = [left_by_a_bump, bump, raised[2]]
    states = {tx.txid: "pooled" for tx in pooled} | {conflicted.txid: "conflicted", orphaned[0].txid: "waiting"}
    until(lambda: all(node.getpackagestatus(txid)["state"] == state for txid, state in states.items()), "the states")
    shown = [tx.txid for tx in (*pooled, left_by_a_block)]
    return {"states": states, "shown": shown, "beaten": [bumped.txid, parent.txid]}


def main(program: str, release: str) -> None:
    os.environ["FERRO"] = program
    network = Network(nodes=5, group=3)
    with network as nodes:
        builder, lone, *members = nodes
        until(lambda: all(node.answers() for node in nodes), "the nodes", 60)
        with Gateway(members, copies=2) as gateway:
            time.sleep(5)  # A removal needs every member.
            servers = {"lone": (lone, 0), "group": (gateway, 100)}
            expected = {name: play(builder, node, first) for name, (node, first) in servers.items()}
            # A later block would raise the ladders.
            children = {name: lose_a_child(builder, node, first + 40) for name, (node, first) in servers.items()}
            for name, (node, first) in servers.items():
                expected[name]["parts"] = leave_parts(builder, node, first + 50, *children[name])
        (network.dir / "expected.json").write_text(json.dumps(expected, indent=1))
        back_up(program, lone, network.dir / "backup.jsonl")
        back_up(program, members[0], network.dir / "group.jsonl")
        pack(network, ["backup.jsonl", "group.jsonl"], f"{release}-armed")


if __name__ == "__main__":
    main(*sys.argv[1:])
