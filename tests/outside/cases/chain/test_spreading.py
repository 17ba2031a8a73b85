from ferro import FAUCET_ADDRESS, Network, Tx, coin, until
from spec import state
from verdicts import asserting_case


@asserting_case
def net_packages_cross_several_hops():
    with Network(nodes=16, builders=2, outbound=3, courier="off") as nodes:
        chain = [Tx([coin(0)], 0)]
        chain += [Tx([chain[-1].out(0)], 0)]
        chain += [Tx([chain[-1].out(0)], 9_000)]
        nodes[-1].accept(*chain)
        until(lambda: all(node.holds(*chain) for node in nodes), "every pool")
        (block,) = nodes[0].mine()
        until(lambda: all(node.getbestblockhash() == block and not node.getrawmempool() for node in nodes), "the block")


@asserting_case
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


@asserting_case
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
