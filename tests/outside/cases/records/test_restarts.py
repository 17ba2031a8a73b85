import time

from courier import events, told
from disk import Disk
from ferro import Tx, coin
from forks import restart
from harness import Net, happens, need, promise, wait
from storage import fail_one_read, pair, start_with, state
from verdicts import case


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
