"""The manual's recovery from losing most disks: empty all members, restore the last backup, merge a survivor's.
Restores that meet armed records, or stamps from a clock that was fast.
"""
import time

from ferro import Tx, coin
from forks import restart
from harness import Net, happens, need, promise, wait
from storage import again, arm, done, gateway_for, is_healthy, packages, pair, point, rungs, start_group, state
from verdicts import case


def states_after_recovery(restores_the_older):
    with Net(relays=3) as (builder, *members):
        builder.start().reaches(0).mine()
        start_group(builder, members)
        gateway, parents = gateway_for(members), [Tx([coin(k)], 1_000) for k in (1, 2)]
        children = [Tx([it.out(0), coin(10 + k)], 2_000) for k, it in enumerate(parents)]
        for package in zip(parents, children, strict=True):
            gateway.accept(*package)
        done(packages(gateway, "backup", older := builder.dir / "older"))
        builder.block(Tx([coin(10), coin(11)], 9_000))
        wait(lambda: all(state(gateway, it) == "conflicted" for it in children), "the conflicts")
        time.sleep(1)
        again(lambda: gateway.abandonpackage(parents[0].txid))
        gateway.accept(bump := Tx([coin(2)], 5_000))
        need([state(gateway, it) for it in parents] == [-5, -5], "the parents have not ended")
        done(packages(gateway, "backup", newer := builder.dir / "newer"))
        [it.replace_disk() for it in members]
        [it.again() for it in members]
        wait(lambda: all(map(is_healthy, [*members, gateway])), "a new group")
        if restores_the_older:
            done(packages(gateway, "restore", older))
            time.sleep(3)
        done(packages(gateway, "restore", newer, "--merge"))
        time.sleep(1)
        return [state(gateway, it) for it in (*parents, bump)]


@case
def survivors_backup_ends_the_remainders_of_the_older_one():
    for restores_the_older, check in (False, need), (True, promise):
        states = states_after_recovery(restores_the_older)
        check(states == [-5, -5, "pooled"], f"the abandoned parent, the bumped one and its bump are {states}")


@case
def later_backup_ends_an_armed_ladder_whose_bump_has_ended():
    for abandons, check in (False, need), (True, promise):
        with Net(relays=1) as (builder, relay):
            pair(builder, relay)
            ladder, bump, file = rungs(CHEAT.out(0), 10), Tx([CHEAT.out(0)], 9_000), builder.dir / "backup.jsonl"
            need(relay.armladder([], [it.hex for it in ladder], 4, point(1))["package_msg"] == "success", "it was not armed")
            relay.back_up()
            relay.again().reaches(1).accept(CHEAT, bump)
            time.sleep(1)
            if abandons:
                relay.abandonpackage(bump.txid)
            need(state(relay, ladder[0]) == -5, "the bump did not end the ladder")
            done(packages(relay, "backup", file))
            relay.roll_back()
            builder.stop()  # which empties its pool
            builder.again(), relay.again().reaches(1)
            done(packages(relay, "restore", file))
            relay.markcomplete()
            time.sleep(1)
            seen = state(relay, ladder[0])
            builder.reaches(1).block(CHEAT)
            [builder.block() for _ in range(3)]
            pays = happens(lambda: builder.holds(ladder[-1]), 2)  # noqa: B023
            check(seen == -5 and not pays, f"the superseded ladder is {seen}, and the builder gets its rung of 512,000 sat: {pays}")


@case
def backup_of_a_restored_node_keeps_what_was_saved_since_the_loss():
    for ahead_s, check in (0, need), (60, promise):
        with Net(relays=2) as (builder, relay, empty):
            pair(builder, relay)
            ladder, payment, files = rungs(coin(1)), Tx([coin(1)], 5_000), [builder.dir / "first", builder.dir / "second"]
            need(restart([relay], ahead_s).submitladder([], [it.hex for it in ladder], 500)["package_msg"] == "success", "it was refused")
            done(packages(relay, "backup", files[0]))
            restart([relay], 0, "saved").accept(payment)
            done(packages(relay, "restore", files[0]))
            relay.markcomplete()
            need((state(relay, payment), state(relay, ladder[0])) == ("pooled", -5), "the first restore went wrong")
            done(packages(relay, "backup", files[1]))
            relay.kill()
            said = done(packages(empty.start(addnode=[builder]).reaches(1), "restore", files[1]))
            seen = state(empty, payment), state(empty, ladder[0])
            check(seen == ("pooled", -5), "after {!r} the live payment is {}, and the ladder that it bumped is {}".format(said, *seen))


@case
def restore_keeps_an_arming_of_what_was_abandoned_before_the_loss():
    for ahead_s, check in (0, need), (60, promise):
        with Net(relays=1) as (builder, relay):
            pair(builder, relay)
            justice, file = Tx([CHEAT.out(0)], 5_000), builder.dir / "backup.jsonl"
            arm(restart([relay], ahead_s), justice, 1)
            builder.accept(CHEAT)
            wait(lambda: state(relay, justice) == "pooled", "the firing")  # noqa: B023
            relay.abandonpackage(justice.txid)
            done(packages(relay, "backup", file))
            builder.abandonpackage(CHEAT.txid)
            relay.stop(), builder.stop()  # which empties the pools
            builder.again()
            arm(restart([relay], 0, "saved"), justice, 1)
            need(state(relay, justice) == "armed", "it does not sleep")
            done(packages(relay, "restore", file))
            time.sleep(0.5)
            seen = state(relay, justice)
            builder.reaches(1).block(CHEAT)
            check(happens(lambda: builder.holds(justice), 3), f"the justice is {seen}, and no builder gets it after the cheat")  # noqa: B023


CHEAT = Tx([coin(1)], 1_000)


def justice_outlasts_the_restore(cheats_before_the_loss):
    for ahead_s, check in (0, need), (60, promise):
        with Net(relays=1) as (builder, relay):
            pair(builder, relay)
            justice, payment, file = Tx([CHEAT.out(0), coin(2)], 6_000), Tx([coin(2)], 8_000), builder.dir / "backup.jsonl"
            arm(relay, justice, 1)
            relay.back_up()
            restart([relay], ahead_s).accept(payment)
            if cheats_before_the_loss:
                builder.block(CHEAT)
                wait(lambda: state(relay, justice) == "waiting", "the firing")  # noqa: B023
                time.sleep(1)
            done(packages(relay, "backup", file))
            relay.roll_back()
            if not cheats_before_the_loss:
                builder.block(CHEAT)
            relay.again().reaches(2)
            wait(lambda: state(relay, justice) in ("waiting", "pooled"), "the old disk to fire")  # noqa: B023
            said = done(packages(relay, "restore", file))
            check(state(relay, justice) != -5, f"after {said!r} the justice is -5")


@case
def restore_keeps_a_justice_that_the_disk_and_the_backup_both_have_live():
    justice_outlasts_the_restore(True)


@case
def restore_keeps_a_justice_that_has_fired_since_the_loss():
    justice_outlasts_the_restore(False)


@case
def ladder_that_is_sent_again_after_a_loss_ends_no_restored_bump():
    for coins in [coin(1)], [coin(1), coin(2)]:
        with Net(relays=1) as (builder, relay):
            pair(builder, relay)
            old, new, file = rungs(coin(1)), [Tx(coins, fee) for fee in (3_000, 3_000_000)], builder.dir / "backup.jsonl"
            for ladder in old, new:
                need(relay.submitladder([], [it.hex for it in ladder], 500)["package_msg"] == "success", "it was refused")
            done(packages(relay, "backup", file))
            restart([relay], 0, "saved")
            need(relay.submitladder([], [it.hex for it in old], 500)["package_msg"] == "success", "the repeat was refused")
            said = done(packages(relay, "restore", file))
            relay.kill()
            promise(state(relay.again().reaches(1), new[0]) != -5, f"after {said!r} the bump is -5")
