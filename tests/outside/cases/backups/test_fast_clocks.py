"""A clock was once fast, and has long been right. Its stamps are still ahead when two stores meet."""
import time

from ferro import Tx, coin
from forks import restart
from harness import Net, need, promise
from storage import arm, channel, done, packages, pair, point, start_group, state
from verdicts import case


def justice_after_a_stand_in(once_ahead_s: int) -> str | int | None:
    with Net(relays=2) as (builder, relay, stand_in):
        pair(builder, relay)
        (_, justice), own, other = channel(1), builder.dir / "own", builder.dir / "other"
        restart([relay], once_ahead_s).accept(Tx([coin(9)], 2_000))
        restart([relay], 0)
        done(packages(relay, "backup", own))
        [relay.accept(Tx([coin(k)], 2_000)) for k in range(10, 15)]
        relay.abandonarmed(point(1))
        relay.stop()
        done(packages(stand_in.start(addnode=[builder]).reaches(1), "restore", own))
        arm(stand_in, justice, 1)
        done(packages(stand_in, "backup", other))
        done(packages(relay.again().reaches(1), "restore", other, "--merge"))
        return state(relay, justice)


@case
def stand_ins_arming_outlasts_the_merge_although_a_clock_was_once_fast() -> None:
    need((got := justice_after_a_stand_in(0)) == "armed", f"control: {got}")
    promise((got := justice_after_a_stand_in(3_600)) == "armed", f"the justice that the stand-in acknowledged is {got}")


def justice_after_a_new_machine(once_ahead_s: int) -> str | int | None:
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        (_, justice), file = channel(1), builder.dir / "backup"
        restart([relay], once_ahead_s).accept(Tx([coin(9)], 2_000))
        restart([relay], 0).abandonarmed(point(1))
        done(packages(relay, "backup", file))
        relay.replace_disk()
        arm(relay.again().reaches(1), justice, 1)
        done(packages(relay, "restore", file, "--merge"))
        return state(relay, justice)


@case
def arming_on_a_new_machine_outlasts_the_restore_although_a_clock_was_once_fast() -> None:
    need((got := justice_after_a_new_machine(0)) == "armed", f"control: {got}")
    promise((got := justice_after_a_new_machine(3_600)) == "armed", f"the acknowledged justice is {got}")


@case
def arming_at_a_new_group_outlasts_the_restore_of_a_backup_from_the_future() -> None:
    with Net(relays=4) as (builder, relay, *members):
        pair(builder, relay)
        (_, justice), file = channel(1), builder.dir / "backup"
        restart([relay], 3_600).abandonarmed(point(1))
        done(packages(relay, "backup", file))
        relay.stop()
        start_group(builder, members)
        arm(gateway := restart(members, 0), justice, 1)
        done(packages(gateway, "restore", file, "--merge"))
        promise((got := state(gateway, justice)) == "armed", f"the acknowledged justice is {got}")


def justice_of_a_store_that_was_never_restored(once_ahead_s: int) -> str | int | None:
    with Net(relays=2) as (builder, relay, stand_in):
        pair(builder, relay)
        (_, justice), file = channel(1), builder.dir / "backup"
        restart([relay], once_ahead_s).accept(Tx([coin(9)], 2_000))
        restart([relay], 0).abandonarmed(point(1))
        relay.stop()
        arm(stand_in.start(addnode=[builder]).reaches(1), justice, 1)
        done(packages(stand_in, "backup", file))
        done(packages(relay.again().reaches(1), "restore", file, "--merge"))
        return state(relay, justice)


@case
def new_stores_arming_outlasts_its_merge_into_a_node_whose_clock_was_once_fast() -> None:
    need((got := justice_of_a_store_that_was_never_restored(0)) == "armed", f"control: {got}")
    promise((got := justice_of_a_store_that_was_never_restored(3_600)) == "armed", f"the justice that the stand-in acknowledged is {got}")


def states_after_a_late_merge(once_ahead_s: int, later_s: int, into_the_fast_one: bool) -> list[str | int | None]:
    """A stand-in arms one channel and disarms another. The merge, `later_s` after that, cannot know that the disarming was the later,
    and says so. The wallet repeats that, and the merge is made again."""
    with Net(relays=2) as (builder, relay, stand_in):
        pair(builder, relay)
        (_, justice), (_, revoked), file = channel(1), channel(2), builder.dir / "backup"
        restart([relay], once_ahead_s).accept(Tx([coin(9)], 2_000))
        restart([relay], 0).abandonarmed(point(1))
        arm(relay, revoked, 2)
        relay.stop()
        arm(stand_in.start(addnode=[builder]).reaches(1), justice, 1)
        stand_in.abandonarmed(point(2))
        relay.again()
        source, target = [restart([node], later_s) for node in ([stand_in, relay] if into_the_fast_one else [relay, stand_in])]
        done(packages(source, "backup", file))
        said = done(packages(target, "restore", file, "--merge"))
        is_listed = state(target, revoked) == "armed" and revoked.txid in said
        target.abandonarmed(point(2))
        done(packages(target, "restore", file, "--merge"))
        return [state(target, justice), is_listed, state(target, revoked)]


@case
def merge_comes_out_the_same_whenever_and_wherever_it_is_made() -> None:
    wanted = ["armed", True, -5]
    need((got := states_after_a_late_merge(0, 0, True)) == wanted, f"control: {got}")
    for later_s in [0, 7_200]:
        for into_the_fast_one in [True, False]:
            got = states_after_a_late_merge(3_600, later_s, into_the_fast_one)
            promise(got == wanted, f"{later_s} s later, {into_the_fast_one=}: the justice, whether the revoked one was listed, and its state are {got}")


@case
def merge_keeps_a_justice_whose_channel_was_disarmed_under_a_fast_clock() -> None:
    with Net(relays=2) as (builder, relay, stand_in):
        pair(builder, relay)
        (_, justice), file = channel(1), builder.dir / "backup"
        restart([relay], 3_600).abandonarmed(point(1))
        relay.stop()
        arm(stand_in.start(addnode=[builder]).reaches(1), justice, 1)
        stand_in.accept(payment := Tx([coin(9)], 2_000))
        done(packages(stand_in, "backup", file))
        stand_in.stop()
        done(packages(restart([relay.again()], 0), "restore", file, "--merge"))
        promise((got := [state(relay, justice), state(relay, payment)]) == ["armed", "pooled"], f"{got}")


def justice_after_two_merges(once_ahead_s: int, is_merged_back: bool) -> str | int | None:
    """The justice is disarmed at another store. After the first merge its wallet arms it again, and that is the last call."""
    with Net(relays=2) as (builder, relay, other):
        pair(builder, relay)
        other.start(addnode=[builder]).reaches(1)
        (_, justice), first, second = channel(1), builder.dir / "first", builder.dir / "second"
        restart([relay], once_ahead_s).accept(Tx([coin(9)], 2_000))
        arm(restart([relay], 0), justice, 1)
        time.sleep(2.5)
        other.abandonarmed(point(1))
        time.sleep(2.5)
        done(packages(relay, "backup", first))
        done(packages(other, "restore", first, "--merge"))
        time.sleep(2.5)
        arm(relay, justice, 1)
        source, target = (other, relay) if is_merged_back else (relay, other)
        done(packages(source, "backup", second))
        done(packages(target, "restore", second, "--merge"))
        return state(target, justice)


@case
def later_arming_outlasts_a_second_merge_although_a_clock_was_once_fast() -> None:
    for is_merged_back in [True, False]:
        need((got := justice_after_two_merges(0, is_merged_back)) == "armed", f"control: {got}")
        promise((got := justice_after_two_merges(3_600, is_merged_back)) == "armed", f"{is_merged_back=}: the acknowledged justice is {got}")
