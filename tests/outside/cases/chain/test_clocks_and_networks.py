import json
import os
import signal
import struct
import subprocess
import time

from common import need
from operating import Own, height, network, rescue, shifted_clock, start_all, state, within
from verdicts import asserting_case


def list_builders(nodes, builders):
    """Writes the network file again, with these builders."""
    listed = "".join(f'[[builders]]\nid = "{it.id}"\naddress = "127.0.0.1:{it.port}"\n' for it in builders)
    (nodes[0].dir.parent / "network.toml").write_text("block_interval_s = 0\n" + listed)


@asserting_case
def chain_of_another_network_is_not_served():
    """spec §2: "Only builders make blocks: the network file lists their public keys", and §1: never a wrong answer.
    A relay has run on a test network, and is given the real network's file. It may refuse to start, or start over."""
    with network(builders=2, relays=2, start=False) as nodes:
        test, real, moved, fresh = nodes
        parent, child = rescue(1)
        list_builders(nodes, [test])
        start_all([test, moved])
        test.accept(parent, child)
        test.mine(20)
        need(within(20, lambda: height(moved) == 20), "the relay did not follow the test network")
        test.end(), moved.end()

        list_builders(nodes, [real])
        start_all([real, fresh])
        real.mine(5)
        need(within(10, lambda: height(fresh) == 5), "control: a fresh relay did not follow")
        moved.start()
        within(75, lambda: moved.process.poll() is not None or height(moved) is not None)
        within(5, lambda: height(moved) in (None, 5))
        if moved.process.poll() is not None or height(moved) in (None, 5):
            return
        moved.accept(parent, child)
        arrived = within(10, lambda: real.holds(parent, child))
        raise AssertionError(f"it answers from height {height(moved)} and the network is at 5; /health {moved.get('/health')}; a rescue that only the "
                             f"old chain has is acknowledged, is {state(moved, child)}, and {'reached' if arrived else 'never reached'} the builder")


@asserting_case
def emptied_node_catches_up_after_a_builder_was_replaced():
    """"A node that comes back with an old or empty disk catches up before it answers" (spec §1, §5).
    A builder has lost its key, and all nodes are given a network file with its new one.
    Either those nodes refuse that file, or a node with an empty disk can follow them."""
    with network(builders=3, relays=2, start=False) as nodes:
        first, lost, successor, relay, emptied = nodes
        list_builders(nodes, [first, lost])
        start_all([first, lost, relay])
        for builder, target in ((first, 3), (lost, 6), (first, 9)):
            builder.mine(3)
            need(within(10, lambda: {height(it) for it in (first, lost, relay)} == {target}), "no common tip")
        emptied.start()
        need(within(15, lambda: height(emptied) == 9), "control: a node with an empty disk did not catch up")
        for node in nodes:
            node.end()
        emptied.wipe()

        list_builders(nodes, [first, successor])
        first.start(), relay.start()
        if within(3, lambda: first.process.poll() is not None) or not within(20, lambda: height(first) == height(relay) == 9):
            return
        first.mine(1)
        emptied.start()
        seen = set()
        caught_up = within(75, lambda: seen.add(height(emptied)) or 10 in seen)
        assert caught_up, (f"the others run on at height {height(relay)}, and for 75 s the emptied node answered {seen} (None is -28); "
                           f"/health {emptied.get('/health')}; it banned {emptied.metrics()['ferro_peer_bans_total']:.0f} peers")


def health_when_blocks_stop(offset_s):
    with network(start=False, block_interval_s=1) as (builder, relay):
        builder.popen = shifted_clock(offset_s)
        start_all([builder, relay])
        need(within(10, lambda: height(relay) >= 2), "no blocks")
        keeper = Own(builder.dir.parent, "keeper")  # So that the relay still has a peer.
        try:
            keeper.settings = {"peers.addnode": json.dumps([relay.address])}
            keeper.start(), keeper.ready()
            builder.end()
            time.sleep(25)
            metrics = relay.metrics()
            return relay.get("/health"), time.time() - metrics["ferro_chain_tip_timestamp_seconds"]
        finally:
            keeper.end()


@asserting_case
def stale_tip_is_noticed_after_a_block_from_the_future():
    """operating.md: /health is 503 with a stale tip, and FerroStaleTip means "There has been no block for ten intervals"."""
    need("stale" in health_when_blocks_stop(0)[0][1], "control: not stale with right clocks")
    health, age_s = health_when_blocks_stop(3_600)
    assert health[0] == 503, f"25 intervals without a block: /health {health}, and the alert sees an age of {age_s:.0f} s"


SUSPEND = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
/* As on Linux, CLOCK_MONOTONIC leaves out the seconds of a suspension, and the other clocks count them. */
static volatile long *asleep_s;
static int (*real_clock)(clockid_t, struct timespec *);
static long (*real_call)(long, ...);
__attribute__((constructor)) static void init(void) { asleep_s = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("ASLEEP"), O_RDONLY), 0); }
int clock_gettime(clockid_t id, struct timespec *time) {
    if (!real_clock) real_clock = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real_clock(id, time);
    if (asleep_s && id == CLOCK_MONOTONIC) time->tv_sec -= *asleep_s;
    return result;
}
long syscall(long number, ...) {
    long a[6]; struct timespec until; va_list list;
    va_start(list, number);
    for (int at = 0; at < 6; at++) a[at] = va_arg(list, long);
    if (!real_call) real_call = dlsym(RTLD_NEXT, "syscall");
    if (number == SYS_futex && (a[1] & 127) == 9 && a[3] && asleep_s) {
        until = *(struct timespec *)a[3], until.tv_sec += *asleep_s, a[3] = (long)&until;
    }
    return real_call(number, a[0], a[1], a[2], a[3], a[4], a[5]);
}
"""


def first_block_has_the_rescue(is_suspension):
    with network(start=False, block_interval_s=5) as (builder, relay):
        library, asleep = builder.dir / "suspend.so", builder.dir / "asleep"
        need(subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"], input=SUSPEND, text=True).returncode == 0, "no C compiler")
        asleep.write_bytes(bytes(8))
        builder.popen = {"env": {**os.environ, "LD_PRELOAD": str(library), "ASLEEP": str(asleep)}}
        start_all([builder, relay])
        need(within(15, lambda: height(relay) >= 2), "no blocks")
        tip, (parent, child) = height(relay), rescue(1)
        builder.signal(signal.SIGSTOP)
        relay.setnetworkactive(False)  # The links of a suspended machine are lost.
        relay.accept(parent, child)
        time.sleep(10.2)
        relay.setnetworkactive(True)
        with open(asleep, "r+b") as file:
            file.write(struct.pack("q", 10 * is_suspension))
        builder.signal(signal.SIGCONT)
        need(within(15, lambda: height(builder) > tip), "no block after waking")
        return child.txid in builder.getblock(builder.getblockhash(tip + 1))["tx"]


@asserting_case
def suspended_builder_asks_its_peers_before_its_next_block():
    """spec §3.7: a builder that "was paused for over a second, asks its peers for the best of their pools before it makes a block"."""
    need(first_block_has_the_rescue(False), "control: the rescue was passed over after SIGSTOP too")
    assert first_block_has_the_rescue(True), "after 10 s of suspension its first block passed over a rescue that its peer had held for all that time"
