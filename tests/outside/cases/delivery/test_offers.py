import socket
import time

from clients import Pay, Wallet, code, outcome, script, served
from ferro import P2A, P2WPKH, Tx, coin, until
from harness import Net, happens, need, promise, wait
from launched import block, holds, level, promised, restart, send_all, state
from verdicts import Broken, case, controlled_network_case


def free_address():
    with socket.create_server(("127.0.0.1", 0)) as free:
        return f"127.0.0.1:{free.getsockname()[1]}"


@controlled_network_case(nodes=2, builders=1, pool_vbytes=5_000_000, builder_pool_vbytes=1_000_000)
def a_child_follows_the_parent_that_its_sibling_paid_for(is_triggered, builder, relay):
    """Promise 3, without a courier. A full pool refuses a cheap parent with one child, and takes it with another.

    The control sends the richer child first, and the trigger sends it last.
    """
    restart(relay, "courier.enabled=false")
    level(builder, relay)
    send_all(relay, [Tx([coin(1_000 + k)], 6_000 + k) for k in range(8_500)])
    send_all(relay, [Tx([coin(20_000 + k)], 550 + k // 10) for k in range(1_000)])
    until(lambda: builder.getmempoolinfo()["bytes"] > 990_000, "the builder's pool to fill")
    time.sleep(4)

    parent = Tx([coin(0)], 1_500, outputs=2, pad=950)
    child, richer = Tx([parent.out(0)], 2_200), Tx([parent.out(1)], 9_000)
    for tx in (parent, child, richer) if is_triggered else (parent, richer, child):
        relay.accept(tx)
        time.sleep(0.5)
    until(lambda: holds(builder, richer), "the builder to take the richer child")
    assert builder.testmempoolaccept([child.hex], 0)[0]["allowed"] or holds(builder, child), "the builder should take it now"
    promised(lambda: holds(builder, child), "the builder to get the other child")


@controlled_network_case(nodes=2, builders=1, pool_vbytes=2_000_000, builder_pool_vbytes=2_000_000)
def a_payment_that_only_the_builder_evicted_is_offered_again(is_triggered, builder, relay):
    """Promises 3 and 4, and §4: a `pooled` record is offered "to builders that lack it".

    Junk that the relay never takes evicts a payment at the builder, and a block then cancels the junk.
    The control sends it by `submitpackage`, and the trigger is `sendrawtransaction`.
    """
    victim = Tx([coin(0)], 550)
    backlog = [Tx([coin(1_000 + k)], 1_300) for k in range(8_000)]
    relay.sendrawtransaction(victim.hex) if is_triggered else relay.accept(victim)
    send_all(relay, backlog)
    until(lambda: builder.getmempoolinfo()["size"] == len(backlog) + 1, "the builder to have them all")
    time.sleep(3)

    # Neither side's spends can replace the other's. The cut stands for an attacker who wins both races.
    relay.setnetworkactive(False)
    blockers = [Tx([coin(100 + k)], 2_200) for k in range(14)]
    junk = [Tx([coin(100 + k)], 700_000 + 110_000 * (k // 11), pad=99_000) for k in range(14)]
    send_all(relay, blockers), send_all(builder, junk)
    relay.setnetworkactive(True)
    until(lambda: any(it["purpose"] == "gossip" for it in relay.getpeerinfo()), "the link")
    time.sleep(10)
    assert holds(relay, victim) and not holds(builder, victim), "only the builder should have evicted it"

    block(builder, *blockers)
    assert builder.testmempoolaccept([victim.hex], 0)[0]["allowed"], "the builder should take it now"
    try:
        took = until(lambda: holds(builder, victim), "", 40)
    except AssertionError:
        raise Broken(f"it is `{state(relay, victim)}` at its node, and the builder still lacks it 40 s after it would take it")
    if took > 10:
        raise Broken(f"the builder had it again only after {took:.1f} s")


@controlled_network_case(nodes=3, builders=1)
def a_payment_on_an_island_leaves_after_a_restart(is_triggered, builder, home, neighbour):
    """Promises 3 and 4, and §4: where honest links lead to no builder, "a node must notice and use its courier".

    Two relays gossip only with each other. The trigger restarts the wallet's node a second after its reply.
    """
    contacts = {it: (it.getnetworkinfo()["node_id"], free_address()) for it in (home, neighbour)}
    for node, other in ((home, neighbour), (neighbour, home)):
        restart(node, "peers.outbound=0", f'listen="{contacts[node][1]}"', 'peers.addnode=["%s@%s"]' % contacts[other])
    until(lambda: home.answers() and neighbour.answers(), "the island", 30)
    time.sleep(3)
    payment = Tx([coin(0)], 5_000)
    home.sendrawtransaction(payment.hex)
    time.sleep(1)
    assert holds(neighbour, payment) and not holds(builder, payment), "it should be on an island"
    if is_triggered:
        restart(home)
        until(home.answers, "the restart", 30)
    try:
        promised(lambda: holds(builder, payment), "the builder to get a saved payment", 30 if is_triggered else 10)
    finally:
        assert not any(it["purpose"] == "gossip" for it in builder.getpeerinfo()), "gossip reached the builder"


def comes_back(dust):
    with Net(1, 2) as nodes:
        builder, relay, wallet = nodes
        builder.start(), relay.start(addnode=[builder]), wallet.start(addnode=[relay])
        [it.reaches(0) for it in nodes]
        parent = Pay([coin(1)], 0, [P2WPKH], version=3, extra=[(0, dust)])
        wallet.accept(parent, child := Pay([parent.out(1), coin(2)], 3_000, [P2WPKH], version=3))
        wait(lambda: builder.holds(child), "the rescue")
        block = builder.block(parent, child)
        [it.reaches(1) for it in nodes]
        builder.invalidateblock(block)
        time.sleep(1)
        builder.kill()
        builder.again().reaches(0)
        return happens(lambda: builder.holds(child), 30)


@case
def rescue_with_ephemeral_dust_is_offered_to_a_builder_that_lacks_its_block():
    need(comes_back(P2A), "the control, with a P2A anchor, did not come back")
    promise(comes_back(script(1)), "after 30 s the builder lacks the rescue")


@case
def two_refused_broadcasts_pay_nothing():
    for is_same_connection, check in (False, need), (True, promise):
        with served() as (builder, relay, server), Wallet(server) as wallet, Wallet(server) as other:
            parent = Tx([coin(3)], 2_000)
            wallet.broadcast(Tx([coin(3), coin(4)], 50_000))
            need(code(outcome(wallet.broadcast, parent)) == -26, "the parent was not refused")
            builder.block(Tx([coin(4)], 1_000))
            relay.reaches(1)
            time.sleep(0.5)
            child = Tx([parent.out(0), coin(4)], 9_000)  # its fee coin has been spent
            need(code(outcome((wallet if is_same_connection else other).broadcast, child)), "the child was not refused")
            check(not happens(lambda: builder.holds(parent), 2), "both broadcasts were refused, and the builder holds the parent")  # noqa: B023
