"""A ladder that is sent again with other side members."""
import time

from common import hexes
from ferro import Tx, coin
from groups import is_success, state
from harness import Net, need, wait
from verdicts import reporting_case


@reporting_case
def a_ladder_that_is_sent_again_drops_the_side_member_that_it_bumps(is_trigger: bool) -> str | None:
    """spec.md: "A beaten transaction is never offered again". In the control the bump is first sent as a package."""
    with Net(relays=1) as (builder, node):
        builder.start().reaches(0).mine()
        node.start(addnode=[builder]).reaches(1)
        close = Tx([coin(1)], 300, outputs=2, anchor=True)
        sweep, bump = (Tx([close.out(0)], fee) for fee in (1_000, 5_000))
        rungs = [Tx([close.anchor, coin(2)], 2_000 << n) for n in range(6)]
        need(is_success(node.submitladder(hexes([close, sweep]), hexes(rungs), 100)), "the ladder was refused")
        if not is_trigger:
            node.accept(bump)
        need(is_success(node.submitladder(hexes([close, bump]), hexes(rungs), 100)), "the second call was refused")
        wait(lambda: builder.holds(bump), "the bump")
        time.sleep(1)
        status = node.getpackagestatus(bump.txid)
        builder.block(close, bump, rungs[0]), node.reaches(2)
        time.sleep(1)
        if sweep.txid in status["txids"] or state(node, bump) != "confirmed":
            return (f"the record has both the sweep and its bump, and is {status['state']} for {status.get('refusal', {}).get('reason')}. "
                    f"Once all of the second call has confirmed, the close is {state(node, close)} and the bump {state(node, bump)}")
    return None


@reporting_case
def a_ladder_that_is_sent_again_revives_no_beaten_side_member(is_trigger: bool) -> str | None:
    """The trigger is that the payment was first sent as the ladder's side member, and not by itself."""
    with Net(relays=1) as (builder, node):
        builder.start().reaches(0).mine()
        node.start(addnode=[builder]).reaches(1)
        close = Tx([coin(1)], 300, outputs=2, anchor=True)
        payment, bump = (Tx([close.out(0)], fee) for fee in (1_000, 5_000))
        first, second = ([Tx([close.anchor, coin(2)], fee << n) for n in range(6)] for fee in (2_000, 3_001))
        need(is_success(node.submitladder(hexes([close, payment][:1 + is_trigger]), hexes(first), 100)), "the ladder was refused")
        if not is_trigger:
            node.accept(payment)
        need(is_success(node.submitladder([close.hex], hexes(second), 100)), "the second ladder was refused")
        node.accept(bump)
        node.abandonpackage(second[0].txid), node.abandonpackage(bump.txid)
        node.stop(), builder.stop()  # Both pools are emptied.
        builder.again().reaches(1), node.again().reaches(1)
        need(state(node, payment) == -5, "the payment has not ended")
        need(is_success(node.submitladder([close.hex], hexes(first), 100)), "the first ladder was not taken again")
        wait(lambda: builder.holds(first[0]), "the rung")
        time.sleep(2)
        return f"the builder holds the beaten payment, which is {state(node, payment)} again" if builder.holds(payment) else None
