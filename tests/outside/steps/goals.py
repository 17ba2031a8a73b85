"""Ladders in small, crowded blocks."""
import itertools

from clients import Pay
from common import hexes
from confirming import commitment
from ferro import P2WPKH, Tx, coin
from harness import need, wait

FEES = 500, 2_000, 5_000, 10_000, 20_000, 40_000, 80_000, 160_000
SMALL_BLOCK = 200_000
OTHER_COINS = itertools.count(1_000_000)


def crowd(builder, relay, feerate, blocks):
    """Gives the builder so many blocks of payments, with small ones to fill the gaps."""
    shapes = [4_000] * int(blocks * SMALL_BLOCK / 4_110) + [0] * 300
    builder.batch([("sendrawtransaction", Tx([coin(next(OTHER_COINS))], feerate * (pad + 110), pad=pad).hex, 0) for pad in shapes])
    wait(lambda: relay.getmempoolinfo()["goingprice"] * 1e5 > feerate - 1, "the builder's price")


def leave_ladder(node, parents, rungs, deadline, *options):
    said = node.submitladder(hexes(parents), hexes(rungs), deadline, *options)["package_msg"]
    need(said == "success", f"a ladder was refused: {said}")


def anchor_ladders():
    """Three commitments, each with its rungs."""
    closes = [commitment(n, 300) for n in (1, 2, 3)]
    return [(it, [Pay([it.out(2), coin(101 + n)], fee, [P2WPKH]) for fee in FEES]) for n, it in enumerate(closes)]
