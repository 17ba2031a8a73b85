"""Random loss starves no builder, whenever it begins."""
import time
from contextlib import ExitStack

from courier import metric
from ferro import Tx, coin
from harness import Net, Node, need, spawn
from lines import losing, start_far_apart
from listeners import send_all
from verdicts import reporting_case


def pay(relays: list[Node], payments: list[Tx], rate: int) -> None:
    began = time.monotonic()
    for turn, at in enumerate(range(0, len(payments), 30)):
        time.sleep(max(0, began + at / rate - time.monotonic()))
        spawn(send_all, relays[turn % len(relays)], payments[at:at + 30])


@reporting_case
def builder_on_a_lossy_line_keeps_up_when_the_traffic_rises(is_trigger: bool) -> str | None:
    """One builder's line loses 6% of its packets at random. Payments rise from 400 a second to 1,200.

    The trigger is that the losses begin before the rise. In the control they begin two seconds after it.
    """
    net = Net(10, 3)
    payments = [Tx([coin(10 + n)], 1_500, outputs=2) for n in range(42_000)]
    light, heavy = payments[:12_000], payments[12_000:]
    with net as nodes, ExitStack() as line:
        start_far_apart(net)
        time.sleep(3)
        if is_trigger:
            line.enter_context(losing("127.1.0.1", 6))
        for at in range(0, len(light) if is_trigger else 2_400, 1_200):
            pay(nodes[-3:], light[at:at + 1_200], 400)
            if 0 < metric(nodes[0], "ferro_builder_narrow_bytes") < 40_000:
                break
        pay(nodes[-3:], heavy[:2_400], 1_200)
        if not is_trigger:
            line.enter_context(losing("127.1.0.1", 6))
        pay(nodes[-3:], heavy[2_400:], 1_200)
        old = heavy[:-12_000:100]
        lacking = [sum(not it.get("result") for it in node.batch([("getmempoolentry", tx.txid) for tx in old])) for node in net.builders]
        need(not any(lacking[1:]), f"the cores are too busy: {lacking}")
        if not lacking[0]:
            return None
        return (f"it lacks {lacking[0]} of {len(old)} sampled payments that are over 10 s old, "
                f"and its window is {metric(nodes[0], 'ferro_builder_narrow_bytes'):.0f} bytes")
