"""Judges a node's first answer: one that comes back with an old or empty disk catches up before it votes or answers.

Set-ups rely on the rule that a node that has been told of no peer, and remembers none, answers at once.
"""
import os

from harness import happens, need
from verdicts import Failed

FAR = 0.15  # seconds one way, which is less than `--latency world` has


def judge_first_answer(node, height, seconds, circumstances):
    """The node may stay at -28 for all of `seconds`. If it answers, it must have caught up."""
    answer, took = node.first_answer(seconds)
    if answer is not None and answer < height:
        unspent = ", and gettxout shows a coin that is spent" if node.shows_spent_coin() else ""
        raise Failed(f"{circumstances}, {node.name} answered height {answer} after {took:.1f} s; the chain is at {height}{unspent}")


def control_first_answer(node, height):
    answer, _ = node.first_answer(20)
    need(answer == height, f"control: {node.name} first answered {answer}, not {height}")


def catches_up(node, builder, seconds):
    """While `builder` goes on making a block every ten seconds."""
    for _ in range(seconds // 10):
        if happens(lambda: node.height() == builder.height(), 10):
            return True
        builder.mine()
    return False


def whereabouts(node):
    return "answers -28" if node.height() is None else f"is at height {node.height()}"


def damage(node, block):
    """Flips one bit near the end of a block's file."""
    with open(node.data / "chain" / f"{block}.block", "r+b") as file:
        file.seek(-20, os.SEEK_END)
        byte = file.read(1)[0]
        file.seek(-20, os.SEEK_END)
        file.write(bytes([byte ^ 1]))
