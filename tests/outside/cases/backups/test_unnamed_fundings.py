"""A merge holds a timed close that the other store has revoked, although the node was never told its `funding`."""
from closes import builder_and_relay
from common import hexes
from ferro import Coin, Tx, coin
from harness import Node, happens
from operators import command, succeed, timed_close
from storage import point
from verdicts import reporting_case


def another_store(builder: Node) -> Node:
    builder.net.nodes.append(other := Node(builder.net, "other"))
    return other.start(addnode=[builder]).reaches(1)


def merge_and_wait(builder: Node, node: Node, other: Node, revoked: Tx) -> str | None:
    succeed(other, "packages", "backup", backup := other.dir / "backup"), other.stop()
    code, _ = command(node, "packages", "restore", backup, "--merge")
    [builder.block() for _ in range(5)]
    return f"the merge exits {code}, and the builder gets the revoked state" if happens(lambda: builder.holds(revoked), 4) else None


@reporting_case
def merge_holds_a_close_whose_channel_the_other_store_has_disarmed(is_unnamed: bool) -> str | None:
    """Both stores have armed the same close. In the control the node was told its `funding` too."""
    with builder_and_relay() as (builder, node):
        other, close = another_store(builder), timed_close(1, 41, 5)
        node.armpackage(hexes(close), None if is_unnamed else point(1))
        other.armpackage(hexes(close), point(1)), other.abandonarmed(point(1))
        return merge_and_wait(builder, node, other, close[0])


def close_of(funding: Coin, sequence: int, locktime: int) -> list[Tx]:
    commitment = Tx([funding], 300 + sequence, outputs=2)
    return [commitment, Tx([commitment.out(0)], 2_000, locktime=locktime)]


@reporting_case
def merge_holds_a_disputed_close_that_is_older_than_its_funding(is_older: bool) -> str | None:
    """The node has state 41, and the other store 42. In the control the funding confirms before the node's arming."""
    with builder_and_relay() as (builder, node):
        other, funding = another_store(builder), Tx([coin(1)], 500)
        revoked = close_of(funding.out(0), 41, 5)
        if is_older:
            node.armpackage(hexes(revoked))
        builder.block(funding), node.reaches(2), other.reaches(2)
        if not is_older:
            node.armpackage(hexes(revoked))
        other.armpackage(hexes(close_of(funding.out(0), 42, 500)))
        return merge_and_wait(builder, node, other, revoked[0])


@reporting_case
def merge_holds_an_early_close_whose_fee_coin_was_unborn_too(is_unborn: bool) -> str | None:
    """State 41 is armed before its funding is sent. In the control its fee coin has confirmed by then."""
    with builder_and_relay() as (builder, node):
        other, funding, payout = another_store(builder), Tx([coin(1)], 500), Tx([coin(2)], 500)
        builder.block(*[] if is_unborn else [payout]), node.reaches(2)
        commitment = Tx([funding.out(0)], 341, outputs=2)
        node.armpackage(hexes([commitment, Tx([commitment.out(0), payout.out(0)], 2_000, locktime=6)]))
        builder.block(funding, *[payout] if is_unborn else []), node.reaches(3), other.reaches(3)
        other.armpackage(hexes(close_of(funding.out(0), 42, 500)))
        return merge_and_wait(builder, node, other, commitment)


@reporting_case
def merge_holds_no_justice_for_its_lock_time(has_lock_time: bool) -> str | None:
    """The lost store has the justice. Its stand-in has a timed claim of the same output, armed after the cheat confirmed."""
    with builder_and_relay() as (builder, node):
        other, cheat = another_store(builder), Tx([coin(1)], 500)
        justice = Tx([cheat.out(0)], 5_000, locktime=int(has_lock_time))
        other.armpackage([justice.hex])
        succeed(other, "packages", "backup", backup := other.dir / "backup"), other.stop()
        builder.block(cheat), node.reaches(2)
        node.armpackage([Tx([cheat.out(0)], 2_000, locktime=500).hex])
        code, _ = command(node, "packages", "restore", backup, "--merge")
        return None if happens(lambda: builder.holds(justice), 4) else f"the merge exits {code}, and the justice is not sent: {node.listatrisk()['held']} held"


@reporting_case
def merge_holds_an_early_close_whose_only_lock_is_relative(is_early: bool) -> str | None:
    """The node has state 41, and the other store 42. In the control the funding confirms before the node's arming."""
    with builder_and_relay() as (builder, node):
        other, funding = another_store(builder), Tx([coin(1)], 500)
        revoked = Tx([funding.out(0)], 2_041, sequence=4)
        if is_early:
            node.armpackage([revoked.hex])
        builder.block(funding), node.reaches(2), other.reaches(2)
        if not is_early:
            node.armpackage([revoked.hex])
        other.armpackage([Tx([funding.out(0)], 2_042, sequence=400).hex])
        return merge_and_wait(builder, node, other, revoked)


@reporting_case
def merge_holds_no_justice_whose_lock_ended_before_its_cheat(ends_after_the_arming: bool) -> str | None:
    """As above, with three blocks before the cheat. In the control the lock has ended at the arming."""
    with builder_and_relay() as (builder, node):
        other, cheat = another_store(builder), Tx([coin(1)], 500)
        justice = Tx([cheat.out(0)], 5_000, locktime=3 if ends_after_the_arming else 1)
        other.armpackage([justice.hex])
        succeed(other, "packages", "backup", backup := other.dir / "backup"), other.stop()
        builder.mine(3), builder.block(cheat), node.reaches(5)
        node.armpackage([Tx([cheat.out(0)], 2_000, locktime=500).hex])
        code, _ = command(node, "packages", "restore", backup, "--merge")
        return None if happens(lambda: builder.holds(justice), 4) else f"the merge exits {code}, and the justice is not sent"
