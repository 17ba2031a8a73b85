"""Load, and recovery from overload. The first case needs `unshare`, `ip`, `tc` and `nft`. The others need 5 GiB of memory."""
import functools
import json
import os
import subprocess
import time
from types import SimpleNamespace

from crowds import ALLOWED_MB, ask, crowd_takes_bounded_memory, drain, fill
from ferro import Tx, coin
from harness import Net, happens, need, promise, spawn
from stress_model import Line, Load, network, own_namespace
from verdicts import Failed, PLAY, Unproven, case


def in_own_namespace(function):
    @functools.wraps(function)
    def outside():
        if os.environ.get("FERRO_SHAPED"):
            own_namespace()
            return function()
        said = subprocess.run(["unshare", "-n" if os.geteuid() == 0 else "-rn", *PLAY, function.__name__],
                              text=True, capture_output=True, env={**os.environ, "FERRO_SHAPED": "1"})
        if not said.stdout.startswith("ok"):
            raise (Failed if said.stdout.startswith("FAILED") else Unproven)(said.stdout.partition(": ")[2].strip() or said.stderr[-200:])
    return outside


@case
@in_own_namespace
def a_builder_with_twice_the_network_that_it_needs_recovers_from_a_pause():
    """It takes 90 s. The load never changes."""
    net = Net(3, 40)
    with net:
        (builder, *_), relays = network(net, SimpleNamespace(peers=4, fifth=True, settings=""))
        line, load = Line(builder, 1), Load(relays, [builder], 2.8, 26, 120)
        try:
            load.one_package_at_each()
            time.sleep(3)
            before = line.counts()[0]
            time.sleep(7)
            calm = (line.counts()[0] - before) / 7
            line.limit(2 * calm, 2)

            def late_ones():
                began = time.monotonic()
                time.sleep(10)
                happens(lambda: max(load.times(builder, began, began + 10), default=0) <= 10, 10.5)
                times = load.times(builder, began, began + 10)
                need(len(times) > 10, "too few packages were sent")
                return sum(took > 10 for took in times), len(times)

            need(late_ones()[0] == 0 and line.counts()[1] == 0, "the line was too narrow before the pause")
            builder.pause()
            time.sleep(10)
            builder.resume()
            time.sleep(30)
            began, dials = time.monotonic(), line.counts()[3]
            late, sent = late_ones()
            dials = (line.counts()[3] - dials) / (time.monotonic() - began)
            promise(late == 0, f"{late} of {sent} packages that were sent 30 to 40 s after the pause took over 10 s; "
                               f"the builder has {builder.links()} links, and is dialled {dials:.0f} times a second")
        finally:
            load.stop()


@case
def many_listings_of_the_pool_take_bounded_memory():
    with Net() as (node,):
        fill(node.start().reaches(0), 200_000)
        crowd_takes_bounded_memory(node, '{"method": "getrawmempool", "params": [true]}', "stranger", 500, True, 20)


@case
def many_unread_templates_take_bounded_memory():
    with Net() as (node,):
        fill(node.start().reaches(0), 200_000)
        before = node.peak_mb()
        for count in range(1, 501):
            # One after the other, so that only finished replies count.
            said = ask(node, '{"method": "getblocktemplate", "params": [{"rules": ["segwit"]}]}', "read-only").recv(12)
            need(count > 4 or said.endswith(b"200") and node.peak_mb() - before < ALLOWED_MB / 2, "the first templates failed")
            promise(node.peak_mb() - before <= ALLOWED_MB, f"{count} unread templates hold {node.peak_mb() - before} MB")


@case
def many_short_batches_take_bounded_memory():
    with Net() as (node,):
        node.start().reaches(0)
        crowd_takes_bounded_memory(node, '[{"method": "waitfornewblock"}' + ",1" * 65_000 + "]", "stranger", 400, False, 15)


@case
def strangers_batches_of_reads_do_not_hold_up_a_rescue():
    with Net(1, 1) as (builder, relay):
        builder.start(), relay.start(addnode=[builder])
        builder.reaches(0), relay.reaches(0)
        relay.accept(payout := Tx([coin(0)], 100_000, outputs=490))
        body = json.dumps([{"method": "getrawtransaction", "params": [payout.txid, 1]}] * 256)

        def rescue_is_in_time(clients, k):
            for _ in range(clients):
                spawn(drain, ask(relay, body, "stranger"))
            time.sleep(1)
            parent = Tx([coin(k)], 0, version=3, anchor=True)
            child = Tx([parent.anchor, coin(k + 1)], 50_000, version=3)
            ask(relay, json.dumps({"method": "submitpackage", "params": [[parent.hex, child.hex]]}), "wallet")
            return happens(lambda: builder.holds(child), 10)

        need(rescue_is_in_time(2, 10), "a rescue was late beside two clients")
        promise(rescue_is_in_time(400, 20), f"beside 400 strangers with one batch of {len(body)} bytes each, a rescue did not reach the builder in 10 s")
