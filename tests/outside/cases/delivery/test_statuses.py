import time

from common import hexes
from ferro import Tx, coin
from harness import Net, happens, need, promise, wait
from statuses import ladder, listen, status
from verdicts import case


def pay_the_quote_of_a_status(has_sibling):
    with Net(1, block_vbytes=10_000) as (builder,):
        builder.start(settings="[pool]\nmax_vbytes = 20000\n").reaches(0)
        parent = Tx([coin(0)], 0, outputs=2, pad=800)
        child = Tx([parent.out(0)], 1_500)
        builder.accept(parent, child)
        if has_sibling:
            builder.accept(parent, Tx([parent.out(1)], 15_000))
        for n in range(1, 30):
            builder.submitpackage([Tx([coin(n)], 20_000 + n, pad=890).hex], 0)
        quote = status(builder, child).get("refusal", {}).get("shortfall_sat")
        need(quote, "the package was not evicted")
        return quote, builder.submitpackage(hexes([parent, Tx([parent.out(0)], child.fee + quote)]), 0).get("refusal")


@case
def the_quote_of_an_evicted_package_with_a_sibling_is_exact():
    need(not (got := pay_the_quote_of_a_status(False))[1], f"control: {got}")
    quote, refusal = pay_the_quote_of_a_status(True)
    promise(not refusal, f"the status asked for {quote} sat more, and that was refused: {refusal}")


def rescue_beside_an_outbid_member(is_pool_full):
    """Returns whether the builder gets the rescue, whether it would accept it, and the record's status."""
    with Net(1, 1) as (builder, relay):
        builder.start(), relay.start(addnode=[builder], settings="[pool]\nmax_vbytes = 20000\n").reaches(0)
        parent = Tx([coin(0)], 0, outputs=2, anchor=True)
        child, other = Tx([parent.anchor, coin(1)], 4_000), Tx([parent.out(1), coin(2)], 1_000)
        relay.accept(parent, child, other)
        builder.kill()  # It loses its pool.
        relay.setnetworkactive(False)
        for n in range(10, 40 if is_pool_full else 15):
            relay.submitpackage([Tx([coin(n)], 20_000 + n, pad=890).hex], 0)
        builder.again().reaches(0).accept(Tx([coin(2)], 9_000))
        relay.setnetworkactive(True)
        wait(lambda: status(relay, child)["builders"]["refusing"], "the builder's answer")
        has_come = happens(lambda: builder.holds(child), 20)
        return has_come, builder.testmempoolaccept(hexes([parent, child]), 0)[1]["allowed"], status(relay, child)


@case
def a_full_relay_offers_the_builders_a_record_in_pieces():
    need((got := rescue_beside_an_outbid_member(False))[0], f"control: {got}")
    has_come, is_acceptable, said = rescue_beside_an_outbid_member(True)
    need(is_acceptable, "the builder would refuse the parent and its child")
    promise(has_come, f"after 20 s the builder lacks the parent and its child, which it would accept; the record is {said['state']}")


@case
def a_builder_that_evicts_a_payment_is_listed_as_refusing():
    with Net(3, 1) as nodes:
        *_, full, relay = nodes
        [it.start(outbound=8, settings="[pool]\nmax_vbytes = 20000\n" * (it is full)) for it in nodes], [it.reaches(0) for it in nodes]
        package, payment = Tx([coin(0)], 1_000), Tx([coin(1)], 1_000)
        relay.accept(package), relay.sendrawtransaction(payment.hex)
        wait(lambda: all(status(relay, tx)["builders"]["holding"] == 3 for tx in (package, payment)), "the receipts")
        for n in range(10, 40):
            full.submitpackage([Tx([coin(n)], 20_000 + n, pad=890).hex], 0)
        need(not full.holds(payment), "the payment was not evicted")
        wait(lambda: status(relay, package)["builders"]["refusing"], "control: the refusal of the package")
        promise(happens(lambda: status(relay, payment)["builders"]["refusing"], 25), f"after 25 s its status says {status(relay, payment)['builders']}")


@case
def a_confirmed_event_names_the_rung_that_confirmed():
    with Net(1) as (builder,):
        builder.start().reaches(0)
        parent = Tx([coin(0)], 0, anchor=True)
        rungs = [Tx([parent.anchor, coin(1)], fee) for fee in (1_000, 2_000, 4_000)]
        events = listen(builder)

        def named():
            return [tx.fee for it in events if it["event"] == "confirmed" for tx in rungs if tx.txid in it["txids"]]
        ladder(builder, [parent], rungs, 100)
        builder.block()
        wait(lambda: builder.holds(rungs[1]), "a climb")
        builder.mine(3)
        wait(lambda: named() == [2_000], "the event of the confirmation")
        ladder(builder, [parent], rungs, 100)
        wait(lambda: named() == [2_000, 2_000], "the event of a plain repeat")
        builder.abandonpackage(parent.txid)
        time.sleep(0.5)
        ladder(builder, [parent], rungs, 100)
        time.sleep(1)
        kinds = [it["event"] for it in events]
        promise(set(named()) == {2_000} and "revived" not in kinds,
                f"with no reorganization, the events were {kinds}, and `confirmed` named the rungs of {named()} sat")


@case
def a_remainder_that_waits_for_its_parent_counts_the_builders_that_hold_it():
    with Net(1, 1) as (builder, relay):
        builder.start(), relay.start(addnode=[builder]).reaches(0)
        parent = Tx([coin(0)], 1_000, outputs=2)
        child, bump = Tx([parent.out(0)], 1_000), Tx([coin(0)], 3_000)
        relay.accept(parent, child)
        wait(lambda: status(relay, child)["builders"]["holding"] == 1, "a receipt")
        relay.setnetworkactive(False)  # The bump and a partner's child cross.
        builder.accept(Tx([parent.out(1)], 1_100)), relay.accept(bump)
        relay.setnetworkactive(True)
        wait(lambda: status(relay, bump)["builders"]["refusing"], "the builder to refuse the bump")
        is_counted = happens(lambda: status(relay, child)["builders"]["holding"] == 1, 15)
        need(builder.holds(child), "the builder has lost the child")
        said = status(relay, child)["builders"]
        promise(is_counted or not said["asked"], f"the only builder holds it, and after 15 s its status says {said}")
