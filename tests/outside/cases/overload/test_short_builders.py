"""A builder that says that it is short of time makes nobody's rescue late."""
import time

from ferro import Tx, coin
from harness import NO_COURIER, Net, Node, happens, need, spawn
from listeners import send_all
from verdicts import reporting_case


def stall(builder: Node, seconds: float) -> None:
    """Leaves it about a hundredth of its time."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        builder.pause()
        time.sleep(0.08)
        builder.resume()
        time.sleep(0.0005)


@reporting_case
def gossiped_rescue_passes_a_builder_that_has_stalled(is_trigger: bool) -> str | None:
    """A relay has neither courier nor carriers, and one honest builder for its peer. Others bring 300 payments a second.

    The trigger is that the builder stalls for 4 s. It has all its time again when the rescue is submitted.
    """
    net = Net(10, 2)
    payments = [Tx([coin(10 + n)], 1_500, outputs=2) for n in range(1_200)]
    parent = Tx([coin(1)], 0, version=3, anchor=True)
    child = Tx([parent.anchor, coin(2)], 50_000, version=3)
    with net as (*builders, payer, relay):
        [builder.start() for builder in builders]
        payer.start(addnode=builders[-2:])
        relay.start(addnode=builders[:1], settings=NO_COURIER + "[gossip]\nexpress = false\n")
        [node.reaches(0, 40) for node in net.nodes]
        time.sleep(3)
        stalling = spawn(stall, builders[0], 4 * is_trigger)
        for at in range(0, len(payments), 60):
            send_all(payer, payments[at:at + 60])
            time.sleep(0.2)
        stalling.join()
        need(happens(lambda: builders[0].holds(payments[-1]), 5), "the builder has not caught up")
        relay.accept(parent, child)
        began = time.monotonic()
        has_come = happens(lambda: any(builder.holds(child) for builder in builders), 40, 0.2)
        if (took := time.monotonic() - began) < 10:
            return None
        return f"the first builder had it after {took:.1f} s" if has_come else "no builder has it after 40 s"
