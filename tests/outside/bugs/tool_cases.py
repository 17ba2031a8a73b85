"""Backups and restores after a loss, and strangers' requests that are costly before they take a turn."""
import errno
import json
import shutil
import time
from contextlib import contextmanager, suppress

from disk_cases import Disk
from harness import Net, case, happens, need, promise, run_cases, spawn, wait
from ferro import Tx, coin
from groups_cases import Group
from storage_cases import (again, arm, channel, done, first_file_is_unread, gateway_for, outcome, packages, pair, point, start_group,
                           start_with, state)
from stress_cases import ALLOWED_MB, ask, crowd_takes_bounded_memory, drain, fill


# ---- Crowds ---------------------------------------------------------------------------------------------------------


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


# ---- Backups --------------------------------------------------------------------------------------------------------


def is_restored_and_kept(check, node, file, tx):
    said = packages(node, "restore", file).stdout[:16]
    packages(node, "backup", file)
    seen = state(node, tx), tx.txid in file.read_text()
    check(seen == ("pooled", True), f"after {said!r} the package is {seen[0]}; it is in the file after the next backup: {seen[1]}")


def pay_many(node):
    for k in range(10, 30):
        again(lambda k=k: node.accept(Tx([coin(k)], 1_000)))


@case
def resumed_group_neither_skips_nor_overwrites_its_later_backup():
    for is_disk_old, check in (False, need), (True, promise):
        with Group() as group:
            leader, second, third = group.settled()
            tx, file = Tx([coin(1)], 1_000), leader.dir / "backup.jsonl"
            second.back_up(), second.again()
            need(group.settled()[0] is leader, "the leader changed")
            group.cut(third, [leader, second])
            time.sleep(2.5)
            leader.accept(tx)
            done(packages(leader, "backup", file))
            leader.kill(), second.roll_back() if is_disk_old else second.kill()
            group.mend()
            second.again().reaches(1)
            wait(lambda it=second: outcome(it.resumegroup) is None, "resumegroup")
            pay_many(group.gateway)
            is_restored_and_kept(check, group.leader_first([second, third])[0], file, tx)


@case
def group_on_old_disks_neither_skips_nor_overwrites_its_later_backup():
    """In the control the group has not passed the backup's position."""
    for has_passed, check in (False, need), (True, promise):
        with Net(relays=3) as (builder, *members):
            builder.start().reaches(0).mine()
            tx, file = Tx([coin(1)], 1_000), builder.dir / "backup.jsonl"
            start_group(builder, members)
            [it.back_up() for it in members]
            start_group(builder, members)
            gateway = gateway_for(members)
            [gateway.accept(it) for it in (tx, *(Tx([coin(k)], 1_000) for k in range(2, 8)))]
            done(packages(gateway, "backup", file))
            [it.roll_back() for it in members], gateway.kill()
            start_group(builder, members)
            gateway = gateway_for(members)
            if has_passed:
                pay_many(gateway)
            is_restored_and_kept(check, gateway, file, tx)


@case
def copy_without_runs_that_is_put_back_neither_skips_nor_overwrites():
    """A directory of 5c6418f6 has no file `runs`. It is copied over the present one, and in the control into an empty one."""
    for is_emptied, check in (True, need), (False, promise):
        with Net() as (node,):
            node.start().reaches(0).mine()
            late, file = Tx([coin(1)], 1_000), node.dir / "backup.jsonl"
            node.back_up()
            [(it / "runs").unlink(missing_ok=True) for it in (node.data, node.dir / "backup")]
            node.again().reaches(1).accept(late)
            done(packages(node, "backup", file))
            node.kill(), node.again().reaches(1).stop()
            node.roll_back() if is_emptied else shutil.copytree(node.dir / "backup", node.data, dirs_exist_ok=True)
            is_restored_and_kept(check, node.again().reaches(1), file, late)


def start_while(node, *fault):
    """Starts it with a fault of the disk, if one is given, which ends once it is up."""
    disk = Disk(node.data)
    rules = [disk.rule(*fault)] if fault else []
    start_with(node, disk.env).reaches(1)
    disk.lift(*rules)


@case
def old_image_that_started_on_a_full_disk_neither_skips_nor_overwrites():
    for fault, check in ((), need), (("write", "runs", errno.ENOSPC), promise):
        with Net() as (node,):
            node.start().reaches(0).mine()
            late, file = Tx([coin(1)], 1_000), node.dir / "backup.jsonl"
            node.stop(), node.again().reaches(1)
            node.pause(), shutil.copytree(node.data, node.dir / "backup"), node.resume()
            node.accept(late)
            done(packages(node, "backup", file))
            node.roll_back()
            start_while(node, *fault)
            pay_many(node)
            is_restored_and_kept(check, node, file, late)


@case
def restore_adds_nothing_after_one_failed_read_of_runs():
    for fault, check in ((), need), (("read", "runs", errno.EIO, 0, 1), promise):
        with Net() as (node,):
            node.start().reaches(0).mine()
            file = node.dir / "backup.jsonl"
            arm(node, justice := channel(7)[1], 7), node.watchoutpoints([point(8)])
            done(packages(node, "backup", file))
            node.abandonarmed(point(7)), node.unwatchoutpoints([point(8)])
            node.stop()
            start_while(node, *fault)
            said = packages(node, "restore", file).stdout.strip()
            check(state(node, justice) == -5 and "saved" not in said, f"after {said[:30]!r} the abandoned record is {state(node, justice)}")


@case
def unread_file_that_returns_after_a_restore_revives_nothing():
    """The record is armed and abandoned after the restore. In the control the unread file is deleted."""
    for returns, check in (False, need), (True, promise):
        with Net(relays=1) as (builder, relay):
            pair(builder, relay)
            (cheat, justice), file = channel(7), relay.dir / "backup.jsonl"
            relay.accept(Tx([coin(1)], 1_000))
            done(packages(relay, "backup", file))
            first_file_is_unread(relay)
            done(packages(relay, "restore", file))
            arm(relay, justice, 7), relay.abandonarmed(point(7))
            relay.stop()
            [it.unlink() for it in (relay.data / "saved").glob("*.unread") if not returns]
            seen = state(relay.again().reaches(1), justice)
            builder.block(cheat)
            check(not happens(lambda tx=justice, it=builder: it.holds(tx), 2), f"the abandoned record was {seen}, and the builder got it")


@case
def second_restore_of_a_marked_backup_adds_nothing():
    """The backup was taken while the node was marked incomplete. In the control the mark had been cleared."""
    def lose_saved(node):
        node.stop(), shutil.rmtree(node.data / "saved")
        node.again().reaches(1)

    for is_marked, check in (False, need), (True, promise):
        with Net() as (node,):
            node.start().reaches(0).mine()
            file = node.dir / "backup.jsonl"
            lose_saved(node)
            if not is_marked:
                node.markcomplete()
            arm(node, justice := channel(7)[1], 7)
            done(packages(node, "backup", file))
            lose_saved(node)
            done(packages(node, "restore", file))
            node.abandonarmed(point(7))
            said = packages(node, "restore", file).stdout[:27]
            check(state(node, justice) != "armed", f"after {said!r} the abandoned record is armed")


if __name__ == "__main__":
    run_cases()
