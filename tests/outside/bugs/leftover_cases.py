"""What a start, a wiped disk, a failed read or a failed backup leaves behind."""
import shutil
import time

from courier_cases import events, told
from disk_cases import Disk
from fork_cases import restart
from harness import CASES, Net, Tx, case, coin, happens, need, promise, run_cases, wait
from storage_cases import done, fail_one_read, packages, pair, start_with, state

CASES.clear()  # those of the imported files


@case
def new_child_of_a_saved_parent_is_taken_after_a_restart():
    for restarts, check in (False, need), (True, promise):
        with Net(relays=1) as (builder, relay):
            pair(builder, relay)
            parent = Tx([coin(1)], 0, anchor=True, version=3)
            first, second = (Tx([parent.anchor, coin(k)], 5_000, version=3) for k in (2, 3))
            relay.accept(parent, first)
            builder.block(Tx([coin(2)], 1_000))
            wait(lambda: state(relay, first) == "conflicted", "the conflict")  # noqa: B023
            if restarts:
                relay.stop()
                relay.again().reaches(2)
            need([parent.txid] in [it["txids"] for it in relay.listpackages()["packages"]], "the parent did not go on")
            said = relay.submitladder([], [second.hex], 100)["package_msg"]
            check(said == "success", f"the parent is saved and open, and its new child gets {said}")


@case
def ending_is_told_although_one_read_fails():
    for is_triggered, check in (False, need), (True, promise):
        with Net(relays=1) as (builder, relay):
            pair(builder, relay)
            relay.stop()
            disk, tx = Disk(relay.data), Tx([coin(1)], 1_000)
            heard = events(start_with(relay, disk.env).reaches(1))
            relay.sendrawtransaction(tx.hex)
            builder.block(tx)
            wait(lambda: state(relay, tx) == "confirmed", "it to confirm")  # noqa: B023
            time.sleep(0.5)
            if is_triggered:
                fail_one_read(relay, disk, tx)
            builder.mine(30)
            relay.reaches(32)
            is_told = happens(lambda: told(heard, "ended", tx) or any(it["event"] == "missed" for it in heard), 8)  # noqa: B023
            need(state(relay, tx) == -5, "the record has not ended")
            check(is_told, f"the record is gone, and the events were {[it['event'] for it in heard]}")


@case
def status_describes_the_later_of_two_armings_whatever_the_clock():
    for ahead_s, check in (0, need), (300, promise):
        with Net(relays=1) as (builder, relay):
            pair(builder, relay)
            claim = Tx([Tx([coin(1)], 1_000).out(0)], 1_000)
            children = [Tx([claim.out(0)], fee) for fee in (1_000, 5_000)]
            for skew_s, child in zip((ahead_s, 0), children, strict=True):
                need(restart([relay], skew_s).armpackage([claim.hex, child.hex])["package_msg"] == "success", "it was not armed")
            check(children[1].txid in relay.getpackagestatus(claim.txid)["txids"], "the status is that of the earlier arming")


@case
def backup_keeps_the_draft_of_another_node():
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        builder.accept(Tx([coin(1)], 1_000))
        done(packages(builder, "backup", relay.dir / "other"))
        shutil.copy(relay.dir / "other", relay.dir / "file.new")
        done(packages(relay, "backup", relay.dir / "file"))
        kept = [it.read_bytes() for it in relay.dir.glob("file.new*")]
        promise(kept == [(relay.dir / "other").read_bytes()], "the other node's records are gone")


if __name__ == "__main__":
    run_cases()
