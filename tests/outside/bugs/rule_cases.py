"""Cases for the rules that end whole families of bugs: ladders that meet, deadlines, and copies. Each passes a control first."""
import time

from harness import KEEPS_TWO_BLOCKS, Net, Route, case, happens, need, promise, run_cases, wait
from ferro import RpcError, Tx, coin


def rungs(inputs, first=1_000, count=12, **shape):
    return [Tx(inputs, first << n, **shape) for n in range(count)]


def hexes(txs):
    return [tx.hex for tx in txs]


def ok(result):
    need(result["package_msg"] == "success", f"a call was refused: {result['package_msg']}")


def shown_fee(node, ladder):
    txids = node.getpackagestatus(ladder[0].txid)["txids"]
    return next(tx.fee for tx in ladder if tx.txid in txids)


def state(node, tx):
    try:
        return node.getpackagestatus(tx.txid)["state"]
    except RpcError as error:
        return error.code


def linked(builder, relay):
    builder.start().reaches(0)
    builder.mine()
    relay.start(addnode=[builder]).reaches(1)


@case
def ladders_with_different_fee_coins_do_not_bid_against_each_other():
    with Net(relays=1) as (builder, relay):
        linked(builder, relay)
        parent = Tx([coin(0)], 0, version=3, anchor=True)
        first, second = (rungs([parent.anchor, coin(n)], fee, version=3) for n, fee in ((1, 1_000), (2, 1_500)))
        ok(relay.submitladder([parent.hex], hexes(first), 100))
        time.sleep(2)
        need(shown_fee(relay, first) == 1_000, "a ladder climbed alone")
        ok(relay.submitladder([parent.hex], hexes(second), 100))
        time.sleep(8)
        paid = [tx.fee for tx in first + second if builder.holds(tx)]
        promise(paid and paid[0] <= 3_000, f"the builder holds a child of {paid} sat, in an empty pool")


def justices(count, version, is_cheat_pooled, seconds):
    """Arms one ladder for each output of a cheat. No two share a coin. Returns what they pay once the cheat has confirmed."""
    with Net(relays=1) as (builder, relay):
        linked(builder, relay)
        cheat = Tx([coin(n) for n in range(4)], 20_000, outputs=count, version=version)
        ladders = [rungs([cheat.out(n)], version=version) for n in range(count)]
        for ladder in ladders:
            ok(relay.armladder([], hexes(ladder), 100))
        if is_cheat_pooled:
            builder.accept(cheat)
            wait(lambda: relay.holds(cheat), "the cheat to reach the relay")
            time.sleep(seconds)
        builder.block(cheat)
        relay.reaches(2)
        time.sleep(3)
        pool = set(builder.getrawmempool())
        paid = [tx.fee for ladder in ladders for tx in ladder if tx.txid in pool]
        need(len(paid) == count, f"only {len(paid)} justices reached the builder")
        return sum(paid)


@case
def justices_of_one_version_3_cheat_do_not_bid_against_each_other():
    need(justices(2, 3, False, 0) <= 4_000, "they climbed without meeting")
    paid = justices(2, 3, True, 8)
    promise(paid <= 8_000, f"two justices pay {paid} sat, where 2,000 would do")


@case
def justices_that_overfill_a_cluster_do_not_bid_against_each_other():
    need(justices(60, 2, True, 5) <= 120_000, "they climbed although all fit")
    paid = justices(70, 2, True, 20)
    promise(paid <= 280_000, f"70 justices pay {paid} sat, where 70,000 would do")


@case
def import_does_not_revive_an_abandoned_armed_record():
    with Net() as (builder,):
        builder.start().reaches(0)
        cheat, plain = Tx([coin(0)], 1_000), Tx([coin(1)], 1_000)
        justice = Tx([cheat.out(0)], 5_000)
        builder.accept(plain)
        ok(builder.armpackage([justice.hex]))
        backup = builder.listpackages({"snapshot": True})["packages"]
        builder.abandonpackage(plain.txid), builder.abandonpackage(justice.txid)
        need(state(builder, justice) == -5, "the abandonment did nothing")
        for entry in backup:
            builder.importpackage(entry["record"])
        need(state(builder, plain) == -5, "an ordinary record came back")
        builder.block(cheat)
        promise(not happens(lambda: builder.holds(justice), 3), "the abandoned record was armed again, and fired")


def late_arming(is_fee_coin_confirmed):
    with Net() as (builder,):
        builder.start().reaches(0)
        cheat, change = Tx([coin(0)], 1_000), Tx([coin(1)], 1_000)
        builder.accept(change)
        builder.block(cheat, *[change] * is_fee_coin_confirmed)
        ladder = [Tx([cheat.out(0), change.out(0)], 1_000 * n) for n in range(1, 41)]
        ok(builder.armladder([], hexes(ladder), 6))
        wait(lambda: builder.holds(ladder[0]), "the ladder to fire")
        for _ in range(6):
            builder.block()
            time.sleep(0.3)
        return shown_fee(builder, ladder)


@case
def unconfirmed_fee_coin_does_not_put_off_an_armed_deadline():
    need(late_arming(True) == 40_000, "the deadline was not kept with a confirmed fee coin")
    fee = late_arming(False)
    promise(fee == 40_000, f"at its deadline the ladder pays {fee} sat, and not its top rung")


@case
def old_directory_does_not_overwrite_its_newer_backup():
    with Net() as (builder,):
        builder.start().reaches(0)
        builder.mine()
        builder.accept(Tx([coin(0)], 1_000))
        builder.back_up()
        builder.again().reaches(1)
        for n in range(1, 50):
            builder.accept(Tx([coin(n)], 1_000))
        path = builder.dir / "packages.jsonl"
        need("Wrote 50" in builder.command("packages", "backup", path).stdout, "the first backup failed")
        builder.roll_back()
        builder.again().reaches(1)
        said = builder.command("packages", "backup", path)
        promise(len(path.read_text().splitlines()) > 50, f"49 records of the backup are gone: {said.stdout[:15]}")


@case
def builder_that_trails_the_others_says_so():
    with Net(builders=3, relays=1) as (one, two, lagging, relay):
        one.start(published=[one, two])
        two.start(published=[one, two])
        lagging.start(published=[one, two])
        one.reaches(0).mine()
        lagging.reaches(1).stop()
        relay.start(addnode=[one], published=[one, two], settings=KEEPS_TWO_BLOCKS + "keep_snapshot = false\n").reaches(1)
        route = Route(relay)
        lagging.start(addnode=[route], published=[]).reaches(1)
        wait(lambda: lagging.health()[1]["builders_heard"] == 3, "all builders to be heard")
        route.is_cut = True
        one.block(Tx([coin(0)], 1_000))
        one.mine(29)
        relay.reaches(31)
        time.sleep(2)
        route.is_cut = False
        time.sleep(40)
        code, health = lagging.health()
        need(lagging.height() != 31, "it got the blocks")
        promise(code == 503 and health["may_be_stale"], f"at height {lagging.height()} of 31, /health is {code}: {health}")


def pays_top_at_deadline(has_peer):
    with Net(relays=2) as (builder, peer, relay):
        linked(builder, peer)
        relay.start(addnode=[peer]).reaches(1)
        ladder = [Tx([coin(0)], 1_000 * n) for n in range(1, 41)]
        ok(relay.submitladder([], hexes(ladder), 6))
        wait(lambda: builder.holds(ladder[0]), "the first rung")
        if not has_peer:
            peer.kill()
        for _ in range(4):
            builder.block()
        is_on_top = happens(lambda: builder.holds(ladder[-1]), 25)
        need(relay.health()[1]["builders_heard"] == 1, "the relay does not hear the builder")
        return is_on_top


@case
def deadline_goes_by_the_height_that_the_builders_have_signed():
    need(pays_top_at_deadline(True), "the deadline was not kept with a peer")
    promise(pays_top_at_deadline(False), "one block before the deadline, the builder has lacked the top rung for 25 s")


if __name__ == "__main__":
    run_cases()
