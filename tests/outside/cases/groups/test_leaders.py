"""Who leads a group, and what its late calls, leaders and members bring about."""
import base64
import http.client
import json
import os
import subprocess
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from common import hexes
from ferro import RpcError, Tx, coin
from groups import Group, fee_at, is_success, outcome, overtaken, role, rungs_of, state
from harness import FERRO, happens, need, promise, spawn, wait
from verdicts import case


def payment_after_a_late_ladder(arrives):
    with Group() as group:
        group.settled()
        gateway, rungs, payment = group.gateway, rungs_of(coin(0), coin(1)), Tx([coin(0), coin(2)], 50_000)
        overtaken(group, lambda: gateway.submitladder([], hexes(rungs), 100), lambda: gateway.accept(payment), arrives)
        time.sleep(0.5)
        return state(gateway, payment), fee_at(group.builder, [payment, *rungs])


@case
def late_ladder_does_not_displace_a_later_payment():
    need((got := payment_after_a_late_ladder(False)) == ("pooled", 50_000), f"control: {got}")
    status, fee = payment_after_a_late_ladder(True)
    promise(status == "pooled", f"the acknowledged payment is {status}, and the builder holds a rung of {fee} sat of the older call")


def fee_after_a_late_payment(arrives):
    with Group() as group:
        group.settled()
        gateway, rungs, payment = group.gateway, rungs_of(coin(0), coin(2)), Tx([coin(0), coin(1)], 100_000)
        overtaken(group, lambda: gateway.submitpackage([payment.hex], 0),
                  lambda: need(is_success(gateway.submitladder([], hexes(rungs), 100)), "the ladder was refused"), arrives)
        time.sleep(0.5)
        return fee_at(group.builder, [payment, *rungs])


@case
def late_payment_does_not_raise_a_later_ladder():
    need(fee_after_a_late_payment(False) == 1_000, "the control climbed")
    fee = fee_after_a_late_payment(True)
    promise(fee == 1_000, f"the ladder was acknowledged at 1000 sat, and pays {fee} to outbid its wallet's older call")


def listen(node):
    """A list that grows with the node's events."""
    events, link = [], http.client.HTTPConnection("127.0.0.1", node.rpc_port)
    link.request("GET", "/events", headers={"Authorization": "Basic " + base64.b64encode(b"user:password").decode()})
    stream = link.getresponse()

    def read():
        with suppress(OSError, http.client.HTTPException):
            for line in stream:
                if line.startswith(b"data:") and line[5:].strip():
                    events.append(json.loads(line[5:]))
    spawn(read)
    return events


def words_after_a_repeat(is_leader_late):
    """What a follower and the gateway tell of blocks, as pairs of an event and a rung."""
    with Group(delay=0.03) as group:
        leader, follower, _ = group.settled()
        gateway, builder, rungs = group.gateway, group.builder, rungs_of(coin(0))
        gateway.submitladder([], hexes(rungs), 1_000)
        time.sleep(1)
        group.block()
        wait(lambda: all(it.holds(rungs[1]) for it in group.members), "a climb")
        streams = listen(follower), listen(gateway)
        group.wires[leader, builder].delay = 0.3 * is_leader_late
        builder.block(rungs[0])
        wait(lambda: (follower if is_leader_late else leader).height() == 3, "the block")
        need((leader.height() == 2) == is_leader_late, "the leader was not late")
        gateway.submitladder([], hexes(rungs), 1_000)
        time.sleep(3)
        txids = [tx.txid for tx in rungs]
        return [[(it["event"], txids.index(it["txids"][0])) for it in events if it["event"] in ("confirmed", "revived")] for events in streams]


@case
def repeat_at_a_late_leader_confirms_no_wrong_rung():
    words = words_after_a_repeat(False)
    need(all(set(told) == {("confirmed", 0)} for told in words), f"the control told {words}")
    words = words_after_a_repeat(True)
    promise(all(set(told) == {("confirmed", 0)} for told in words), f"rung 0 confirmed, and no block was undone. A follower and the gateway told {words}")


def refused_reads(both_lose_a_member):
    """How many of the reads from 20 to 32 s after the cuts get an error, and who led in each second."""
    with Group() as group:
        gateways = group.gateway, group.new_gateway()
        for it in gateways:  # Started together, so that their timers are alike in every run.
            it.kill()
            it.process = subprocess.Popen([FERRO, "gateway", "--config", it.dir / "gateway.toml"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        time.sleep(0.5)
        first = group.settled()[0]
        group.cut(gateways[0], [first])
        wait(lambda: role(first) == "follower", "a handover")
        if both_lose_a_member:
            group.cut(gateways[1], group.leader_first()[:1])
        began, refused, leaders = time.monotonic(), 0, ""
        while (elapsed := time.monotonic() - began) < (32 if both_lose_a_member else 8):
            leaders += str(group.members.index(group.leader_first()[0]))
            if elapsed > (20 if both_lose_a_member else 1):
                refused += sum(isinstance(outcome(it.listspends), RpcError) for it in gateways)
            time.sleep(1)
        return refused, leaders


@case
def two_gateways_settle_on_the_member_that_both_reach():
    need(refused_reads(False)[0] == 0, "reads failed with only one link down")
    refused, leaders = refused_reads(True)
    promise(not refused, f"{refused} reads were -28 over 20 s after the cuts. The leaders were {leaders}")


def four_elect_a_leader(has_longer_log):
    with Group(size=5) as group:
        old, *rest = group.settled()

        def submit():
            with suppress(OSError, RpcError):
                old.submitpackage([Tx([coin(0)], 1_000).hex], 0)
        group.cut(old, rest)
        if has_longer_log:
            spawn(submit)
        time.sleep(0.15)
        [it.kill() for it in group.members]
        group.mend()
        time.sleep(0.3)
        old.again()
        wait(lambda: role(old), "the old leader to start")
        [it.again() for it in rest]
        wait(lambda: all(role(it) not in (None, "recovering") for it in rest), "the members to hear each other")
        need(role(old) != "leader", "the election came too soon")
        old.kill()
        return happens(lambda: any(role(it) == "leader" for it in rest), 10)


@case
def four_members_of_five_elect_a_leader():
    need(four_elect_a_leader(False), "they elected nobody although the logs were equal")
    for _ in range(4):  # A member that has heard three others first does not take that floor.
        promise(four_elect_a_leader(True), "four of five are up, each has heard the three others, and they have no leader after 10 s")


def words_after_a_confirmation(was_out_of_reach):
    with Group() as group:
        leader, late, other = group.settled()
        gateway, payment, rival = group.gateway, Tx([coin(0)], 1_000), Tx([coin(0), coin(1)], 9_000)
        events = listen(gateway)
        gateway.accept(payment)
        wait(lambda: all(it.holds(payment) for it in group.members), "the payment to spread")
        leader.kill()
        group.cut(late, [other, group.builder] + [gateway] * was_out_of_reach)
        time.sleep(2.5)
        group.block(payment, at=[other, gateway])
        wait(lambda: any(it["event"] == "confirmed" for it in events), "the event")
        group.cut(late, [gateway], False)
        time.sleep(0.4)
        outcome(lambda: gateway.submitpackage([rival.hex], 0))
        need(late.holds(rival), "the rival did not reach the late member")
        time.sleep(1)
        group.cut(late, [group.builder], False)
        late.reaches(2)
        time.sleep(2)
        need(state(gateway, payment) == "confirmed", "it has not confirmed")
        names = [it["event"] for it in events if it["event"] == "missed" or payment.txid in it.get("txids", ())]
        return [name for name in names[names.index("confirmed"):] if name not in ("delivered", "builder-refused")]


@case
def rejoined_member_has_not_the_last_word_on_a_confirmed_package():
    words = words_after_a_confirmation(False)
    need(words[-1] in ("confirmed", "missed"), f"the control told {words}")
    words = words_after_a_confirmation(True)
    promise(words[-1] in ("confirmed", "missed"), f"it is confirmed, and the gateway's stream ends with {words}")


SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t size, off64_t at) {
    char link[40], path[600] = {0}, *part;
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, 500) > 0 && (part = strstr(path, "/data/saved/"))) {
        strcpy(part, "/unreadable");
        if (!access(path, F_OK)) return errno = EIO, -1;
    }
    return ((ssize_t (*)(int, void *, size_t, off64_t))dlsym(RTLD_NEXT, "pread64"))(fd, to, size, at);
}
"""


def repeat_while_reads_fail(place):
    """The last reply, whether the builder has the top rung, the role of the member that cannot read, and the gateway's health."""
    with tempfile.TemporaryDirectory() as folder:
        shim = Path(folder) / "shim.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-o", shim, "-", "-ldl"], input=SHIM, text=True, check=True)
        os.environ["LD_PRELOAD"] = str(shim)
        try:
            with Group() as group:
                members, gateway = group.settled(), group.gateway
                (members[place].dir / "unreadable").touch()
                rungs, replies = rungs_of(coin(0)), []
                gateway.submitladder([], hexes(rungs), 100)
                time.sleep(1)

                def is_taken():
                    replies.append(outcome(lambda: gateway.submitladder([], hexes(rungs), 3)))
                    return is_success(replies[-1])
                happens(is_taken, 15, 0.5)
                said = replies[-1]["package_msg"] if isinstance(replies[-1], dict) else replies[-1].code
                return said, group.builder.holds(rungs[-1]), role(members[place]), gateway.health()[0]
        finally:
            del os.environ["LD_PRELOAD"]


@case
def leader_that_cannot_read_hands_over():
    need((got := repeat_while_reads_fail(1))[0] == "success", f"with a follower that cannot read: {got}")
    said, is_held, its_role, health = repeat_while_reads_fail(0)
    promise(said == "success", f"after 15 s a nearer deadline is {said}. Top rung at the builder: {is_held}. It is the {its_role}, and /health is {health}")
