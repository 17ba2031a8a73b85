"""Has a released program arm records and watch outpoints, alone and as a group: see README.md.

    python3 -B tests/samples/make_armed.py PROGRAM RELEASE
"""

import json
import os
import subprocess
import sys
import tarfile
import time
from typing import Any

from make import HERE, anonymous  # It also puts the client on the path.

from ferro import FAUCET_ADDRESS, Gateway, Network, Node, Tx, coin, until  # isort: skip

LOCK_HEIGHT = 3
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


def main(program: str, release: str) -> None:
    os.environ["FERRO"] = program
    network = Network(nodes=5, group=3)
    with network as nodes:
        builder, lone, *members = nodes
        until(lambda: all(node.answers() for node in nodes), "the nodes", 60)
        with Gateway(members, copies=2) as gateway:
            time.sleep(5)  # A removal needs every member.
            expected = {"lone": play(builder, lone, 0), "group": play(builder, gateway, 100)}
        (network.dir / "expected.json").write_text(json.dumps(expected, indent=1))
        target = ["--url", lone.entry["rpc"], "--auth", lone.entry["auth"]]
        subprocess.run([program, "packages", "backup", *target, network.dir / "backup.jsonl"], check=True)
        time.sleep(20)  # The chain is written a while after it is validated.
        for node in nodes:
            node.kill()
        homes = [f"{node.entry['name']}/{name}" for node in nodes for name in ("node.key", "data")]
        with tarfile.open(HERE / f"{release}-armed.tar.gz", "w:gz") as archive:
            for name in ("expected.json", "backup.jsonl", "network.toml", *homes):
                archive.add(network.dir / name, name, filter=anonymous)


if __name__ == "__main__":
    main(*sys.argv[1:])
