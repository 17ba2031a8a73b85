"""The default fee cap on each interface, and what a refusal says of a package's other members."""
from connectors_cases import Wallet, served
from harness import CASES, case, need, promise, run_cases, wait
from ferro import Tx, coin

CASES.clear()  # those of connectors_cases


def send_package(wallet, *txs):
    return wallet.call("blockchain.transaction.broadcast_package", [it.hex for it in txs])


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


if __name__ == "__main__":
    run_cases()
