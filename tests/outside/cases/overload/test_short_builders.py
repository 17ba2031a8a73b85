"""A builder that says that it is short of time makes nobody's rescue late."""
import threading
import time
from contextlib import nullcontext

from courier import metric
from ferro import Tx, coin
from harness import NO_COURIER, Net, Node, happens, need, spawn, wait
from listeners import send_all
from releases import last_release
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


@reporting_case
def carried_rescues_reach_a_short_builder_among_older_ones(is_trigger: bool) -> str | None:
    """One builder of twelve has a fiftieth of its time, at 700 payments a second. A relay without a courier gets 200 closes.

    The trigger is that the other builders run FERRO_LAST, which must be d8508d99.
    """
    net, is_over = Net(12, 3), threading.Event()
    parents = [Tx([coin(2 * n)], 0, version=3, anchor=True) for n in range(200)]
    children = [Tx([parent.anchor, coin(2 * n + 1)], 20_000, version=3) for n, parent in enumerate(parents)]
    payments = [Tx([coin(1_000 + n)], 1_500, outputs=2) for n in range(40_000)]
    with net as (short, *fellows, payer, carrier, source):
        short.start()
        with last_release() if is_trigger else nullcontext():
            [builder.start() for builder in fellows]
        payer.start(addnode=[short, *fellows[:2]])
        carrier.start(addnode=[short, *fellows[-2:]])
        source.start(addnode=[carrier], settings=NO_COURIER)
        [node.reaches(0, 40) for node in net.nodes]
        time.sleep(3)

        def squeeze() -> None:
            while not is_over.is_set():
                short.pause()
                time.sleep(0.06)
                short.resume()
                time.sleep(0.001)

        def pay() -> None:
            began = time.monotonic()
            for at in range(0, len(payments), 100):
                if not is_over.wait(max(0, began + at / 700 - time.monotonic())):
                    send_all((payer, carrier)[at // 100 % 2], payments[at:at + 100])

        def lacking(builder: Node) -> int:
            return sum(not it.get("result") for it in builder.batch([("getmempoolentry", child.txid) for child in children]))

        threads = [spawn(squeeze), spawn(pay)]
        try:
            wait(lambda: time.sleep(0.5) or metric(short, "ferro_builder_short"), "the builder to be short", 30)
            time.sleep(10)
            source.batch([("submitpackage", [parent.hex, child.hex], 0) for parent, child in zip(parents, children, strict=True)])
            time.sleep(10)
            late = lacking(short)
        finally:
            is_over.set()
            [thread.join() for thread in threads]
        need(not any(map(lacking, fellows)), "a healthy builder lacks a close")
        return f"the short builder lacks {late} of 200 closes after 10 s" if late else None
