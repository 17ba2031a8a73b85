"""A relay sleeps through some blocks, and its link stays silent for a moment after it wakes."""
import time
from collections.abc import Iterator
from contextlib import contextmanager

from ferro import RpcError, Tx, coin
from harness import Net, Node, Route, happens, later, need, promise, wait
from layouts import Ladder
from verdicts import case

SILENCE_S = 1.6  # Over the second after which it saves and climbs, and under the two after which it counts as cut off.


@contextmanager
def builder_and_relay() -> Iterator[tuple[Node, Node, Route]]:
    with Net(1, 1) as (builder, relay):
        builder.start().reaches(0).mine(1)
        route = Route(builder)
        relay.start(addnode=[route], published=[route]).reaches(1)
        yield builder, relay, route


@contextmanager
def asleep(relay: Node, route: Route, is_silent: bool) -> Iterator[None]:
    """Without the silence, it has caught up when this ends."""
    relay.pause()
    route.is_cut = True
    yield
    time.sleep(2)
    route.is_cut = is_silent
    later(SILENCE_S, lambda: setattr(route, "is_cut", False))
    relay.resume()
    if not is_silent:
        wait(lambda: relay.height() not in (None, 1), "the relay to catch up")


def wake_with_a_dead_rival(builder: Node, relay: Node, route: Route, is_silent: bool) -> None:
    """It pays 100,000 sat for coin 0, and loses its other coin in the first of five blocks."""
    builder.accept(rival := Tx([coin(0), coin(50)], 100_000))
    wait(lambda: relay.holds(rival), "the rival")
    builder.abandonpackage(rival.txid)
    with asleep(relay, route, is_silent):
        builder.block(Tx([coin(50)], 1_000))
        builder.mine(4)


def answer_beside_a_dead_rival(is_silent: bool) -> str:
    ladder = Ladder()
    with builder_and_relay() as (builder, relay, route):
        wake_with_a_dead_rival(builder, relay, route, is_silent)
        try:
            return relay.submitpackage([ladder.parent.hex, ladder.rungs[0].hex])["package_msg"]
        except RpcError as error:
            return f"error {error.code}"


@case
def woken_relay_refuses_no_rescue_for_a_dead_rival() -> None:
    need(answer_beside_a_dead_rival(False) == "success", "the control was refused")
    answer = answer_beside_a_dead_rival(True)
    promise(answer in ("success", "error -28"), f"a rescue that the builder would take got: {answer}")


def shown_rung(builder: Node, relay: Node, ladder: Ladder) -> int | None:
    relay.reaches(builder.height())
    happens(lambda: ladder.rung_at(builder), 2)
    return ladder.rung_at(builder)


def rung_beside_a_dead_rival(is_silent: bool) -> int | None:
    with builder_and_relay() as (builder, relay, route):
        wake_with_a_dead_rival(builder, relay, route, is_silent)
        return shown_rung(builder, relay, Ladder(count=10).submit(relay))


@case
def woken_relay_outbids_no_dead_rival() -> None:
    need(rung_beside_a_dead_rival(False) == 0, "the control climbed")
    need((rung := rung_beside_a_dead_rival(True)) is not None, "no rung was shown")
    promise(rung == 0, f"with no live rival the ladder pays {1_000 << rung} sat, where 1000 would do")


def rung_after_its_goal_confirmed(is_silent: bool) -> int | None:
    with builder_and_relay() as (builder, relay, route):
        ladder = Ladder().submit(relay)
        wait(lambda: builder.holds(ladder.rungs[0]), "the first rung")
        time.sleep(1)
        with asleep(relay, route, is_silent):
            [builder.block() for _ in range(6)]
            builder.block(ladder.parent)
            [builder.block() for _ in range(12)]
        return shown_rung(builder, relay, ladder)


@case
def woken_relay_raises_no_ladder_whose_goal_has_confirmed() -> None:
    need(rung_after_its_goal_confirmed(False) == 0, "the control climbed")
    need((rung := rung_after_its_goal_confirmed(True)) is not None, "no rung was shown")
    promise(rung == 0, f"twelve blocks after its goal confirmed, the ladder went from 1000 to {1_000 << rung} sat")


def rung_beside_its_own_dead_record(is_silent: bool) -> int | None:
    with builder_and_relay() as (builder, relay, route):
        relay.accept(rival := Tx([coin(0), coin(50)], 100_000))
        wait(lambda: builder.holds(rival), "the rival")
        with asleep(relay, route, is_silent):
            builder.block(Tx([coin(50)], 1_000))
            builder.mine(4)
        return shown_rung(builder, relay, Ladder(count=10).submit(relay))


@case
def woken_relay_outbids_no_dead_record_of_its_own() -> None:
    need(rung_beside_its_own_dead_record(False) == 0, "the control climbed")
    need((rung := rung_beside_its_own_dead_record(True)) is not None, "no rung was shown")
    promise(rung == 0, f"with no live rival the ladder pays {1_000 << rung} sat, where 1000 would do")
