import signal
import time

from ferro import Network, Tx, coin, until
from islands import restart, same_tip, send_all, within
from launched import block, height, level, promised
from verdicts import Broken, Failed, case, controlled_network_case


@controlled_network_case(nodes=3, builders=1)
def emptied_nodes_do_not_answer_from_an_empty_chain(is_triggered, builder, relay, keeper):
    """The rule that "a node that comes back with an old or empty disk catches up before it votes or answers".

    A builder and a relay come back empty, while the relay that has the chain is paused for 8 s.
    """
    builder.mine(20)
    level(builder, relay, keeper)
    for node in (builder, relay):
        node.kill(), node.wipe()
    if is_triggered:
        keeper.signal(signal.SIGSTOP)
    wrong, start = {}, time.monotonic()
    try:
        builder.start(), relay.start()
        while time.monotonic() - start < 8:
            for node in (builder, relay):
                if height(node) not in (None, 20):
                    wrong.setdefault(node.entry["name"], f"height {height(node)} after {time.monotonic() - start:.1f} s")
            time.sleep(0.05)
    finally:
        keeper.signal(signal.SIGCONT)
    if wrong:
        raise Broken(f"the chain has 20 blocks, and they answered {wrong}")
    promised(lambda: height(builder) == height(relay) == 20, "both to catch up", 30)


@controlled_network_case(nodes=2, builders=2)
def a_long_reorganization_shows_no_tip_with_less_work(is_triggered, loser, winner):
    """§2: "Most work wins". Two branches of 300 blocks meet, or of 200 in the control."""
    depth = 300 if is_triggered else 200
    loser.setnetworkactive(False)
    block(loser, Tx([coin(0)], 1_000))
    loser.mine(depth - 1), winner.mine(depth + 1)
    loser.setnetworkactive(True)
    lowest, end = depth, time.monotonic() + 30
    while (now := height(loser)) != depth + 1:
        assert time.monotonic() < end, "the reorganization did not come"
        lowest = min(lowest, depth if now is None else now)
    if lowest < depth:
        raise Broken(f"between heights {depth} and {depth + 1} it answered from height {lowest}")


@case
def emptied_nodes_do_not_answer_or_build_from_nothing():
    """"A node that comes back with an old or empty disk catches up before it votes or answers." Here two come back while the rest are paused."""
    with Network(nodes=4, builders=2) as nodes:
        builder, relay, tx = nodes[0], nodes[-1], Tx([coin(0)], 2_000)
        builder.accept(tx)
        builder.mine(20)
        until(lambda: same_tip(*nodes), "twenty blocks")
        try:
            for node in nodes[1:-1]:
                node.signal(signal.SIGSTOP)
            builder.kill(), builder.wipe(), relay.kill(), relay.wipe()
            relay.start()
            assert not within(6, relay.answers), "the control: one emptied node answered by itself"
            builder.start()
            if within(10, lambda: builder.answers() and relay.answers()):
                seen = f"the relay answers height {relay.getblockcount()} of 20, and calls a spent coin {'unspent' if relay.gettxout(*coin(0)[:2]) else 'spent'}"
                raise Failed(f"{seen}; the builder makes a block at height {builder.getblockheader(builder.mine()[0])['height']}")
        finally:
            for node in nodes[1:-1]:
                node.signal(signal.SIGCONT)


@case
def emptied_builders_do_not_answer_before_they_hear_their_healthy_peers():
    """The same rule, with nothing paused or cut off: two builders come back empty together, beside four relays that have the chain."""
    def first_heights(builders):
        for builder in builders:
            builder.kill(), builder.wipe()
        for builder in builders:
            builder.start()
        heights, end = {}, time.monotonic() + 20
        while len(heights) < len(builders):
            assert time.monotonic() < end, "a builder did not come back"
            for builder in set(builders) - set(heights):
                try:
                    heights[builder] = builder.getblockcount()
                except Exception:
                    time.sleep(0.001)
        until(lambda: all(builder.getblockcount() == 20 for builder in builders), "the chain", 20)
        return sorted(heights.values())

    with Network(nodes=6, builders=2, latency="world") as nodes:
        nodes[0].mine(20)
        until(lambda: same_tip(*nodes), "twenty blocks")
        assert first_heights(nodes[:1]) == [20], "the control: one emptied builder answered early"
        for attempt in range(1, 11):
            if (heights := first_heights(nodes[:2])) != [20, 20]:
                raise Failed(f"in round {attempt} their first answers were heights {heights}, while every relay was at 20")


@case
def restarted_builder_has_its_peers_pools_before_it_makes_a_block():
    """A node that comes back "catches up before it votes". Its first block has room for all, and must not leave out an acknowledged rescue."""
    def left_out(count):
        with Network(nodes=3, builders=1, latency="world") as (builder, relay, wallet):
            parent = Tx([coin(0)], 0, outputs=2, version=3, anchor=True)
            wallet.accept(parent, child := Tx([parent.anchor, coin(1)], 3 * 305, version=3))
            txs = [Tx([coin(10 + k)], 500 + k % 5_000) for k in range(count)]
            for at in range(0, count, 5_000):
                send_all(wallet, txs[at:at + 5_000])
            until(lambda: builder.getmempoolinfo()["size"] == count + 2, "its pool to fill", 60)
            restart(builder)
            block = builder.getblock(builder.mine()[0], 1)
            assert block["weight"] < 60_000_000
            return {tx.txid for tx in [*txs, child]} - set(block["tx"])

    assert not left_out(100), "the control, with 100 payments, left some out"
    if missing := left_out(60_000):
        raise Failed(f"its first block is under half full, and lacks {len(missing)} of 60001 acknowledged payments that it and its peers held before")
