import time

import ferro
from common import hexes
from ferro import Coin, RpcError, Tx, coin
from groups import Group, info, is_success, outcome
from harness import need, promise
from verdicts import case


def longest_wait_after(ladders):
    """Returns the longest time without a commit in 25 s, and the number of elections. Links have 20 Mbit/s."""
    with Group(delay=0.005) as group:
        members, gateway = group.settled(), group.gateway
        for member in members:
            for wire in group.between(member, members):
                wire.bytes_per_s = 2_500_000
        term = info(members[0])["term"]
        for rungs in ladders:
            gateway.batch([("submitladder", [], hexes(rungs), 500)])
        began = last = time.monotonic()
        longest = 0
        for k in range(1_000, 1_100):
            reply = outcome(lambda k=k: gateway.submitpackage([Tx([coin(k)], 1_000).hex]))
            longest = max(longest, time.monotonic() - last)
            last = time.monotonic() if is_success(reply) else last
            if time.monotonic() > began + 25 or longest < 2 and last > began + 5:
                break
            time.sleep(0.3)
        return longest, info(members[0])["term"] - term


@case
def group_commits_after_one_large_ladder():
    apart = [[Tx([coin(k)], 100_000, pad=90_000)] for k in range(64)]
    whole = [[Tx([coin(1)], 100_000 * (k + 1), pad=90_000) for k in range(64)]]
    for ladders, check in (apart, need), (whole, promise):
        longest, terms = longest_wait_after(ladders)
        check(longest < 10, f"after 5.8 MB, which take 2.3 s, nothing is committed for {longest:.0f} s, in {terms} terms")


class Keyed(bytes):
    """A script that `Tx` takes for the anchor's, and for that of no input."""

    def __eq__(self, _):
        return False


def close(k, is_ephemeral):
    """A commitment that pays nothing, and its child. The anchor holds 0 sat, and is P2A or has a key."""
    p2a = ferro.P2A
    ferro.P2A = Keyed(ferro.P2WPKH) if is_ephemeral else p2a
    parent = Tx([coin(k)], 0, anchor=True, version=3)
    ferro.P2A = p2a
    return parent, Tx([Coin(parent.txid, 1, 0, ferro.P2WPKH if is_ephemeral else p2a), coin(k + 100)], 5_000, version=3)


def send(node, tx):
    return outcome(lambda: node.sendrawtransaction(tx.hex))


@case
def parent_with_ephemeral_dust_outlasts_a_change_of_leader():
    for is_ephemeral, check in (False, need), (True, promise):
        with Group() as group:
            leader, *others = group.settled()
            parent, child = close(1, is_ephemeral)
            need(send(group.gateway, parent).data["reason"] == "min relay fee not met", "the parent was not refused for its fee")
            time.sleep(0.5)
            leader.kill()
            group.leader_first(others)
            said = send(group.gateway, child)
            check(not isinstance(said, RpcError), f"the child is refused: {said}")


@case
def parent_with_ephemeral_dust_waits_for_no_leader():
    for is_ephemeral, check in (False, need), (True, promise):
        with Group() as group:
            [member.kill() for member in group.settled()[:2]]
            time.sleep(1)
            began = time.monotonic()
            send(group.gateway, close(1, is_ephemeral)[0])
            took = time.monotonic() - began
            check(took < 0.7, f"each parent holds its wallet, and so its child, for {took:.1f} s")
