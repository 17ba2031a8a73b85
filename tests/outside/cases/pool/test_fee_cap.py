"""The default fee cap on each interface, and what a refusal says of a package's other members."""
import json

from clients import Pay, Wallet, outcome, script, served
from confirming import commitment, is_confirmed, step
from ferro import P2WPKH, RpcError, Tx, coin
from harness import need, promise, wait
from verdicts import case


def send_package(wallet, *txs):
    return wallet.call("blockchain.transaction.broadcast_package", [it.hex for it in txs])


@case
def electrum_refuses_a_payment_that_forgot_its_change():
    with served() as (builder, relay, server), Wallet(server) as wallet:
        parent = Tx([coin(1)], 0, version=3, anchor=True, pad=9_200)
        child = Tx([parent.anchor, coin(2)], 1_700_000, version=3)
        need(send_package(wallet, parent, child)["success"], "control: a small child could not pay for a large parent")
        mistake = Pay([coin(3)], 99_000_000, [script(1)])
        need(isinstance(outcome(relay.sendrawtransaction, mistake.hex), RpcError), "control: the node's own cap did not refuse it")
        said = outcome(wallet.broadcast, mistake)
        step(builder, relay)
        promise(not is_confirmed(builder, mistake), f"a lone payment of 1,000,000 sat paid 99,000,000 in fee, while blocks cost 1 sat/vB. The reply was {said}")


@case
def quote_holds_under_the_default_fee_cap():
    def pay_the_quote(relay, number, pin_fee):
        theirs, ours = commitment(number, 500), commitment(number, 300)
        relay.accept(theirs, Pay([theirs.out(3), coin(100 + number)], pin_fee, [P2WPKH], extra=[(0, b"\x6a" + bytes(95_000))]))

        def submit(fee):
            return relay.submitpackage([ours.hex, Pay([ours.out(2), coin(200 + number)], fee, [P2WPKH]).hex])
        refusal = submit(5_000)["refusal"]
        need("shortfall_sat" in refusal, f"no quote: {refusal}")
        return refusal, submit(5_000 + refusal["shortfall_sat"])["package_msg"]

    with served() as (_, relay, _):
        need(pay_the_quote(relay, 1, 400_000)[1] == "success", "control: a quote under the cap was not exact")
        refusal, said = pay_the_quote(relay, 2, 1_900_000)
        promise(said == "success" or "maxfeerate" in json.dumps(refusal), f"the quote of {refusal['shortfall_sat']} sat named no cap, and paying it got {said}")


@case
def pooled_parent_is_not_listed_as_refused():
    with served() as (builder, relay, server), Wallet(server) as wallet:
        parent = Tx([coin(1)], 0, version=3, anchor=True)
        theirs, ours = Tx([parent.anchor, coin(2)], 9_000, version=3), Tx([parent.anchor, coin(3)], 3_000, version=3)
        builder.accept(parent, theirs)
        wait(lambda: relay.holds(theirs), "the partner's package")
        listed = {it["txid"] for it in send_package(wallet, parent, ours)["errors"]}
        need(ours.txid in listed and relay.holds(parent), "control: the short child is not listed, or the parent has left")
        rows = {it["txid"]: it for it in relay.submitpackage([parent.hex, ours.hex])["tx-results"].values()}
        wrong = [name for name, is_wrong in (("broadcast_package", parent.txid in listed), ("submitpackage", "error" in rows[parent.txid]),
                                             ("testmempoolaccept", not relay.testmempoolaccept([parent.hex, ours.hex])[0]["allowed"])) if is_wrong]
        promise(not wrong, f"the parent is pooled, and is reported as refused by {', '.join(wrong)}")
