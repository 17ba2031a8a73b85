"""A bump supersedes a record that a block has conflicted, and whose other members have gone on."""
from harness import CASES, Net, Tx, case, coin, happens, need, promise, run_cases, wait
from storage_cases import pair, state

CASES.clear()  # those of the imported files


def parent_after_a_bump(is_conflicted: bool) -> str | int | None:
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        parent = Tx([coin(1)], 1_000)
        child = Tx([parent.out(0), coin(2), coin(3)], 1_000)
        relay.accept(parent, child)
        if is_conflicted:
            builder.block(Tx([coin(3)], 5_000))
            wait(lambda: state(relay, child) == "conflicted", "the conflict")
        relay.accept(Tx([coin(1), coin(2)], 20_000))
        need(state(relay, child) == -5, "the record was not superseded")
        happens(lambda: state(relay, parent) == -5, 2)
        return state(relay, parent)


@case
def bump_of_a_conflicted_record_ends_what_it_beats_in_the_remainder() -> None:
    need((got := parent_after_a_bump(False)) == -5, f"control: {got}")
    promise((got := parent_after_a_bump(True)) == -5, f"the bump has superseded its record, and the beaten parent is {got}")


if __name__ == "__main__":
    run_cases()
