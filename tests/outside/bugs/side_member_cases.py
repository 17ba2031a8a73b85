"""Cases of a ladder whose side member stays out of the pool, or out of the block that has its rung."""
import time

from goal_cases import leave_ladder, linked
from groups_cases import fee_at
from harness import CASES, Net, Tx, case, coin, happens, need, promise, run_cases, wait

CASES.clear()  # those of the imported files


def fee_after_a_rival(is_of_side_member, full=None):
    """One rival of 15,000 sat, which the builder's own wallet keeps sending. A `full` node keeps the side member or the rival out."""
    with Net(1, 2) as nodes:
        builder, relay, wallet = nodes
        small = {name: "[pool]\nmax_vbytes = 20000\n" * (name == full) for name in ("relay", "wallet")}
        builder.start(), relay.start(addnode=[builder], settings=small["relay"]), wallet.start(addnode=[relay], settings=small["wallet"])
        [it.reaches(0) for it in nodes]
        for n in range(10, 49):
            builder.accept(last := Tx([coin(n)], (2_000_000 if full == "relay" else 8_000) + 50 * n, pad=890))
        wait(lambda: wallet.holds(last), "the pools to fill")
        parent = Tx([coin(0)], 0, outputs=2, anchor=True)
        rungs = [Tx([parent.anchor, coin(1)], 10_000 << n) for n in range(8)]
        leave_ladder(wallet, [parent, Tx([parent.out(0)], 220)], rungs, 100)
        wait(lambda: builder.holds(rungs[0]), "the first rung")
        builder.accept(Tx([parent.out(0)] if is_of_side_member else [parent.anchor, coin(2)], 15_000))
        happens(lambda: (fee_at(builder, rungs) or 0) > 40_000, 5)
        wait(lambda: fee_at(builder, rungs), "a rung")
        return fee_at(builder, rungs)


@case
def one_rival_of_a_side_member_does_not_send_a_ladder_to_its_top():
    need((got := fee_after_a_rival(False)) == 20_000, f"control: for a rival of its rung it pays {got}")
    fees = [fee_after_a_rival(True, full) for full in (None, "wallet", "relay")]
    promise(max(fees) <= 40_000, f"for one rival of 15,000 sat it pays {fees}: with room, at a full node, and behind one")


def status_after_a_block_with(confirmed):
    """The ladder stands on its second rung. A block has its parent and that rung, but not its side member."""
    with linked() as (builder, relay):
        parent = Tx([coin(0)], 0, outputs=2, anchor=True)
        rungs = [Tx([parent.anchor, coin(1)], 1_000 << n) for n in range(4)]
        leave_ladder(relay, [parent, Tx([parent.out(0)], 220)], rungs, 100)
        wait(lambda: builder.holds(rungs[0]), "the first rung")
        time.sleep(1), builder.block()
        wait(lambda: builder.holds(rungs[1]), "the second rung")
        builder.block(parent, rungs[confirmed]), relay.reaches(2)

        def shown():
            status = relay.getpackagestatus(parent.txid)
            return status["state"], next(k for k, it in enumerate(rungs) if it.txid in status["txids"])
        happens(lambda: shown() == ("pooled", confirmed), 8)
        return shown()


@case
def ladder_with_an_open_side_member_shows_the_rung_that_has_confirmed():
    need((got := status_after_a_block_with(1)) == ("pooled", 1), f"control: after its own rung has confirmed it shows {got}")
    for rung in 0, 3:
        promise((got := status_after_a_block_with(rung)) == ("pooled", rung), f"rung {rung} has confirmed, and the status has {got}")


if __name__ == "__main__":
    run_cases()
