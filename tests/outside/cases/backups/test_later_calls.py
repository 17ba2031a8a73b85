"""Restores that meet later calls, second restores, and groups that have lost everything."""
import shutil
import time

from common import group_of
from ferro import Tx, coin
from forks import restart
from harness import Net, happens, need, promise, wait
from storage import arm, channel, done, gateway_for, is_healthy, mark_complete, packages, pair, point, start_group, state
from verdicts import case

PAYMENT, UNKNOWN = Tx([coin(2)], 2_000), Tx([coin(3)], 2_000)


@case
def restore_ends_a_package_whose_bump_was_armed_since():
    cheat, package = channel(1, 9_000)
    ladder = [Tx([cheat.out(0)], fee).hex for fee in (12_000, 15_000)]
    for arms, check in (False, need), (True, promise):
        with Net(relays=1) as (builder, relay):
            builder.start().reaches(0).block(cheat)
            relay.start(addnode=[builder]).reaches(1).accept(package)
            relay.back_up()
            relay.again().reaches(1).submitladder([], ladder, 500)
            need(state(relay, package) == -5, "it was not superseded")
            done(packages(relay, "backup", file := builder.dir / "backup.jsonl"))
            relay.roll_back()
            relay.again().reaches(1)
            if arms:
                need(relay.armladder([], ladder, 90, point(1))["package_msg"] == "success", "it was not armed")
            time.sleep(1)
            said = done(packages(relay, "restore", file))
            relay.markcomplete()
            check(state(relay, package) == -5, f"after {said!r} the superseded package is {state(relay, package)}")


@case
def group_orders_its_abandonment_and_an_import_by_their_stamps():
    with Net(relays=4) as (builder, other, *members):
        pair(builder, other)
        start_group(builder, members)
        gateway = gateway_for(members)
        other.accept(PAYMENT)
        gateway.accept(PAYMENT)
        gateway.abandonpackage(PAYMENT.txid)
        gateway.importpackage(other.listpackages()["packages"][0])
        promise(state(gateway, PAYMENT) == -5, f"the abandoned payment is {state(gateway, PAYMENT)}")
        other.accept(PAYMENT)
        gateway.importpackage(other.listpackages()["packages"][0])
        promise(state(gateway, PAYMENT) == "pooled", f"the payment that was sent again is {state(gateway, PAYMENT)}")


@case
def second_restore_keeps_what_was_armed_since_the_loss():
    for ahead_s, check in (0, need), (60, promise):
        with Net(relays=1) as (builder, relay):
            pair(builder, relay)
            (_, justice), files = channel(1), [builder.dir / "older", builder.dir / "newer"]
            for k in range(10, 30):
                relay.accept(Tx([coin(k)], 2_000))
            done(packages(relay, "backup", files[0]))
            restart([relay], ahead_s).abandonarmed(point(1))
            done(packages(relay, "backup", files[1]))
            arm(restart([relay], 0, "saved"), justice, 1)
            for file in files:
                done(packages(relay, "restore", file))
            check(state(relay, justice) == "armed", f"the acknowledged justice is {state(relay, justice)}")


def leads(member):
    return member.getgroupinfo()["group"]["role"] == "leader"


@case
def group_whose_members_have_all_lost_their_records_is_restored():
    with Net(relays=3) as (builder, *members):
        builder.start().reaches(0).mine()
        start_group(builder, members)
        gateway, file = gateway_for(members), builder.dir / "backup.jsonl"
        gateway.accept(PAYMENT)
        done(packages(gateway, "backup", file))
        [it.stop() for it in members]
        [shutil.rmtree(it.data / name) for it in members for name in ("saved", "group")]
        [it.again().reaches(1) for it in members]
        wait(lambda: any(map(leads, members)), "a leader")
        promise(happens(lambda: packages(gateway, "restore", file).returncode == 0, 10), "the restore fails")
        promise(not any(map(is_healthy, members)), "the restore has vouched for the calls after its backup")
        [it.markcomplete() for it in members]
        promise(happens(lambda: all(map(is_healthy, members)), 10), "the members are still incomplete")
        seen = state(gateway, PAYMENT), state(gateway, UNKNOWN)
        promise(seen == ("pooled", -5), "the payment is {}, and an unknown txid is {}".format(*seen))


@case
def group_that_has_lost_everything_takes_a_newer_backup_after_an_older():
    with Net(relays=3) as (builder, *members):
        builder.start().reaches(0).mine()
        start_group(builder, members)
        gateway, payments = gateway_for(members), [Tx([coin(k)], 2_000) for k in range(3)]
        older, between, newer = files = [builder.dir / str(k) for k in range(3)]
        for payment, file in zip(payments, files, strict=True):
            gateway.accept(payment)
            done(packages(gateway, "backup", file))
        [it.stop() for it in members]
        [shutil.rmtree(it.data / name) for it in members for name in ("saved", "group")]
        [it.again().reaches(1) for it in members]
        wait(lambda: any(map(leads, members)), "a leader")
        wait(lambda: packages(gateway, "restore", older).returncode == 0, "the first restore")
        mark_complete(*members)
        wait(lambda: is_healthy(gateway), "a complete group")
        result = packages(gateway, "restore", newer)
        states = [state(gateway, it) for it in payments]
        promise(states == ["pooled"] * 3, f"the payments are {states} after {result.stderr!r}")
        for file in older, between, newer:
            result = packages(gateway, "restore", file)
            promise("nothing was restored" in result.stderr, f"a backup that it has had is imported again: {result.stdout!r}")


@case
def only_markcomplete_completes_a_node_that_has_joined_a_group_since_its_loss():
    with Net(relays=3) as (builder, *members):
        tower, files = members[0], [builder.dir / "other", builder.dir / "own"]
        pair(builder, tower)
        tower.accept(PAYMENT)
        done(packages(builder, "backup", files[0]))
        done(packages(tower, "backup", files[1]))
        tower.stop()
        shutil.rmtree(tower.data / "saved")
        [it.start(addnode=[builder], settings=group_of(members)) for it in members]
        [it.reaches(1) for it in members]
        for file in files:
            wait(lambda: any(map(leads, members)), "a leader")
            result = packages(next(filter(leads, members)), "restore", file, "--merge")
            promise(result.returncode == 0, f"the restore fails: {result.stderr}")
            promise(not happens(lambda: is_healthy(tower), 1), f"the backup `{file.name}` has made the node complete")
        tower.markcomplete()
        promise(happens(lambda: is_healthy(tower), 10) and state(tower, PAYMENT) == "pooled", "the node is not whole after `markcomplete`")
