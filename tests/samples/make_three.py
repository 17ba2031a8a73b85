"""Has a released program run three nodes behind its gateway, and keeps their directories: see README.md.

    python3 -B tests/samples/make_three.py PROGRAM RELEASE three|lagging
"""

import contextlib
import json
import os
import sys
import tarfile
import time

from make import DEADLINE_HEIGHT, HERE, anonymous  # It also puts the client on the path.

from ferro import FAUCET_ADDRESS, Gateway, Network, Node, RpcError, Tx, coin, until  # isort: skip


def rescue(channel: int, fee: int) -> tuple[Tx, Tx]:
    parent = Tx([coin(2 * channel)], 0, version=3, anchor=True)
    return parent, Tx([parent.anchor, coin(2 * channel + 1)], fee, version=3)


def knows(node: Node, tx: Tx) -> bool:
    try:
        return bool(node.getpackagestatus(tx.txid))
    except RpcError:
        return False


def play(builder: Node, nodes: list[Node], gateway: Node) -> dict[str, list[Tx]]:
    """Returns the children that must be open, confirmed or ended afterwards."""
    kept, confirmed, abandoned, bumped, bumped_late, only_on_two = (rescue(channel, 2_000) for channel in range(6))
    for package in (kept, confirmed, abandoned, bumped, bumped_late):
        gateway.accept(*package)
    rungs = [rescue(6, fee)[1] for fee in (2_000, 8_000, 32_000)]
    gateway.submitladder([rescue(6, 0)[0].hex], [rung.hex for rung in rungs], DEADLINE_HEIGHT)
    gateway.accept(*(bump := rescue(3, 9_000)))
    gateway.abandonpackage(abandoned[1].txid)
    time.sleep(3)  # Only a later block passes the ladder over.
    builder.generateblock(FAUCET_ADDRESS, [tx.hex for tx in confirmed])
    until(lambda: all(node.holds(rungs[1]) for node in nodes), "the climb")
    time.sleep(20)  # The chain is written a while after it is validated.

    # The operator has not waited for every copy.
    nodes[0].kill()
    gateway.accept(*only_on_two)
    gateway.accept(*(late_bump := rescue(4, 9_000)))
    nodes[1].kill()
    nodes[2].accept(*(only_on_one := rescue(7, 2_000)))
    assert all(knows(nodes[2], package[1]) for package in (only_on_two, late_bump))
    return {
        "open": [kept[1], bump[1], late_bump[1], only_on_two[1], only_on_one[1], rungs[1]],
        "confirmed": [confirmed[1]],
        "ended": [abandoned[1], bumped[1], bumped_late[1]],
    }


def play_lagging(builder: Node, nodes: list[Node], gateway: Node) -> dict[str, list[Tx]]:
    """The first node misses every ending."""
    abandoned, sent_again, bumped, bumped_and_abandoned = (rescue(channel, 2_000) for channel in range(4))
    for package in (abandoned, sent_again, bumped, bumped_and_abandoned):
        gateway.accept(*package)
    rungs = [rescue(4, fee)[1] for fee in (2_000, 8_000, 32_000)]
    gateway.submitladder([rescue(4, 0)[0].hex], [rung.hex for rung in rungs], DEADLINE_HEIGHT)
    until(lambda: knows(nodes[0], rungs[0]) and builder.holds(rungs[0]), "the copies")
    nodes[0].kill()

    gateway.accept(*(bump := rescue(2, 9_000)))
    gateway.accept(*(abandoned_bump := rescue(3, 9_000)))
    for child in (abandoned[1], sent_again[1], abandoned_bump[1], rungs[0]):
        with contextlib.suppress(RpcError):  # It names the node that is down.
            gateway.abandonpackage(child.txid)
        assert not any(knows(node, child) for node in nodes[1:])
    gateway.accept(*sent_again)
    nodes[1].kill()
    return {
        "open": [bump[1], sent_again[1]],
        "confirmed": [],
        "ended": [abandoned[1], bumped[1], bumped_and_abandoned[1], abandoned_bump[1], rungs[0]],
    }


def main(program: str, release: str, story: str) -> None:
    os.environ["FERRO"] = program
    network = Network(nodes=4)
    with network as (builder, *nodes):
        with Gateway(nodes, copies=2) as gateway:
            played = {"three": play, "lagging": play_lagging}[story](builder, nodes, gateway)
            expected = {state: [tx.txid for tx in txs] for state, txs in played.items()}
        builder.kill()
        nodes[2].kill()
        (network.dir / "expected.json").write_text(json.dumps(expected, indent=1))
        homes = [f"{node.entry['name']}/{name}" for node in (builder, *nodes) for name in ("node.key", "data")]
        with tarfile.open(HERE / f"{release}-{story}.tar.gz", "w:gz") as archive:
            for name in ("expected.json", "network.toml", *homes):
                archive.add(network.dir / name, name, filter=anonymous)


if __name__ == "__main__":
    main(*sys.argv[1:])
