# ruff: noqa: B023 (each closure is called within its own turn of the loop)
import shutil
import time

from ferro import Tx, coin
from harness import Net, happens, need, promise, wait
from storage import arm, channel, done, first_file_is_unread, flip, is_healthy, packages, pair, point, state
from verdicts import case


def abandoned_armed_record_and_an_old_backup(abandon):
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        (cheat, justice), plain, last, file = channel(7), Tx([coin(8)], 1_000), Tx([coin(9)], 1_000), relay.dir / "backup.jsonl"
        arm(relay, justice, 7)
        relay.accept(plain)
        done(packages(relay, "backup", file))
        abandon(relay, justice)
        relay.abandonpackage(plain.txid)
        time.sleep(0.3)
        # The damage is in the last write, so every ending is intact and is believed.
        relay.accept(last)
        relay.stop()
        flip(relay, last)
        relay.again().reaches(1)
        need(state(relay, justice) == -28, "the salvage has revived it")
        said = done(packages(relay, "restore", file))
        relay.markcomplete()
        need(state(relay, plain) == -5, "the control, an ordinary package, has come back too")
        after = state(relay, justice)
        builder.block(cheat)
        is_sent = happens(lambda: builder.holds(justice), 4)
        promise(after == -5 and not is_sent, f"after {said!r} the abandoned record is {after}; the builder got it: {is_sent}")


@case
def restore_keeps_abandonpackage_of_an_armed_record():
    abandoned_armed_record_and_an_old_backup(lambda node, justice: node.abandonpackage(justice.txid))


@case
def restore_keeps_abandonarmed():
    abandoned_armed_record_and_an_old_backup(lambda node, _: node.abandonarmed(point(7)))


@case
def restore_adds_nothing_to_a_node_that_was_restored_before():
    for is_triggered in False, True:
        with Net(relays=1) as (builder, relay):
            pair(builder, relay)
            (_, justice), file = channel(7), relay.dir / "backup.jsonl"
            for fee in range(1, 30):
                relay.accept(Tx([coin(8)], 1_000 * fee))
            arm(relay, justice, 7)
            relay.watchoutpoints([point(9)])
            done(packages(relay, "backup", file))
            if is_triggered:
                relay.stop()
                shutil.rmtree(relay.data / "saved")
                relay.again().reaches(1)
                done(packages(relay, "restore", file))
                relay.markcomplete()
                wait(lambda: is_healthy(relay), "the node to be complete")
            relay.abandonarmed(point(7))
            relay.unwatchoutpoints([point(9)])
            result = packages(relay, "restore", file)
            seen = state(relay, justice), relay.getstatus()["node"]["watched"]
            (promise if is_triggered else need)(seen == (-5, 0), f"{result.stdout.strip()!r}: the record is {seen[0]}, and {seen[1]} watched")


@case
def restore_to_an_empty_node_keeps_an_armed_ladder_superseded():
    for is_triggered in False, True:
        with Net(relays=2) as (builder, relay, new):
            pair(builder, relay)
            ladder, file = [Tx([coin(7)], 1_000 << n, locktime=3) for n in range(8)], relay.dir / "backup.jsonl"
            need(relay.armladder([], [tx.hex for tx in ladder], 100)["package_msg"] == "success", "not armed")
            later = Tx([coin(7)], 20_000, outputs=2)
            relay.accept(later)
            if is_triggered:
                done(packages(relay, "backup", file))
                relay.kill()
                relay = new.start(addnode=[builder]).reaches(1)
                done(packages(relay, "restore", file))
            builder.block(), builder.block()
            relay.reaches(3)
            happens(lambda: not builder.holds(later), 3)
            shown = [tx.fee for tx in ladder if builder.holds(tx)]
            (promise if is_triggered else need)(
                state(relay, later) == "pooled" and not shown, f"the later package is {state(relay, later)}, and the builder has the rungs {shown}")


@case
def unread_file_gives_back_its_armed_records():
    for is_triggered in False, True:
        with Net(relays=1) as (builder, relay):
            pair(builder, relay)
            old, plain = [channel(k) for k in range(10)], Tx([coin(99)], 1_000)
            for k, (_, justice) in enumerate(old):
                relay.watchoutpoints([point(k)]), arm(relay, justice, k)
            relay.accept(plain)
            first_file_is_unread(relay)
            for k in range(20, 30 if is_triggered else 20):
                relay.watchoutpoints([point(k)]), arm(relay, channel(k)[1], k)
            relay.stop()
            relay.again().reaches(1)
            need(state(relay, plain) == "pooled", "the file was not read again")
            lost = sum(state(relay, justice) != "armed" for _, justice in old)
            watched = relay.getstatus()["node"]["watched"]
            builder.block(old[0][0])
            is_punished = happens(lambda: builder.holds(old[0][1]), 4)
            (promise if is_triggered else need)(not lost and is_punished and watched == 10 + 10 * is_triggered,
                                                f"{lost} of 10 armed records are gone, {watched} of 20 are watched; a cheat is punished: {is_punished}")


@case
def unread_file_is_read_again_after_a_restore():
    for is_triggered in False, True:
        with Net(relays=1) as (builder, relay):
            pair(builder, relay)
            late, file = Tx([coin(2)], 1_000), relay.dir / "backup.jsonl"
            relay.accept(Tx([coin(1)], 1_000))
            done(packages(relay, "backup", file))
            relay.accept(late)
            first_file_is_unread(relay)
            if is_triggered:
                done(packages(relay, "restore", file))
            relay.stop()
            relay.again().reaches(1)
            (promise if is_triggered else need)(state(relay, late) == "pooled",
                f"an intact package is {state(relay, late)}, and /health is {relay.health()[0]}")


@case
def later_backup_is_taken_after_an_earlier_one():
    for is_triggered in False, True:
        with Net(relays=1) as (builder, relay):
            pair(builder, relay)
            late, daily, hourly = Tx([coin(2)], 1_000), relay.dir / "daily.jsonl", relay.dir / "hourly.jsonl"
            relay.accept(Tx([coin(1)], 1_000)), done(packages(relay, "backup", daily))
            relay.accept(late), done(packages(relay, "backup", hourly))
            relay.stop()
            flip(relay, late)
            relay.again().reaches(1)
            if is_triggered:
                done(packages(relay, "restore", daily))
            result = packages(relay, "restore", hourly)
            (promise if is_triggered else need)(state(relay, late) == "pooled" or is_triggered and result.returncode != 0,
                                                f"exit 0 with {result.stdout[:100]!r}, and the lost package is {state(relay, late)}")


@case
def old_directory_does_not_overwrite_its_later_backup():
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        late, file = Tx([coin(2)], 1_000), relay.dir / "backup.jsonl"
        relay.back_up()
        relay.again().reaches(1).accept(late)
        done(packages(relay, "backup", file))
        relay.wipe()
        relay.again().reaches(1)
        need(packages(relay, "backup", file).returncode != 0, "the control, an empty directory, has overwritten it")
        relay.roll_back()
        relay.again().reaches(1)
        result = packages(relay, "backup", file)
        promise(late.txid in file.read_text(), f"{result.stdout[:15]!r}: the only copy of a package is gone")
