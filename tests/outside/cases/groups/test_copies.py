import resource
import signal
import threading
import time
from pathlib import Path

from common import need
from ferro import FAUCET_ADDRESS, Gateway, Network, RpcError, Tx, coin
from gateways import (Distance, Listener, again, alias, count, error_of, happens, health, healthy, in_step, knows, large, leader_first,
                      replaced_twice, restart, save_all, set_up)
from imports import record_of
from verdicts import directly_asserting_case


def now_us():
    return time.time_ns() // 1_000


def denies(node, tx):
    """Whether it is sure that no record has `tx`."""
    return error_of(lambda: node.getpackagestatus(tx.txid)) == -5


def restart_with_clock(node, ahead_s):
    """Its wall clock is that far ahead until its next start."""
    library, command = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None), node.entry["command"]
    need(library, "libfaketime is not installed")
    node.entry["command"] = ["env", f"LD_PRELOAD={library}", f"FAKETIME={ahead_s:+}", "FAKETIME_DONT_FAKE_MONOTONIC=1", *command]
    restart(node)
    node.entry["command"] = command


@directly_asserting_case
def a_refill_of_large_records_finishes():
    """docs/replication.md: start an empty node in a member's place, and "the others refill it"."""
    with Network(nodes=4, group=3) as (_, *nodes), Gateway(nodes, copies=2) as gateway:
        healthy(gateway)
        rescue = Tx([coin(1)], 1_000)
        save_all(gateway, [rescue] + large(1_000, 100))
        restart(nodes[0], emptied=True)
        need(happens(lambda: count(nodes[0]) == 101, 20), "control: 100 large records were not copied")
        save_all(gateway, large(2_000, 340))
        set_up(lambda: all(count(node) == 441 for node in nodes), "three copies")
        restart(nodes[0], emptied=True)
        if happens(lambda: count(nodes[0]) == 441, 20):
            return
        seen = f"after 20 s the emptied node has {count(nodes[0])} of 441 records"
        # The other two machines are replaced as well, one at a time and with time for a refill.
        for node in nodes[1:]:
            restart(node, emptied=True)
            time.sleep(5)
        assert False, f"{seen}; once the other two were replaced in turn, {sum(knows(it, rescue) for it in nodes)} nodes " \
                      f"had an acknowledged small package, and health was {health(gateway)['status']}"


@directly_asserting_case
def a_refill_finishes_when_payments_fill_their_share_of_the_quota():
    """docs/spec.md §4: the quota's "last quarter is kept for packages"; docs/replication.md: "The others refill it"."""
    # Records count toward the quota once they are judged, and a refill over loopback can outrun that.
    with Network(nodes=4, group=3, latency="world", set="saved.quota_bytes=8000000") as (_, *nodes):
        with Distance(nodes[0], 0.06) as far, Gateway([far, *nodes[1:]], copies=2) as gateway:
            healthy(gateway)
            # Payments take nearly all of their three quarters. Dearer packages then use the last quarter.
            payments = [Tx([coin(10_000 + k)], 1_000) for k in range(26_500)]
            cheap = [Tx([coin(k)], 200) for k in range(20)]
            save_all(gateway, payments, "sendrawtransaction", 500)
            save_all(gateway, cheap)
            restart(nodes[0], emptied=True)
            need(happens(lambda: count(nodes[0]) == 26_520, 30), "control: the payments alone were not copied")
            save_all(gateway, [Tx([coin(100_000 + k)], 5_000) for k in range(8_500)], per_batch=500)
            set_up(lambda: all(count(node) == 35_020 for node in nodes), "three copies")
            restart(nodes[0], emptied=True)
            assert happens(lambda: count(nodes[0]) == 35_020, 25), \
                f"after 25 s the emptied node, with the same quota, has {count(nodes[0])} of 35020 records, and " \
                f"{sum(knows(nodes[0], tx) for tx in cheap)} of the 20 cheapest packages"


@directly_asserting_case
def one_node_under_two_names_is_not_two_copies():
    """docs/replication.md: success means that "a majority has it on disk, or `copies` members if that is more"."""
    def is_acknowledged(nodes, k):
        running = Gateway(nodes, copies=len(nodes))
        try:
            gateway = running.__enter__()
        except AssertionError:
            return False  # It may refuse to serve.
        try:
            time.sleep(1)
            return error_of(lambda: gateway.accept(Tx([coin(k)], 1_000))) is None
        finally:
            running.__exit__()

    twin = lambda node: alias(node, node.entry["rpc"].replace("127.0.0.1", "localhost"))
    with Network(nodes=5, group=3) as (_, lone, *members):
        a, b, c = leader_first(members)
        need(is_acknowledged([lone], 1) and is_acknowledged([a, b, c], 2), "control: enough disks were not acknowledged")
        c.kill()
        need(not is_acknowledged([a, b, c], 3), "control: too few disks were acknowledged")
        assert not is_acknowledged([lone, twin(lone)], 4), "copies = 2 was acknowledged from one disk"
        assert not is_acknowledged([a, b, twin(b)], 5), "copies = 3 was acknowledged from two disks"


@directly_asserting_case
def an_acknowledged_package_outlives_an_earlier_abandonment_with_a_later_stamp():
    """Promise 4, whatever the clocks have said."""
    def run(ahead_s):
        with Network(nodes=4, group=3) as (_, *nodes):
            other, tx = Tx([coin(1)], 1_000), Tx([coin(2)], 1_000)
            with Gateway(nodes, copies=2) as first, Gateway(nodes, copies=2) as second:
                # One record was once stamped by a clock that ran ahead. All clocks are right now.
                for shift_s in (ahead_s, 0):
                    for node in nodes:
                        restart_with_clock(node, shift_s)
                    again(lambda: first.accept(other))
                healthy(first), healthy(second)
                # The abandonment gets into the leader's log, and no further.
                c, a, b = leader_first(nodes)
                a.signal(signal.SIGSTOP), b.signal(signal.SIGSTOP), c.setnetworkactive(False)
                code = error_of(lambda: first.abandonpackage(tx.txid))
                c.kill(), a.signal(signal.SIGCONT), b.signal(signal.SIGCONT)
                need(code == -20, f"the abandonment was not in doubt: {code}")
                again(lambda: second.accept(tx))
                c.start()
                set_up(c.answers, "the third node", 30)
                healthy(first), healthy(second)
                time.sleep(3)
                return [knows(node, tx) for node in nodes]
    need(run(0) == [True] * 3, "control: it was lost without a stamp from the future")
    held = run(3_600)
    assert all(held), f"an acknowledged package was abandoned by an earlier call, on {held.count(False)} of three nodes"


@directly_asserting_case
def a_restored_record_with_a_stamp_from_the_future_is_copied():
    """docs/replication.md: restore a backup "to a lone node or through a gateway"."""
    with Network(nodes=5, group=3) as (_, source, *nodes), Gateway(nodes, copies=2) as gateway:
        healthy(gateway)

        def is_copied(tx, ahead_s):
            restart_with_clock(source, ahead_s)
            source.accept(tx)
            (entry,) = source.listpackages({"txid": tx.txid})["packages"]
            need(entry["stamp"] > now_us() + (ahead_s - 60) * 10**6, "the record was not stamped by that clock")
            again(lambda: gateway.importpackage(entry["record"]))
            return happens(lambda: all(knows(node, tx) for node in nodes), 10)

        need(is_copied(Tx([coin(1)], 1_000), 0), "control: a restored record was not copied")
        assert is_copied(Tx([coin(2)], 1_000), 3_600), \
            f"after 10 s it is not on every disk, and health is {health(gateway)['status']}"


@directly_asserting_case
def a_payment_does_not_take_the_courier_from_an_acknowledged_package():
    """docs/spec.md §4: `submitpackage` goes by courier, and is kept for 144 blocks; rpc.md: "The order of imports does not matter"."""
    with Network(nodes=4, group=3) as (_, a, b, c):
        control, tx = Tx([coin(1)], 1_000), Tx([coin(2)], 1_000)
        kind = lambda node, tx: node.listpackages({"txid": tx.txid})["packages"][0]["kind"]
        with Gateway([a, b, c], copies=2) as gateway:
            healthy(gateway)
            gateway.accept(control)
            gateway.sendrawtransaction(control.hex)
            time.sleep(2)
            need([kind(node, control) for node in (a, b, c)] == ["package"] * 3, "control: a repeat lost the courier")
            c.kill()
            again(lambda: gateway.accept(tx))
            a.kill(), b.kill(), c.start()
            set_up(c.answers, "the third node", 30)
            need(error_of(lambda: gateway.sendrawtransaction(tx.hex)) == -20, "the repeat was not in doubt")
            a.start(), b.start()
            set_up(lambda: a.answers() and b.answers(), "all nodes", 30)
            healthy(gateway)
            time.sleep(2)
            kinds = [kind(node, tx) for node in (a, b, c)]
            assert kinds == ["package"] * 3, f"the acknowledged package is now {kinds}, and builders.asked is " \
                                             f"{gateway.getpackagestatus(tx.txid)['builders']['asked']}"


@directly_asserting_case
def a_replaced_payment_does_not_come_back_from_a_node_that_was_away():
    """docs/testing.md: "What was abandoned or superseded does not come back for good"."""
    with Network(nodes=4, group=3) as (_, *nodes), Gateway(nodes, copies=2) as gateway:
        def state_after(k, is_bumped):
            payment, package, bump = replaced_twice(k)
            healthy(gateway)
            gateway.accept(payment)
            set_up(lambda: all(knows(node, payment) for node in nodes), "three copies")
            nodes[2].kill()
            again(lambda: gateway.accept(*package))
            if is_bumped:
                gateway.accept(bump)
            need(all(denies(node, payment) for node in nodes[:2]), "the payment's record did not end")
            nodes[2].start()
            set_up(nodes[2].answers, "the third node", 30)
            healthy(gateway)
            time.sleep(3)
            return sum(not denies(node, payment) for node in nodes)

        need(state_after(1, False) == 0, "control: it came back without the bump")
        open_on = state_after(2, True)
        assert not open_on, f"the replaced payment is open again on {open_on} nodes, after the repair"


@directly_asserting_case
def a_member_that_is_behind_does_not_revive_a_disarmed_record():
    """docs/replication.md: the members "answer as one node with one disk would". The control abandons it by its txid."""
    with Network(nodes=4, group=3) as (builder, *nodes), Gateway(nodes, copies=2) as gateway:
        def comes_back(k, is_by_funding):
            cheat, funding = Tx([coin(k)], 2_000), {"txid": coin(k).txid, "vout": k}
            justice = Tx([cheat.out(0)], 5_000)
            healthy(gateway)
            again(lambda: gateway.armpackage([justice.hex], funding))
            follower = leader_first(nodes)[-1]
            set_up(lambda: knows(follower, justice), "the follower's copy")
            follower.signal(signal.SIGSTOP)

            def has_ended():
                error_of(lambda: gateway.abandonarmed(funding) if is_by_funding else gateway.abandonpackage(justice.txid))
                return denies(gateway, justice)
            set_up(has_ended, "the abandonment")
            # So the follower hears of the cheat before it hears of that.
            others = [node for node in nodes if node is not follower]
            for node in others:
                node.kill()
            builder.accept(cheat)
            restart(follower)
            set_up(lambda: follower.holds(cheat), "the cheat")
            happens(lambda: follower.holds(justice), 2)
            for node in others:
                node.start()
            healthy(gateway)
            set_up(lambda: not any(node.getgroupinfo()["group"]["parked"] for node in nodes), "the adoption")
            return not happens(lambda: denies(gateway, justice), 10)

        need(not comes_back(10, False), "control: it came back after `abandonpackage`")
        assert not comes_back(20, True), "the group has the record again, after `abandonarmed` had ended it"


@directly_asserting_case
def a_disarmed_record_stays_ended_although_the_leader_dies_in_the_call():
    """docs/spec.md: error -20 with `committed: true` has taken effect."""
    with Network(nodes=6, group=5) as (builder, *nodes), Gateway(nodes, copies=3) as gateway:
        cheat, funding = Tx([coin(0)], 2_000), {"txid": coin(0).txid, "vout": 0}
        justice = Tx([cheat.out(0)], 5_000)
        healthy(gateway)
        again(lambda: gateway.armpackage([justice.hex], funding))
        leader, *others, follower = leader_first(nodes)
        set_up(lambda: knows(follower, justice), "the follower's copy")
        follower.signal(signal.SIGSTOP)

        def disarm():
            error_of(lambda: gateway.abandonarmed(funding))
            return denies(gateway, justice)
        wallet = threading.Thread(target=happens, args=(disarm, 20))
        wallet.start()
        set_up(lambda: denies(leader, justice), "the abandonment")
        leader.kill()
        wallet.join()
        set_up(disarm, "the next leader")
        for node in others:
            node.kill()
        builder.accept(cheat)
        restart(follower)
        set_up(lambda: follower.holds(cheat), "the cheat")
        happens(lambda: follower.holds(justice), 2)
        for node in [leader, *others]:
            node.start()
        healthy(gateway)
        set_up(lambda: not any(node.getgroupinfo()["group"]["parked"] for node in nodes), "the adoption")
        assert happens(lambda: denies(gateway, justice), 10), "the group has the record again, after `abandonarmed` had ended it"


@directly_asserting_case
def a_disarmed_record_stays_ended_although_the_leader_is_cut_off_in_the_call():
    """docs/spec.md: error -20 with `committed: true` has taken effect. It takes a race, which is run many times."""
    with Network(nodes=4, group=3) as (builder, *nodes), Gateway(nodes, copies=2) as gateway:
        for first in range(0, 800, 4):
            healthy(gateway)
            cheats = [Tx([coin(k)], 2_000) for k in range(first, first + 4)]
            channels = [({"txid": coin(0).txid, "vout": cheat.inputs[0].vout}, Tx([cheat.out(0)], 5_000)) for cheat in cheats]
            for funding, justice in channels:
                again(lambda: gateway.armpackage([justice.hex], funding))
            leader, ended = leader_first(nodes)[0], []
            leader.setnetworkactive(False)
            for funding, justice in channels:
                try:
                    gateway.abandonarmed(funding)
                except RpcError as error:
                    if not (error.data or {}).get("committed"):
                        continue
                ended.append(justice)
            for cheat in cheats:
                builder.accept(cheat)
            builder.mine()
            leader.setnetworkactive(True)
            set_up(lambda: leader.getbestblockhash() == builder.getbestblockhash(), "the cheats")
            healthy(gateway)
            set_up(lambda: not any(node.getgroupinfo()["group"]["parked"] for node in nodes), "the adoption")
            assert happens(lambda: all(denies(gateway, justice) for justice in ended), 5), "the group has a record that `abandonarmed` had ended"


@directly_asserting_case
def a_ladder_is_not_open_beside_a_bump_that_was_in_doubt():
    """docs/replication.md: the members "answer as one node with one disk would". A bump in doubt takes effect whole, or not at all."""
    with Network(nodes=4, group=3) as (builder, *nodes), Gateway(nodes, copies=2) as gateway:
        def open_records(k, is_paused):
            parent = Tx([coin(k)], 0, version=3, anchor=True)
            first, top, bump = (Tx([parent.anchor, coin(k + 1)], fee, version=3) for fee in (2_000, 9_000, 90_000))
            healthy(gateway)
            followers = leader_first(nodes)[1:] if is_paused else []
            for follower in followers:
                follower.signal(signal.SIGSTOP)
            codes = [error_of(lambda: gateway.submitladder([parent.hex], [first.hex, top.hex], 50)),
                     error_of(lambda: gateway.accept(parent, bump))]
            for follower in followers:
                follower.signal(signal.SIGCONT)
            need(codes == [-20 if is_paused else None] * 2, f"the calls got {codes}")
            healthy(gateway)
            set_up(lambda: not any(node.getgroupinfo()["group"]["parked"] for node in nodes), "the adoption")
            listed = again(lambda: gateway.listpackages({"txid": parent.txid}))["packages"]
            return sorted((entry["kind"], entry["state"]) for entry in listed if entry["state"] not in ("abandoned", "superseded"))

        need(open_records(10, False) == [("package", "pooled")], "control: the bump did not end the ladder")
        found = open_records(20, True)
        assert len(found) == 1, f"after a ladder and then its bump, both in doubt, the group has {found}"


@directly_asserting_case
def a_ladder_does_not_outbid_its_own_bump_that_is_in_doubt():
    """docs/replication.md: the members "answer as one node with one disk would". There is no block and no stranger's rival."""
    with Network(nodes=4, group=3) as (builder, *nodes), Gateway(nodes, copies=2) as gateway:
        def pays_the_top(k, is_paused):
            parent = Tx([coin(k)], 0, version=3, anchor=True)
            first, bump, top = (Tx([parent.anchor, coin(k + 1)], fee, version=3) for fee in (2_000, 9_000, 90_000))
            healthy(gateway)
            need(gateway.submitladder([parent.hex], [first.hex, top.hex], 50)["package_msg"] == "success", "no ladder")
            followers = leader_first(nodes)[1:] if is_paused else []
            for follower in followers:
                follower.signal(signal.SIGSTOP)
            time.sleep(1.5 * is_paused)  # The leader steps down, so the bump is only parked.
            code = error_of(lambda: gateway.accept(parent, bump))
            for follower in followers:
                follower.signal(signal.SIGCONT)
            need(code == (-20 if is_paused else None), f"the bump got {code}")
            healthy(gateway)
            set_up(lambda: not any(node.getgroupinfo()["group"]["parked"] for node in nodes), "the adoption")
            return happens(lambda: builder.holds(top), 1)

        need(not pays_the_top(10, False), "control: the ladder climbed over an acknowledged bump")
        assert not any(pays_the_top(k, True) for k in (20, 30, 40)), "the wallet last offered 9,000 sat, and the builder holds 90,000"


@directly_asserting_case
def copying_stops_while_a_node_is_on_an_old_tip():
    """docs/replication.md: `/events` "tells each event once"."""
    with Network(nodes=4, group=3) as (builder, *nodes), Gateway(nodes, copies=2) as gateway:
        healthy(gateway)

        def events_once_buried(k, is_cut_off):
            tx = Tx([coin(k)], 1_000)
            gateway.sendrawtransaction(tx.hex)
            set_up(lambda: all(knows(node, tx) for node in nodes), "three copies")
            nodes[2].setnetworkactive(not is_cut_off)
            builder.generateblock(FAUCET_ADDRESS, [tx.hex])
            builder.mine(150)
            in_step([builder, *nodes[:2]])
            set_up(lambda: denies(gateway, tx), "the record's end")
            time.sleep(3)
            listener = Listener(gateway)
            time.sleep(5)
            listener.close()
            return listener.about(tx)

        need(not events_once_buried(1, False), "control: events went on with all nodes in step")
        events = events_once_buried(2, True)
        assert not events, f"a payment that had ended was told as saved {events.count('saved')} more times in 5 s"


@directly_asserting_case
def two_emptied_nodes_do_not_vouch_for_each_other():
    """docs/replication.md: 'Without a leader, "unknown" is -28'."""
    def answer(copies):
        with Network(nodes=4, group=3) as (_, a, b, c), Gateway([a, b, c], copies=copies) as gateway:
            healthy(gateway)
            tx = Tx([coin(1)], 1_000)
            gateway.accept(tx)
            set_up(lambda: all(knows(node, tx) for node in (a, b, c)), "three copies")
            c.kill(), a.kill(), b.kill()
            a.wipe(), b.wipe(), a.start(), b.start()
            set_up(lambda: a.answers() and b.answers(), "two nodes", 30)
            time.sleep(2)
            return error_of(lambda: gateway.getpackagestatus(tx.txid))
    need(answer(2) == -28, "control: with copies = 2 it was not -28")
    code = answer(3)
    assert code == -28, f"with copies = 3, the answer for a package that the third disk holds is {code}"


@directly_asserting_case
def a_refusal_as_already_confirmed_saves_nothing():
    """docs/spec.md §6: "A refusal means that this call saved nothing"."""
    with Network(nodes=4, group=3) as (builder, *nodes), Gateway(nodes, copies=2) as gateway:
        healthy(gateway)
        tx = Tx([coin(1)], 1_000)
        gateway.sendrawtransaction(tx.hex)
        gateway.abandonpackage(tx.txid)
        builder.generateblock(FAUCET_ADDRESS, [tx.hex])
        in_step([builder, *nodes])
        records = count(gateway)
        need(error_of(lambda: gateway.sendrawtransaction(Tx([coin(1)], 2_000).hex)) == -25, "control: no refusal")
        need(all(denies(node, tx) for node in nodes) and count(gateway) == records, "control: that refusal saved something")
        need(error_of(lambda: gateway.sendrawtransaction(tx.hex)) == -27, "it was not refused as confirmed")
        saved = sum(not denies(node, tx) for node in nodes)
        assert not saved, f"the call got error -27, and {saved} nodes have saved the abandoned payment again"


@directly_asserting_case
def a_stale_node_does_not_get_a_double_spend_acknowledged():
    """docs/spec.md §6: the gateway does not go back to less work than it has shown; §3 rule 1: valid on top of the tip."""
    with Network(nodes=4, group=3) as (builder, *nodes), Gateway(nodes, copies=2) as gateway:
        healthy(gateway)

        def bump_after_confirmation(k):
            first, bump = Tx([coin(k)], 1_000), Tx([coin(k)], 2_000)
            again(lambda: gateway.accept(first))
            builder.generateblock(FAUCET_ADDRESS, [first.hex])
            builder.mine(5)
            in_step([builder, *nodes[1:]])
            time.sleep(1)
            need(gateway.getpackagestatus(first.txid)["confirmations"] == 6, "it did not confirm")
            try:
                said = gateway.submit(bump)["package_msg"]
            except RpcError as error:
                said = error.code
            time.sleep(2)
            return said, knows(gateway, first)

        need(bump_after_confirmation(1) == ("bad-txns-inputs-missingorspent", True), "control: the bump was not refused")
        nodes[:] = leader_first(nodes)
        nodes[0].setnetworkactive(False)
        said, is_kept = bump_after_confirmation(2)
        assert said != "success", "a double spend of a payment that the gateway had shown with 6 confirmations got `success`" \
                                  + ("" if is_kept else ", and the confirmed payment's status is now -5")


@directly_asserting_case
def one_stamp_does_not_stop_all_submissions():
    """Promise 3, after a restore has brought a record with any stamp."""
    with Network(nodes=4, group=3) as (_, *nodes), Gateway(nodes, copies=2) as gateway:
        healthy(gateway)

        def after(stamp, k):
            tx = Tx([coin(k)], 1_000)
            code = error_of(lambda: gateway.importpackage(record_of(stamp, bytes.fromhex(tx.hex))))
            need(code is None or stamp > now_us() + 10**8, f"control: the record got error {code}")
            error_of(lambda: gateway.abandonpackage(tx.txid))
            error_of(lambda: gateway.submit(tx))
            return [error_of(lambda: gateway.accept(Tx([coin(k + it)], 1_000))) for it in (1, 2, 3)]

        need(after(now_us() + 10**7, 10) == [None] * 3, "control: a stamp 10 s ahead stopped submissions")
        codes = after(2**63 - 1, 20)
        assert codes == [None] * 3, f"unrelated packages now get {codes}, and health is {health(gateway)['status']}"


@directly_asserting_case
def a_paired_parent_is_abandoned_with_its_child_across_a_restart():
    """docs/spec.md §5: `abandonpackage` ends every record that holds the txid."""
    with Network(nodes=4, group=3) as (_, *nodes), Gateway(nodes, copies=2) as gateway:
        for place in (2, 0):
            healthy(gateway)
            parent = Tx([coin(10 + place)], 0, version=3, anchor=True)
            child = Tx([parent.anchor, coin(20 + place)], 5_000, version=3)
            need(error_of(lambda: gateway.sendrawtransaction(parent.hex)) == -26, "the parent was not refused")
            restart(leader_first(nodes)[place])
            healthy(gateway)
            again(lambda: gateway.sendrawtransaction(child.hex))
            again(lambda: gateway.abandonpackage(parent.txid))
            assert all(denies(node, child) for node in nodes), "the child is still saved, and so its parent is offered"


# Events
@directly_asserting_case
def a_full_disk_at_the_leader_stops_no_bump_and_revives_nothing_in_the_events():
    """docs/replication.md: with one of three down, commits "go on"."""
    with Network(nodes=4, group=3) as (_, *nodes), Gateway(nodes, copies=2) as gateway:
        healthy(gateway)
        first, bump, listener = Tx([coin(1)], 1_000), Tx([coin(1)], 2_000), Listener(gateway)
        gateway.accept(first)
        set_up(lambda: all(knows(node, first) for node in nodes), "three copies")
        resource.prlimit(leader_first(nodes)[0].pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        assert happens(lambda: error_of(lambda: gateway.accept(bump)) is None, 10), "two good disks acknowledged nothing for 10 s"
        time.sleep(5)
        listener.close()
        told = [name for name in listener.about(first) if name != "missed"]
        assert told[-1] == "ended", f"the stream told {told} of a package that was replaced"
