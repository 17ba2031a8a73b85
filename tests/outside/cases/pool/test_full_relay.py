"""A full relay shows one child of a version 3 parent, as any pool does.
A relay whose pool is full answers as one with room does.
A full relay prices and shows its waiting records rightly before most builders have answered for them.
"""
import time
from contextlib import contextmanager

from clients import Electrum, Pay, SMALL_POOL, Wallet, crowd, outcome, script, served
from ferro import Tx, coin
from harness import Net, happens, need, promise, spawn, wait
from verdicts import case


@case
def an_evicted_sibling_leaves_a_full_relays_histories():
    def is_gone(is_full):
        with served(SMALL_POOL) as (builder, relay, server), Wallet(server) as wallet:
            if is_full:
                crowd(builder, [relay])
            parent = Pay([coin(0)], 1_000, [script(1), script(2)], version=3)
            first, second = (Pay([parent.out(n)], 1_000 + 2_000 * n, [script(3 + n)], version=3) for n in range(2))
            for tx in parent, first, second:
                wallet.broadcast(tx)
            wait(lambda: builder.holds(second) and not builder.holds(first), "the eviction")
            return happens(lambda: not wallet.history(script(3)), 15)
    need(is_gone(False), "the control failed")
    promise(is_gone(True), "15 s after the builder evicted a child, its payee's history still has it")


@case
def a_pin_that_was_withdrawn_keeps_no_claim_out_of_a_full_relay():
    def refusal(is_full):
        with served(SMALL_POOL) as (builder, relay, server), Wallet(server) as stranger:
            if is_full:
                crowd(builder, [relay])
            contested, strangers_own = coin(0), coin(1)
            pin, withdrawal = Tx([contested, strangers_own], 200_000, pad=20_000), Tx([strangers_own, coin(2)], 230_000, pad=20_000)
            for tx in pin, withdrawal:
                stranger.broadcast(tx)
            wait(lambda: builder.holds(withdrawal), "the withdrawal")
            claim = Tx([contested], 3_000)
            need(builder.testmempoolaccept([claim.hex])[0]["allowed"], "the builder would not take the claim")
            need(relay.gettxout(contested.txid, contested.vout), "the relay shows the coin as spent")
            said = relay.submitpackage([claim.hex], 0).get("refusal")
            need(said or happens(lambda: builder.holds(claim), 10), "it was taken, and not delivered")
            return said
    need(not refusal(False), "the control was refused")
    said = refusal(True)
    promise(not said, f"no pool has a rival of the claim, and it gets {said}")


@case
def a_pin_that_every_builder_refuses_raises_no_ladder():
    """The stranger pays 2,200 sat."""
    def first_fee(is_full):
        with served(SMALL_POOL) as (builder, relay, server), Wallet(server) as stranger:
            if is_full:
                crowd(builder, [relay])
            builder.accept(small := Tx([coin(1)], 2_200))
            wait(lambda: is_full or relay.holds(small), "the stranger's payment")
            outcome(stranger.broadcast, pin := Tx([coin(0), coin(1)], 200_000, pad=20_000))
            wait(lambda: not is_full or relay.getpackagestatus(pin.txid)["builders"]["refusing"], "the builder's refusal")
            rungs = [Tx([coin(0)], fee) for fee in (1_000, 10_000, 250_000)]
            need(relay.submitladder([], [it.hex for it in rungs], 100)["package_msg"] == "success", "the ladder was refused")
            wait(lambda: any(map(builder.holds, rungs)), "a rung")
            return next(it.fee for it in rungs if builder.holds(it))
    need(first_fee(False) == 1_000, "the control failed")
    fee = first_fee(True)
    promise(fee == 1_000, f"no pool ever had a rival, and the ladder starts at {fee} sat")


@case
def a_restarted_node_gives_no_transaction_for_another():
    def mixed_up(bumps):
        with Net() as [node]:
            node.start().reaches(0)
            first = Tx([coin(0)], 500)
            second = Tx([first.out(0)], 500)
            third = Tx([second.out(0)], 500)
            names = {first.txid: "first", second.txid: "second", third.txid: "third"}
            for tx in [first, second, third] + [Tx([first.out(0)], 5_000)] * bumps:
                node.sendrawtransaction(tx.hex)
            # These are judged first after a start.
            node.batch([("sendrawtransaction", Tx([coin(100 + n)], 2_000).hex) for n in range(20_000)])
            node.stop(), node.again()
            wrong, answers, end = set(), 0, time.monotonic() + 4
            while time.monotonic() < end:
                for txid in names:
                    if isinstance(found := outcome(node.getrawtransaction, txid, 1), dict):
                        answers += 1
                        wrong.update([(names[txid], names[found["txid"]])] * (found["txid"] != txid))
            need(answers, "it did not start")
            return wrong
    need(not mixed_up(False), "the control failed")
    wrong = mixed_up(True)
    promise(not wrong, f"asked for, and given: {sorted(wrong)}")


@case
def two_packages_at_a_full_relay_leave_histories_answering():
    def others_history(is_full):
        with served(SMALL_POOL) as (builder, relay, server), Wallet(server) as sender:
            if is_full:
                crowd(builder, [relay])
            parent, other = Tx([coin(0)], 0, outputs=2, pad=1_000), Pay([coin(1)], 300, [script(1)])
            payer, merger = Tx([parent.out(0)], 5_000), Pay([parent.out(1), other.out(0)], 400, [script(2)])
            for package in [parent, payer], [other, merger]:
                need(sender.call("blockchain.transaction.broadcast_package", [it.hex for it in package])["success"], "it was refused")
            wait(lambda: builder.holds(merger), "the packages to reach the builder")
            time.sleep(9)
            with Wallet(server) as bystander:
                return outcome(bystander.history, script(9)), [outcome(relay.getrawtransaction, it.txid) == it.hex for it in (other, merger)]
    need(others_history(False)[0] == [], "the control failed")
    history, shown = others_history(True)
    promise(history == [], f"another client's history is {history}. The node shows a parent, and its child: {shown}")


def fate_of_a_quoted_bump(is_full, story):
    """The builder's refusal of a bump that pays the relay's quote, and whether the old record is left."""
    with served(SMALL_POOL) as (builder, relay, _):
        if is_full:
            crowd(builder, [relay])
        payments, bump = story()
        for tx in payments:
            relay.sendrawtransaction(tx.hex)
        wait(lambda: all(builder.holds(tx) for tx in payments), "the payments")
        paid = bump(1_000 + relay.testmempoolaccept([bump(1_000).hex], 0)[0]["refusal"]["shortfall_sat"])
        said = builder.testmempoolaccept([paid.hex], 0)[0].get("refusal")
        relay.accept(paid)
        return said and (said["reason"], said["shortfall_sat"]), isinstance(outcome(relay.getpackagestatus, payments[-1].txid), dict)


@case
def a_full_relays_quote_counts_a_waiting_sibling():
    def story():
        parent = Tx([coin(0)], 300, outputs=2)
        return [parent, Tx([parent.out(0)], 8_000), Tx([parent.out(1)], 3_000)], lambda fee: Tx([parent.out(1)], fee, outputs=4)
    need(not fate_of_a_quoted_bump(False, story)[0], "the control failed")
    said, is_left = fate_of_a_quoted_bump(True, story)
    promise(not said, f"the bump is acknowledged, and the builder says {said}. What the builder holds is still saved: {is_left}")


@case
def a_waiting_parents_fee_does_not_pay_for_a_replacement():
    def story():
        change = Tx([coin(1)], 4_000)
        return [change, Tx([coin(0)], 30_000, outputs=10)], lambda fee: Tx([coin(0), change.out(0)], fee)
    need(not fate_of_a_quoted_bump(False, story)[0], "the control failed")
    said, _ = fate_of_a_quoted_bump(True, story)
    promise(not said, f"the bump is acknowledged, and the builder says {said}")


@case
def a_waiting_bump_with_a_cheap_child_is_in_its_senders_history():
    def shown(is_full):
        with served(SMALL_POOL) as (builder, relay, server), Wallet(server) as wallet:
            if is_full:
                crowd(builder, [relay])
            old, bump = Pay([coin(0)], 1_000, [script(2)]), Pay([coin(0), coin(1)], 4_000, [script(2), script(3)])
            wallet.broadcast(old)
            package = [bump.hex, Pay([bump.out(1)], 400, [script(3)]).hex]
            need(wallet.call("blockchain.transaction.broadcast_package", package)["success"], "the bump was refused")
            wait(lambda: builder.holds(bump), "the bump to reach the builder")

            def history():
                return [{old.txid: "old", bump.txid: "bump"}[txid] for txid, _ in wallet.history(script(2))]
            happens(lambda: history() == ["bump"], 8)
            return history()
    need(shown(False) == ["bump"], "the control failed")
    history = shown(True)
    promise(history == ["bump"], f"the builder holds the bump, and its sender's history has {history}")


@case
def a_payment_from_a_waiting_rung_stays_in_view_while_the_builders_hold_it():
    def trouble(is_full):
        with served(SMALL_POOL) as (builder, relay, _):
            if is_full:
                crowd(builder, [relay])
            parent = Tx([coin(0)], 0)
            rungs = [Tx([parent.out(0)], fee) for fee in (600, 2_500)]
            payment = Tx([rungs[0].out(0)], 2_000, outputs=6)
            relay.submitladder([parent.hex], [it.hex for it in rungs], 100)
            relay.sendrawtransaction(payment.hex)
            wait(lambda: relay.getpackagestatus(payment.txid)["builders"]["holding"], "the payment's receipt")
            for height in 1, 2:
                builder.block(), relay.reaches(height)
                happens(lambda: rungs[1].txid in relay.getpackagestatus(parent.txid)["txids"], 1.5)
            is_shown = happens(lambda: outcome(relay.getrawtransaction, payment.txid) == payment.hex, 8)
            need(builder.holds(payment), "the builder lost the payment")
            return not is_shown and relay.getpackagestatus(parent.txid)["builders"]
    need(not trouble(False), "the control failed")
    builders = trouble(True)
    promise(not builders, f"the builder holds the payment, and the relay says -5. The rung that it shows has {builders}")


@case
def history_keeps_its_broadcasts_while_a_large_block_is_undone():
    def gaps(settings, count=120_000):
        with served(settings) as (builder, relay, server), Wallet(server) as wallet:
            txs, own = [], count // 10_000
            for first in range(0, count, 10_000):
                txs += [Tx([coin(100 + first + n)], 400 + n // 5) for n in range(10_000)]
                relay.batch([("sendrawtransaction", tx.hex) for tx in txs[-10_000:]])
                txs.append(Pay([coin(first // 10_000)], 300 + first // 60, [script(1)]))
                wallet.broadcast(txs[-1])
            block = builder.block(*txs)
            server.reaches(1)
            wait(lambda: relay.getstatus()["node"]["records"]["confirmed"] == count + own, "the records to settle")
            spawn(lambda: (builder.invalidateblock(block), builder.block(Tx([coin(50)], 200)), builder.block()))
            short, end = [], time.monotonic() + 12
            while time.monotonic() < end:
                if isinstance(history := outcome(wallet.history, script(1)), list) and len(history) < own:
                    short.append((time.monotonic(), len(history)))
                time.sleep(0.01)
            need(server.height() == 2, "the block was not undone")
            return short and f"for {short[-1][0] - short[0][0]:.1f} s, the sender was shown as few as {min(n for _, n in short)} of its {own}"
    control = gaps("")
    need(not control, f"with room in the pool, {control}")
    seen = gaps(SMALL_POOL)
    promise(not seen, seen)


@case
def full_relay_hides_a_waiting_payment_that_the_builders_have_replaced():
    """A relay with room shows the rival alone."""
    def is_shown(is_full):
        with served(SMALL_POOL) as (builder, relay, _):
            if is_full:
                crowd(builder, [relay])
            payment, rival = Tx([coin(0)], 1_000), Tx([coin(0)], 3_000, outputs=2)
            relay.accept(payment)
            wait(lambda: builder.holds(payment), "the payment")
            builder.accept(rival)
            wait(lambda: relay.getpackagestatus(payment.txid)["builders"]["refusing"], "the builder's refusal")
            return not happens(lambda: relay.gettxout(payment.txid, 0) is None, 10)
    need(not is_shown(False), "the control shows it too")
    promise(not is_shown(True), "10 s after the only builder has refused it for a rival, gettxout still has its output")


@contextmanager
def layout(is_full, down):
    net = Net(2, 1)
    with net as (builder, other, relay):
        builder.start(), other.start(addnode=[builder])
        builder.reaches(0), other.reaches(0)
        relay.start(addnode=[builder, other], settings=SMALL_POOL).reaches(0)
        if is_full:
            crowd(builder, [relay])
        with Wallet(Electrum(net, relay).start().reaches(0)) as wallet:
            if down:
                other.kill()
            yield builder, relay, wallet


@case
def a_batch_of_rivals_pays_for_its_relay():
    """No fault at all. Each pays less than the last."""
    def acknowledged(is_full):
        with layout(is_full, False) as (_, _, wallet):
            rivals = [Tx([coin(0), coin(5_000 + n)], 3_000 - n) for n in range(200)]
            wallet.send([wallet.request("blockchain.transaction.broadcast", it.hex) for it in rivals])
            return sum(not it.get("error") for it in wallet.reply())
    need(acknowledged(False) == 1, "the control failed")
    count = acknowledged(True)
    promise(count == 1, f"{count} of 200 spends of one coin were acknowledged, at falling fees")


@case
def a_dead_builder_shows_no_beaten_payment_for_a_rung():
    def is_right(down):
        with layout(True, down) as (builder, relay, wallet):
            rungs = [Pay([coin(0)], fee, [script(1)]) for fee in (600, 4_000)]
            relay.submitladder([], [it.hex for it in rungs], 100)
            wait(lambda: builder.holds(rungs[0]), "the first rung")
            wallet.broadcast(Pay([coin(0)], 1_500, [script(2)]))
            wait(lambda: builder.holds(rungs[1]), "the second rung")
            return happens(lambda: (wallet.history(script(1)), wallet.history(script(2))) == ([(rungs[1].txid, 0)], []), 20)
    need(is_right(False), "the control failed")
    promise(is_right(True), "for 20 s the histories have the beaten payment, and lack the rung that the builder holds")


@case
def a_dead_builder_leaves_no_child_out_of_a_quote():
    def fate(down):
        with layout(True, down) as (builder, relay, wallet):
            relay.accept(payment := Tx([coin(0)], 1_000, outputs=2))
            wallet.broadcast(child := Tx([payment.out(1), coin(1)], 5_000))
            wait(lambda: relay.getpackagestatus(child.txid)["builders"]["holding"] == 2 - down, "the receipts")
            quote = relay.testmempoolaccept([Tx([coin(0)], 1_000).hex], 0)[0]["refusal"]["shortfall_sat"]
            relay.accept(bump := Tx([coin(0)], 1_000 + quote))
            if not happens(lambda: builder.holds(bump), 10):
                return quote, isinstance(outcome(relay.getpackagestatus, child.txid), dict)
    need(not fate(False), "the control failed")
    seen = fate(True)
    promise(not seen, f"a bump that pays the quote is acknowledged, and no builder takes it. The quote, and whether the child is saved: {seen}")
