"""A repeat is recognized, and changes only what it says anew."""
import time

from common import hexes
from ferro import RpcError, Tx, coin
from groups import Group, is_success, outcome, overtaken, point, state
from harness import Net, happens, need, promise, wait
from providers import Client, call_as, provider, said, state_of, succeeds, told, with_accounts
from verdicts import case, reporting_case


def deadline_after_a_late_call(arrives: bool) -> tuple[str, int]:
    payment = Tx([coin(0)], 1_000)
    with Group() as group:
        group.settled()

        def submit(label: str, deadline_height: int) -> object:
            return group.gateway.submitpackage([payment.hex], 0, None, label, deadline_height)

        overtaken(group, lambda: submit("first", 500), lambda: need(is_success(submit("second", 20)), "the second call failed"), arrives)
        status = group.gateway.getpackagestatus(payment.txid)
        return status["label"], status["deadline_height"]


@case
def late_call_does_not_move_a_later_packages_deadline() -> None:
    need(deadline_after_a_late_call(False) == ("second", 20), "the control lacks its deadline")
    seen = deadline_after_a_late_call(True)
    promise(seen == ("second", 20), f"the acknowledged call gave ('second', 20), and an earlier call in doubt has made that {seen}")


def payers_of_one_rival(repeated: int | None) -> list[int]:
    """Two ladders pay for one parent, and a rival replaces it while a follower is paused. Returns the fees that beat the rival."""
    parent = Tx([coin(0)], 0, outputs=2)
    ladders = [[Tx([parent.out(n), coin(1 + n)], 1_000 << rung) for rung in range(9)] for n in range(2)]
    rival = Tx([coin(0)], 50_000)
    with Group() as group:
        _, follower, _ = group.settled()

        def submit(rungs: list[Tx]) -> None:
            need(is_success(group.gateway.submitladder([parent.hex], hexes(rungs), 500)), "a ladder was refused")

        [submit(rungs) for rungs in ladders]
        wait(lambda: all(group.builder.holds(rungs[0]) for rungs in ladders), "both ladders to reach the builder")
        time.sleep(1)
        follower.pause()
        group.builder.accept(rival), group.builder.abandonpackage(rival.txid)
        time.sleep(0.25)
        if repeated is not None:
            submit(ladders[repeated])
        wait(lambda: group.builder.holds(parent), "the rival to be outbid")
        time.sleep(4)
        return [tx.fee for rungs in ladders for tx in rungs if tx.fee > rival.fee and group.builder.holds(tx)]


@case
def one_ladder_pays_for_a_rival_although_the_other_is_sent_again() -> None:
    need(len(payers_of_one_rival(None)) == 1, "the control did not have one payer")
    fees = max((payers_of_one_rival(repeated) for repeated in range(2)), key=len)
    promise(len(fees) == 1, f"both ladders paid for one rival of 50,000 sat: {fees}")


def fee_for_a_shared_commitment(lists_funding: bool) -> int:
    """Both partners of a channel are customers of one node, and each leaves a ladder for the same commitment."""
    funding = Tx([coin(0)], 500)
    commitment = Tx([funding.out(0)], 0, outputs=2, version=3, anchor=True)
    ladders = [[Tx([commitment.anchor, coin(1 + n)], (1_000 + 300 * n) << rung, version=3) for rung in range(10)] for n in range(2)]
    with Net(relays=1) as (builder, node):
        builder.start().reaches(0).block(funding)
        with_accounts(node.start(addnode=[builder]).reaches(builder.height()), "alice", "bob")
        for name, parents, rungs in ("alice", [commitment], ladders[0]), ("bob", [funding] * lists_funding + [commitment], ladders[1]):
            need(is_success(call_as(node, name, "submitladder", hexes(parents), hexes(rungs), 500)), "a ladder was refused")
        time.sleep(4)
        need([it["ladder"]["goal"] for it in node.listpackages()["packages"]] == ["parents"] * 2, "the goals are not the commitment")
        return max(tx.fee for rungs in ladders for tx in rungs if builder.holds(tx))


@case
def two_accounts_do_not_bid_against_each_other_for_one_commitment() -> None:
    need(fee_for_a_shared_commitment(False) <= 1_300, "the control has climbed")
    fee = fee_for_a_shared_commitment(True)
    promise(fee <= 1_300, f"with no rival and no block, the ladders have gone from 1,300 to {fee:,} sat")


def memos_after_a_batch(delay: float) -> set[tuple[object, object]]:
    """One batch bumps a payment twice. The first bump gives a new label and deadline, and the second gives none."""
    seen = set()
    with Group(delay=delay) as group:
        group.settled()
        for channel in range(4):
            first, second, third = (Tx([coin(channel)], 1_000 + 500 * n) for n in range(3))
            need(is_success(group.gateway.submitpackage([first.hex], 0, None, "old", 14)), "the payment was refused")
            replies = group.gateway.batch([("submitpackage", [second.hex], 0, None, "new", 30), ("submitpackage", [third.hex], 0)])
            need(all(is_success(it.get("result")) for it in replies), "a bump failed")
            time.sleep(1)
            status = group.gateway.getpackagestatus(third.txid)
            seen.add((status.get("label"), status.get("deadline_height")))
    return seen


@case
def bump_in_a_slow_groups_batch_keeps_the_latest_label() -> None:
    need(memos_after_a_batch(0) == {("new", 30)}, "the control has lost its label")
    seen = memos_after_a_batch(0.1)
    promise(seen == {("new", 30)}, f"with 100 ms between members, the last bump has {seen}")


def bump_after_a_resent_ladder(between: str) -> object:
    """A commitment is sent alone and refused for its fee. A ladder pays for it, a bump supersedes that, and the same call comes again."""
    commitment = Tx([coin(0)], 0, anchor=True)
    rungs = [Tx([commitment.anchor, coin(1)], fee) for fee in (1_000, 2_000, 100_000)]
    bump = Tx([commitment.anchor, coin(1)], 3_000)
    with Net(relays=1) as (builder, node):
        builder.start().reaches(0).mine()
        node.start(addnode=[builder]).reaches(1)
        need(isinstance(outcome(lambda: node.sendrawtransaction(commitment.hex)), RpcError), "the commitment was accepted alone")
        need(is_success(node.submitladder([], hexes(rungs), 500)), "the ladder was refused")
        node.sendrawtransaction(bump.hex)
        need(state(node, rungs[0]) == -5, "the ladder was not superseded")
        if between == "restart":
            node.stop(), node.again().reaches(1)
        elif between == "block":
            builder.block(commitment), node.reaches(2)
        wait(lambda: node.holds(bump), "the bump to be pooled")
        outcome(lambda: node.submitladder([], hexes(rungs), 500))
        time.sleep(2)
        return state(node, bump)


@case
def resent_ladder_ends_no_bump_although_its_parent_was_remembered() -> None:
    need(bump_after_a_resent_ladder("nothing") != -5, "the control has ended the bump")
    seen = {between: bump_after_a_resent_ladder(between) for between in ("restart", "block")}
    promise(-5 not in seen.values(), f"the acknowledged bump's status, by what came between the two calls: {seen}")


@reporting_case
def a_resent_ladder_does_not_outbid_the_package_that_superseded_it(is_trigger: bool) -> str | None:
    """A ladder is superseded by a bump of 3,000 sat, and is then sent again. The bump is a package, or in the control a ladder."""
    with Net(builders=1, relays=1) as (builder, node):
        builder.start().reaches(0).mine()
        node.start(addnode=[builder]).reaches(1)
        rungs, bump = [Tx([coin(1)], fee) for fee in (1_000, 900_000)], [Tx([coin(1)], fee, outputs=2) for fee in (3_000, 950_000)]
        succeeds(said(node.submitladder, [], hexes(rungs), 500))
        succeeds(said(node.submitpackage, [bump[0].hex])) if is_trigger else succeeds(said(node.submitladder, [], hexes(bump), 500))
        wait(lambda: builder.holds(bump[0]), "the bump")
        need(state_of(node, rungs[0]) == "error -5", "the ladder was not superseded")
        answer = said(node.submitladder, [], hexes(rungs), 500)
        if happens(lambda: builder.holds(rungs[1]), 5):
            return f"the repeat got {answer}. The builder holds its rung of 900,000 sat, and the wallet's own bump is {state_of(node, bump[0])}"
    return None


@reporting_case
def a_remembered_fee_coin_leaves_a_ladder_its_goal(is_trigger: bool) -> str | None:
    """The payment that makes the fee coin is first refused for its fee, and then gets in with a child. The commitment confirms alone."""
    with provider() as it:
        funds = Tx([coin(2)], 0, outputs=2)
        if is_trigger:
            need("min relay fee" in told(lambda: it.alice.sendrawtransaction(funds.hex)), "the payment was not refused")
        succeeds(told(lambda: it.alice.submitpackage([funds.hex, Tx([funds.out(1)], 2_000).hex])))
        close = Tx([coin(1)], 300, anchor=True)
        rungs = [Tx([close.anchor, funds.out(0)], 1_000 * 4**n) for n in range(5)]
        succeeds(told(lambda: it.alice.submitladder([close.hex], hexes(rungs), 5)))
        wait(lambda: it.builder.holds(rungs[0]), "the first rung")
        it.block(close)
        for _ in range(2):
            time.sleep(1), it.block()
        time.sleep(1)
        [fee] = [tx.fee for tx in rungs if it.builder.holds(tx)]
        [goal] = [record["ladder"]["goal"] for record in it.operator.listpackages()["packages"] if "ladder" in record]
        return None if fee == 1_000 else f"the commitment confirmed at once. The ladder's goal is {goal!r}, and it now pays {fee:,} sat for nothing"


@reporting_case
def a_late_call_does_not_undo_a_packages_new_deadline(is_trigger: bool) -> str | None:
    """A call with deadline 500 is held up, and gets -20. Its repeat with deadline 3 succeeds. Then the first arrives."""
    with Group() as group:
        group.settled()
        gateway, claim = Client(group.gateway, "user:password"), Tx([coin(1)], 5_000)
        def submit(label, height):
            return gateway.submitpackage([claim.hex], label=label, deadline_height=height)
        overtaken(group, lambda: submit("old", 500), lambda: succeeds(told(lambda: submit("new", 3))), is_trigger)
        events = gateway.events()
        group.block(), group.block()
        if not happens(lambda: any(event["event"] == "missed-deadline" for event in events), 5):
            status = gateway.getpackagestatus(claim.txid)
            return (f"deadline 3 was acknowledged. The record now has {status['label']!r} and {status['deadline_height']}, "
                    f"and at height 3 listatrisk has {gateway.listatrisk()['records']}")
    return None


@reporting_case
def a_bump_keeps_the_deadline_of_a_ladder_without_a_label(is_trigger: bool) -> str | None:
    with provider() as it:
        rungs, bump = [Tx([coin(1)], fee) for fee in (1_000, 2_000)], Tx([coin(1)], 9_000)
        succeeds(told(lambda: it.alice.submitladder([], hexes(rungs), 2, label=None if is_trigger else "channel 7")))
        succeeds(told(lambda: it.alice.submitpackage([bump.hex])))
        it.block(), time.sleep(2)
        deadline, missed = it.alice.getpackagestatus(bump.txid).get("deadline_height"), it.alice.listatrisk()["missed"]
        return None if deadline == 2 else f"the ladder was due at 2, and its bump has deadline {deadline}. At height 2, {missed} are missed"


@reporting_case
def two_accounts_ladders_for_one_commitment_do_not_fight(is_trigger: bool) -> str | None:
    """Both ends of a channel are customers, and both pay for its commitment. With the trigger, Bob's call also has the confirmed funding."""
    with provider() as it:
        it.block(funding := Tx([coin(1)], 1_000))
        close = Tx([funding.out(0)], 0, outputs=2, version=3, anchor=True)
        ladders = [[Tx([close.anchor, coin(k)], first << n, version=3) for n in range(9)] for k, first in ((2, 1_000), (3, 1_500))]
        succeeds(told(lambda: it.alice.submitladder([close.hex], hexes(ladders[0]), 100)))
        succeeds(told(lambda: it.bob.submitladder(hexes([funding] * is_trigger + [close]), hexes(ladders[1]), 100)))
        time.sleep(3)
        goals = [record["ladder"]["goal"] for record in it.operator.listpackages()["packages"]]
        [fee] = [tx.fee for rungs in ladders for tx in rungs if it.builder.holds(tx)]
        return None if fee <= 1_500 else f"the goals are {goals}, and 1,000 sat would do. With no block and no other rival, the builder holds {fee:,}"


@reporting_case
def a_child_that_is_sent_again_without_its_remembered_parent_is_a_repeat(is_trigger: bool) -> str | None:
    """A wallet sends a parent and its child singly, and then arms a timed fallback. With the trigger the node restarts before the child comes again."""
    with provider() as it:
        parent = Tx([coin(1)], 0)
        child, fallback = Tx([parent.out(0)], 5_000), Tx([parent.out(0)], 1_000, outputs=2, locktime=50)
        need("min relay fee" in told(lambda: it.alice.sendrawtransaction(parent.hex)), "the parent was not refused")
        it.alice.sendrawtransaction(child.hex, label="channel 7", deadline_height=40)
        succeeds(told(lambda: it.alice.armpackage([fallback.hex])))
        if is_trigger:
            it.restart()
        it.alice.sendrawtransaction(child.hex)
        time.sleep(1)
        status = it.alice.getpackagestatus(child.txid)
        seen = state_of(it.alice, fallback), status.get("label"), status.get("deadline_height")
        return None if seen == ("armed", "channel 7", 40) else f"the armed fallback, and the child's label and deadline, are {seen}"


@reporting_case
def a_ladder_that_is_sent_again_without_its_remembered_parent_gets_its_new_deadline(is_trigger: bool) -> str | None:
    """The same for a ladder, whose repeat moves its deadline from 4 to 100."""
    with provider() as it:
        parent = Tx([coin(1)], 0)
        rungs = [Tx([parent.out(0)], 1_000 << n) for n in range(9)]
        need("min relay fee" in told(lambda: it.alice.sendrawtransaction(parent.hex)), "the parent was not refused")
        succeeds(told(lambda: it.alice.submitladder([], hexes(rungs), 4)))
        if is_trigger:
            it.restart()
        succeeds(told(lambda: it.alice.submitladder([], hexes(rungs), 100)))
        time.sleep(1), it.block(), time.sleep(1)
        [fee] = [tx.fee for tx in rungs if it.builder.holds(tx)]
        deadline = it.alice.getpackagestatus(rungs[0].txid)["deadline_height"]
        return None if fee <= 2_000 else f"its status has deadline {deadline}, and at height 2 it pays {fee:,} sat, where 2,000 would do"


@reporting_case
def an_arming_that_is_repeated_stays_with_its_channel(is_trigger: bool) -> str | None:
    """A timed close is armed again with only its transactions, or in the control with its funding too. Then its channel is disarmed."""
    with provider() as it:
        close, funding = Tx([coin(1)], 2_000, locktime=2), point(coin(1))
        succeeds(told(lambda: it.alice.armpackage([close.hex], funding, label="channel 7", slot="channel", sequence=1)))
        succeeds(told(lambda: it.alice.armpackage([close.hex], None if is_trigger else funding)))
        listed = it.alice.listarmed(funding)["armed"]
        it.alice.abandonarmed(funding)
        it.block(), it.mine()
        if (seen := state_of(it.alice, close)) != "error -5":
            return f"listarmed had {listed}, abandonarmed succeeded, and the close is {seen} as {it.alice.getpackagestatus(close.txid)['label']!r}"
    return None


@reporting_case
def a_fired_package_that_is_sent_again_still_counts_from_its_parent(is_trigger: bool) -> str | None:
    """A justice is due three blocks after its cheat, which is pooled and stays so for five. Its wallet broadcasts it too."""
    with provider() as it:
        cheat = Tx([coin(1)], 1_000)
        justice = Tx([cheat.out(0)], 5_000)
        succeeds(told(lambda: it.alice.armpackage([justice.hex], point(coin(1)), label="channel 7", blocks=3)))
        it.builder.accept(cheat)
        wait(lambda: it.builder.holds(justice), "the justice")
        time.sleep(1)
        if is_trigger:
            it.alice.sendrawtransaction(justice.hex)
        [it.block() for _ in range(5)], time.sleep(2)
        deadline, missed = it.alice.getpackagestatus(justice.txid)["deadline_height"], it.alice.listatrisk()["missed"]
        return f"at height 6 the cheat has yet to confirm, but the justice has missed a deadline of {deadline}" if missed else None
