from ferro import FAUCET_ADDRESS, Network, Tx, coin, until
from spec import error_of, rescue
from verdicts import asserting_case


@asserting_case
def node_acknowledged_package_survives_a_kill():
    with Network() as (node,):
        package = rescue(0, 10_000, 1)
        node.accept(*package)
        node.kill()
        node.start()
        until(node.answers, "the restart")
        until(lambda: node.holds(*package), "the saved package")


@asserting_case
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


@asserting_case
def wallet_parent_and_child_sent_apart_are_paired():
    with Network(nodes=4, builders=2) as nodes:
        wallet, (parent, child) = nodes[-1], rescue(0, 10_000, 1)
        assert error_of(wallet.sendrawtransaction, parent.hex).code == -26 and wallet.getrawmempool() == []
        assert wallet.sendrawtransaction(child.hex) == child.txid
        assert wallet.getpackagestatus(child.txid)["txids"] == [parent.txid, child.txid]
        until(lambda: wallet.getpackagestatus(child.txid)["builders"]["holding"] == 2, "two receipts")
