"""Random armed ladders, whose rungs are compared with arithmetic after every round. FERRO_SEED picks the sequences."""
import os
import random
import time

from common import hexes
from ferro import Tx, coin
from groups import Group, rungs_of
from harness import Net, happens, promise
from verdicts import case

SEED = int(os.environ.get("FERRO_SEED", "0"))
LADDERS, ROUNDS = 100, 12


class Channel:
    """One justice, and the rung that the specification calls for."""

    def __init__(self, number):
        self.cheat = Tx([coin(number)], 1_000)
        self.rungs = rungs_of(self.cheat.out(0))
        self.blocks = self.height = self.rung = None
        self.is_cheated, self.story = False, []

    def act(self, rng, wallet, builder):
        kind = rng.choice(["arm", "arm", "cheat", "rival", "nothing"])
        if kind == "arm":
            self.blocks = rng.choice([1, 2, 3, 4, 6, 9, 30, 30])
            wallet.armladder([], hexes(self.rungs), self.blocks)
        elif kind == "cheat" and not self.is_cheated:
            self.is_cheated = True
            builder.accept(self.cheat)
        elif kind == "rival" and self.rung is not None and self.rung + 1 < len(self.rungs):
            builder.accept(Tx([self.cheat.out(0)], self.rungs[self.rung].fee * 3 // 2))
            self.rung += 1
        else:
            return
        self.story.append(f"arm {self.blocks}" if kind == "arm" else kind)

    def note_block(self, height, has_cheat):
        self.height = height if has_cheat else self.height
        self.rung = None if self.rung is None else min(self.rung + 1, len(self.rungs) - 1)
        self.story.append("block with the cheat" if has_cheat else "block")

    def due_rung(self, height):
        if self.is_cheated and self.blocks:
            is_near = height + 2 >= (self.height or height + 1) + self.blocks
            self.rung = len(self.rungs) - 1 if is_near else self.rung or 0
        return self.rung


def check_rungs(channels, builder):
    def wrong():
        pool, height = set(builder.getrawmempool()), builder.height()
        held = [next((at for at, rung in enumerate(it.rungs) if rung.txid in pool), None) for it in channels]
        return [f"{it.story} is on {rung}, not {it.rung}" for it, rung in zip(channels, held, strict=True) if rung != it.due_rung(height)]
    happens(lambda: not wrong(), 20, 0.2)
    time.sleep(1.5)  # for a rung too many, and for the heartbeat from which blocks count
    found = wrong()
    promise(not found, f"seed {SEED}, {len(found)} ladders, such as {found[:1]}")


def play(wallet, builder):
    rng, channels = random.Random(SEED), [Channel(number) for number in range(LADDERS)]
    for _ in range(ROUNDS):
        [it.act(rng, wallet, builder) for it in channels]
        check_rungs(channels, builder)
        if rng.random() < 0.5:
            confirmed = [it for it in channels if it.is_cheated and not it.height and rng.random() < 0.5]
            builder.block(*[it.cheat for it in confirmed])
            [it.note_block(builder.height(), it in confirmed) for it in channels]
            check_rungs(channels, builder)


def play_at_a_relay(builders, settings):
    with Net(builders, 1) as nodes:
        *builders, relay = nodes
        [it.start(addnode=builders[:at]) for at, it in enumerate(builders)]
        relay.start(addnode=builders, settings=settings)
        [it.reaches(0) for it in nodes]
        play(relay, builders[0])


@case
def random_ladders_pay_what_is_due_at_a_lone_relay():
    play_at_a_relay(1, "")


@case
def random_ladders_pay_what_is_due_among_three_builders_without_a_courier():
    play_at_a_relay(3, "[courier]\nenabled = false\n")


@case
def random_ladders_pay_what_is_due_at_a_gateway():
    with Group() as group:
        play(group.gateway, group.builder)
