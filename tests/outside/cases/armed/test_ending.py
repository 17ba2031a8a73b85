import time

from common import hexes
from ferro import Tx, coin
from groups import Group, fee_at, is_success, point, rungs_of
from harness import Net, happens, need, promise, wait
from interfaces import answer, group, settled_leader
from releases import last_release
from storage import flip
from verdicts import case


@case
def damage_revives_no_ladder_that_the_last_release_disarmed():
    """operating.md: "A package that had ended can come back, if the record that ended it was lost." Here nothing of it is damaged."""
    def paid_sat(is_damaged):
        with Net(relays=1) as (builder, relay):
            unrelated, cheat = Tx([coin(1)], 2_000), Tx([coin(2)], 2_000)
            rungs = rungs_of(cheat.out(0))
            with last_release():
                builder.start().reaches(0).mine()
                relay.start(addnode=[builder]).reaches(1)
            relay.accept(unrelated)
            need(is_success(relay.armladder([], hexes(rungs), 2, point(coin(2)))), "the ladder was refused")
            relay.abandonarmed(point(coin(2)))
            relay.accept(Tx([coin(3)], 2_000))
            relay.stop(), builder.stop(), builder.again().reaches(1)
            relay.again().reaches(1).stop()  # the upgrade
            if is_damaged:
                flip(relay, unrelated)
            relay.again().reaches(1)
            builder.block(cheat), relay.reaches(2)
            happens(lambda: fee_at(builder, rungs), 5)
            return fee_at(builder, rungs)
    need(paid_sat(False) is None, "the control came back with no damage")
    paid = paid_sat(True)
    promise(paid is None, f"one bit of another record was flipped, and the disarmed ladder pays {paid} sat")


@case
def abandoning_a_firing_ladder_ends_no_other_record():
    with group() as (builder, gateway, members):
        settled_leader(gateway, members)

        def unconfirmed(coins, is_at_once):
            kept = []
            for n in coins:
                cheat = Tx([coin(n)], 500)
                justice, dearer = Tx([cheat.out(0)], 1_000), Tx([cheat.out(0)], 3_000)
                gateway.armpackage([justice.hex])
                gateway.armladder([], [justice.hex, dearer.hex], 50)
                gateway.batch([("submitpackage", [cheat.hex])] + [("abandonpackage", dearer.txid)] * is_at_once)
                time.sleep(0.05 if is_at_once else 0.6)
                answer(gateway.abandonpackage, dearer.txid)
                kept.append(justice)
            wait(lambda: all(map(builder.holds, kept)), "the justices")
            builder.mine()

            def states():
                return [state for tx in kept if (state := gateway.getpackagestatus(tx.txid)["state"]) != "confirmed"]
            happens(lambda: not states(), 5)
            return states()
        need(not unconfirmed(range(10), False), "the control lost a record")
        states = unconfirmed(range(10, 50), True)
        promise(not states, f"{len(states)} of 40 confirmed justices are {set(states)}")


@case
def forgotten_output_is_not_shown_without_a_spender():
    with Net(1, 2) as (builder, source, relay):
        builder.start().reaches(0)
        source.start(addnode=[builder], settings="[chain]\nkeep_blocks = 24\n").reaches(0)
        funding = Tx([coin(0)], 500)
        builder.block(funding, Tx([funding.out(0)], 500))
        builder.mine(1_499)
        source.reaches(1_500, 60)
        relay.start(addnode=[source], published=[]).reaches(1_500, 60)

        def denies_spend(node):
            found = answer(node.gettxspendingprevout, [{"txid": funding.txid, "vout": 0}], {"mempool_only": False})
            return found and "spendingtxid" not in found[0]
        need(not denies_spend(builder), "the control denies the spend")
        promise(not denies_spend(relay), "a node that is still fetching old blocks says that nothing spends a spent output")


def revived(node, number, gap_s):
    """Arms a child, bumps it, abandons the bump and arms that. Returns a test of whether the first child is back."""
    funding, fee_coin = coin(2 * number), coin(2 * number + 1)
    close = Tx([funding], 40_000)
    old, bump = (Tx([close.out(0), fee_coin], fee) for fee in (6_000, 18_000))
    need(is_success(node.armpackage([old.hex], point(funding))), "the arming was refused")
    node.accept(close, bump)
    time.sleep(gap_s)
    node.abandonpackage(close.txid)
    need(is_success(node.armpackage(hexes([close, bump]), point(funding))), "the second arming was refused")
    return lambda: "result" in (reply := node.batch([("getpackagestatus", old.txid)])[0]) and reply["result"]


def bumped_armed_record_stays_ended(node):
    for numbers, gap_s, check in (range(2), 1, need), (range(2, 32), 0, promise):
        tests = [revived(node, number, gap_s) for number in numbers]
        time.sleep(1)
        back = [it["state"] for test in tests if (it := test())]
        check(not back, f"{len(back)} of {len(tests)} are back, as {set(back)}")


@case
def arming_an_abandoned_bump_revives_no_armed_record():
    with Net() as (node,):
        node.start().reaches(0).mine()
        bumped_armed_record_stays_ended(node)


@case
def arming_an_abandoned_bump_revives_no_armed_record_of_a_group():
    with Group() as group:
        group.settled()
        bumped_armed_record_stays_ended(group.gateway)
