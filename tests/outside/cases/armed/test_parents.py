"""An armed record fires when its parents are present, and only then."""
import time

from closes import builder_and_relay
from common import hexes
from ferro import Tx, coin
from groups import point, state
from harness import Net, happens, need, promise, wait
from providers import provider, said, state_of, succeeds, told
from verdicts import case, reporting_case


def answer_to_a_child_of_a_remainder(has_cheap_member: bool) -> str:
    """A full relay keeps a parent out. A block conflicts the child that paid for it, and a new child spends the parent."""
    parent = Tx([coin(0)], 800, outputs=2)
    middle = Tx([parent.out(1)], 5)
    package = [parent, middle, Tx([middle.out(0), coin(1)], 30_000)] if has_cheap_member else [parent, Tx([parent.out(1), coin(1)], 30_000)]
    with Net(relays=1, block_vbytes=30_000) as (builder, node):
        builder.start().reaches(0).mine()
        node.start(addnode=[builder], settings="[pool]\nmax_vbytes = 50000\n").reaches(1)
        for n in range(100):
            builder.accept(Tx([coin(10 + n)], 22_000 + n, pad=1_000))
        time.sleep(1.5), node.accept(*package)
        builder.block(Tx([coin(1)], 500)), node.reaches(2)
        for n in range(40):
            builder.accept(Tx([coin(200 + n)], 23_000 + n, pad=1_000))
        time.sleep(4)
        need(builder.holds(parent) and not node.holds(parent), "the parent is not at the builder alone")
        return node.submitpackage([Tx([parent.out(0)], 30_000).hex], 0)["package_msg"]


@case
def saved_parent_can_be_spent_although_its_remainder_has_a_cheap_member() -> None:
    need(answer_to_a_child_of_a_remainder(False) == "success", "the control was refused")
    said = answer_to_a_child_of_a_remainder(True)
    promise(said == "success", f"a child of 30,000 sat got `{said}`, although its parent is saved here and the builder holds it")


@reporting_case
def a_justice_fires_although_its_fee_coin_was_evicted(is_trigger: bool) -> str | None:
    """The fee coin is the change of a payment that was in the node's pool when the justice was armed."""
    with builder_and_relay("[pool]\nmax_vbytes = 20000\n", block_vbytes=10_000) as (builder, node):
        cheat, payment = Tx([coin(0)], 1_000), Tx([coin(1)], 200)
        rungs = [Tx([cheat.out(0), payment.out(0)], fee) for fee in (1_000, 10_000, 100_000)]
        builder.sendrawtransaction(payment.hex)
        wait(lambda: node.holds(payment), "the payment")
        succeeds(said(lambda: node.armladder([], hexes(rungs), 4, point(coin(0)), None, None, "channel")))
        if is_trigger:
            [builder.submitpackage([Tx([coin(n)], 20_000 + n, pad=890).hex], 0) for n in range(10, 40)]
            wait(lambda: not node.holds(payment), "the payment to be evicted")
        builder.block(cheat)
        for _ in range(2):
            builder.block(), node.reaches(builder.height()), time.sleep(1)
        if happens(lambda: builder.holds(rungs[-1]), 12):
            return None
        need(builder.testmempoolaccept(hexes([payment, rungs[-1]]), 0)[-1]["allowed"], "the builder would refuse the top rung")
        builder.block(), builder.block(), node.reaches(builder.height()), time.sleep(3)
        risks = node.listatrisk()
        return (f"at its deadline the justice is {state(node, rungs[0])}, although the builder would take its top rung. "
                f"`listatrisk` has {len(risks['records'])} records, and `ferro status` exits with {node.command('status').returncode}")


@reporting_case
def an_armed_claim_stays_hidden_while_a_rival_of_its_parent_is_pooled(is_trigger: bool) -> str | None:
    """The partner's commitment takes the place of the wallet's own, and the claim's lock then ends. The trigger is a rise of fees before that."""
    with builder_and_relay("[pool]\nmax_vbytes = 20000\n", block_vbytes=10_000) as (builder, node):
        ours, theirs = Tx([coin(0)], 200, outputs=2), Tx([coin(0)], 10_000, outputs=3)
        claim = Tx([ours.out(0)], 50_000, locktime=2)
        node.accept(ours)
        wait(lambda: builder.holds(ours), "the wallet's commitment")
        succeeds(said(lambda: node.armpackage([claim.hex], point(coin(0)))))
        if is_trigger:
            [builder.submitpackage([Tx([coin(n)], 20_000 + n, pad=890).hex], 0) for n in range(10, 40)]
            wait(lambda: not node.holds(ours), "the wallet's commitment to be evicted")
        builder.accept(theirs)
        wait(lambda: node.holds(theirs), "the partner's commitment")
        need(state(node, claim) == "armed", "the claim is not armed")
        builder.block(), node.reaches(2)
        if happens(lambda: builder.holds(claim), 5):
            return f"the claim is {state(node, claim)}, and the builder has it and the wallet's commitment in place of the partner's"
    return None


@reporting_case
def a_second_timed_spend_is_refused_however_early_the_first_was_armed(is_trigger: bool) -> str | None:
    """A channel's first state is signed before its funding is sent. In the control it is armed only after that."""
    with provider() as it:
        funding = Tx([coin(1)], 1_000)
        old, new = Tx([funding.out(0)], 2_000, locktime=4), Tx([funding.out(0)], 3_000, locktime=6)
        def arm(close):
            return told(lambda: it.alice.armpackage([close.hex], point(funding.out(0))))
        if is_trigger:
            succeeds(arm(old))
        it.block(funding)
        if not is_trigger:
            succeeds(arm(old))
        time.sleep(1)
        answer = arm(new)
        if answer == "success":
            [it.mine() for _ in range(3)]
            return f"both were armed, and the old state is now {state_of(it.alice, old)}"
        need("either could confirm" in answer, f"the arming got {answer}")
    return None


@reporting_case
def an_account_cannot_fire_anothers_armed_claim_with_a_locked_parent(is_trigger: bool) -> str | None:
    """Alice's claim waits for Mallory's payment, which is locked for 1,000 blocks. Mallory saves that beside a sibling, which may have a rival."""
    with provider() as it:
        funds = Tx([coin(1)], 1_000, outputs=2)
        locked, sibling = Tx([funds.out(0)], 1_000, sequence=1_000), Tx([funds.out(1), coin(2)], 500)
        claim = Tx([locked.out(0)], 5_000)
        succeeds(told(lambda: it.alice.armpackage([claim.hex], point(funds.out(0)))))
        if is_trigger:
            it.builder.accept(rival := Tx([coin(2)], 50_000))
            wait(lambda: it.server.holds(rival), "the rival")
        succeeds(told(lambda: it.mallory.armpackage(hexes([funds, locked, sibling]))))
        time.sleep(3)
        need(not it.server.holds(locked) and not it.builder.holds(locked), "the locked payment is pooled")
        status = it.alice.getpackagestatus(claim.txid)
        if status["state"] != "armed":
            reasons = [entry["refusal"]["reason"] for entry in status["builders"]["refusing"]]
            return f"its parent is in no pool and cannot be. The claim is {status['state']}, and the builder has seen it and says {reasons}"
    return None
