import errno
import shutil
import time

from disk import Disk
from ferro import Tx, coin
from groups import Group
from harness import Net, happens, need, promise, wait
from storage import again, arm, channel, done, first_file_is_unread, gateway_for, mark_complete, outcome, packages, pair, point, start_group, start_with, state
from verdicts import case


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
            mark_complete(*(it.again() for it in members))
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
