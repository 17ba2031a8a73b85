"""A broadcast that a full pool keeps out stays in view until it ends."""
from harness import case, happens, need, promise, run_cases, wait
from ferro import coin
from connectors_cases import SMALL_POOL, Pay, Wallet, crowd, script, served


@case
def a_waiting_broadcast_is_in_view_from_its_eviction_to_its_end():
    with served(SMALL_POOL) as (builder, relay, server), Wallet(server) as wallet:
        funds = Pay([coin(0)], 500, [script(1), script(2), script(3)])
        builder.block(funds)
        server.reaches(1)
        evicted, bumped, beaten = (Pay([funds.out(n)], 900, [script(4)] * 4) for n in range(3))
        bump, child = Pay([funds.out(1)], 2_000, [script(4)] * 4), Pay([evicted.out(0)], 900, [script(4)] * 4)

        def shows(*txs):
            expected = sorted(tx.txid for tx in txs)
            return happens(lambda: sorted(txid for txid, _ in wallet.history(script(4))) == expected, 10)
        wallet.broadcast(evicted)
        crowd(builder, [relay])
        wait(lambda: not relay.holds(evicted), "the eviction")
        for tx in bumped, beaten, bump, child:
            wallet.broadcast(tx)
        need(not relay.holds(bump), "the relay has room")
        promise(shows(evicted, beaten, bump, child), f"the history is {wallet.history(script(4))}")
        listed = relay.getpoolchanges()["added"]
        promise(all(bytes.fromhex(tx.txid)[::-1].hex() in listed for tx in (evicted, bump, child)), "a new index would lack some")
        promise(relay.gettxout(funds.txid, 1) is None and relay.gettxout(bump.txid, 0), "gettxout knows nothing of the bump")
        spender = relay.gettxspendingprevout([{"txid": funds.txid, "vout": 1}])[0].get("spendingtxid")
        promise(spender == bump.txid, f"its coin's spender is {spender}")
        builder.block(evicted, Pay([funds.out(2)], 500, [script(5)]))
        server.reaches(2)
        promise(shows(evicted, bump, child), f"after a block the history is {wallet.history(script(4))}")


if __name__ == "__main__":
    run_cases()
