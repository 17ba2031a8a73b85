import json
import time

from common import need
from ferro import Tx, coin, until
from operating import network, start_all, within
from verdicts import asserting_case


@asserting_case
def slowest_gossip_tick_keeps_the_ten_seconds():
    """Promise 3, "as long as each honest node keeps one honest outbound peer", with a `gossip.tick_ms` that the node accepts without a word."""
    def run(tick_ms):
        with network(relays=10, start=False) as nodes:
            for nearer, node in zip(nodes, nodes[1:]):
                node.settings = {"gossip.tick_ms": tick_ms, "peers.outbound": 0, "peers.addnode": json.dumps([nearer.address]),
                                 "courier.when_gossip_fails": "false"}
            if nodes[-1].check().returncode:
                return 0
            nodes[0].settings = {"peers.outbound": 0}
            start_all(nodes)
            time.sleep(6)
            if "tick_ms" in nodes[-1].log():
                return 0
            payment = Tx([coin(1)], 1_000)
            nodes[-1].sendrawtransaction(payment.hex)
            return until(lambda: nodes[0].holds(payment), "the payment", 60)
    need(run(100) < 5, "control: slow at the default too")
    took_s = run(5_000)
    assert took_s < 10, f"a payment took {took_s:.1f} s over ten honest hops"


def dials_after_a_payment(settings):
    """How long after a `sendrawtransaction` the builder gets a new courier link from that node, if it does."""
    with network(relays=3, start=False) as nodes:
        builder, *relays = nodes
        for relay in relays:
            relay.settings = dict(settings)
        start_all(nodes)
        couriers = lambda: builder.metrics()['ferro_links{kind="courier_in"}']  # noqa: E731
        time.sleep(8)
        before, payment, began = couriers(), Tx([coin(1)], 1_000), time.monotonic()
        relays[-1].sendrawtransaction(payment.hex)
        has_dialled = within(5, lambda: couriers() > before)
        took_s = time.monotonic() - began
        need(within(1, lambda: builder.holds(payment)), "gossip did not deliver the payment")
        return took_s if has_dialled else None


@asserting_case
def payment_after_an_idle_day_does_not_show_its_source():
    """spec §4: `sendrawtransaction` "does not show builders where a payment came from". `courier.warm_s` is cut from a day to 3 s."""
    need(dials_after_a_payment({}) is None, "control: a warm node dialled too")
    took_s = dials_after_a_payment({"courier.warm_s": 3})
    assert took_s is None, f"gossip delivered the payment, and yet its node, alone of three, dialled the builder {took_s:.2f} s after the call"
