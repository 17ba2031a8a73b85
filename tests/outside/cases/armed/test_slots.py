"""A wallet revokes its old state once the next is armed, so that must be refused when the old one is public."""
import time

from common import hexes
from ferro import RpcError, Tx, coin
from groups import Group, is_success, outcome, point, state
from harness import Net, Node, happens, need, promise, wait
from verdicts import case

LOCK_HEIGHT = 6


def close(sequence: int, lock_height: int = LOCK_HEIGHT) -> tuple[Tx, Tx]:
    """A commitment, and the child that pays for it from that height on."""
    commitment = Tx([coin(0)], 0, outputs=sequence, version=3, anchor=True)
    return commitment, Tx([commitment.anchor, coin(1)], 5_000, version=3, locktime=lock_height)


def arm(node: Node, sequence: int, lock_height: int = LOCK_HEIGHT) -> object:
    package = hexes(close(sequence, lock_height))
    return outcome(lambda: node.armpackage(package, point(coin(0)), None, None, None, None, "channel", sequence))


def next_state_after_a_bump(is_bumped: bool) -> object:
    commitment, child = close(1)
    with Net(relays=1) as (builder, node):
        builder.start().reaches(0).mine()
        need(is_success(arm(node.start(addnode=[builder]).reaches(1), 1)), "the first state was refused")
        builder.mine(LOCK_HEIGHT - 1)
        wait(lambda: builder.holds(child), "the first state to fire")
        time.sleep(2)  # until its armed row has ended
        if is_bumped:
            node.accept(commitment, Tx([commitment.anchor, coin(1)], 15_000, version=3))
        reply = arm(node, 2, 50)
        need(state(node, commitment) == "pooled" and builder.holds(commitment), "the first state is no longer offered")
        return reply


@case
def next_state_is_refused_after_a_bump_of_the_fired_one() -> None:
    need(isinstance(next_state_after_a_bump(False), RpcError), "the control was not refused")
    promise(not is_success(next_state_after_a_bump(True)), "the next state was armed while the node offers the old one")


def next_state_after_a_close_by_hand(is_early: bool) -> object:
    commitment, child = close(1)
    with Net() as (node,):
        node.start().reaches(0).mine()
        need(is_success(arm(node, 1)), "the first state was refused")
        if not is_early:
            node.mine(LOCK_HEIGHT - 1)
            wait(lambda: node.holds(child), "the first state to fire")
        node.accept(commitment, Tx([commitment.anchor, coin(1)], 15_000, version=3))
        reply = arm(node, 2, 50)
        need(state(node, commitment) == "pooled", "the first state is no longer offered")
        return reply


@case
def next_state_is_refused_after_the_old_one_was_submitted_early() -> None:
    need(isinstance(next_state_after_a_close_by_hand(False), RpcError), "the control was not refused")
    promise(not is_success(next_state_after_a_close_by_hand(True)), "the next state was armed while the node offers the old one")


def next_state_at_a_new_leader(others_trail: bool, lock_height: int = LOCK_HEIGHT, shared_blocks: int = 0) -> object:
    commitment, _ = close(1, lock_height)
    with Group(delay=0.15) as group:
        leader, *others = group.settled()
        need(is_success(arm(group.gateway, 1, lock_height)), "the first state was refused")
        for _ in range(shared_blocks):
            group.block()
        for member in others:
            group.cut(member, [group.builder], others_trail)
        group.builder.mine(lock_height - 1 - shared_blocks)
        need(happens(lambda: group.builder.holds(commitment), 20, 0.001), "the first state did not fire")
        group.cut(leader, others)
        leader.kill()
        group.leader_first(others)
        replies = []

        def is_judged() -> bool:
            replies.append(reply := arm(group.gateway, 2, 50))
            return not isinstance(reply, RpcError) or reply.code == -8
        happens(is_judged, 10, 0.2)
        return replies[-1]


@case
def next_state_is_refused_by_a_leader_that_lacks_several_blocks() -> None:
    need(isinstance(next_state_at_a_new_leader(False), RpcError), "the control was not refused")
    promise(not is_success(next_state_at_a_new_leader(True)), "the next state was armed while the builder holds the old one")


@case
def next_state_is_refused_by_a_leader_that_lacks_the_block_that_fired_the_old_one() -> None:
    need(isinstance(next_state_at_a_new_leader(False, 3, 1), RpcError), "the control was not refused")
    promise(not is_success(next_state_at_a_new_leader(True, 3, 1)), "the next state was armed while the builder holds the old one")
