"""The cap on kept bumps decides no answer."""
import time

from closes import builder_and_relay, is_confirmed
from common import hexes
from ferro import Tx, coin
from groups import Group, is_success, state
from harness import Net, happens, need, promise
from providers import said, succeeds
from verdicts import case, reporting_case


def beaten_payment_returns(bumps: int, is_away: bool) -> bool:
    """A payment has a child that was saved apart. It is replaced many times, and the last replacement is abandoned."""
    payment = Tx([coin(0)], 1_000)
    child, replacements = Tx([payment.out(0)], 1_000), [Tx([coin(0)], 3_000 + 300 * n) for n in range(bumps)]
    with Group() as group:
        _, follower, _ = group.settled()
        group.gateway.accept(payment), group.gateway.accept(child), time.sleep(0.5)
        if is_away:
            follower.kill()
        [group.gateway.accept(tx) for tx in replacements]
        if is_away:
            follower.again()
        group.is_well(), time.sleep(3)
        group.gateway.abandonpackage(replacements[-1].txid)
        need(state(group.gateway, payment) == -5, "the payment was not superseded")
        nodes = [group.builder, *group.members]
        [node.stop() for node in nodes], [node.again() for node in nodes]  # So that no pool has the replacement.
        group.is_well()
        return happens(lambda: group.builder.holds(payment), 5)


@case
def beaten_payment_is_not_offered_by_a_member_that_missed_many_bumps() -> None:
    need(not beaten_payment_returns(100, False) and not beaten_payment_returns(10, True), "a control has offered the payment")
    promise(not beaten_payment_returns(100, True), "a follower that was down for 100 bumps has sent the replaced payment to the builder")


def memo_after_a_new_fee_coin(bumps: int) -> tuple[object, object]:
    """A close with a label and a deadline is bumped many times, and then once more with a second fee coin."""
    commitment = Tx([coin(0)], 0, anchor=True)
    with Net(relays=1) as (builder, node):
        builder.start().reaches(0).mine()
        node.start(addnode=[builder]).reaches(1)
        children = [Tx([commitment.anchor, coin(1)], 1_000 + 400 * n) for n in range(bumps + 1)]
        need(is_success(node.submitpackage(hexes([commitment, children[0]]), 0, None, "channel 7", 20)), "the close was refused")
        [node.accept(commitment, child) for child in children[1:]]
        need(node.getpackagestatus(commitment.txid).get("deadline_height") == 20, "the plain bumps have lost the deadline")
        node.accept(commitment, Tx([commitment.anchor, coin(1), coin(2)], 200_000))
        status = node.getpackagestatus(commitment.txid)
        return status.get("label"), status.get("deadline_height")


@case
def bump_with_a_new_coin_keeps_the_label_of_a_busy_channel() -> None:
    need(memo_after_a_new_fee_coin(10) == ("channel 7", 20), "the control has lost its label")
    seen = {bumps: memo_after_a_new_fee_coin(bumps) for bumps in (64, 65, 100, 101)}
    promise(set(seen.values()) == {("channel 7", 20)}, f"by the number of earlier bumps, the label and the deadline are {seen}")


def lone_node_offers_a_beaten_payment(bumps: int) -> bool:
    """The same at a lone node that has just restarted with 100,000 better records, so that the child is judged last."""
    payment = Tx([coin(0)], 200)
    child = Tx([payment.out(0)], 200)
    with Net(relays=1) as (builder, node):
        builder.start().reaches(0).mine()
        node.start(addnode=[builder]).reaches(1)
        node.accept(payment), node.accept(child)
        for first in range(10, 100_000, 20_000):
            node.batch([("sendrawtransaction", Tx([coin(first + n)], 5_000).hex) for n in range(20_000)])
        calls = [("submitpackage", [Tx([coin(0)], 3_000 + 300 * n).hex], 0) for n in range(bumps)]
        node.stop(), node.again().reaches(1)
        need(all(is_success(it.get("result")) for it in node.batch(calls)), "a bump failed")
        time.sleep(12)
        return node.getpackagestatus(child.txid)["builders"]["asked"]


@case
def beaten_payment_is_not_offered_after_many_bumps_at_a_restarted_node() -> None:
    need(not lone_node_offers_a_beaten_payment(10), "the control offers the payment")
    promise(not lone_node_offers_a_beaten_payment(100), "after 100 bumps the node offers the child with its replaced parent")


@reporting_case
def an_old_ladder_that_is_sent_again_ends_no_bump_however_many_there_were(is_trigger: bool) -> str | None:
    """The control has 10 bumps, and the trigger 70."""
    with builder_and_relay() as (builder, node):
        def ladder(n: int) -> list[Tx]:
            return [Tx([coin(1)], 1_000 + 300 * n), Tx([coin(1)], 30_000 + 40_000 * n)]
        count = 70 if is_trigger else 10
        for n in range(count + 1):
            succeeds(said(lambda: node.submitladder([], hexes(ladder(n)), 100)))  # noqa: B023
        time.sleep(2)
        answer, latest = said(lambda: node.submitladder([], hexes(ladder(0)), 100)), ladder(count)
        if (status := state(node, latest[0])) == -5:
            builder.accept(rival := Tx([coin(1)], 100_000, outputs=2))
            time.sleep(5), builder.mine()
            return (f"the first ladder was sent again and got {answer}. The latest, which reaches {latest[1].fee:,} sat, is {status}. "
                    f"A rival of 100,000 sat {'confirmed' if is_confirmed(builder, rival) else 'lost'}")
    return None
