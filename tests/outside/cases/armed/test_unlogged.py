"""A leader tells of a firing that is not yet in its group's log."""
import time

from ferro import RpcError, Tx, coin
from groups import Group, is_success, outcome, point, state
from harness import happens, need, promise, wait
from verdicts import case


def justice_after_an_election(is_killed_at_once: bool) -> object:
    cheats = [Tx([coin(n)], 1_000) for n in range(2)]
    first, justice = justices = [Tx([cheat.out(0)], 3_000) for cheat in cheats]
    with Group(delay=0.02) as group:
        (leader, *others), gateway = group.settled(), group.gateway
        for n, it in enumerate(justices):
            need(is_success(gateway.armpackage([it.hex], point(coin(n)))), "a justice was refused")
        time.sleep(1)
        for member in others:
            group.cut(member, [group.builder])
        # After one firing has been handed in, the next waits for a quarter of a second.
        group.builder.block(cheats[0])
        wait(lambda: state(gateway, first) == "pooled", "the first justice")
        group.builder.block(cheats[1])
        need(happens(lambda: state(gateway, justice) == "pooled", 20, 0), "the second justice did not fire")
        time.sleep(0 if is_killed_at_once else 1)
        group.cut(leader, others)
        leader.kill()
        group.leader_first(others)
        reply = outcome(lambda: gateway.abandonarmed(point(coin(1))))
        need(not isinstance(reply, RpcError) or reply.code in (-20, -28), f"the call got {reply}")
        group.mend()
        leader.again()
        group.is_well()
        happens(lambda: state(gateway, justice) == "pooled", 5)
        return state(gateway, justice)


@case
def fired_justice_outlasts_a_change_of_leader_and_abandonarmed() -> None:
    """docs/rpc.md: `abandonarmed` "ends a channel's records that are still armed"."""
    need(justice_after_an_election(False) == "pooled", "the control lost it")
    for _ in range(3):
        promise((seen := justice_after_an_election(True)) == "pooled", f"the gateway had said that it was pooled, and its status is now {seen}")
