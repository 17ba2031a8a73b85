# ruff: noqa: B023 (each closure is called within its own turn of the loop)
import resource
import time
from contextlib import suppress
from pathlib import Path

from disk import Disk
from ferro import Tx, coin
from harness import Net, happens, need, promise, wait
from storage import (again, arm, channel, done, fail_one_read, flip, gateway_for, is_healthy, metrics, outcome, packages, pair, point, rungs,
                     start_after, start_group, start_with, state)
from verdicts import case


@case
def armed_ladder_meets_its_deadline_on_a_full_disk():
    for is_triggered in False, True:
        with Net(relays=1) as (builder, relay):
            pair(builder, relay)
            cheat = Tx([coin(7)], 1_000)
            ladder = rungs(cheat.out(0))
            need(relay.armladder([], [tx.hex for tx in ladder], 4, point(7))["package_msg"] == "success", "not armed")
            if is_triggered:
                relay.fill_disk()
            for block in range(8):
                builder.block(*[Tx([coin(1_000 * (block + 1) + n)], 200_000, pad=99_000) for n in range(290)])
            deadline = builder.height() + 5
            builder.block(cheat)
            builder.block(), builder.block()
            is_met = happens(lambda: builder.holds(ladder[-1]), 15)
            shown = [n for n, tx in enumerate(ladder) if builder.holds(tx)]
            (promise if is_triggered else need)(
                is_met, f"two blocks before the deadline {deadline} the builder has the rungs {shown}; the node: {relay.health()}")


@case
def member_with_a_bad_sector_in_its_group_log_starts():
    with Net(relays=3) as (builder, *members):
        builder.start().reaches(0).mine()
        start_group(builder, members)
        gateway, member, txs = gateway_for(members), members[0], [Tx([coin(k)], 1_000) for k in range(40)]
        # The control: the same bytes are wrong, but can be read.
        for is_triggered, some in (False, txs[:20]), (True, txs[20:]):
            for tx in some:
                again(lambda: gateway.accept(tx))
            member.stop()
            if not is_triggered:
                flip(member, some[5], "group")
                member.again()
                wait(lambda: is_healthy(member) and is_healthy(gateway), "the control to mend itself")
                continue
            path = max((member.data / "group").glob("*.segment"))
            at = path.read_bytes().index(bytes.fromhex(some[5].hex)) // 512 * 512
            disk = Disk(member.data)
            disk.rule("read", f"group/{path.name}", "bad-sector", span=(at, at + 512))
            for _ in range(3):
                start_with(member, disk.env)
                happens(lambda: is_healthy(member) or member.process.poll() is not None, 20)
                if member.process.poll() is None:
                    break
            promise(is_healthy(member), f"three starts ended with {member.process.poll()}: {member.log().splitlines()[-1]}")


def disarmed_at_a_group_that_was_a_lone_tower(harm):
    for is_triggered in False, True:
        with Net(relays=3) as (builder, *members):
            (cheat, justice), other, tower = channel(7), Tx([coin(8)], 1_000), members[0]
            pair(builder, tower)
            tower.accept(other)
            # In the control the record is armed once the group has been formed.
            if is_triggered:
                arm(tower, justice, 7)
            tower.back_up()
            start_group(builder, members)
            gateway = gateway_for(members)
            wait(lambda: all(it.getgroupinfo()["group"]["parked"] == 0 for it in members), "the hand-over")
            if not is_triggered:
                arm(gateway, justice, 7)
            need(state(gateway, justice) == "armed", "the group lacks it")
            again(lambda: gateway.abandonarmed(point(7)))
            wait(lambda: all(state(it, justice) == -5 for it in members), "the abandonment")
            # Later calls make the members drop the start of their log, as any group that is in use does.
            for k in range(100, 130):
                again(lambda: gateway.accept(Tx([coin(k)], 200_000, pad=95_000)))
            tower.stop()
            harm(tower, other)
            tower.again()
            wait(lambda: is_healthy(tower) and is_healthy(gateway), "the member to be refilled", 30)
            happens(lambda: state(gateway, justice) == "armed", 2)
            states = [state(it, justice) for it in members]
            builder.block(cheat)
            is_sent = happens(lambda: builder.holds(justice), 3)
            (promise if is_triggered else need)(states == [-5] * 3 and not is_sent, f"the members say {states}; the builder got it: {is_sent}")


@case
def one_members_damage_revives_no_disarmed_record():
    disarmed_at_a_group_that_was_a_lone_tower(flip)


@case
def one_members_old_disk_revives_no_disarmed_record():
    disarmed_at_a_group_that_was_a_lone_tower(lambda member, _: member.roll_back())


@case
def lack_of_descriptors_does_not_mark_a_sound_store():
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        for start in range(0, 1_200, 40):
            relay.batch([("submitpackage", [Tx([coin(k)], 200_000, pad=95_000).hex], 0) for k in range(start, start + 40)])
        for files in 200, 26:
            relay.stop()
            start_with(relay, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (files, 1_024)))
            wait(lambda: relay.process.poll() is not None or relay.height() == 1, "the start")
            relay.kill()
            relay.again().reaches(1)
            (need if files == 200 else promise)(happens(lambda: is_healthy(relay), 8),
                f"after one start with a soft limit of {files}: {relay.health()[1]['warnings']}")


@case
def fee_bump_is_saved_on_a_full_disk():
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        relay.wipe(), relay.data.mkdir()
        start_after(relay, 'mount -t tmpfs -o size=30m tmpfs "$0"')
        data = Path(f"/proc/{relay.reaches(1).process.pid}/root{relay.data}")
        ladder, plain = rungs(coin(3)), Tx([coin(2)], 1_000)
        relay.submitladder([], [tx.hex for tx in ladder], 100)
        relay.accept(plain), relay.accept(Tx([coin(1)], 1_000)), relay.accept(Tx([coin(1)], 2_000))
        with suppress(OSError), open(data / "filler", "wb", buffering=0) as file:
            [file.write(bytes(4_096)) for _ in range(8_000)]
        need(any(relay.submitpackage([Tx([coin(k)], 1_000).hex])["package_msg"] == "storage-failed" for k in range(10, 3_000)), "it is not full")
        need((data / "saved/reserve").stat().st_blocks * 512 >= 1 << 20, "there is no reserve")
        bump = relay.submitpackage([Tx([coin(1)], 50_000).hex])["package_msg"]
        promise(bump == "success", f"with a whole reserve a bump gets {bump}, and an abandonment {outcome(lambda: relay.abandonpackage(plain.txid))}")


@case
def member_with_a_damaged_group_log_starts_on_a_read_only_disk():
    with Net(relays=3) as (builder, *members):
        builder.start().reaches(0).mine()
        start_group(builder, members)
        gateway, member, txs = gateway_for(members), members[0], [Tx([coin(k)], 1_000) for k in range(3)]
        [gateway.accept(tx) for tx in txs]
        for is_triggered in False, True:
            member.stop()
            if is_triggered:
                flip(member, txs[0], "group")
            start_after(member, 'mount --bind -o ro "$0" "$0"')
            happens(lambda: member.process.poll() is not None or member.height() == 1, 15)
            (promise if is_triggered else need)(member.height() == 1, f"the start ended with {member.log().splitlines()[-1]}")


def group_on_disks(builder, members):
    start_group(builder, members)
    [it.kill() for it in members]
    disks = {it: Disk(it.data) for it in members}
    [start_with(it, disk.env) for it, disk in disks.items()]
    return gateway_for(members), disks


@case
def member_goes_on_after_one_failed_read():
    for is_triggered in False, True:
        with Net(relays=3) as (builder, *members):
            builder.start().reaches(0).mine()
            (gateway, disks), (cheat, justice), later = group_on_disks(builder, members), channel(7), Tx([coin(8)], 1_000)
            arm(gateway, justice, 7)
            time.sleep(1)
            member = next(it for it in members if it.getgroupinfo()["group"]["role"] == "follower")
            if is_triggered:
                fail_one_read(member, disks[member], justice)
            outcome(lambda: gateway.abandonarmed(point(7)))
            again(lambda: gateway.accept(later))
            is_in_step = happens(lambda: (state(member, justice), state(member, later)) == (-5, "pooled"), 20)
            status = outcome(lambda: member.getpackagestatus(justice.txid))
            seen = (f"after 20 s the member says {state(member, later)} for an acknowledged package, and "
                    f"{status if isinstance(status, int) else (status['state'], status['may_be_stale'])} for the disarmed one; "
                    f"its /health is {member.health()[0]}; the gateway's status exits {gateway.command('status').returncode}, with "
                    f"{sum(value for name, value in metrics(gateway).items() if 'missing_copies' in name)} missing copies; "
                    f"an abandonment gets {outcome(lambda: gateway.abandonpackage(later.txid))}")
            builder.block(cheat)
            is_sent = happens(lambda: builder.holds(justice), 3)
            (promise if is_triggered else need)(is_in_step and not is_sent, f"{seen}; the builder got the disarmed one: {is_sent}")


@case
def members_failed_read_during_a_repeat_leaves_no_second_copy():
    for is_triggered in False, True:
        with Net(relays=3) as (builder, *members):
            builder.start().reaches(0).mine()
            gateway, disks = group_on_disks(builder, members)
            tx = Tx([coin(8)], 1_000)
            gateway.accept(tx)
            block = builder.block(tx)
            wait(lambda: all(state(it, tx) == "confirmed" for it in members), "it to confirm")
            time.sleep(0.5)
            member = next(it for it in members if it.getgroupinfo()["group"]["role"] == "follower")
            # After a start, a settled record is no longer in memory.
            member.stop(), start_with(member, disks[member].env)
            wait(lambda: is_healthy(member) and is_healthy(gateway), "the member")
            time.sleep(1)
            rule = fail_one_read(member, disks[member], tx) if is_triggered else None
            again(lambda: gateway.accept(tx))
            time.sleep(0.5)
            need(not is_triggered or disks[member].hits(rule), "the record was not read")
            again(lambda: gateway.abandonpackage(tx.txid))
            builder.invalidateblock(block), builder.block(), builder.block()
            [it.reaches(3) for it in members]
            time.sleep(1)
            states = [state(it, tx) for it in members]
            is_sure = states != [-5] * 3 and not member.getpackagestatus(tx.txid)["may_be_stale"]
            [it.stop() for it in (builder, *members)], [it.again() for it in (builder, *members)]
            builder.reaches(3, 30), wait(lambda: all(map(is_healthy, members)), "the group")
            is_sent = happens(lambda: builder.holds(tx), 3)
            (promise if is_triggered else need)(states == [-5] * 3 and not is_sent,
                                                f"the members say {states} (sure: {is_sure}); after a restart the builder got it: {is_sent}")


@case
def record_that_was_mended_from_memory_keeps_its_ancestors():
    for is_triggered in False, True:
        with Net(relays=2) as (builder, relay, new):
            pair(builder, relay)
            parent, file = Tx([coin(1)], 1_000), relay.dir / "backup.jsonl"
            child, block = Tx([parent.out(0)], 1_000), builder.block(parent)
            relay.reaches(2).accept(child)
            time.sleep(0.5)
            if is_triggered:
                flip(relay, child)
                packages(relay, "backup", file)
                wait(lambda: relay.health()[1]["warnings"] == ["the saved records are incomplete"], "the node to mend it")
                relay.markcomplete()
            done(packages(relay, "backup", file))
            relay.kill()
            builder.invalidateblock(block), builder.block(), builder.block(), builder.stop()
            builder.again().is_declared_ready(3)
            done(packages(new.start(addnode=[builder]).reaches(3), "restore", file))
            (promise if is_triggered else need)(happens(lambda: builder.holds(child), 5), f"the record is {state(new, child)}")


@case
def rung_that_the_builder_has_outlasts_a_kill():
    for is_triggered in False, True:
        with Net(relays=1) as (builder, relay):
            pair(builder, relay)
            relay.stop()
            disk, ladder = Disk(relay.data), rungs(coin(2))
            start_with(relay, disk.env).reaches(1).submitladder([], [tx.hex for tx in ladder], 100)
            time.sleep(1.5)
            if is_triggered:
                disk.rule("write", "saved/", "hold")
            builder.accept(rival := Tx([coin(2)], 20_000, outputs=2)), builder.abandonpackage(rival.txid)
            wait(lambda: builder.holds(ladder[5]), "the climb")
            time.sleep(0 if is_triggered else 0.5)
            relay.kill(), builder.kill()
            builder.again().is_declared_ready(1), relay.again().reaches(1)
            wait(lambda: any(map(builder.holds, ladder)), "a rung")
            (promise if is_triggered else need)(builder.holds(ladder[5]), f"it fell from rung 5 to {[n for n, tx in enumerate(ladder) if builder.holds(tx)]}")
