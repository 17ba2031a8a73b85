"""A builder that has yet to get a block refuses what that block has freed."""
import time

from harness import Net, case, need, promise, run_cases, wait
from ferro import Tx, coin
from fault_cases import fee_at, hexes, rungs_of


def fee_after_a_rival_has_died(waits):
    """The third builder takes a second or two to validate the block that conflicts a rival of 100,000 sat."""
    with Net(3, 1) as (first, second, late, relay):
        first.start(), second.start(addnode=[first])
        late.start(addnode=[first], settings="[chain]\nsignature_extra_hashes = 40000\n")
        first.reaches(0).mine()
        relay.start(addnode=[first]).reaches(1), late.reaches(1)
        time.sleep(2)
        rival, rungs = Tx([coin(0), coin(1)], 100_000), rungs_of(coin(0))
        first.accept(rival)
        wait(lambda: late.holds(rival), "the rival to spread")
        first.block(Tx([coin(n) for n in range(1, 600)], 100_000))
        for node in relay, second, *[late] * waits:
            node.reaches(2)
        relay.submitladder([], hexes(rungs), 1_000)
        late.reaches(2)
        time.sleep(1)
        return fee_at(first, rungs)


@case
def builder_that_is_late_for_a_block_raises_no_ladder():
    need(fee_after_a_rival_has_died(True) == 1_000, "the control climbed")
    fee = fee_after_a_rival_has_died(False)
    promise(fee == 1_000, f"with no live rival it pays {fee} sat")


if __name__ == "__main__":
    run_cases()
