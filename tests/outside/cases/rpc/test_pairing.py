from ferro import Network, Tx, coin
from imports import batch, promise
from verdicts import case


@case
def a_batch_does_not_pair_a_parent_that_waits_for_its_own_parent():
    """rpc.md: "A batch behaves as if its calls were made in order". spec.md §4: a call that spends what was refused for
    fee "is judged with it, as one `submitpackage`". Funding, commitment and child are sent one at a time."""
    def family(k):
        funding = Tx([coin(2 * k)], 1_000)
        commitment = Tx([funding.out(0)], 0, outputs=2, anchor=True)
        return funding, commitment, Tx([commitment.anchor, coin(2 * k + 1)], 5_000)
    with Network() as (node,):
        control = family(0)
        assert [batch(node, ("sendrawtransaction", tx.hex))[0] for tx in control][2] == control[2].txid, "control: three calls were not paired"
        txs = family(1)
        replies = batch(node, *[("sendrawtransaction", tx.hex) for tx in txs])
        promise(replies[2] == txs[2].txid, f"as three calls the child is accepted; as one batch it gets {replies[2][:50]!r}")


@case
def a_batch_refuses_a_coin_that_its_earlier_call_has_freed():
    """rpc.md: "A batch behaves as if its calls were made in order". A bump leaves out a coin, and the next call spends that."""
    with Network() as (node,):
        def calls(k):
            node.sendrawtransaction(Tx([coin(2 * k), coin(2 * k + 1)], 5_000).hex)
            bump, payment = Tx([coin(2 * k)], 6_000), Tx([coin(2 * k + 1)], 500)
            return payment, [("sendrawtransaction", bump.hex), ("sendrawtransaction", payment.hex)]
        payment, control = calls(0)
        assert [batch(node, call)[0] for call in control][1] == payment.txid, "control: two calls were refused"
        payment, together = calls(1)
        reply = batch(node, *together)[1]
        promise(reply == payment.txid, f"as two calls both are accepted; as one batch the second gets {reply[:90]!r}")
