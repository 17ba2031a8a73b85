"""Arming what has ended brings back nothing else."""
import time

from groups_cases import Group, hexes, is_success, point
from harness import CASES, Net, case, need, promise, run_cases
from ferro import Tx, coin

CASES.clear()  # those of groups_cases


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


if __name__ == "__main__":
    run_cases()
