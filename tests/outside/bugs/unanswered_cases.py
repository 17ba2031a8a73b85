"""A full relay prices and shows its waiting records rightly before most builders have answered for them."""
from contextlib import contextmanager

from connectors_cases import SMALL_POOL, Electrum, Pay, Wallet, crowd, outcome, script
from harness import CASES, Net, Tx, case, coin, happens, need, promise, run_cases, wait

CASES.clear()  # those of connectors_cases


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


if __name__ == "__main__":
    run_cases()
