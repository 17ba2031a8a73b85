"""The quote for one child of an evicted parent, which has a saved sibling and a saved child of its own."""
from harness import Net, Tx, case, coin, need, promise, run_cases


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


if __name__ == "__main__":
    run_cases()
