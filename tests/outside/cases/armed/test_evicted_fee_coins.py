"""A justice whose fee coin's parent was pooled at its arming fires after that parent's eviction."""
from closes import builder_and_relay
from ferro import Tx, coin
from harness import Node, happens, wait
from operators import succeed
from providers import said, succeeds
from storage import point, state
from verdicts import reporting_case

SMALL_POOL = "[pool]\nmax_vbytes = 20000\n"
CHEAT = Tx([coin(0)], 1_000)


def pool_unsaved(builder: Node, node: Node, payment: Tx) -> None:
    builder.accept(payment), wait(lambda: node.holds(payment), "the payment"), builder.abandonpackage(payment.txid)


def evict(builder: Node, node: Node, payment: Tx) -> None:
    [builder.submitpackage([Tx([coin(n)], 20_000 + n, pad=890).hex], 0) for n in range(1_000, 1_030)]
    wait(lambda: not builder.holds(payment) and not node.holds(payment), "the payment to be evicted")


def cheat_and_wait(builder: Node, node: Node, justice: Tx) -> str | None:
    builder.block(CHEAT)
    if happens(lambda: builder.holds(justice), 6):
        return None
    reasons = [it["reason"] for it in node.listatrisk()["records"] if justice.txid in it["txids"]]
    return f"the cheat has confirmed, the justice is {state(node, justice)}, and `listatrisk` gives it {reasons or 'no entry'}"


@reporting_case
def justice_fires_on_coins_of_a_saved_payment_and_of_its_pooled_child(is_saved: bool) -> str | None:
    """It spends a coin of each, and both are evicted. In the control the payment too is only pooled."""
    with builder_and_relay(SMALL_POOL, block_vbytes=10_000) as (builder, node):
        payment = Tx([coin(1)], 200, outputs=2)
        child = Tx([payment.out(1)], 200)
        if is_saved:
            node.accept(payment), wait(lambda: builder.holds(payment), "the payment")
        else:
            pool_unsaved(builder, node, payment)
        pool_unsaved(builder, node, child)
        justice = Tx([CHEAT.out(0), payment.out(0), child.out(0)], 200_000)
        succeeds(said(node.armpackage, [justice.hex], point(0)))
        evict(builder, node, child)
        return cheat_and_wait(builder, node, justice)


@reporting_case
def restored_justice_keeps_its_fee_coin_although_its_wallet_has_armed_it_again(is_repeated: bool) -> str | None:
    """The node is lost after the eviction. The trigger is that the wallet repeats its arming at the new one, before the merge."""
    with builder_and_relay(SMALL_POOL, block_vbytes=10_000) as (builder, node):
        pool_unsaved(builder, node, payment := Tx([coin(1)], 200))
        justice = Tx([CHEAT.out(0), payment.out(0)], 200_000)
        succeeds(said(node.armpackage, [justice.hex], point(0)))
        evict(builder, node, payment)
        succeed(node, "packages", "backup", backup := builder.dir / "backup")
        node.replace_disk(), node.again().reaches(1)
        if is_repeated:
            succeeds(said(node.armpackage, [justice.hex], point(0)))
        succeed(node, "packages", "restore", backup, "--merge")
        return cheat_and_wait(builder, node, justice)
