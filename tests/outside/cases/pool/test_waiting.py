import os
import time

from clients import Pay, SMALL_POOL, Wallet, crowd, outcome, script, served
from ferro import P2WPKH, coin
from groups import point
from harness import happens, need, promise, wait
from verdicts import case


@case
def bumps_of_a_waiting_record_pay_for_their_relay():
    with served(SMALL_POOL) as (builder, relay, server), Wallet(server) as stranger:
        def taken(number):
            bumps = [Pay([coin(number)], 100_000 + n, [P2WPKH], extra=[(0, b"\x6a" + os.urandom(90_000))]) for n in range(100)]
            return sum(isinstance(outcome(stranger.broadcast, it), str) for it in bumps if not time.sleep(0.03)) - 1
        need(taken(0) == 0, "the control took a bump of one sat")
        builder.mine()
        server.reaches(1)
        crowd(builder, [relay])
        before = relay.getnettotals()["totalbytessent"]
        count = taken(1)
        promise(count == 0, f"{count} bumps of one sat each were acknowledged, and the node sent {relay.getnettotals()['totalbytessent'] - before} bytes")


def rivals_in_view(bump_sat):
    """The bump adds a coin, so it does not end the payment's record. In the control the pool has room."""
    with served(SMALL_POOL) as (builder, relay, server), Wallet(server) as wallet:
        for n, check in enumerate([need, promise]):
            own, added = coin(2 * n), coin(2 * n + 1)
            payment, bump = Pay([own], 900, [script(n)] * 4), Pay([own, added], bump_sat, [script(n)] * 4)
            if check is promise:
                builder.mine()
                server.reaches(1)
                crowd(builder, [relay])
            for tx in payment, bump:
                wallet.broadcast(tx)
                wait(lambda tx=tx: builder.holds(tx), "the builder to have it")
            is_alone = happens(lambda n=n, bump=bump: wallet.history(script(n)) == [(bump.txid, 0)], 6)
            names = {payment.txid: "payment", bump.txid: "bump"}
            history = [names[txid] for txid, _ in wallet.history(script(n))]
            unspent = [name for txid, name in names.items() if relay.gettxout(txid, 0)]
            spender = names.get(relay.gettxspendingprevout([point(own)])[0].get("spendingtxid"))
            check(is_alone and unspent == ["bump"] and spender == "bump",
                  f"the history has {history}, gettxout has the outputs of {unspent}, and the coin's spender is the {spender}")


@case
def a_pooled_rival_takes_a_waiting_payment_out_of_view():
    rivals_in_view(500_000)


@case
def a_waiting_rival_takes_a_waiting_payment_out_of_view():
    rivals_in_view(2_000)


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
