"""What a node answers when it wakes."""
import time

from ferro import RpcError, Tx, coin
from harness import Net, Route, need, promise, wait
from verdicts import case


def first_height_after_a_pause(is_starting: bool) -> int | None:
    """The relay hears one builder at height 1, and waits for the other. It sleeps through five blocks, and wakes to silence."""
    with Net(2, 1) as (heard, silent, relay):
        heard.start(), silent.start()
        heard.reaches(0).mine(1)
        silent.reaches(1)
        silent.pause()
        route = Route(heard)
        relay.start(addnode=[route, silent], published=[route, silent])
        wait(lambda: relay.links(), "the relay's link")
        time.sleep(0.7)
        if is_starting:
            need(relay.height() is None, "the relay was ready too soon")
        else:
            relay.reaches(1)
        relay.pause()
        route.is_cut = True
        heard.mine(5)
        time.sleep(9)  # The longest wait of a starting node is 8 s.
        relay.resume()
        return relay.first_answer(1)[0]


@case
def relay_that_is_paused_while_it_starts_needs_a_new_heartbeat() -> None:
    need(first_height_after_a_pause(False) is None, "the control answered")
    promise((height := first_height_after_a_pause(True)) is None, f"it woke after 9 s and answered from height {height}, with the builder at 6")


@case
def woken_relay_saves_a_rescue_while_it_awaits_the_builders() -> None:
    with Net(1, 1) as (builder, relay):
        builder.start()
        relay.start(addnode=[builder])
        builder.reaches(0).mine(1)
        relay.reaches(1)
        relay.pause()
        builder.pause()
        time.sleep(2)
        relay.resume()
        rescue = Tx([coin(0)], 1_000)
        try:
            outcome = relay.submitpackage([rescue.hex])["package_msg"]
        except RpcError as error:
            outcome = str(error)
        promise(outcome == "success", f"with the builder silent, the rescue got {outcome}")
        builder.resume()
        wait(lambda: builder.holds(rescue), "the builder to hold the rescue")
