from concurrent.futures import ThreadPoolExecutor

from ferro import Network, Tx, coin, until
from spec import knows, paying, rescue, state
from verdicts import asserting_case


@asserting_case
def rescue_builders_give_receipts():
    with Network(nodes=10, builders=4) as nodes:
        parent, child = rescue(0, 10_000, 1)
        nodes[-1].accept(parent, child)
        until(lambda: nodes[-1].getpackagestatus(child.txid)["builders"]["holding"] == 4, "four receipts")
        assert all(builder.holds(parent, child) for builder in nodes[:4])


@asserting_case
def rescue_full_cluster_is_a_price_not_a_wall():
    with Network() as (node,):
        parent = Tx([coin(0)], 1_000, outputs=2)
        pin = [parent]
        for _ in range(63):
            pin.append(Tx([pin[-1].out(0)], 250))
        node.accept(*pin)
        child = Tx([parent.out(1), coin(1)], 20_000)
        assert node.accept(child)["replaced-transactions"] == [pin[-1].txid]


@asserting_case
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


@asserting_case
def rescue_ladder_climbs_only_when_outbid():
    with Network(nodes=6, builders=2) as nodes:
        builder, attacker, wallet = nodes[0], nodes[-2], nodes[-1]
        parent, _ = rescue(0, 0, 1)
        rungs = [rescue(0, fee, 1)[1] for fee in (2_000, 8_000, 32_000, 128_000)]
        assert wallet.submitladder([parent.hex], [rung.hex for rung in rungs], 50)["package_msg"] == "success"
        until(lambda: builder.holds(rungs[0]) and attacker.holds(rungs[0]), "the cheapest rung")
        attacker.accept(Tx([parent.anchor, coin(2)], 10_000, version=3, pad=800))
        until(lambda: builder.holds(rungs[2]), "the first rung that wins")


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


@asserting_case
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
