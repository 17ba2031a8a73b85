"""The events of a record that a member withholds, and that gossip brings to its pool."""
from contextlib import suppress

from courier_cases import events, told
from groups_cases import Group, state
from harness import CASES, Tx, case, coin, happens, need, promise, run_cases, wait

CASES.clear()  # those of the imported files


def is_in_state(member, tx, wanted):
    with suppress(OSError):
        return state(member, tx) == wanted
    return False


def is_restoration_told(is_behind):
    """A member restarts beside one other, with no leader. It says `waiting`, and then hears the builder."""
    with Group() as group:
        leader, member, _ = group.settled()
        group.gateway.accept(tx := Tx([coin(0)], 1_000))
        wait(lambda: is_in_state(member, tx, "pooled") and group.builder.holds(tx), "the package to spread")
        member.stop()
        group.gateway.accept(Tx([coin(1)], 1_000))
        leader.kill()
        gossip = group.wires[member, group.builder]
        gossip.delay = 0.2
        member.again()
        wait(member.links, "the member to start")
        heard = events(member)
        wait(lambda: is_in_state(member, tx, "waiting"), "the status `waiting`")
        need(happens(lambda: told(heard, "waiting", tx), 5), "no event said `waiting`")
        if not is_behind:
            leader.again()
        wait(lambda: is_in_state(member, tx, "pooled"), "the status `pooled`")
        return happens(lambda: told(heard, "restored", tx), 8)


@case
def member_that_is_behind_tells_that_gossip_has_restored_a_record():
    need(is_restoration_told(False), "the control was not told")
    promise(is_restoration_told(True), "its status went from waiting to pooled, and 8 s later the last event is still `waiting`")


if __name__ == "__main__":
    run_cases()
