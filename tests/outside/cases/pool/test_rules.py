from answers import answer
from ferro import FAUCET_ADDRESS, Network, Tx, coin, sat
from harness import Net, Route, need, promise, wait
from spec import error_of, paying, rescue, state
from verdicts import asserting_case, case


def template(node):
    return [tx["txid"] for tx in node.getblocktemplate({"rules": ["segwit"]})["transactions"]]


@asserting_case
def node_child_pays_for_parent():
    with Network() as (node,):
        parent, child = rescue(0, 10_000, 1)
        other = Tx([coin(2)], 1_000)
        node.refuse("min relay fee not met", parent)
        node.accept(other)
        node.accept(child, parent)
        (chunk,) = node.getmempoolcluster(parent.txid)["chunks"]
        assert (chunk["txs"], sat(chunk["chunkfee"])) == ([parent.txid, child.txid], 10_000)
        assert template(node) == [parent.txid, child.txid, other.txid]
        node.mine()
        assert node.getrawmempool() == [] and state(node, child) == "confirmed"


@asserting_case
def node_refusals_have_reasons_and_change_nothing():
    with Network() as (node,):
        parent = Tx([coin(0)], 50_000)
        node.refuse("min relay fee not met", parent, Tx([parent.out(0)], 0))
        node.refuse("mempool-script-verify-flag-failed", parent, Tx([parent.out(0)], 5_000, bad_signature=True))
        node.refuse("bad-txns-inputs-missingorspent", Tx([parent.out(0)], 5_000))
        node.refuse("non-final", Tx([coin(1)], 5_000, locktime=5))
        node.refuse("TRUC-violation", *rescue(2, 50_000, 3, pad=1_000))
        assert error_of(node.sendrawtransaction, "00ff").code == -22
        assert error_of(node.getmempoolentry, parent.txid).code == -5
        assert node.post('{"method": "getblockcount", "params": [], "id": 1}', auth="not:this")[0] == 401
        assert node.getrawmempool() == []


@asserting_case
def node_replacement_pays_for_its_bytes_and_the_quote_is_exact():
    with Network() as (node,):
        old = rescue(0, 1_000, 1)
        node.accept(*old)
        parent = Tx([coin(0)], 0, outputs=3, version=3, anchor=True, witness_pad=400)

        def child(fee):
            return Tx([parent.anchor, coin(2)], fee, version=3)

        shortfall = node.refuse("insufficient fee", parent, child(1_000))["shortfall_sat"]
        assert shortfall == parent.size + child(0).size
        node.refuse("insufficient fee", parent, child(1_000 + shortfall - 1))
        enough = child(1_000 + shortfall)
        assert all(entry["allowed"] for entry in node.testmempoolaccept([parent.hex, enough.hex])) and node.holds(*old)
        assert set(node.accept(parent, enough)["replaced-transactions"]) == {tx.txid for tx in old}
        assert sat(node.getmempoolinfo()["total_fee"]) == enough.fee


@asserting_case
def node_eviction_goes_by_chunk():
    with Network(builder_pool_vbytes=200_000, pool_vbytes=200_000) as (node,):
        package = rescue(0, 30_000, 1)
        node.accept(*package)
        for k in range(300):
            node.submit(Tx([coin(10 + k)], 3_000 + 50 * k, pad=900))
        info = node.getmempoolinfo()
        assert node.holds(*package) and info["bytes"] <= 200_000 and sat(info["mempoolminfee"]) > 1_000
        node.refuse("mempool min fee not met", Tx([coin(5)], 250))


def floor(node):
    return sat(node.getmempoolinfo()["mempoolminfee"]) / 1000


@asserting_case
def floor_falls_to_the_price_of_a_block():
    with Network(builder_pool_vbytes=300_000, block_vbytes=100_000) as (node,):
        for k in range(200):
            node.accept(tx := paying([coin(k)], 20 + k, pad=1_900))
            node.abandonpackage(tx.txid)
        before = floor(node)
        assert before > 60
        node.mine()
        assert floor(node) == before, "a full block that paid more than the floor must leave it"
        unseen = [paying([coin(1_000 + k)], 58 - k, pad=1_900) for k in range(49)] + [Tx([coin(999)], 50_000_000)]
        node.generateblock(FAUCET_ADDRESS, [tx.hex for tx in unseen])
        assert floor(node) == 11, "the 48th crosses 95%, and a builder's gift to itself lifts no stranger"
        node.generateblock(FAUCET_ADDRESS, [])
        assert floor(node) == 1, "a block with room prices space at the minimum"


def with_dust(spent):
    """A transaction with no fee whose first output is ephemeral dust."""
    class Dusty(Tx):
        def __setattr__(self, name, value):
            if name == "outputs":
                value = [(0, spent.script), (spent.value, spent.script)]
            super().__setattr__(name, value)
    return Dusty([spent], 0, version=3)


@case
def a_stale_relay_does_not_refuse_a_sweep_for_its_parents_dust():
    with Net(1, 2) as (builder, control, relay):
        builder.start()
        route = Route(builder)
        control.start(addnode=[builder]), relay.start(addnode=[route], published=[route])
        [node.reaches(0) for node in (builder, control, relay)]
        commitment = with_dust(coin(0))
        child, sweep = Tx([commitment.out(0), coin(1)], 2_000, version=3), Tx([commitment.out(1)], 1_000, version=3)
        builder.accept(commitment, child)
        wait(lambda: relay.holds(child), "the package to spread")
        route.is_cut = True
        builder.generatetoaddress(1, FAUCET_ADDRESS)
        control.reaches(1).accept(sweep)
        wait(lambda: relay.getblockchaininfo()["may_be_stale"], "the relay to notice")
        need(answer(relay.submitpackage, [Tx([coin(2)], 1_000, locktime=1).hex]) == -28, "a lock time's refusal was not -28")
        said = answer(relay.submitpackage, [sweep.hex])
        said = said if isinstance(said, int) else said["package_msg"]
        promise(said in (-28, "success"), f"with may_be_stale, a sweep that the chain allows got {said}")
