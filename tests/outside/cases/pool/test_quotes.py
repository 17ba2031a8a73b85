"""The order of the reasons for fee, just after a start.
What a full pool says that a package must pay.
"""
import math
import re
from contextlib import contextmanager, suppress

from ferro import RpcError, Tx, coin
from harness import Net, Node, need, promise, wait
from storage import pair
from verdicts import case

UNDER_THE_MINIMUM = "min relay fee not met"


def first_reason(node: Node, tx: Tx) -> str:
    reasons = []

    def is_answered() -> bool:
        with suppress(OSError, RpcError):
            reasons.append(node.submitpackage([tx.hex], 0)["refusal"]["reason"])
        return bool(reasons)
    wait(is_answered, "an answer")
    return str(reasons[0])


@case
def rival_under_the_minimum_is_told_so_after_a_start() -> None:
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        relay.batch([("submitpackage", [Tx([coin(n)], 5_000).hex]) for n in range(1, 1_000)])
        relay.accept(Tx([coin(0)], 1_000))
        rival = Tx([coin(0)], 10)
        need((got := first_reason(relay, rival)) == UNDER_THE_MINIMUM, f"control: {got}")
        for start in range(1, 21):
            relay.kill()
            promise((got := first_reason(relay.again(), rival)) == UNDER_THE_MINIMUM, f"after start {start}, its reason is {got}")


def quote_and_lack(has_descendant):
    """The quote, and what a rise of one sat less still lacks."""
    with Net(1, block_vbytes=10_000) as (builder,):
        builder.start(settings="[pool]\nmax_vbytes = 20000\n").reaches(0)
        parent = Tx([coin(0)], 0, outputs=2, anchor=True)
        child = Tx([parent.out(1)], 1_104)
        builder.accept(parent, child, Tx([parent.anchor, coin(99)], 3_036))
        if has_descendant:
            builder.accept(Tx([child.out(0)], 537))
        for n in range(1, 30):
            builder.submitpackage([Tx([coin(n)], 15_000 + n, pad=890).hex], 0)

        def shortfall(rise):
            verdicts = builder.testmempoolaccept([parent.hex, Tx(child.inputs, child.fee + rise).hex], 0)
            return next((it["refusal"].get("shortfall_sat") for it in verdicts if "refusal" in it), 0)
        need(quote := shortfall(0), "the package was not evicted")
        return quote, shortfall(quote - 1)


@case
def quote_is_exact_with_a_sibling_and_a_descendant():
    need((got := quote_and_lack(False))[1] == 1, f"control: {got}")
    quote, lack = quote_and_lack(True)
    promise(lack == 1, f"the quote is {quote} sat, and one sat less is accepted. Without the descendant it is {got[0]}")


@contextmanager
def pools_at_fifty(is_full):
    """A builder and a relay with pools of 330,000 vbytes, which have evicted nothing."""
    with Net(1, 1, block_vbytes=100_000) as (builder, relay):
        builder.start(settings="[pool]\nmax_vbytes = 330000\n").reaches(0)
        relay.start(addnode=[builder], settings="[pool]\nmax_vbytes = 330000\n").reaches(0)
        junk = [paying(n, 50, 10_000) for n in range(32 if is_full else 20)]
        junk.append(paying(99, 50, 330_000 - 50 - sum(it.vsize for it in junk) if is_full else 110))
        builder.batch([("sendrawtransaction", it.hex, 0) for it in junk])
        wait(lambda: all(map(relay.holds, junk)) and relay.getmempoolinfo()["goingprice"] * 1e5 > 49, "the junk and its price")
        yield builder, relay


def paying(number, feerate, about_vbytes=110):
    pad = max(0, about_vbytes - 122)
    return Tx([coin(number)], math.ceil(feerate * Tx([coin(number)], 0, pad=pad).vsize), pad=pad)


@case
def payment_at_mempoolminfee_is_accepted():
    def refusals(is_full):
        with pools_at_fifty(is_full) as nodes:
            fields = [it.getmempoolinfo()["mempoolminfee"] * 1e5 for it in nodes]
            need(max(fields) < 51, f"the field asks for too much: {fields}")
            said = [it.testmempoolaccept([paying(900, field).hex], 0)[0] for it, field in zip(nodes, fields, strict=True)]
            return [(field, it["reject-reason"]) for field, it in zip(fields, said, strict=True) if not it["allowed"]]
    need(not refusals(False), "the control, with room, refused it")
    seen = refusals(True)
    promise(not seen, f"a payment at the field's sat/vB is refused: {seen}")


@case
def refusal_names_the_feerate_that_its_quote_comes_to():
    with pools_at_fifty(True) as nodes:
        def named_and_quoted(node, tx):
            refusal = node.testmempoolaccept([tx.hex], 0)[0]["refusal"]
            named = re.search(r"([0-9.]+) sat/vB", refusal["detail"])
            return named and float(named[1]), (tx.fee + refusal["shortfall_sat"]) / tx.vsize
        seen = [named_and_quoted(node, paying(900, feerate, 1_000)) for node in nodes for feerate in (0.5, 1.5, 30)]
        need(all(49.9 < quoted < 50.1 for _, quoted in seen), f"the quotes are not those of a full pool: {seen}")
        promise(all(named and abs(named - quoted) < 0.01 for named, quoted in seen), f"the words' sat/vB, and the quote's: {seen}")
