"""What a gateway's `/health` says while its calls fail."""
import time

from ferro import coin
from groups import Group, hexes, is_success, outcome, rungs_of
from harness import need, promise, wait
from verdicts import case


def ladders_and_health_after_a_split(has_block: bool) -> tuple[list[bool], int]:
    """One member keeps the builder, and answers a read while there is no leader. The other two then elect one."""
    with Group() as group:
        first, second, apart = group.settled()
        for member in first, second:
            group.cut(member, [group.builder, *group.members])
        if has_block:
            group.block(at=[apart])
        wait(lambda: group.gateway.health()[1]["leader"] is None, "the leader to go")
        wait(lambda: group.gateway.height() == 1 + has_block, "the gateway to show the best tip")
        group.cut(first, [second], is_cut=False)
        wait(lambda: group.gateway.health()[1]["leader"], "a new leader")
        time.sleep(0.5)

        def is_taken(n: int) -> bool:
            return is_success(outcome(lambda: group.gateway.submitladder([], hexes(rungs_of(coin(n))), 500)))

        before, status, after = is_taken(1), group.gateway.health()[0], is_taken(2)
        return [before, after], status


@case
def gateway_is_not_healthy_while_its_leader_can_take_no_ladder() -> None:
    need((seen := ladders_and_health_after_a_split(False)) == ([True, True], 200), f"the control gave {seen}")
    taken, status = ladders_and_health_after_a_split(True)
    promise(any(taken) or status != 200, "/health was 200 between two ladders that failed")
