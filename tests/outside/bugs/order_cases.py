"""Repeats, restores and rivals: which of two calls counts."""
import tarfile
from contextlib import suppress
from pathlib import Path

from harness import CASES, Net, case, happens, need, promise, run_cases, wait
from ferro import Tx, coin
from backup_cases import back_up, state, up
from connectors_cases import SMALL_POOL, Pay, Wallet, crowd, outcome, script, served
from groups_cases import point
from pages import ROOT
from remainder_cases import saved
from storage_cases import done, pair, start_after

CASES.clear()  # of the files that lend their helpers


def rivals_in_view(bump_sat):
    """The bump adds a coin, so it does not end the payment's record. In the control the pool has room."""
    with served(SMALL_POOL) as (builder, relay, server), Wallet(server) as wallet:
        for n, check in enumerate([need, promise]):
            own, added = coin(2 * n), coin(2 * n + 1)
            payment, bump = Pay([own], 900, [script(n)] * 4), Pay([own, added], bump_sat, [script(n)] * 4)
            if check is promise:
                builder.mine()
                server.reaches(1)
                crowd(builder, [relay])
            for tx in payment, bump:
                wallet.broadcast(tx)
                wait(lambda tx=tx: builder.holds(tx), "the builder to have it")
            is_alone = happens(lambda n=n, bump=bump: wallet.history(script(n)) == [(bump.txid, 0)], 6)
            names = {payment.txid: "payment", bump.txid: "bump"}
            history = [names[txid] for txid, _ in wallet.history(script(n))]
            unspent = [name for txid, name in names.items() if relay.gettxout(txid, 0)]
            spender = names.get(relay.gettxspendingprevout([point(own)])[0].get("spendingtxid"))
            check(is_alone and unspent == ["bump"] and spender == "bump",
                  f"the history has {history}, gettxout has the outputs of {unspent}, and the coin's spender is the {spender}")


@case
def a_pooled_rival_takes_a_waiting_payment_out_of_view():
    rivals_in_view(500_000)


@case
def a_waiting_rival_takes_a_waiting_payment_out_of_view():
    rivals_in_view(2_000)


@case
def a_repeat_of_an_older_payment_does_not_end_an_armed_sweep():
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        for n, check in enumerate([need, promise]):
            fee_coin, locked = coin(2 * n), coin(2 * n + 1)
            payment = Tx([fee_coin], 5_000)
            rungs = [Tx([locked, fee_coin], 1_000 << rung, locktime=builder.height() + 1) for rung in range(8)]
            relay.accept(payment)
            saved(relay.armladder([], [rung.hex for rung in rungs], 50))
            if check is promise:
                relay.accept(payment)
            builder.block()
            is_sent = happens(lambda rungs=rungs: any(map(builder.holds, rungs)), 4)
            check(is_sent, f"the lock has ended, the builder has no rung, and the status is {state(relay, rungs[0])}")


@case
def arming_again_keeps_the_lighter_witness():
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        for n, check in enumerate([need, promise]):
            light, heavy = (Tx([coin(n)], 2_000, locktime=builder.height() + 1, witness_pad=pad) for pad in (0, 9_000))
            for tx in light, heavy if check is promise else light:
                saved(relay.armpackage([tx.hex]))
            builder.block()
            is_sent = happens(lambda light=light: builder.holds(light), 4)
            check(is_sent, f"the builder lacks it: {relay.getpackagestatus(light.txid).get('refusal')}")


def restored(node, builder, files):
    up(node.start(addnode=[builder]))
    for file in files:
        done(node.command("packages", "restore", file, "--merge"))
    return node


@case
def a_backup_from_before_the_upgrade_yields_to_a_later_one():
    with Net(relays=3) as (builder, relay, *empty), tarfile.open(ROOT / "tests/samples/5c6418f6-armed.tar.gz") as sample:
        up(builder.start()).mine()
        older = relay.dir / "older"
        older.write_bytes(sample.extractfile("backup.jsonl").read())
        disarmed, ladder = ([Tx([Tx([coin(n)], 1_000).out(0)], fee) for fee in (2_000, 8_000, 32_000)] for n in range(2))
        restored(relay, builder, [older]).abandonarmed(point(coin(0)))
        relay.unwatchoutpoints([point(coin(0))])
        saved(relay.armladder([], [rung.hex for rung in ladder], 6, point(coin(1))))
        newer = back_up(relay, relay.dir / "newer")
        for node, files, check in zip(empty, ([newer, older], [older, newer]), (need, promise), strict=True):
            blocks = restored(node, builder, files).listarmed(point(coin(1)))["armed"][0]["blocks"]
            seen = state(node, disarmed[0]), blocks, node.getstatus()["node"]["watched"]
            check(seen == (-5, 6, 4), "the abandoned justice is {}, the ladder has {} blocks for 6, and {} outputs are watched for 4".format(*seen))


@case
def a_row_that_fires_between_two_restores_yields_to_the_later_backup():
    with Net(relays=3) as (builder, relay, *empty):
        pair(builder, relay)
        cheats = [Tx([coin(n)], 1_000) for n in range(2)]
        abandoned, hurried = ([Tx([cheat.out(0)], 1_000 << rung) for rung in range(8)] for cheat in cheats)
        for ladder in abandoned, hurried:
            saved(relay.armladder([], [rung.hex for rung in ladder], 500))
        older = back_up(relay, relay.dir / "older")
        builder.block(*cheats)
        wait(lambda: all(state(relay, ladder[0]) == "pooled" for ladder in (abandoned, hurried)), "the firing")
        relay.abandonpackage(abandoned[0].txid)
        saved(relay.submitladder([], [rung.hex for rung in hurried], 20))
        newer = back_up(relay, relay.dir / "newer")
        relay.kill()
        for node, files, check in zip(empty, ([newer, older], [older, newer]), (need, promise), strict=True):
            (record,) = restored(node, builder, files).listpackages({"txid": hurried[0].txid})["packages"]
            seen = state(node, abandoned[0]), record["ladder"]["deadline_height"]
            check(seen == (-5, 20), "the abandoned ladder is {}, and the other's deadline is {} for 20".format(*seen))


@case
def unwatching_gives_room_back_on_a_full_disk():
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        relay.wipe(), relay.data.mkdir()
        start_after(relay, 'mount -t tmpfs -o size=80m tmpfs "$0"')
        data = Path(f"/proc/{relay.reaches(1).process.pid}/root{relay.data}")
        for first, check in (1, need), (1_000, promise):
            calls = [[{"txid": f"{first + call:064x}", "vout": n} for n in range(1_000)] for call in range(200)]
            for points in calls:
                relay.watchoutpoints(points)
            if check is promise:
                with suppress(OSError), open(data / "filler", "wb", buffering=0) as file:
                    [file.write(bytes(4_096)) for _ in range(21_000)]
                need(any(relay.submitpackage([Tx([coin(k)], 1_000).hex])["package_msg"] == "storage-failed" for k in range(9_000)), "it is not full")
            for points in calls * 2:
                outcome(relay.unwatchoutpoints, points)
            left, reserve_kib = relay.getstatus()["node"]["watched"], (data / "saved/reserve").stat().st_blocks // 2
            check(left == 0, f"after two tries {left} of 200000 outputs are still watched, and the reserve has {reserve_kib} KiB")


if __name__ == "__main__":
    run_cases()
