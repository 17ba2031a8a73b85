"""A builder signs a block whose outline names transactions that it does not have."""
import time

from clients import outcome
from ferro import Tx, coin
from harness import Net, happens, wait
from outlines import empty_branch, show
from verdicts import reporting_case

FALSE_ROOT = b"\x01" * 32


def start(one, other, relay):
    """The third builder is only a key."""
    for node in one, other, relay:
        node.start(addnode=[it for it in (one, other) if it is not node], published=[one, other])
    one.is_declared_ready()


@reporting_case
def invalid_block_with_a_false_outline_stops_no_node(is_false):
    """docs/security.md: one builder can stall the others for 6 s, or for 30 s. Its coinbase takes 10,000 coins."""
    with Net(3, 1, interval=2) as (one, other, liar, relay):
        start(one, other, relay)
        wait(lambda: relay.height(), "a block", 40)
        height = relay.height()
        branch = empty_branch(liar, relay.getblockhash(height), height, 4, sat=10**12, witness_root=FALSE_ROOT if is_false else bytes(32))
        stranger = show(relay, branch)
        time.sleep(1)
        stranger.close()
        if happens(lambda: (relay.height() or 0) > height + 4, 45, 0.2):
            return None
        return (f"45 s after the block: {[it.health()[1]['status'] for it in (one, other, relay)]}, {one.health()[1]['warnings']}. "
                f"A package gets {outcome(relay.submitpackage, [Tx([coin(1)], 1_000).hex])}")


@reporting_case
def empty_block_with_a_false_witness_commitment_is_refused(is_false):
    """docs/security.md: a builder "cannot make a node accept an invalid block"."""
    with Net(3, 1) as (one, other, liar, relay):
        start(one, other, relay)
        [block] = empty_branch(liar, relay.reaches(0).getbestblockhash(), 0, 1, witness_root=FALSE_ROOT if is_false else bytes(32))
        show(relay, [block])
        is_taken = happens(lambda: all(it.height() == 1 for it in (one, other, relay)), 5)
        if is_taken == is_false:
            return f"all nodes took it: {is_taken}. submitblock of the same: {is_taken and outcome(one.submitblock, one.getblock(block.hash, 0))}"
        return None
