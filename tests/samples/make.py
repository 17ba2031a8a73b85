"""Has a released program write sample data directories and a backup: see README.md.

    python3 -B tests/samples/make.py PROGRAM RELEASE
"""

import json
import os
import subprocess
import sys
import tarfile
import time
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent / "outside" / "steps"))
from ferro import FAUCET_ADDRESS, Gateway, Network, Node, RpcError, Tx, coin, until  # noqa: E402

BANNED = "203.0.113.0/24"
BAN_SECONDS = 50 * 365 * 86_400
DEADLINE_HEIGHT = 1_000


class Story:
    """What happens to a builder, a wallet's relay and a pruned relay, and what must be true afterwards."""

    def __init__(self, program: str, nodes: list[Node]) -> None:
        self.program, self.nodes = program, nodes
        self.builder, self.relay, self.pruned = nodes
        self.next_coin = 0
        self.records: list[dict[str, Any]] = []
        self.ladders: list[tuple[str, Tx, list[Tx]]] = []
        self.confirmed: list[Tx] = []
        self.facts: dict[str, Any] = {"bans": [], "through_gateway": []}

    def offers(self, command: str) -> bool:
        return subprocess.run([self.program, command, "--help"], capture_output=True, check=False).returncode == 0

    def coin(self) -> Any:
        self.next_coin += 1
        return coin(self.next_coin)

    def block(self, *txs: Tx) -> str:
        made: str = self.builder.generateblock(FAUCET_ADDRESS, [tx.hex for tx in txs])["hash"]
        until(lambda: all(node.answers() and node.getbestblockhash() == made for node in self.nodes), "the block", 60)
        return made

    def expect(self, name: str, state: str, tx: Tx, *ancestors: Tx) -> None:
        """A `pooled` record must bring all of these back to empty pools. An `ended` one must not come back."""
        self.records.append({"name": name, "state": state, "txid": tx.txid, "ancestors": [a.txid for a in ancestors]})

    def rescue(self) -> tuple[Tx, Tx]:
        parent = Tx([self.coin()], 0, version=3, anchor=True)
        child = Tx([parent.anchor, self.coin()], 2_000, version=3)
        self.relay.accept(parent, child)
        return parent, child

    def payment(self) -> Tx:
        tx = Tx([self.coin()], 1_000)
        self.relay.sendrawtransaction(tx.hex)
        return tx

    def ladder(self, name: str) -> None:
        parent, own = Tx([self.coin()], 0, version=3, anchor=True), self.coin()
        rungs = [Tx([parent.anchor, own], 2_000 << rung, version=3) for rung in range(8)]
        reply = self.relay.submitladder([parent.hex], [rung.hex for rung in rungs], DEADLINE_HEIGHT)
        assert reply["package_msg"] == "success", reply
        self.ladders.append((name, parent, rungs))

    def prune(self) -> None:
        """Older releases have only `keep_blocks`."""
        for setting in ("chain.keep_bytes=1", "chain.keep_blocks=24"):
            command = [*self.pruned.entry["command"], "--set", setting]
            if subprocess.run([*command, "--check"], capture_output=True, check=False).returncode == 0:
                self.pruned.kill()
                self.pruned.entry["command"] = command
                self.pruned.start()
                return

    def spend_coins(self) -> None:
        """Forty outputs take more than one record of the ledger."""
        wide = Tx([self.coin()], 5_000, outputs=40)
        self.block(wide)
        self.confirmed.append(wide)
        for vout in range(0, 30, 2):
            first = Tx([wide.out(vout)], 1_000, outputs=2)
            second = Tx([first.out(0), self.coin()], 1_000)
            self.block(first)
            self.block(second)
            self.confirmed += [first, second]

    def reorganize(self) -> None:
        """Two blocks are undone. They hold a payment that is then double-spent, and a saved child's large parent."""
        loser, large = Tx([self.coin()], 1_000), Tx([self.coin()], 60_000, pad=50_000)
        self.relay.accept(loser)
        first = self.block(loser, large)
        stale = self.block()
        child = Tx([large.out(0)], 1_000)
        self.relay.accept(child)
        self.builder.invalidateblock(first)
        winner = Tx(loser.inputs, 3_000)
        self.builder.generateblock(FAUCET_ADDRESS, [winner.hex])
        self.builder.generateblock(FAUCET_ADDRESS, [])
        self.block()
        self.confirmed.append(winner)
        self.expect("payment that a reorganization double-spent", "conflicted", loser)
        self.expect("child of a large undone parent", "pooled", child, large)
        self.facts["stale_block"] = stale

    def save_records(self) -> None:
        settled, paid = self.rescue(), self.payment()
        small, large = Tx([self.coin()], 1_000), Tx([self.coin()], 50_000, pad=40_000)
        self.block(*settled, paid, small, large)
        self.confirmed += [*settled, paid, small, large]
        self.expect("confirmed package", "confirmed", settled[1])
        self.expect("confirmed payment", "confirmed", paid)
        for name, parent in (("small", small), ("large", large)):
            child = Tx([parent.out(0)], 1_000)
            self.relay.accept(child)
            self.expect(f"child of a {name} parent that has just confirmed", "pooled", child)

        self.ladder("ladder that has climbed")
        for _ in range(2):
            time.sleep(3)  # A block costs a rung only if it was made after the builder had the rung.
            self.block()
        time.sleep(1)
        self.ladder("new ladder")

        parent, child = self.rescue()
        self.expect("package", "pooled", child, parent)
        self.expect("payment", "pooled", self.payment())
        parent, child = self.rescue()
        self.relay.accept(parent, child)
        self.expect("repeated package", "pooled", child, parent)
        parent, child = self.rescue()
        bump = Tx(child.inputs, 6_000, version=3)
        self.relay.accept(parent, bump)
        self.expect("superseded package", "ended", child)
        self.expect("bump", "pooled", bump, parent)
        abandoned = self.payment()
        self.relay.abandonpackage(abandoned.txid)
        self.expect("abandoned payment", "ended", abandoned)

        grandparent = Tx([self.coin()], 1_000)
        parent = Tx([grandparent.out(0)], 1_000)
        child = Tx([parent.out(0)], 1_000)
        self.builder.accept(grandparent, parent)
        until(lambda: self.relay.holds(grandparent, parent), "gossip")
        self.relay.accept(child)
        self.builder.abandonpackage(parent.txid)
        self.expect("child of a stranger's unconfirmed chain", "pooled", child, grandparent, parent)

    def leave_small_files(self) -> None:
        try:
            self.relay.setban(BANNED, "add", BAN_SECONDS)
            self.facts["bans"].append(BANNED)
        except RpcError as error:
            assert error.code == -32601, error
        if self.offers("gateway"):
            tx = Tx([self.coin()], 1_000)
            with Gateway([self.pruned], copies=1) as gateway:
                gateway.accept(tx)
            self.facts["through_gateway"].append(tx.txid)

    def expected(self) -> dict[str, Any]:
        for name, parent, rungs in self.ladders:
            (shown,) = (rung for rung in rungs if self.relay.holds(rung))
            assert (shown is rungs[0]) == (name == "new ladder"), name
            self.expect(name, "pooled", shown, parent)
            self.records[-1]["top_rung"] = rungs[-1].txid
        for record in self.records:
            if record["state"] != "ended":
                assert self.relay.getpackagestatus(record["txid"])["state"] == record["state"], record
        spent = {(spend.txid, spend.vout) for tx in self.confirmed for spend in tx.inputs}
        made = {(tx.txid, vout) for tx in self.confirmed for vout, (value, _) in enumerate(tx.outputs) if value}
        return {
            **self.facts,
            "tip": self.builder.getbestblockhash(),
            "records": self.records,
            "confirmed": [tx.txid for tx in self.confirmed],
            "spent": sorted(spent),
            "unspent": sorted(made - spent),
        }


def anonymous(member: tarfile.TarInfo) -> tarfile.TarInfo:
    member.uid = member.gid = member.mtime = 0
    member.uname = member.gname = ""
    return member


def back_up(program: str, node: Node, file: Path) -> None:
    target = ["--url", node.entry["rpc"], "--auth", node.entry["auth"]]
    subprocess.run([program, "packages", "backup", *target, file], check=True)


def pack(network: Network, backups: list[str], name: str) -> None:
    """Kills the nodes, and keeps their directories, their keys and the files beside those."""
    time.sleep(20)  # The chain is written a while after it is validated.
    paths = [network.dir / file for file in ("expected.json", "network.toml", *backups)]
    for node in network.nodes:
        node.kill()
        home = network.dir / node.entry["name"]
        paths += [*sorted(home.glob("node.key*")), home / "data"]
    with tarfile.open(HERE / f"{name}.tar.gz", "w:gz") as archive:
        for path in paths:
            archive.add(path, path.relative_to(network.dir), filter=anonymous)


def main(program: str, release: str) -> None:
    os.environ["FERRO"] = program
    network = Network(nodes=3)
    with network as nodes:
        story = Story(program, nodes)
        story.spend_coins()
        story.reorganize()
        story.prune()
        story.save_records()
        story.leave_small_files()
        (network.dir / "expected.json").write_text(json.dumps(story.expected(), indent=1))
        backups = ["backup.jsonl"] if story.offers("packages") else []
        for file in backups:
            back_up(program, story.relay, network.dir / file)
        pack(network, backups, release)


if __name__ == "__main__":
    main(*sys.argv[1:])
