import itertools
import os
import resource
import tarfile
import threading
import time
from contextlib import contextmanager

import harness
from clients import Pay
from common import hexes
from courier import metric
from ferro import P2WPKH, Tx, coin
from goals import FEES, anchor_ladders, leave_ladder
from groups import Group, fee_at, info, is_success, one_that_leads, outcome, point, role, rungs_of
from harness import Net, happens, need, promise, wait
from pages import ROOT
from releases import last_release
from storage import arm, channel, done, flip, packages, pair, start_with, state
from validity import Raw, p2sh
from verdicts import case

SAMPLE = ROOT / "tests/samples/5c6418f6-armed.tar.gz"


@case
def backup_from_before_the_upgrade_revives_no_ended_ladder():
    cheat, unrelated = Tx([coin(1)], 1_000), Tx([coin(50)], 2_000)
    first = Tx([cheat.out(0)], 2_000)  # of a ladder that is armed in the sample
    for end in (lambda it: it.abandonpackage(first.txid)), (lambda it: it.accept(Tx([cheat.out(0)], 20_000))):
        with Net(relays=1) as (builder, relay), tarfile.open(SAMPLE) as sample:
            pair(builder, relay)
            (file := builder.dir / "backup.jsonl").write_bytes(sample.extractfile("backup.jsonl").read())
            done(packages(relay, "restore", file))
            relay.accept(unrelated)
            builder.block(cheat)
            wait(lambda: state(relay, first) == "pooled", "the firing")  # noqa: B023
            time.sleep(1)
            end(relay)
            need(state(relay, first) == -5, "the ladder did not end")
            relay.stop()
            flip(relay, unrelated)
            done(packages(relay.again().reaches(2), "restore", file, "--merge"))
            relay.markcomplete()
            promise(state(relay, first) == -5, f"the ended ladder is {state(relay, first)}")


@case
def format_is_raised_before_new_rows_are_acknowledged():
    def fill_disk():
        resource.setrlimit(resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))

    for before_start, check in (None, need), (fill_disk, promise):
        with Net(relays=1) as (builder, relay), tarfile.open(SAMPLE) as sample:
            pair(builder, relay)
            relay.stop()
            (relay.data / "format").write_bytes(sample.extractfile("relay-1/data/format").read())
            start_with(relay, preexec_fn=before_start).reaches(1)
            resource.prlimit(relay.process.pid, resource.RLIMIT_FSIZE, (-1, -1))
            arm(relay, channel(1)[1], 1)
            relay.kill()
            written = (relay.data / "format").read_bytes()[:12]
            check(written == b"ferro data 4", f"`format` is {written}")


@case
def old_and_new_nodes_refuse_each_other_without_a_ban():
    for is_builder_old in True, False:
        with Net(relays=1) as (builder, relay):
            with last_release():
                builder.start().reaches(0).mine()
                relay.start(addnode=[builder]).reaches(1)
            relay.accept(first := Tx([coin(0)], 2_000))
            new, old = (relay, builder) if is_builder_old else (builder, relay)
            new.stop(), new.again()
            promise(happens(lambda: "refuse this node" in relay.log(), 20), "the relay's log does not say that it is refused")
            promise(is_builder_old or "version 2 of the wire format" in builder.log(), "the builder's log does not name the version")
            for node in new, old:
                promise(metric(node, "ferro_peer_bans_total") == 0, f"{node.name} has banned a peer")
            old.stop(), old.again()
            relay.reaches(1).accept(second := Tx([coin(1)], 2_000))
            promise(happens(lambda: builder.holds(first) and builder.holds(second), 15), "they do not work together once both are new")


@case
def group_upgrades_a_member_at_a_time_and_loses_no_call():
    """The steps of the changelog: the builders first, and then the followers and the leader."""
    with last_release():
        group = Group().__enter__()
    try:
        acknowledged, refused, is_over = [], [], threading.Event()

        def pay():
            for tx in (Tx([coin(n)], 2_000) for n in itertools.takewhile(lambda _: not is_over.wait(0.05), range(5_000))):
                reply = outcome(lambda tx=tx: group.gateway.submitpackage([tx.hex]))
                acknowledged.append(tx) if is_success(reply) else refused.append(reply)
        (wallet := threading.Thread(target=pay, daemon=True)).start()
        group.builder.stop(), group.builder.again().reaches(1)
        time.sleep(16)  # until the members are stale
        for member in reversed(group.leader_first()):
            member.stop(), member.again().reaches(1)
            wait(lambda member=member: role(member) in ("leader", "follower"), "the member to return", 30)
            time.sleep(2)
        is_over.set(), wallet.join()
        need(len(acknowledged) > 100, f"only {len(acknowledged)} calls were made")
        promise(not refused, f"{len(refused)} calls failed, such as {refused[:1]}")
        promise(happens(lambda: all(map(group.builder.holds, acknowledged)), 20), "the builder lacks an acknowledged payment")
    finally:
        group.__exit__()


@contextmanager
def group_with_an_old_member():
    """Yields the group, and then checks that its old member has applied the whole log."""
    with last_release():
        group = Group().__enter__()
    try:
        old, *upgraded = reversed(group.settled())
        for node in group.builder, *upgraded:
            node.stop(), node.again().reaches(1)
        leader = one_that_leads(upgraded)
        yield group
        index = info(leader)["applied"]
        promise(happens(lambda: info(old)["applied"] >= index, 10), f"the old member has stopped at {info(old)['applied']} of {index}")
    finally:
        group.__exit__()


@case
def anchor_ladder_stops_no_member_that_awaits_its_upgrade():
    with group_with_an_old_member() as group:
        submitted, armed, _ = anchor_ladders()
        leave_ladder(group.gateway, [submitted[0]], submitted[1], 100)
        group.gateway.armladder([armed[0].hex], hexes(armed[1]), 100)
        wait(lambda: all(group.builder.holds(rungs[0]) for _, rungs in (submitted, armed)), "the first rungs")


def restore_beside_an_old_member(is_armed):
    close, change = anchor_ladders()[0][0], Pay([coin(200)], 500, [P2WPKH])
    rungs = [Pay([close.out(2), change.out(0)], fee, [P2WPKH]) for fee in FEES]
    with Net(builders=1, relays=0) as (source,), group_with_an_old_member() as group:
        source.start().reaches(0).mine(1)
        if is_armed:
            source.armladder([close.hex], hexes(rungs), 100)
        else:
            source.accept(change), leave_ladder(source, [close], rungs, 100)
        done(packages(source, "backup", source.dir / "backup"))
        early = packages(leader := group.leader_first()[0], "restore", source.dir / "backup")
        promise(early.returncode and "upgraded" in early.stderr, f"beside an old member, the restore says {early.stderr}")
        index = info(leader)["applied"]
        promise(happens(lambda: all(info(it)["applied"] >= index for it in group.members), 10), "the old member has stopped")
        for member in group.members:
            member.stop(), member.again()
            group.is_well()
        done(packages(group.leader_first()[0], "restore", source.dir / "backup"))
        if is_armed:
            group.builder.accept(change)
        promise(happens(lambda: group.builder.holds(rungs[0]), 20), "the restored ladder was not sent")


@case
def restored_ladder_stops_no_member_that_awaits_its_upgrade():
    restore_beside_an_old_member(is_armed=False)


@case
def restored_armed_ladder_stops_no_member_that_awaits_its_upgrade():
    restore_beside_an_old_member(is_armed=True)


@case
def record_of_the_last_release_that_ends_in_a_small_number_is_offered():
    """spec.md §4: "Every acknowledged transaction that is still valid … is offered until it confirms"."""
    def fate(script_sig):
        with Net(relays=1) as (builder, relay):
            funding = Raw([coin(0)], [(10**6, p2sh(b""))])
            spend = Raw([funding.out(0)], [(998_000, P2WPKH)], script_sigs={0: script_sig})
            with last_release():
                builder.start().reaches(0).block(funding)
                relay.start(addnode=[builder]).reaches(1)
            builder.stop(), relay.accept(spend), relay.stop()
            builder.again().reaches(1), relay.again().reaches(1)
            is_offered = happens(lambda: builder.holds(spend), 12)
            status = relay.getpackagestatus(spend.txid)
            builder.block(spend)  # which fails unless it is still valid
            return is_offered, status["state"], status.get("refusal", {}).get("reason")
    need(fate(b"\x00")[0], "the control, which ends in OP_0, was not offered")
    is_offered, status, reason = fate(b"\x51")
    promise(is_offered, f"a block can hold it, but no builder does: it is {status}, with {reason}")


def fee_and_health_after_a_bump(is_last_upgraded):
    need(os.environ.get("FERRO_LAST"), "it needs the program of d8508d99, as FERRO_LAST")
    new, harness.FERRO = harness.FERRO, os.environ["FERRO_LAST"]  # The gateway is new throughout.
    try:
        with Group() as group:
            harness.FERRO = new
            old, *others = group.settled()
            rungs, bump = rungs_of(coin(1)), Tx([coin(1)], 1_500)
            need(is_success(group.gateway.submitladder([], hexes(rungs), 5)), "the ladder was refused")

            def is_whole():
                return all(role(it) in ("leader", "follower") for it in group.members)
            group.builder.stop()
            group.builder.again().reaches(1)
            for member in others + [old] * is_last_upgraded:
                member.stop()
                member.again().reaches(1)
                wait(is_whole, "the member to return", 30)
            old.pause()
            wait(lambda: "leader" in map(role, others), "an upgraded leader")
            old.resume()
            wait(is_whole, "the paused member to return", 30)
            wait(lambda: isinstance(outcome(lambda: [group.gateway.watchoutpoints([point(coin(2))])]), list), "the watch", 30)
            group.gateway.accept(bump)
            time.sleep(3)
            status = group.gateway.health()[1]["status"]
            group.block(at=others)
            group.block(at=others)
            happens(lambda: group.builder.holds(rungs[-1]), 6)

            # Until its upgrade it reaches no builder, so only its own word shows what it would pay.
            def has_ended():
                return getattr(outcome(lambda: old.getpackagestatus(rungs[0].txid)), "code", None) == -5
            promise(has_ended() or status != "ok", "the last member still has the ladder, and the gateway is ok")
            old.stop()
            old.again().reaches(3)
            promise(happens(has_ended, 30), "after its upgrade the last member still has the ladder")
            happens(lambda: group.builder.holds(rungs[-1]), 3)
            return fee_at(group.builder, [bump, *rungs]), status
    finally:
        harness.FERRO = new


@case
def member_that_awaits_its_upgrade_pays_no_bumped_ladder():
    need(fee_and_health_after_a_bump(True) == (1_500, "ok"), "control: the bump did not stay")
    fee, status = fee_and_health_after_a_bump(False)
    promise(fee == 1_500, f"a bump of 1,500 sat ended the ladder, the gateway was {status}, and the builder holds {fee} sat")
