"""A backup meets what its node or group has done since: after a loss, on old disks, and with wrong clocks."""
import shutil
import time

import harness
from ferro import Tx, coin
from forks import restart
from harness import Net, happens, need, promise, wait
from storage import again, arm, channel, done, gateway_for, is_healthy, mark_complete, packages, pair, point, rungs, start_group, state
from verdicts import case

PAYMENT, BUMP = Tx([coin(1)], 5_000), Tx([coin(1)], 20_000)


def restore_keeps_later_calls(count, lost, *flags):
    for ahead_s, check in (0, need), (60, promise):
        with Net(relays=count) as (builder, *nodes):
            builder.start().reaches(0).mine()
            start_group(builder, nodes) if count > 1 else nodes[0].start(addnode=[builder]).reaches(1)
            server, (_, justice), file = restart(nodes, ahead_s), channel(1), builder.dir / "backup.jsonl"
            server.watchoutpoints([point(1)])
            server.unwatchoutpoints([point(1)])
            server.abandonarmed(point(1))
            done(packages(server, "backup", file))
            server = restart(nodes, 0, lost)
            arm(server, justice, 1)
            server.watchoutpoints([point(1)])
            done(packages(server, "restore", file, *flags))
            seen = state(server, justice), again(server.getstatus)["node"]["watched"]
            check(seen == ("armed", 1), "the acknowledged justice is {}, and {} of 1 outpoints are watched".format(*seen))


@case
def restore_after_a_loss_keeps_what_was_armed_since():
    restore_keeps_later_calls(1, "saved")


@case
def merge_into_a_group_keeps_what_was_armed_there():
    restore_keeps_later_calls(3, ".", "--merge")


@case
def restore_keeps_later_calls_although_the_fast_stamps_have_passed():
    for lose in (lambda it: shutil.rmtree(it.data / "saved")), harness.Node.roll_back:
        with Net(relays=1) as (builder, relay):
            pair(builder, relay)
            (_, justice), payment, file = channel(1), Tx([coin(2)], 2_000), builder.dir / "backup.jsonl"
            relay.back_up()
            restart([relay], 60).abandonarmed(point(1))
            relay.accept(payment)
            relay.abandonpackage(payment.txid)
            done(packages(relay, "backup", file))
            relay.stop()
            lose(relay)
            arm(restart([relay], 0), justice, 1)
            relay.accept(payment)
            done(packages(restart([relay], 120), "restore", file))
            seen = state(relay, justice), state(relay, payment)
            promise(seen == ("armed", "pooled"), "the justice is {}, and the payment is {}".format(*seen))


@case
def merge_takes_the_calls_of_a_stand_in_with_a_fast_clock():
    with Net(relays=2) as (builder, relay, stand_in):
        pair(builder, relay)
        (_, justice), files = channel(1), [builder.dir / "own", builder.dir / "other"]
        arm(relay, justice, 1)
        done(packages(relay, "backup", files[0]))
        done(packages(restart([stand_in.start(addnode=[builder]).reaches(1)], 60), "restore", files[0]))
        stand_in.abandonarmed(point(1))
        done(packages(stand_in, "backup", files[1]))
        done(packages(relay, "restore", files[1], "--merge"))
        promise(state(relay, justice) == -5, f"the disarmed justice is {state(relay, justice)}")


@case
def later_backups_abandonarmed_ends_what_an_earlier_backup_has_fired():
    for order, check in (-1, need), (1, promise):
        with Net(relays=2) as (builder, relay, empty):
            pair(builder, relay)
            closing, files = Tx([coin(1)], 1_000), [builder.dir / "older", builder.dir / "newer"]
            ladder = rungs(closing.out(0), 10)
            need(relay.armladder([], [it.hex for it in ladder], 6, point(1))["package_msg"] == "success", "it was not armed")
            done(packages(relay, "backup", files[0]))
            relay.abandonarmed(point(1))
            done(packages(relay, "backup", files[1]))
            relay.kill()
            builder.block(closing)
            empty.start(addnode=[builder]).reaches(2)
            for file in files[::order]:
                done(packages(empty, "restore", file, "--merge"))
                time.sleep(0.5)
            seen = state(empty, ladder[0])
            [builder.block() for _ in range(4)]
            pays = happens(lambda: builder.holds(ladder[-1]), 2)  # noqa: B023
            check(seen == -5 and not pays, f"the disarmed ladder is {seen}, and the builder gets its rung of 512,000 sat: {pays}")


@case
def later_backup_ends_what_an_old_directory_has_fired():
    for put_back, check in (harness.Node.wipe, need), (harness.Node.roll_back, promise):
        with Net(relays=1) as (builder, relay):
            pair(builder, relay)
            closings, file = [Tx([coin(k)], 1_000) for k in range(2)], builder.dir / "backup.jsonl"
            disarmed, bumped = rungs(closings[0].out(0)), [Tx([closings[1].out(0), coin(9)], 1_000 << n) for n in range(10)]
            for k, ladder in enumerate((disarmed, bumped)):
                relay.armladder([], [it.hex for it in ladder], 50, point(k))
            relay.back_up()
            relay.again().reaches(1).abandonarmed(point(0))
            builder.block(*closings)
            time.sleep(1)
            relay.accept(Tx([closings[1].out(0)], 9_000))
            need(state(relay, bumped[0]) == -5, "the bump did not end the ladder")
            done(packages(relay, "backup", file))
            put_back(relay)
            relay.again().reaches(2)
            time.sleep(0.5)
            done(packages(relay, "restore", file))
            relay.markcomplete()
            seen = state(relay, disarmed[0]), state(relay, bumped[0])
            check(seen == (-5, -5), "the disarmed ladder is {}, and the bumped one is {}".format(*seen))


def before_and_after_the_restore(count):
    with Net(relays=count) as (builder, *members):
        builder.start().reaches(0).mine()
        start_group(builder, members) if count > 1 else members[0].start(addnode=[builder]).reaches(1)
        gateway, file = gateway_for(members), builder.dir / "backup.jsonl"
        resent, bump = Tx([coin(1)], 2_000), Tx([coin(3)], 900_000)
        abandoned, bumped, hurried = (rungs(coin(k)) for k in (2, 3, 4))

        def restart_all(while_down):
            [while_down(it) for it in members]
            [it.again() for it in members]
            mark_complete(*members)
            wait(lambda: is_healthy(gateway), "the restart")

        def seen():
            (record,) = gateway.listpackages({"txid": hurried[0].txid})["packages"]
            named = {"resent": resent, "bump": bump, "abandoned": abandoned[0], "bumped": bumped[0]}
            return {name: state(gateway, tx) for name, tx in named.items()} | {"deadline": record["ladder"]["deadline_height"]}

        gateway.accept(resent)
        gateway.abandonpackage(resent.txid)
        for ladder in abandoned, bumped, hurried:
            gateway.submitladder([], [it.hex for it in ladder], 500)
        restart_all(harness.Node.back_up)
        again(lambda: gateway.accept(resent))
        gateway.accept(bump)
        gateway.abandonpackage(abandoned[0].txid)
        gateway.submitladder([], [it.hex for it in hurried], 6)
        before = seen()
        done(packages(gateway, "backup", file))
        restart_all(harness.Node.roll_back)
        said = done(packages(gateway, "restore", file))
        time.sleep(1)
        return before, seen(), said


@case
def group_on_old_disks_takes_all_of_its_later_backup():
    for count, check in (1, need), (3, promise):
        before, after, said = before_and_after_the_restore(count)
        check(before == after, f"the backup had {before}. After {said!r} there is {after}")


def after_restore(end_bump):
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        relay.accept(PAYMENT)
        relay.back_up()
        relay.again().reaches(1).accept(BUMP)
        end_bump(relay)
        need(state(relay, PAYMENT) == -5, "it was not superseded")
        done(packages(relay, "backup", relay.dir / "later"))
        relay.roll_back()
        done(packages(relay.again().reaches(1), "restore", relay.dir / "later"))
        relay.markcomplete()
        relay.stop(), builder.stop()  # which empties the pools
        builder.again(), relay.again().reaches(1)
        return happens(lambda: builder.holds(PAYMENT), 2), state(relay, PAYMENT)


@case
def later_backup_ends_a_payment_whose_bump_has_ended():
    need(after_restore(lambda _: None) == (False, -5), "the control, a live bump, failed")
    seen = after_restore(lambda node: node.abandonpackage(BUMP.txid))
    promise(seen == (False, -5), f"whether the builder holds the superseded payment, and its state: {seen}")
