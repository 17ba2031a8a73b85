"""Mines until a commitment confirms."""
import time

from clients import Pay, outcome, script
from ferro import coin


def step(builder, relay):
    """One block, after time for everything to reach the builder."""
    time.sleep(0.8)
    builder.mine()
    relay.reaches(builder.height())


def is_confirmed(node, tx):
    shown = outcome(node.getrawtransaction, tx.txid, 1)
    return isinstance(shown, dict) and shown.get("confirmations", 0) > 0


def commitment(number, fee):
    """Two balances, our anchor at 2 and the partner's at 3."""
    return Pay([coin(number)], fee, [script(10 * number), script(10 * number + 1)], extra=[(330, script(10 * number + n)) for n in (2, 3)])
