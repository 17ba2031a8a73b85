"""The cases of one node's ladders, through a gateway and three members. Each goes by what the builder holds."""
import time

from common import hexes
from ferro import Tx, coin
from harness import happens, promise, wait
from meeting_ladders import ok, rungs
from members import Group, fee_at
from verdicts import case

FAR = 500


def pays(group, ladder, fee):
    """The builder comes to hold that rung, and a fight has had time to show."""
    happens(lambda: fee_at(group.builder, ladder) == fee, 20)
    time.sleep(1)
    promise(fee_at(group.builder, ladder) == fee, f"the builder holds {fee_at(group.builder, ladder)} sat, not {fee}")


def pool_everywhere(group, tx):
    group.builder.accept(tx)
    wait(lambda: all(it.holds(tx) for it in group.members), "a transaction to spread")


@case
def a_groups_justices_do_not_bid_against_each_other():
    with Group() as group:
        for count, version in (2, 3), (70, 2):
            cheat = Tx([coin(4 * version + n) for n in range(4)], 20_000, outputs=count, version=version)
            ladders = [rungs([cheat.out(n)], version=version) for n in range(count)]
            for ladder in ladders:
                ok(group.gateway.armladder([], hexes(ladder), FAR))
            pool_everywhere(group, cheat)
            time.sleep(8)
            group.block(cheat)
            firsts = {ladder[0].txid for ladder in ladders}
            lowest = firsts | {ladder[1].txid for ladder in ladders}  # that block has passed some over
            wait(lambda count=count: len(group.builder.getrawmempool()) == count, "every justice")
            time.sleep(2)
            pool = set(group.builder.getrawmempool())
            promise(pool <= lowest and pool & firsts, f"{len(pool - lowest)} of {count} justices have outbid another")
            group.block(*[tx for ladder in ladders for tx in ladder if tx.txid in pool])


@case
def a_groups_ladders_on_one_coin_do_not_bid_against_each_other():
    with Group() as group:
        gateway = group.gateway
        for spent, is_second_armed in (0, True), (1, False):
            cheat = Tx([coin(spent)], 1_000)
            first, second = rungs([cheat.out(0)]), rungs([cheat.out(0)], 1_500)
            for ladder in [first, second][:1 + is_second_armed]:
                ok(gateway.armladder([], hexes(ladder), FAR))
            group.block(cheat)
            if not is_second_armed:
                ok(gateway.submitladder([], hexes(second), FAR))
            pays(group, first + second, 1_500)

        parent = Tx([coin(10)], 0, version=3, anchor=True)
        with_other_coins = [rungs([parent.anchor, coin(n)], fee, version=3) for n, fee in ((11, 1_000), (12, 1_500))]
        funding = Tx([coin(20)], 1_000)
        with_added_coin = [[Tx([funding.out(0), coin(21)] + [coin(22)] * (n >= 6), fee << n) for n in range(12)] for fee in (1_000, 1_500)]
        for tx, (first, second) in (parent, with_other_coins), (funding, with_added_coin):
            for ladder in first, second:
                ok(gateway.submitladder([tx.hex], hexes(ladder), FAR))
            pays(group, first + second, 1_500)


@case
def locks_cost_a_groups_ladders_nothing():
    with Group() as group:
        commitment, old, undone = (Tx([coin(n)], 1_000) for n in range(3))
        claim = Tx([commitment.out(0)], 1_000)
        delayed, locked = rungs([claim.out(0)], sequence=8), rungs([old.out(0)], locktime=10)
        ok(group.gateway.armladder([claim.hex], hexes(delayed), FAR))
        group.block(commitment, old)
        group.block(claim)
        for height in range(4, 11):
            if height == 9:
                ok(group.gateway.armladder([], hexes(locked), 5))
            group.block()
        pays(group, delayed, 1_000)
        pays(group, locked, 1_000)

        group.block(undone)
        block, sweep = group.builder.getbestblockhash(), rungs([undone.out(0)], sequence=3)
        for _ in range(2):
            group.block()
        ok(group.gateway.submitladder([], hexes(sweep), FAR))
        pays(group, sweep, 1_000)
        group.builder.invalidateblock(block)
        for _ in range(4):
            group.builder.block()
        for txs in [], [undone], [], []:
            group.block(*txs)
        pays(group, sweep, 1_000)


@case
def a_groups_deadlines_wait_for_neither_a_fee_coin_nor_a_full_disk():
    for is_full in False, True:
        with Group() as group:
            cheat, change = Tx([coin(0)], 1_000), Tx([coin(1)], 1_000)
            ladder = [Tx([cheat.out(0), change.out(0)], 1_000 * n) for n in range(1, 41)]
            pool_everywhere(group, change)
            if not is_full:
                group.block(cheat)
            ok(group.gateway.armladder([], hexes(ladder), 6))
            if is_full:
                time.sleep(1)
                for member in group.members:
                    member.fill_disk()
                group.builder.mine(300)
                group.builder.block(cheat)
            for _ in range(4):
                time.sleep(0.3)
                group.builder.block()
            pays(group, ladder, 40_000)


@case
def a_wide_pin_raises_no_ladder_of_a_group():
    with Group() as group:
        coins = [coin(100 + n) for n in range(20)]
        ladder = [Tx(coins, 20_000 * n) for n in range(1, 11)]
        ok(group.gateway.submitladder([], hexes(ladder), FAR))
        pays(group, ladder, 20_000)
        for spent in coins:
            txs = [Tx([spent], 1_000_000 if spent == coins[0] else 2_000)]
            for link in range(19):
                txs.append(Tx([txs[-1].out(0)], 200 + 997 * link % 2_800))
            group.builder.accept(*txs)
        time.sleep(9)
        promise(ladder[0].txid in group.gateway.getpackagestatus(ladder[0].txid)["txids"], "it climbed for a pin beyond its top rung")
