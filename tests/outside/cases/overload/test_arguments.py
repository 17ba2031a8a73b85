import json
import time
from contextlib import contextmanager, suppress

from crowds import ALLOWED_MB, ask, crowd_takes_bounded_memory, drain, fill
from ferro import Tx, coin
from harness import Net, need, promise, spawn, wait
from storage import again, gateway_for, outcome, start_group
from verdicts import case


def strangers_repeat(server, body, clients):
    def repeat():
        with suppress(OSError):
            for _ in range(100):
                drain(ask(server, body, "stranger"))
    [spawn(repeat) for _ in range(clients)]


def slowest_s(call, seconds=5):
    """Makes `call` with one number after another, for so long or until it has once taken over a second."""
    end, slowest = time.monotonic() + seconds, 0
    for k in range(100_000, 101_000):
        began = time.monotonic()
        if began > end or slowest > 1:
            break
        call(k)
        slowest = max(slowest, time.monotonic() - began)
        time.sleep(0.1)
    return slowest


def slowest_rescue_s(server):
    return slowest_s(lambda k: again(lambda: server.accept(Tx([coin(k)], 5_000))))


@contextmanager
def builder_and_gateway():
    with Net(relays=3) as (builder, *members):
        builder.start().reaches(0).mine()
        start_group(builder, members)
        yield builder, gateway_for(members)


def long_argument():
    """Just under 32 MiB."""
    return '{"method":"gettxspendingprevout","params":[[' + '{"":0},' * 4_700_000 + "0]]}"


@case
def batches_of_help_do_not_hold_up_a_rescue():
    for method, check in ("uptime", need), ("help", promise):
        with Net() as (node,):
            strangers_repeat(node.start().reaches(0), json.dumps([{"method": method}] * 256), 1_000)
            took = slowest_rescue_s(node)
            check(took < 1, f"beside 1,000 strangers with batches of `{method}`, a rescue was acknowledged after {took:.1f} s")


@case
def long_arguments_do_not_hold_up_a_gateways_rescue():
    with builder_and_gateway() as (node, gateway):
        for server, check in (node, need), (gateway, promise):
            clients = [spawn(lambda it: drain(ask(it, long_argument(), "stranger")), server) for _ in range(2)]
            took = slowest_rescue_s(server)
            check(took < 1, f"beside two strangers' calls at {server.name}, a rescue was acknowledged after {took:.1f} s")
            [it.join(30) for it in clients]


@case
def long_arguments_take_bounded_memory_at_a_gateway():
    with builder_and_gateway() as (node, gateway):
        for server, check in (node, need), (gateway, promise):
            clients = [spawn(lambda it: drain(ask(it, long_argument(), "stranger")), server) for _ in range(2)]
            [it.join(30) for it in clients]
            check(server.peak_mb() <= ALLOWED_MB, f"two strangers' calls took {server.name} to {server.peak_mb()} MB")


@case
def strangers_listings_do_not_hold_up_a_wallets_read_at_a_gateway():
    for is_at_gateway, check in (False, need), (True, promise):
        with builder_and_gateway() as (node, gateway):
            server = gateway if is_at_gateway else node
            fill(node, 20_000)
            wait(lambda it=server: it.getmempoolinfo()["size"] == 20_000, "the payments")
            strangers_repeat(server, '{"method": "getrawmempool", "params": [true]}', 1_000)
            took = slowest_s(lambda k, it=server: outcome(lambda: it.testmempoolaccept([Tx([coin(k)], 5_000).hex])), 3)
            check(took < 1, f"beside 1,000 strangers' listings at {server.name}, `testmempoolaccept` took {took:.1f} s")


@case
def batches_of_middling_answers_take_bounded_memory():
    """Each answer is of half a mebibyte, and every client reads."""
    with Net() as (node,):
        block = node.start().reaches(0).block(*(Tx([coin(k)], 1_000) for k in range(3_000)))
        crowd_takes_bounded_memory(node, json.dumps([{"method": "getblockscripts", "params": [block]}] * 60), "stranger", 1_000, True, 20)
