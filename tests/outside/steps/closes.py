"""The timed closes of one channel, and a lone node to arm them at."""
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from common import hexes
from ferro import Tx, coin
from groups import outcome, point
from harness import FERRO, Net, Node, happens, need
from providers import said

LOCK_HEIGHT = 6


@contextmanager
def builder_and_relay(settings: str = "", **layout: int) -> Iterator[tuple[Node, Node]]:
    with Net(builders=1, relays=1, **layout) as (builder, relay):
        builder.start(settings=settings).reaches(0).mine()
        yield builder, relay.start(addnode=[builder], settings=settings).reaches(1)


def channel_state(sequence: int, lock_height: int = LOCK_HEIGHT) -> tuple[Tx, Tx]:
    """A commitment, and the child that pays for it from that height on."""
    commitment = Tx([coin(0)], 0, outputs=sequence, version=3, anchor=True)
    return commitment, Tx([commitment.anchor, coin(1)], 5_000, version=3, locktime=lock_height)


def arm_channel(node: Any, sequence: int, lock_height: int = LOCK_HEIGHT) -> str:
    return said(lambda: node.armpackage(hexes(channel_state(sequence, lock_height)), point(coin(0)), None, None, None, None, "channel", sequence))


def is_confirmed(node: Node, tx: Tx) -> bool:
    shown = outcome(lambda: node.getrawtransaction(tx.txid, 1))
    return isinstance(shown, dict) and shown.get("confirmations", 0) > 0


def packages(node: Node, *words: object) -> str:
    target = ["--url", f"127.0.0.1:{node.rpc_port}", "--auth", "user:password"]
    done = subprocess.run([FERRO, "packages", *map(str, words), *target], capture_output=True, text=True, timeout=120, check=False)
    need(done.returncode == 0, f"`packages {words[0]}` failed: {done.stderr}")
    return " ".join((done.stdout + done.stderr).split())


def state_that_confirms(builder: Node) -> int | None:
    """Makes blocks past the lock, and returns the sequence of the commitment in the chain."""
    builder.mine(LOCK_HEIGHT - builder.height())
    happens(lambda: any(builder.holds(channel_state(n)[1]) for n in (1, 2)), 5)
    builder.mine()
    return next((n for n in (1, 2) if is_confirmed(builder, channel_state(n)[0])), None)
