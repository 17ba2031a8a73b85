import itertools
import json
import os
import random
import signal
import stat
import time
from pathlib import Path

from common import block, hexes, need
from ferro import Network, RpcError, Tx, coin, until
from rescues import allowed, restart, soon, status, stranger
from verdicts import directly_asserting_case, network_case


# Secrets
@directly_asserting_case
def a_ladders_unshown_rungs_are_not_readable_by_other_users():
    """docs/replication.md: "Keep a backup private: it holds ladders' higher rungs, which anyone could broadcast"."""
    usual = os.umask(0o022)
    try:
        with Network(nodes=2) as (_, node):
            parent = Tx([coin(1)], 0, anchor=True)
            rungs = [Tx([parent.anchor, coin(2)], fee) for fee in (2_000, 5_000_000)]
            need(node.submitladder([parent.hex], [it.hex for it in rungs], 100)["package_msg"] == "success", "no ladder")
            data = Path(node.entry["datadir"])
            need(not (data.parent / "node.key").stat().st_mode & 0o077, "control: the key is not private either")
            holders = [it for it in data.rglob("*") if it.is_file() and bytes.fromhex(rungs[1].hex) in it.read_bytes()]
            need(holders, "the top rung is in no file")
            is_open = lambda path: path.stat().st_mode & stat.S_IROTH and all(
                it.stat().st_mode & stat.S_IXOTH for it in path.parents if it.is_relative_to(data))
            exposed = [f"{it.relative_to(data)} ({it.stat().st_mode & 0o777:o})" for it in holders if is_open(it)]
            assert not exposed, f"under the usual umask, every user can read the top rung in {exposed}"
    finally:
        os.umask(usual)


def ladder(node, parents, rungs, deadline):
    result = node.submitladder(hexes(parents), hexes(rungs), deadline)
    assert result["package_msg"] == "success", result


def shown(node, rungs):
    pooled = set(node.getrawmempool())
    return next((i for i, tx in enumerate(rungs) if tx.txid in pooled), None)


def in_template(node, tx):
    return any(entry["txid"] == tx.txid for entry in node.getblocktemplate({"rules": ["segwit"]})["transactions"])


def anchored(fees, k=0):
    parent = Tx([coin(k)], 0, anchor=True)
    return parent, [Tx([parent.anchor, coin(k + 1)], fee) for fee in fees]


def cycled_ladder(node, rung_count):
    """The top rung adds a coin, which a pooled transaction with a low feerate and a high fee spends. Rung 0 is
    cycled out during a fee spike. Once that is over, it would make the next block."""
    parent, coins = Tx([coin(0)], 0, anchor=True), itertools.count(10)
    rungs = [Tx([parent.anchor, coin(1)], 2_500), Tx([parent.anchor, coin(1), coin(2)], 8_000)][:rung_count]
    stranger(node, Tx([coin(2)], 12_000, pad=9_000))
    ladder(node, [parent], rungs, 4)
    for rate in [50] * 23 + [3] * 40:
        stranger(node, Tx([coin(next(coins))], 970 * rate, pad=860))
    node.mine(), time.sleep(0.3)
    before = status(node, parent), shown(node, rungs)
    stranger(node, Tx([parent.anchor, coin(3)], 4_000))
    stranger(node, Tx([coin(3)], 9_000))
    for _ in range(3):
        node.mine(), time.sleep(0.7)
    assert status(node, parent) == "confirmed", (f"it missed its deadline: {status(node, parent)}, though rung 0 is allowed="
                                                 f"{allowed(node, parent, rungs[0])}. After one block (state, pooled rung) was {before}")


@network_case(block_vbytes=10_000)
def ladder_whose_top_rung_is_blocked_drops_the_rung_that_works(node):
    cycled_ladder(node, 2)


@network_case(block_vbytes=10_000)
def control_the_same_ladder_without_its_top_rung(node):
    cycled_ladder(node, 1)


@network_case()
def ladder_ended_by_a_payment_that_conflicts_with_one_rung(node):
    """The wallet spends the coin of rung 0. The higher rungs do not use it. If a stranger's node had taken the payment, the ladder would climb."""
    parent = Tx([coin(0)], 0, anchor=True)
    rungs = [Tx([parent.anchor, coin(i)], 2_000 * i) for i in (1, 2, 3)]
    ladder(node, [parent], rungs, 10)
    node.sendrawtransaction(Tx([coin(1)], 3_000).hex)
    soon(lambda: shown(node, rungs) == 1, lambda: f"the whole ladder is gone: {status(node, parent)}; rung 1 is allowed={allowed(node, parent, rungs[1])}")


@network_case(block_vbytes=100_000)
def ladder_that_is_itself_the_first_chunk_left_out(node):
    """Better payers fill the next block so that the rung, and only the rung, no longer fits."""
    parent = Tx([coin(0)], 0, anchor=True, pad=2_000)
    rungs = [Tx([parent.anchor, coin(1)], 2_300 * rate) for rate in (2, 20, 100)]
    ladder(node, [parent], rungs, 100)
    for i in range(99):
        stranger(node, Tx([coin(10 + i)], 10_000, pad=890))
    soon(lambda: any(in_template(node, tx) for tx in rungs), lambda: f"it stays on rung {shown(node, rungs)}, which is not in the template; rung 1 pays twice what the block does")


@network_case(block_vbytes=100_000)
def control_ladder_outbid_with_another_chunk_left_out(node):
    parent = Tx([coin(0)], 0, anchor=True, pad=2_000)
    rungs = [Tx([parent.anchor, coin(1)], 2_300 * rate) for rate in (2, 20, 100)]
    ladder(node, [parent], rungs, 100)
    for i in range(101):
        stranger(node, Tx([coin(10 + i)], 10_000, pad=890))
    soon(lambda: in_template(node, rungs[1]), lambda: f"rung {shown(node, rungs)}")


@network_case(block_vbytes=100_000)
def ladder_whose_parent_loses_its_other_payer(node):
    """The partner's child pays for the parent when the ladder starts. Then the partner cycles it out."""
    for i in range(120):
        stranger(node, Tx([coin(10 + i)], 10_000, pad=890))
    parent = Tx([coin(0)], 0, outputs=2, pad=2_000)
    stranger(node, parent, Tx([parent.out(1), coin(2)], 60_000))
    rungs = [Tx([parent.out(0), coin(1)], fee) for fee in (4_000, 50_000, 200_000)]
    ladder(node, [parent], rungs, 100)
    assert in_template(node, rungs[0])
    stranger(node, Tx([coin(2)], 70_000))
    soon(lambda: any(in_template(node, tx) for tx in rungs), lambda: f"it stays on rung {shown(node, rungs)}, at {int(node.getmempoolentry(parent.txid)['fees']['chunk'] * 4 * 10**8) / node.getmempoolentry(parent.txid)['chunkweight']:.1f} sat/vB, with the next block at 10")


@network_case(block_vbytes=100_000)
def ladder_priced_by_a_chunk_too_large_for_the_block(node):
    """The template skips that chunk, and has 40,000 vbytes free."""
    stranger(node, Tx([coin(10)], 60_000 * 50, pad=59_000)), stranger(node, Tx([coin(11)], 60_000 * 49, pad=59_000))
    parent, rungs = anchored((600, 6_000, 60_000))
    ladder(node, [parent], rungs, 100)
    assert shown(node, rungs) == 0, f"it starts on rung {shown(node, rungs)}, paying {rungs[shown(node, rungs)].fee} sat where 600 makes the block"


@network_case()
def rung_submitted_in_the_batch_that_abandons_its_ladder(node):
    """The wallet stops the ladder and settles on one rung, in one batch."""
    parent, rungs = anchored((600, 6_000, 60_000))
    ladder(node, [parent], rungs, 100)
    calls = ("abandonpackage", [rungs[0].txid]), ("submitpackage", [hexes([parent, rungs[1]]), 0])
    replies = json.loads(node.post(json.dumps([{"jsonrpc": "2.0", "id": 0, "method": m, "params": p} for m, p in calls]))[1])
    assert replies[1]["result"]["package_msg"] == "success"
    restart(node)
    soon(lambda: shown(node, rungs) == 1, lambda: f"acknowledged, and now {status(node, rungs[1])}")


@network_case()
def higher_rung_acknowledged_without_a_write(node):
    """The wallet bumps by hand with the top rung, and the node is killed right after the reply."""
    lost = 0
    for trial in range(30):
        parent, rungs = anchored((600, 6_000, 60_000), 2 * trial)
        ladder(node, [parent], rungs, 100)
        node.accept(parent, rungs[2])
        restart(node)
        soon(lambda: shown(node, rungs) is not None, lambda: status(node, parent))
        time.sleep(0.1)
        lost += shown(node, rungs) != 2
    assert not lost, f"{lost} of 30 came back on a lower rung than the one acknowledged"


@network_case()
def ladder_of_version_3_siblings_pays_twice(node):
    """The rungs conflict only as siblings, which ends when the parent confirms alone."""
    parent = Tx([coin(0)], 300, outputs=2, version=3)
    rungs = [Tx([parent.out(0)], 2_000, version=3), Tx([parent.out(1)], 8_000, version=3)]
    try:
        ladder(node, [parent], rungs, 100)
    except RpcError as error:
        assert error.code == -8, error
        return "refused"
    block(node, parent), time.sleep(0.5)
    assert not node.holds(*rungs), "both rungs are pooled at once, and the next block takes both fees"


@network_case()
def control_ladder_whose_wallet_coin_is_spent_in_the_chain(node):
    parent = Tx([coin(0)], 0, anchor=True)
    rungs = [Tx([parent.anchor, coin(i)], 2_000 * i) for i in (1, 2, 3)]
    ladder(node, [parent], rungs, 3)
    doomed = block(node, Tx([coin(3)], 1))
    soon(lambda: shown(node, rungs) == 1, lambda: shown(node, rungs))
    restart(node)
    soon(lambda: shown(node, rungs) == 1, lambda: shown(node, rungs))
    block(node, Tx([coin(1), coin(2)], 1))
    assert status(node, parent) == "conflicted"
    restart(node)
    block(node)
    node.invalidateblock(doomed)
    block(node)
    soon(lambda: shown(node, rungs) == 2 and status(node, parent) == "pooled", lambda: status(node, parent))


@network_case()
def control_random_ladders(node):
    """Rungs on the same coins, under blocks, rivals, reorganizations and kills. Each is on the rung that the notes call for."""
    rng, checks = random.Random(2), 0
    for trial in range(60):
        parent, rungs = anchored([1000 * 2 ** i for i in range(8)], 100 * trial)
        base = height = node.getblockcount()
        deadline, least, coins = height + rng.randrange(1, 12), 0, itertools.count(100 * trial + 2)
        ladder(node, [parent], rungs, deadline)
        least = 7 * (height >= deadline - 2)
        for _ in range(10):
            kind = rng.choice(("block", "block", "rival", "reorg", "confirm and undo", "conflict and undo", "kill"))
            if kind == "block":
                block(node)
                height, least = height + 1, least + 1
            elif kind == "rival" and least < 6:  # outbids this rung but not the next, and then withdraws
                extra = coin(next(coins))
                stranger(node, Tx([coin(100 * trial), extra], rungs[least].fee + 350)) if least else None
                least += bool(least)
                block(node, Tx([extra], 1))
                height, least = height + 1, least + 1
            elif kind == "reorg" and height > base:
                node.invalidateblock(node.getblockhash(height))
                height -= 1
            elif kind.endswith("undo"):
                doomed = block(node, parent, rungs[least]) if kind.startswith("confirm") else block(node, Tx([coin(100 * trial)], 1))
                assert status(node, parent) == kind.split()[0] + "ed", (kind, status(node, parent))
                restart(node) if rng.random() < 0.15 else None
                node.invalidateblock(doomed)
            elif kind == "kill" and rng.random() < 0.5:
                time.sleep(0.02), restart(node)
            least = 7 if height >= deadline - 2 else min(least, 7)
            soon(lambda: shown(node, rungs) == least, lambda: f"trial {trial}, after {kind}: rung {shown(node, rungs)}, wanted {least}; {status(node, parent)}")
            checks += 1
        node.mine()
        assert status(node, parent) == "confirmed"
    return f"{checks} steps"


@network_case(nodes=6, builders=2)
def paused_copy_of_a_ladder_outbids_its_own_rung(builder, *others):
    """Two nodes hold one ladder. One sleeps through a fight, and wakes to a refusal that names the other's rung."""
    home, away = others[-2:]
    parent = Tx([coin(0)], 0, outputs=2, version=3, anchor=True)
    rungs = [Tx([parent.anchor, coin(1)], fee, version=3) for fee in (2_000, 8_000, 32_000, 128_000)]
    ladder(home, [parent], rungs, 50), ladder(away, [parent], rungs, 50)
    until(lambda: builder.holds(rungs[0]), "the cheapest rung")
    time.sleep(0.5)
    away.signal(signal.SIGSTOP)
    try:
        builder.accept(Tx([parent.anchor, coin(2)], 10_000, version=3, pad=800))
        until(lambda: builder.holds(rungs[2]), "the first rung that wins")
        time.sleep(0.5)
    finally:
        away.signal(signal.SIGCONT)
    time.sleep(3)
    assert builder.holds(rungs[2]), f"rung 2 had won, and it went on to rung {shown(builder, rungs)}"
