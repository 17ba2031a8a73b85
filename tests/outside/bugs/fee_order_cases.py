"""The order of the reasons for fee, just after a start."""
from contextlib import suppress

from harness import CASES, Net, Node, RpcError, Tx, case, coin, need, promise, run_cases, wait
from storage_cases import pair

CASES.clear()  # those of the imported files
UNDER_THE_MINIMUM = "min relay fee not met"


def first_reason(node: Node, tx: Tx) -> str:
    reasons = []

    def is_answered() -> bool:
        with suppress(OSError, RpcError):
            reasons.append(node.submitpackage([tx.hex], 0)["refusal"]["reason"])
        return bool(reasons)
    wait(is_answered, "an answer")
    return str(reasons[0])


@case
def rival_under_the_minimum_is_told_so_after_a_start() -> None:
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        relay.batch([("submitpackage", [Tx([coin(n)], 5_000).hex]) for n in range(1, 1_000)])
        relay.accept(Tx([coin(0)], 1_000))
        rival = Tx([coin(0)], 10)
        need((got := first_reason(relay, rival)) == UNDER_THE_MINIMUM, f"control: {got}")
        for start in range(1, 21):
            relay.kill()
            promise((got := first_reason(relay.again(), rival)) == UNDER_THE_MINIMUM, f"after start {start}, its reason is {got}")


if __name__ == "__main__":
    run_cases()
