"""Repeats with other parents, during a group's upgrade. FERRO_LAST must be the program of d8508d99."""
import time

from common import hexes
from ferro import Tx, coin
from groups import Group, fee_at, is_success, one_that_leads, outcome, role, state
from harness import need, wait
from releases import last_release
from verdicts import reporting_case


def upgrade(group: Group, members: list) -> None:
    for member in members:
        member.stop(), member.again().reaches(1)
        group.is_well()


@reporting_case
def members_agree_on_a_repeat_that_an_old_leader_has_logged(is_trigger: bool) -> str | None:
    """The trigger is that the followers are upgraded before the calls, and not after them."""
    with last_release():
        group = Group().__enter__()
    try:
        gateway, (old, *followers) = group.gateway, group.settled()
        upgrade(group, followers if is_trigger else [])
        one_that_leads([old]), group.is_well()
        parent = Tx([coin(1)], 1_000)
        rungs = [Tx([parent.out(0)], 1_000 << n) for n in range(11)]
        group.builder.accept(parent)
        wait(lambda: all(it.holds(parent) for it in group.members), "the parent")
        for parents in [], [parent]:
            need(is_success(gateway.submitladder(hexes(parents), hexes(rungs), 6)), "the ladder was refused")
        gateway.abandonpackage(parent.txid)
        need(role(old) == "leader", "the old member has lost the lead")
        upgrade(group, [old] if is_trigger else [*followers, old])
        one_that_leads(followers), group.is_well()
        states = [state(it, rungs[0]) for it in (old, *followers)]
        need(outcome(lambda: gateway.abandonpackage(rungs[0].txid)) is None, "the ladder's abandonment failed")
        [group.block() for _ in range(3)]
        time.sleep(4)
        fee = fee_at(group.builder, rungs)
        if len(set(states)) > 1 or fee != 1_000:
            return f"the upgraded members say {states}. The ladder was then abandoned at 1,000 sat, and the builder holds its rung of {fee:,}"
    finally:
        group.__exit__()
    return None
