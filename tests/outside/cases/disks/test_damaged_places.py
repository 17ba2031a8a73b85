"""Damage at any place lets out nothing that had ended, and stops nothing that was saved after it."""
import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from closes import LOCK_HEIGHT, arm_channel, builder_and_relay, channel_state
from common import hexes
from ferro import Tx, coin
from groups import point
from harness import FERRO, Node, happens, need, promise
from providers import said, succeeds
from verdicts import case

CANCELLED, DISARMED = Tx([coin(2)], 2_000), Tx([coin(3)], 2_000, locktime=LOCK_HEIGHT)
LATE_CLOSE = Tx([coin(4)], 2_000, locktime=LOCK_HEIGHT)
BUMPED, LATE_LADDER = ([Tx([coin(number)], 1_000 << n) for n in range(8)] for number in (5, 6))
BUMP, RIVAL = (Tx([coin(number)], 2_500, outputs=2) for number in (5, 6))


@dataclass
class Stopped:
    """A node, a copy of its files, and where its late ladder, its late close and the rest of its file begin."""

    builder: Node
    node: Node
    files: dict[Path, bytes]
    late: int
    last: int
    end: int

    def start_with(self, at: int, length: int, keeps_witness: bool = False, salvages: bool = False) -> None:
        """Zeroes so many bytes, or flips a bit of one. The builder has the bump and the rival, and nothing else."""
        self.node.kill(), self.builder.stop(), shutil.rmtree(self.node.data / "saved"), (self.node.data / "saved").mkdir()
        [path.write_bytes(data) for path, data in self.files.items() if not (keeps_witness and path.parent == self.node.dir)]
        data = bytearray(segment(self.node).read_bytes())
        data[at:at + length] = bytes(length) if length > 1 else bytes([data[at] ^ 1])
        segment(self.node).write_bytes(data)
        if salvages:
            subprocess.run([FERRO, "node", "--config", self.node.dir / "node.toml", "--salvage"], capture_output=True, timeout=60, check=True)
        shutil.rmtree(self.builder.data / "saved"), self.builder.again().reaches(LOCK_HEIGHT)
        self.builder.accept(BUMP), self.builder.accept(RIVAL)
        self.node.again().reaches(LOCK_HEIGHT)

    def let_out(self) -> list[str]:
        ended = {"the abandoned payment": [CANCELLED], "the disarmed spend": [DISARMED],
                 "the revoked state": [channel_state(1)[0]], "the bumped ladder": BUMPED[1:]}
        time.sleep(0.7)
        return [name for name, txs in ended.items() if any(it.holds(tx) for tx in txs for it in (self.node, self.builder))]

    def goes_on(self) -> bool:
        return happens(lambda: self.builder.holds(LATE_CLOSE) and any(map(self.builder.holds, LATE_LADDER)), 20)


def segment(node: Node) -> Path:
    return max((node.data / "saved").glob("*.segment"))


def written(node: Node) -> int:
    time.sleep(0.5)
    return -(-len(segment(node).read_bytes().rstrip(b"\0")) // 32) * 32


@contextmanager
def stopped_node() -> Iterator[Stopped]:
    with builder_and_relay() as (builder, node):
        fillers = (Tx([coin(n)], 2_000, outputs=40) for n in range(100, 200))
        node.accept(CANCELLED), succeeds(arm_channel(node, 1))
        succeeds(said(lambda: node.armpackage([DISARMED.hex], point(coin(30)))))
        succeeds(said(lambda: node.submitladder([], hexes(BUMPED), 500)))
        builder.stop()
        for step in (lambda: node.abandonpackage(CANCELLED.txid), lambda: node.abandonarmed(point(coin(30))),
                     lambda: node.accept(BUMP), lambda: succeeds(arm_channel(node, 2, 500))):
            [node.accept(next(fillers)) for _ in range(3)], step()
        late = written(node)
        succeeds(said(lambda: node.submitladder([], hexes(LATE_LADDER), 500)))
        last = written(node)
        succeeds(said(lambda: node.armpackage([LATE_CLOSE.hex], point(coin(4)), None, None, None, None, "late", 1)))
        node.stop()
        builder.again().reaches(1).mine(LOCK_HEIGHT - 1)
        paths = [*node.dir.glob("node.key*"), *(node.data / "saved").iterdir(), node.data / "store", node.data / "runs"]
        yield Stopped(builder, node, {path: path.read_bytes() for path in paths}, late, last, written(node))


def sweep(count: int) -> None:
    with stopped_node() as stopped:
        for number in range(count):
            at, length = stopped.end * number // count, (1, 4_096, 512)[number % 3]
            at -= at % length
            stopped.start_with(at, length)
            what = f"after damage to {length} bytes at {at}, where the late calls begin at {stopped.late}"
            promise(at + length > stopped.late or stopped.goes_on(), f"the late close or ladder has stopped {what}")
            promise(not (out := stopped.let_out()), f"{out} got out {what}")
            need(stopped.node.health()[0] == 503, f"the node is healthy {what}")


@case
def damage_at_a_few_places_lets_out_nothing_and_stops_nothing_later() -> None:
    sweep(7)


@case
def early_damage_does_not_vouch_for_an_old_copy_or_a_lost_tail() -> None:
    """The wallet has revoked the late close in a call that the damaged files lack."""
    with stopped_node() as stopped:
        node = stopped.node
        stopped.start_with(100, 1, salvages=True)
        need(stopped.goes_on(), "the control has stopped")
        for salvages in (False, True):
            stopped.start_with(100, 1, keeps_witness=True, salvages=salvages)
            promise(not happens(lambda: node.holds(LATE_CLOSE), 2), "the close of an old copy has fired")
        path = next(path for path in stopped.files if path.suffix == ".segment")
        del stopped.files[node.data / "saved" / "logged"]
        stopped.files[path] = stopped.files[path][:stopped.last].ljust(len(stopped.files[path]), b"\0")
        stopped.start_with(100, 1)
        promise(not happens(lambda: any(map(stopped.builder.holds, LATE_LADDER)), 2), "a ladder has outbid what may be its lost bump")
