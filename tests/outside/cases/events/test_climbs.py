"""What a group's wallet is told while its ladder climbs."""
import time

from ferro import Tx, coin
from groups import Group, hexes, outcome
from harness import need, promise, wait
from statuses import listen
from verdicts import case


def displacements_after_three_climbs(delay_s: float) -> int:
    rungs = [Tx([coin(1)], 2_000 << n) for n in range(6)]
    with Group(delay=delay_s) as group:
        group.settled()
        events = listen(group.gateway)
        outcome(lambda: group.gateway.submitladder([], hexes(rungs), 500))
        for rung in rungs[:3]:
            wait(lambda rung=rung: group.builder.holds(rung), "the next rung")
            time.sleep(2)
            group.block()
        time.sleep(2)
        need(any(it["event"] == "climbed" for it in events), "no climb was told")
        return sum(it["event"] == "displaced" for it in events)


@case
def ladder_is_not_said_to_be_displaced_by_its_own_rung() -> None:
    need(not displacements_after_three_climbs(0), "the control was displaced")
    promise(not (count := displacements_after_three_climbs(0.1)), f"it has no rival, and was called displaced {count} times")
