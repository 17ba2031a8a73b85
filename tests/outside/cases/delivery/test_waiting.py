import signal
import time

from common import block, hexes
from ferro import Network, RpcError, Tx, coin, until
from imports import Ladder, promise, within
from verdicts import case


def restart(node, *settings):
    node.kill()
    node.entry["command"] = node.entry["command"] + [word for setting in settings for word in ("--set", setting)]
    node.start()
    until(node.answers, "the restart", 30)


@case
def a_waiting_payment_behind_64_others_is_never_sent_again():
    """Promise 4: an acknowledged package is "rebroadcast after restarts until it confirms or is replaced". The relay's pool
    is full of junk that the builder refuses, so a payment at the going price is `waiting`. The builder restarts and forgets it."""
    def lost_and_found(stuck_count):
        with Network(nodes=2, builders=1, pool_vbytes=20_000) as (builder, wallet):
            time.sleep(3)
            # Payments that a stranger has pinned, with a rival that no block takes.
            stuck = [Tx([coin(100 + n)], 20 * 110) for n in range(stuck_count)]
            for tx in stuck:
                wallet.sendrawtransaction(tx.hex)
            pin = Tx([coin(100 + n) for n in range(70)], 1_000_000)
            wallet.accept(pin), wallet.abandonpackage(pin.txid)
            junk = Tx([coin(99)], 200 * (19_950 - pin.vsize), pad=19_950 - pin.vsize - 110)
            wallet.accept(junk), wallet.abandonpackage(junk.txid)
            payment = Tx([coin(0)], 10 * 110)
            wallet.sendrawtransaction(payment.hex)
            assert wallet.getpackagestatus(payment.txid)["state"] == "waiting"
            went_by_courier = until(lambda: builder.holds(payment), "the first delivery", 15) > 5
            time.sleep(33 if went_by_courier else 9)  # until the turn to the courier is over
            restart(builder)
            until(lambda: builder.holds(pin), "the builder's pool sync", 20)
            for _ in range(12):
                block(builder)
                if within(1, lambda: builder.holds(payment)):
                    return True
            assert builder.testmempoolaccept([payment.hex])[0]["allowed"] and wallet.getpackagestatus(payment.txid)["state"] == "waiting"
            return False
    assert lost_and_found(63), "control: with 63 others it did not come back either"
    promise(lost_and_found(64), "with 64 better records waiting (63 are harmless), the builder still lacks the payment after 12 blocks, and would accept it")


@case
def waiting_payments_push_a_package_out_of_the_courier():
    """Promise 4. spec.md §4: "Of the waiting packages, the courier looks after the best 16 MiB". Here there is one waiting
    package of 400 bytes. The 16 MiB are taken by `sendrawtransaction`s, which the courier does not carry."""
    def is_sent_again(payments):
        with Network(nodes=2, builders=1, pool_vbytes=20_000) as (builder, wallet):
            restart(wallet, "courier.when_gossip_fails=false")
            junk = Tx([coin(99)], 200 * 19_950, pad=19_840)
            wallet.accept(junk), wallet.abandonpackage(junk.txid)
            for n in range(payments):
                wallet.sendrawtransaction(Tx([coin(100 + n)], 50 * 100_000, witness_pad=398_000).hex)
            for n in range(200):
                wallet.sendrawtransaction(Tx([coin(1_000 + n)], 45 * 110).hex)
            rescue = Ladder(0)
            wallet.accept(rescue.parent, rescue.rungs[3])
            assert wallet.getpackagestatus(rescue.parent.txid)["state"] == "waiting"
            until(lambda: builder.holds(rescue.rungs[3]), "the first delivery")
            restart(builder)
            for _ in range(5):
                if within(3, lambda: builder.holds(rescue.rungs[3])):
                    return True
                block(builder)
            assert all(it["allowed"] for it in builder.testmempoolaccept(hexes([rescue.parent, rescue.rungs[3]])))
            return False
    assert is_sent_again(40), "control: with 15 MiB of payments it did not come back either"
    promise(is_sent_again(42), "with 16 MiB of payments waiting (15 are harmless), a builder that has restarted lacks the package after 15 s and 5 blocks, and would accept it")


@case
def a_builder_that_was_a_block_behind_is_shown_as_refusing_what_it_holds():
    """rpc.md, `getpackagestatus`: it "tells where the latest saved package… stands, here and at the builders". A time lock
    ends with a block, the wallet submits at once, and one builder has yet to connect that block."""
    with Network(nodes=4, builders=3) as (maker, slow, _, wallet):
        def builders_say(k, lag):
            slow.signal(signal.SIGSTOP)
            try:
                maker.mine()
                until(lambda: wallet.getblockcount() == maker.getblockcount(), "the block")
                tx = Tx([coin(k)], 1_000, locktime=wallet.getblockcount() - lag)
                wallet.accept(tx)
                time.sleep(0.3)
            finally:
                slow.signal(signal.SIGCONT)
            until(lambda: slow.holds(tx), "the slow builder to have it")
            within(10, lambda: wallet.getpackagestatus(tx.txid)["builders"]["holding"] == 3)
            said = wallet.getpackagestatus(tx.txid)["builders"]
            return said["holding"], [it["refusal"]["reason"] for it in said["refusing"]]
        maker.mine(2), time.sleep(2)
        assert builders_say(0, lag=1) == (3, []), "control: it happened with a lock that had ended earlier"
        holding, refusing = builders_say(1, lag=0)
        promise(holding == 3, f"10 s after all 3 builders hold it, `holding` is {holding} and `refusing` is {refusing}")


@case
def error_27_saves_a_record_that_hides_the_package():
    """rpc.md: `sendrawtransaction` gives "error -27 if it is confirmed". wallets.md: `confirmed` means that "all of it is in
    the chain". The commitment has confirmed without its child, and the wallet broadcasts the commitment again, as LDK does."""
    with Network() as (node,):
        ladder = Ladder(0)
        node.accept(ladder.parent, ladder.rungs[0])
        block(node, ladder.parent)
        before = node.getpackagestatus(ladder.parent.txid)
        assert before["state"] == "pooled", "control"
        try:
            node.sendrawtransaction(ladder.parent.hex)
            assert False, "it was no error"
        except RpcError as error:
            assert error.code == -27, error
        after = node.getpackagestatus(ladder.parent.txid)
        promise(after == before, f"after a call that failed with -27, the status went from pooled with 2 txids to {after['state']} with {len(after['txids'])}; the child is unconfirmed")


@case
def the_quote_of_a_waiting_package_goes_by_the_junk_in_the_relay():
    """spec.md §4: "`shortfall_sat` go[es] by the cheaper way in". §5: "add one sat less and it refuses". wallets.md tells a
    wallet whose package is `waiting` to "pay the `refusal`'s quote". This one is already in the builder's template."""
    with Network(nodes=2, builders=1, pool_vbytes=20_000) as (builder, wallet):
        junk = Tx([coin(99)], 2_000 * 19_950, pad=19_840)
        wallet.accept(junk), wallet.abandonpackage(junk.txid)
        assert wallet.submit(Tx([coin(1)], 0))["refusal"]["shortfall_sat"] == 110, "control: a submission's quote is not the cheaper way"
        tx = Tx([coin(0)], 1_000)
        wallet.accept(tx)
        until(lambda: builder.holds(tx), "the delivery")
        quote = wallet.getpackagestatus(tx.txid).get("refusal", {}).get("shortfall_sat")
        promise(not quote or not wallet.testmempoolaccept([Tx([coin(0)], 1_000 + quote - 1).hex], 0)[0]["allowed"],
                f"a package that pays 1000 sat, and is accepted as it is, is quoted {quote} sat more")
