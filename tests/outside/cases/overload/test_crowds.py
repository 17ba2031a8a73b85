"""Crowds of strangers whose requests are within every limit."""
import json
import time
from contextlib import suppress

from crowds import ask, crowd_takes_bounded_memory, drain, fill
from ferro import Tx, coin
from harness import Net, need, promise, spawn
from verdicts import case


@case
def unread_replies_to_short_batches_take_bounded_memory():
    with Net() as (node,):
        crowd_takes_bounded_memory(node.start().reaches(0), "[1" + ",1" * 65_000 + "]", "stranger", 900, False, 15)


@case
def many_diagrams_of_the_pool_take_bounded_memory():
    with Net() as (node,):
        fill(node.start().reaches(0), 200_000)
        crowd_takes_bounded_memory(node, '{"method": "getmempoolfeeratediagram"}', "stranger", 1_500, True, 20)


def rescue_is_quick_beside(clients, calls_of):
    """`calls_of` gives the batch that each client sends, again and again, from a pooled chain of 64."""
    with Net() as (node,):
        node.start().reaches(0)
        chain = [Tx([coin(0)], 1_000)]
        while len(chain) < 64:
            chain.append(Tx([chain[-1].out(0)], 1_000))
        node.accept(*chain)
        body = json.dumps([{"method": method, "params": params} for method, *params in calls_of(chain)])

        def slowest_s(first_coin):
            def seconds(k):
                began = time.monotonic()
                node.accept(Tx([coin(k)], 5_000))
                return time.monotonic() - began
            return max(seconds(k) for k in range(first_coin, first_coin + 5))

        def repeat():
            with suppress(OSError):
                for _ in range(5):
                    drain(ask(node, body, "stranger"))
        need(slowest_s(10) < 1, "a rescue was slow with no crowd")
        for _ in range(clients):
            spawn(repeat)
        time.sleep(2)
        took = slowest_s(20)
        promise(took < 1, f"beside {clients} strangers, a rescue was acknowledged after {took:.1f} s")


@case
def batches_of_ancestors_do_not_hold_up_a_rescue():
    rescue_is_quick_beside(200, lambda chain: [("getmempoolancestors", chain[-1].txid, True)] * 256)
