#!/usr/bin/env python3
"""Black-box cases for docs/spec.md. From the project's root: python3 -B tests/outside/acceptance/cases.py [PREFIX…]"""
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

from ferro import FAUCET_ADDRESS, Gateway, Network, RpcError, Tx, coin, group, sat, until


def rescue(funding, fee, wallet, **child):
    """A zero-fee version 3 commitment and the child that pays for it."""
    parent = Tx([coin(funding)], 0, outputs=2, version=3, anchor=True)
    return parent, Tx([parent.anchor, coin(wallet)], fee, version=3, **child)


def template(node):
    return [tx["txid"] for tx in node.getblocktemplate({"rules": ["segwit"]})["transactions"]]


def error_of(call, *params):
    try:
        call(*params)
    except RpcError as error:
        return error
    raise AssertionError("the call succeeded")


def state(node, tx):
    return node.getpackagestatus(tx.txid)["state"]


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


def node_eviction_goes_by_chunk():
    with Network(builder_pool_vbytes=200_000, pool_vbytes=200_000) as (node,):
        package = rescue(0, 30_000, 1)
        node.accept(*package)
        for k in range(300):
            node.submit(Tx([coin(10 + k)], 3_000 + 50 * k, pad=900))
        info = node.getmempoolinfo()
        assert node.holds(*package) and info["bytes"] <= 200_000 and sat(info["mempoolminfee"]) > 1_000
        node.refuse("mempool min fee not met", Tx([coin(5)], 250))


def node_acknowledged_package_survives_a_kill():
    with Network() as (node,):
        package = rescue(0, 10_000, 1)
        node.accept(*package)
        node.kill()
        node.start()
        until(node.answers, "the restart")
        until(lambda: node.holds(*package), "the saved package")


def net_packages_cross_several_hops():
    with Network(nodes=16, builders=2, outbound=3, courier="off") as nodes:
        chain = [Tx([coin(0)], 0)]
        chain += [Tx([chain[-1].out(0)], 0)]
        chain += [Tx([chain[-1].out(0)], 9_000)]
        nodes[-1].accept(*chain)
        until(lambda: all(node.holds(*chain) for node in nodes), "every pool")
        (block,) = nodes[0].mine()
        until(lambda: all(node.getbestblockhash() == block and not node.getrawmempool() for node in nodes), "the block")


def net_reorganization_returns_and_purges():
    with Network(nodes=6, builders=2) as nodes:
        builder, wallet = nodes[0], nodes[-1]
        kept, lost = Tx([coin(0)], 5_000), Tx([coin(1)], 5_000)
        wallet.accept(kept), wallet.accept(lost)
        until(lambda: builder.holds(kept, lost), "the builder")
        blocks = builder.mine(6)
        until(lambda: all(node.getblockcount() == 6 for node in nodes), "six blocks")
        wallet.accept(Tx([lost.out(0)], 5_000))
        builder.invalidateblock(blocks[0])
        for txs in [[Tx([coin(1)], 200).hex]] + [[]] * 6:
            tip = builder.generateblock(FAUCET_ADDRESS, txs)["hash"]
        until(lambda: all(node.getbestblockhash() == tip for node in nodes), "the new branch")
        assert not any(node.holds(lost) for node in nodes)
        until(lambda: all(node.getrawmempool() == [kept.txid] for node in nodes), "the returned transaction alone")
        assert (state(wallet, kept), state(wallet, lost)) == ("pooled", "conflicted")


def net_emptied_node_catches_up_before_it_answers():
    with Network(nodes=5, builders=1) as nodes:
        nodes[0].mine(20)
        pooled = Tx([coin(0)], 5_000)
        nodes[0].accept(pooled)
        node = nodes[-1]
        node.kill(), node.wipe(), node.start()
        until(node.answers, "the restart", 30)
        assert node.getblockcount() == 20
        until(lambda: node.holds(pooled), "the pool to be refilled")


def rescue_builders_give_receipts():
    with Network(nodes=10, builders=4) as nodes:
        parent, child = rescue(0, 10_000, 1)
        nodes[-1].accept(parent, child)
        until(lambda: nodes[-1].getpackagestatus(child.txid)["builders"]["holding"] == 4, "four receipts")
        assert all(builder.holds(parent, child) for builder in nodes[:4])


def rescue_full_cluster_is_a_price_not_a_wall():
    with Network() as (node,):
        parent = Tx([coin(0)], 1_000, outputs=2)
        pin = [parent]
        for _ in range(63):
            pin.append(Tx([pin[-1].out(0)], 250))
        node.accept(*pin)
        child = Tx([parent.out(1), coin(1)], 20_000)
        assert node.accept(child)["replaced-transactions"] == [pin[-1].txid]


def rescue_comes_back_after_replacement_cycling():
    with Network(nodes=8, builders=2) as nodes:
        builder, attacker, wallet = nodes[0], nodes[-2], nodes[-1]
        parent, child = rescue(0, 10_000, 1)
        wallet.accept(parent, child)
        until(lambda: attacker.holds(child) and builder.holds(child), "the rescue")
        attacker.accept(Tx([parent.anchor, coin(2)], 11_000, version=3))
        until(lambda: not builder.holds(child) and state(wallet, child) == "waiting", "the displacement")
        attacker.accept(Tx([coin(2)], 12_000))
        until(lambda: builder.holds(parent, child), "the rescue to return")


def rescue_ladder_climbs_only_when_outbid():
    with Network(nodes=6, builders=2) as nodes:
        builder, attacker, wallet = nodes[0], nodes[-2], nodes[-1]
        parent, _ = rescue(0, 0, 1)
        rungs = [rescue(0, fee, 1)[1] for fee in (2_000, 8_000, 32_000, 128_000)]
        assert wallet.submitladder([parent.hex], [rung.hex for rung in rungs], 50)["package_msg"] == "success"
        until(lambda: builder.holds(rungs[0]) and attacker.holds(rungs[0]), "the cheapest rung")
        attacker.accept(Tx([parent.anchor, coin(2)], 10_000, version=3, pad=800))
        until(lambda: builder.holds(rungs[2]), "the first rung that wins")


def wallet_rescue_returns_after_a_deep_reorganization():
    with Network(nodes=2, builders=1) as (builder, wallet):
        parent, child = rescue(0, 10_000, 1)
        wallet.accept(parent, child)
        first = builder.generateblock(FAUCET_ADDRESS, [Tx([coin(0)], 500).hex])["hash"]
        builder.mine(40)
        until(lambda: wallet.getblockcount() == 41, "41 blocks")
        wallet.kill(), wallet.start()
        builder.invalidateblock(first)
        builder.generateblock(FAUCET_ADDRESS, [])
        for _ in range(41):
            tip = builder.generateblock(FAUCET_ADDRESS, [])["hash"]
        until(lambda: wallet.answers() and wallet.getbestblockhash() == tip, "the new branch", 30)
        until(lambda: builder.holds(parent, child), "the rescue to return")


def wallet_parent_and_child_sent_apart_are_paired():
    with Network(nodes=4, builders=2) as nodes:
        wallet, (parent, child) = nodes[-1], rescue(0, 10_000, 1)
        assert error_of(wallet.sendrawtransaction, parent.hex).code == -26 and wallet.getrawmempool() == []
        assert wallet.sendrawtransaction(child.hex) == child.txid
        assert wallet.getpackagestatus(child.txid)["txids"] == [parent.txid, child.txid]
        until(lambda: wallet.getpackagestatus(child.txid)["builders"]["holding"] == 2, "two receipts")


def paying(inputs, rate, **shape):
    return Tx(inputs, rate * Tx(inputs, 0, **shape).vsize, **shape)


def floor(node):
    return sat(node.getmempoolinfo()["mempoolminfee"]) / 1000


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


def split(nodes, builders, pool_vbytes, rate=60):
    """Fills the relays' pools with junk at `rate`, which the builders refuse because they hold a pin on its coins."""
    relays, coins = nodes[builders:], [coin(1_000 + k) for k in range(pool_vbytes // 20_000 + 2)]
    pin, junk = paying(coins, 19, pad=90_000), [paying([funds], rate, pad=20_000) for funds in coins]
    with ThreadPoolExecutor(len(nodes)) as pool:
        list(pool.map(lambda node, tx: node.sendrawtransaction(tx.hex, 0), nodes, [pin] * builders + [junk[0]] * len(relays)))
    junk = junk[:pool_vbytes // junk[0].vsize]
    junk.append(paying(coins[-1:], rate, pad=pool_vbytes - sum(tx.vsize for tx in junk) - 200))
    for tx in junk[1:]:
        relays[0].sendrawtransaction(tx.hex, 0)
    until(lambda: all(relay.holds(*junk) for relay in relays), "the junk to spread", 30)


def floor_of_the_builders_counts_when_relays_are_full_of_junk():
    with Network(nodes=6, builders=2, latency="world", pool_vbytes=500_000) as nodes:
        split(nodes, 2, 500_000)
        parent, child = rescue(0, 25 * 305, 1)
        nodes[-1].accept(parent, child)
        until(lambda: all(builder.holds(parent, child) for builder in nodes[:2]), "the builders")
        nodes[-1].submit(parent, rescue(0, 2 * 305, 1)[1])
        assert knows(nodes[-1], child), "a cheaper rival that no builder takes ended the record"
        nodes[-1].kill(), nodes[-1].start()
        until(nodes[-1].answers, "the restart")
        assert state(nodes[-1], child) in ("waiting", "pooled")


def gateway_rescue_outlives_the_machine_that_took_it():
    with Network(nodes=5, builders=2, **group(3)) as nodes, Gateway(nodes[2:], copies=2) as gateway:
        builder, parent = nodes[0], rescue(0, 0, 1)[0]
        rungs = [rescue(0, fee, 1)[1] for fee in (2_000, 8_000, 32_000, 128_000)]
        assert gateway.submitladder([parent.hex], [rung.hex for rung in rungs], 50)["package_msg"] == "success"
        until(lambda: builder.holds(rungs[0]), "the cheapest rung")
        nodes[2].kill(), nodes[2].wipe()
        builder.accept(Tx([parent.anchor, coin(2)], 10_000, version=3, pad=800))
        until(lambda: builder.holds(rungs[2]), "the first rung that wins")
        gateway.accept(*(later := rescue(10, 10_000, 11)))
        nodes[2].start()
        until(lambda: nodes[2].answers() and all(knows(nodes[2], tx) for tx in [*rungs, *later]), "the emptied node to be refilled", 30)
        time.sleep(2)
        assert builder.holds(rungs[2]), "copies of a ladder must not bid against each other"
        nodes[3].kill(), nodes[4].kill()
        assert error_of(gateway.submit, *(alone := rescue(12, 10_000, 13))).code == -20, "one disk is not two"
        until(lambda: builder.holds(*alone), "the rescue to be sent all the same")


def knows(node, tx):
    try:
        return bool(state(node, tx))
    except RpcError:
        return False


def main(cases):
    wanted = tuple(sys.argv[1:]) or ("node_", "net_", "rescue_", "wallet_", "floor_", "gateway_")
    chosen = {name: case for name, case in cases.items() if name.startswith(wanted) and "_" in name}
    failed = 0
    for name, case in chosen.items():
        try:
            case()
            print("ok  ", name, flush=True)
        except Exception:
            failed += 1
            print("FAIL", name, traceback.format_exc(), sep="\n", flush=True)
    print(f"{len(chosen) - failed} passed, {failed} failed")
    sys.exit(bool(failed or not chosen))


if __name__ == "__main__":
    main(globals())
