"""Groups and their gateways: late calls, parked records, paused leaders and members that return."""
# ruff: noqa: B023 (each closure is called within its own turn of the loop)
import json
import shutil
import time
from contextlib import suppress

from common import hexes
from ferro import RpcError, Tx, coin
from groups import Group, fee_at, is_success, ladder_that_all_have, outcome, overtaken, point, role, rungs_of, state
from harness import Net, happens, need, promise, spawn, wait
from verdicts import case


def is_committed(result):
    return not isinstance(result, RpcError) or result.code == -20 and result.data["committed"]


def longest_wait_for_a_commit(is_armed):
    """5,000 justice ladders, 12 MB in all, enter the log over links of 20 Mbit/s."""
    with Group(delay=0.005) as group:
        group.settled()
        gateway, cheats = group.gateway, [Tx([coin(k)], 500) for k in range(5_000)]
        calls = [("armladder" if is_armed else "submitladder", [], hexes(rungs_of(cheat.out(0))), 100) for cheat in cheats]

        def send():
            with suppress(OSError):
                return all("result" in reply for at in range(0, len(calls), 20) for reply in gateway.batch(calls[at:at + 20]))
        need(not is_armed or send(), "an arming failed")
        for member in group.members:
            for wire in group.between(member, group.members):
                wire.bytes_per_s = 2_500_000
        group.block(*cheats)
        is_armed or spawn(send)
        began = last = time.monotonic()
        longest, k = 0, 10_000
        while time.monotonic() < began + 20:
            reply = outcome(lambda: gateway.submitpackage([Tx([coin(k)], 1_000).hex]))
            longest, k = max(longest, time.monotonic() - last), k + 1
            last = time.monotonic() if is_success(reply) else last
            time.sleep(0.2)
        need(is_armed or gateway.listpackages({"brief": True, "limit": 1})["total"] > 5_000, "the ladders were not all saved")
        return longest


@case
def group_commits_while_many_armed_ladders_fire():
    need(longest_wait_for_a_commit(False) < 3, "the links are too slow for the same ladders by submitladder")
    longest = longest_wait_for_a_commit(True)
    promise(longest < 10, f"with every member up, nothing was committed for {longest:.0f} s of the 20 s after the block")


def fee_after_replacing_a_member(is_replaced):
    with Group() as group:
        leader, _, follower = group.settled()
        rungs = ladder_that_all_have(group, deadline=6)
        for k in range(20):
            leader.accept(Tx([coin(100 + k)], 100_000, pad=40_000))
        need(outcome(lambda: group.gateway.abandonpackage(rungs[0].txid)) is None, "the abandonment did not succeed")
        [group.block() for _ in range(4)]
        follower.wipe() if is_replaced else follower.kill()
        follower.again()
        group.is_well()
        time.sleep(2)
        return fee_at(group.builder, rungs)


@case
def replaced_member_shows_no_rung_of_an_abandoned_ladder():
    need(fee_after_replacing_a_member(False) == 1_000, "the ladder climbed although the member kept its disk")
    fees = [fee_after_replacing_a_member(True) for _ in range(3)]
    promise(set(fees) == {1_000}, f"every member had applied the abandonment at 1,000 sat. After one was replaced, the builder held {fees}")


def fee_after_a_members_return(is_down_first):
    with Group(delay=0.01) as group:
        *others, away = group.settled()
        rungs, bump = ladder_that_all_have(group, deadline=6), Tx([coin(1)], 1_500)
        if is_down_first:
            away.stop()
        group.gateway.accept(bump)
        if not is_down_first:
            away.stop()
        [group.block(at=others) for _ in range(4)]
        need(group.builder.holds(bump), "the builder lacks the bump")
        away.again()
        group.is_well()
        time.sleep(2)
        return fee_at(group.builder, [bump, *rungs])


@case
def restarted_member_shows_no_rung_of_an_ended_ladder():
    need(fee_after_a_members_return(False) == 1_500, "the ladder climbed although the member had seen its end")
    fees = [fee_after_a_members_return(True) for _ in range(3)]
    promise(set(fees) == {1_500}, f"a bump of 1,500 sat had ended the ladder. After a member's start, the builder held {fees}")


def parent_after_an_abandonment(is_down_first):
    with Group(delay=0.01) as group:
        *others, away = group.settled()
        parent = Tx([coin(1)], 500, anchor=True)
        child = Tx([parent.anchor, coin(2)], 5_000)
        group.gateway.accept(parent, child)
        wait(lambda: state(away, child) == "pooled", "every copy")
        if is_down_first:
            away.stop()
        need(is_committed(outcome(lambda: group.gateway.abandonpackage(child.txid))), "the abandonment is in doubt")
        need(state(group.gateway, parent) == -5, "the parent was not abandoned")
        if not is_down_first:
            away.stop()
        group.block(Tx([coin(2)], 1_000), at=others)
        away.again()
        group.settled()
        # Pools keep what was abandoned, so empty them all.
        [node.stop() for node in (*group.members, group.builder)]
        [node.again() for node in (group.builder, *group.members)]
        group.settled()
        return state(group.gateway, parent), happens(lambda: group.builder.holds(parent), 2)


@case
def lagging_member_revives_no_part_of_an_abandoned_package():
    need(parent_after_an_abandonment(False) == (-5, False), "the parent came back although the member had seen the abandonment")
    status, is_held = parent_after_an_abandonment(True)
    promise(status == -5 and not is_held, f"the abandoned parent is {status} at the gateway. A restarted builder got it: {is_held}")


def fee_after_a_late_ladder(arrives):
    with Group() as group:
        group.settled()
        gateway, rungs = group.gateway, rungs_of(coin(1))
        overtaken(group, lambda: gateway.submitladder([], hexes(rungs), 100),
                  lambda: need(is_success(gateway.submitladder([], hexes(rungs), 5)), "the repeat was refused"), arrives)
        [group.block() for _ in range(2)]
        happens(lambda: group.builder.holds(rungs[-1]), 3)
        return gateway.listpackages()["packages"][0]["ladder"]["deadline_height"], fee_at(group.builder, rungs)


@case
def late_call_does_not_undo_a_ladders_new_deadline():
    need(fee_after_a_late_ladder(False) == (5, 1_024_000), "the deadline was missed although the first call never arrived")
    deadline, fee = fee_after_a_late_ladder(True)
    promise(fee == 1_024_000, f"deadline 5 was acknowledged. It is now {deadline}, and at height 3 the builder holds {fee} sat of 1,024,000")


def justice_after_a_late_abandonment(arrives):
    with Group() as group:
        group.settled()
        gateway, cheat = group.gateway, Tx([coin(1)], 1_000)
        justice = Tx([cheat.out(0)], 5_000)

        def arm():
            need(is_success(gateway.armpackage([justice.hex], point(coin(1)))), "the arming was refused")
        arm()
        overtaken(group, lambda: gateway.abandonpackage(justice.txid), arm, arrives)
        group.block(cheat)
        return happens(lambda: group.builder.holds(justice), 5), state(gateway, justice)


@case
def late_abandonment_does_not_undo_a_later_arming():
    need(justice_after_a_late_abandonment(False)[0], "it did not fire although the abandonment never arrived")
    has_fired, status = justice_after_a_late_abandonment(True)
    promise(has_fired, f"an arming was acknowledged after the abandonment's -20. It did not fire, and its status is {status}")


def spends_after_a_late_unwatching(arrives):
    with Group() as group:
        group.settled()
        gateway, watched = group.gateway, [point(coin(1))]
        gateway.watchoutpoints(watched)
        overtaken(group, lambda: gateway.unwatchoutpoints(watched), lambda: gateway.watchoutpoints(watched), arrives)
        group.block(Tx([coin(1)], 1_000))
        time.sleep(0.5)
        return len(gateway.listspends()["spends"])


@case
def late_unwatching_does_not_undo_a_later_watch():
    need(spends_after_a_late_unwatching(False) == 1, "the spend was missed although the first call never arrived")
    promise(spends_after_a_late_unwatching(True) == 1, "a watch was acknowledged after the unwatching's -20, and its spend is not listed")


def survivor_meets_the_deadline(is_armed, pause_s):
    """One member is down. The leader dies `pause_s` after its reply."""
    with Group(delay=0.04) as group:
        leader, survivor, third = group.settled()
        cheat = Tx([coin(1)], 1_000)
        rungs = rungs_of(cheat.out(0) if is_armed else coin(2))
        third.kill()
        time.sleep(0.5)
        need(is_success(leader.armladder([], hexes(rungs), 3) if is_armed else leader.submitladder([], hexes(rungs), 5)), "it was refused")
        time.sleep(pause_s)
        group.cut(leader, [survivor])
        leader.kill()
        time.sleep(1.5)
        group.block(cheat, at=[survivor]), group.block(at=[survivor])
        return happens(lambda: group.builder.holds(rungs[-1]), 10)


@case
def sole_survivor_fires_the_last_acknowledged_arming():
    need(survivor_meets_the_deadline(False, 0), "the survivor did not meet a submitted ladder's deadline")
    need(survivor_meets_the_deadline(True, 0.5), "the survivor did not fire an older arming")
    promise(survivor_meets_the_deadline(True, 0), "the survivor has the acknowledged arming on its disk, and showed no rung by its deadline")


def denials_after_pauses(is_follower_read, pauses):
    """How many pauses of the leader it takes until that denies a package which its successor has acknowledged."""
    with Group() as group:
        for n in range(pauses):
            leader, far, near = group.settled()
            for wire in group.wires.values():
                wire.delay = 0.045 if wire in group.between(leader, [far]) else 0
            is_over, answers, tx = False, [], Tx([coin(n)], 1_000)

            def poll():
                while is_follower_read and not is_over:
                    state(far, Tx([coin(999)], 1_000))
            poller = spawn(poll)
            time.sleep(0.3 + n % 10 / 100)
            leader.pause()
            group.leader_first([far, near])[0].accept(tx)
            reader = spawn(lambda: answers.append(state(leader, tx)))
            time.sleep(0.02)
            leader.resume()
            reader.join()
            is_over = True
            poller.join()
            if answers == [-5]:
                return n + 1


@case
def deposed_leader_denies_no_acknowledged_package():
    need(not denials_after_pauses(False, 8), "it was denied although nobody read at a follower")
    pauses = denials_after_pauses(True, 30)
    promise(not pauses, f"after pause {pauses}, the old leader gave -5 for a package that was acknowledged before the read began")


def commits_after_a_power_cut(is_ahead, is_full):
    with Group() as group:
        leader, *others = group.settled()
        group.gateway.accept(Tx([coin(0)], 1_000))
        time.sleep(0.2)
        group.cut(leader, others)
        if is_ahead:
            with suppress(TimeoutError):
                leader.submitpackage([Tx([coin(1)], 1_000).hex], timeout=0.1)
        [member.process.kill() for member in group.members]
        [member.kill() for member in group.members]
        group.mend()
        leader.again().reaches(1)
        if is_full:
            leader.fill_disk()
        [member.again() for member in others]
        return happens(lambda: is_success(outcome(lambda: group.gateway.submitpackage([Tx([coin(2)], 1_000).hex]))), 20)


@case
def group_goes_on_although_its_longest_log_is_on_a_full_disk():
    need(commits_after_a_power_cut(True, False), "nothing was committed with three sound disks")
    need(commits_after_a_power_cut(False, True), "nothing was committed although the logs were equal")
    promise(commits_after_a_power_cut(True, True), "all three members are up, two disks are sound, and nothing was committed in 20 s")


def verdict_after_a_shown_block(is_split):
    with Group() as group:
        leader, *others = group.settled()
        for member in others:
            group.cut(member, [leader, group.builder] if is_split else [leader])
        paid = Tx([coin(1)], 1_000)
        group.builder.block(paid)
        wait(lambda: group.gateway.height() == 2, "the gateway to show the block")
        group.leader_first(others)
        time.sleep(0.5)
        need(group.gateway.gettxout(paid.txid, 0, False)["confirmations"] == 1, "the gateway does not show the coin")
        replies = [outcome(lambda: group.gateway.submitpackage([tx.hex])) for tx in (Tx([paid.out(0)], 1_000), Tx([coin(2)], 1_000, locktime=2))]
        return [reply["package_msg"] for reply in replies if not isinstance(reply, RpcError)]


@case
def gateway_refuses_nothing_by_a_lower_tip_than_it_shows():
    need(verdict_after_a_shown_block(False) == ["success"] * 2, "they were not taken although the new leader had the block")
    verdicts = verdict_after_a_shown_block(True)
    promise(set(verdicts) <= {"success"}, f"the gateway shows block 2, and refuses what that block makes valid: {verdicts}")


def states_after_an_older_call_returns(returns):
    with Group() as group:
        *others, away = group.settled()
        gateway, second = group.gateway, group.new_gateway()
        older, later = Tx([coin(1)], 9_000), Tx([coin(1)], 2_000, outputs=2)
        group.cut(away, [*others, group.builder, gateway]), group.cut(second, others)
        time.sleep(1.5)
        reply = outcome(lambda: second.submitpackage([older.hex]))
        need(isinstance(reply, RpcError) and reply.code == -20, f"the older call got {reply}")
        gateway.accept(later)
        if not returns:
            away.wipe(), away.again()
        group.mend()
        group.settled()
        listed = gateway.listpackages({"txid": later.txid, "superseded": True})["packages"]
        return [record["state"] for record in listed]


@case
def call_in_doubt_ends_no_later_record():
    need(states_after_an_older_call_returns(False) in (["pooled"], ["waiting"]), "the later record ended although the older call was lost")
    states = states_after_an_older_call_returns(True)
    promise(states in (["pooled"], ["waiting"]), f"the package that was acknowledged after the older call's -20 is {states}")


def watched_after_a_lost_log(was_resumed):
    with Group() as group:
        leader, second, third = group.settled()
        if was_resumed:
            third.kill(), second.kill(), second.again().reaches(1)
            wait(lambda: outcome(second.resumegroup) is None, "resumegroup")
            group.leader_first([leader, second])
            third.again()
            *_, third = group.settled()
        gateway, watched = group.gateway, [point(coin(1))]
        gateway.watchoutpoints(watched)
        for k in range(60):  # so that the log is compacted
            gateway.accept(Tx([coin(100 + k)], 100_000, pad=40_000))
        third.stop()
        need(gateway.unwatchoutpoints(watched) == {"watched": 0}, "it is still watched")
        shutil.rmtree(third.data / "group")
        third.again()
        group.settled()
        return gateway.watchoutpoints([])["watched"]


@case
def lost_log_revives_nothing_in_a_group_that_was_once_resumed():
    need(watched_after_a_lost_log(False) == 0, "it came back in a group that was never resumed")
    promise(watched_after_a_lost_log(True) == 0, "an outpoint is watched again, although its unwatching was acknowledged")


def reads_after_forming(keep_blocks):
    with Net(builders=1, relays=3) as (builder, old, *empty):
        own = f"[saved]\nkeep_blocks = {keep_blocks}\n"
        builder.start().reaches(0).mine(1)
        old.start(addnode=[builder], settings=own).reaches(1).accept(settled := Tx([coin(1)], 1_000))
        builder.block(settled), builder.mine(150)
        old.reaches(152).stop()
        listed = f"[group]\nmembers = {json.dumps([f'{it.id}@127.0.0.1:{it.port}' for it in (old, *empty)])}\n"
        [it.start(addnode=[builder], settings=listed).reaches(152) for it in empty]
        time.sleep(4)  # so that they have heard the builder's height
        old.start(addnode=[builder], settings=listed + own)
        wait(lambda: all(role(it) not in (None, "recovering") for it in empty), "the members to meet")
        old.pause()  # only so that another is elected
        wait(lambda: "leader" in map(role, empty), "a leader")
        old.resume()
        return happens(lambda: not isinstance(outcome(empty[0].listspends), RpcError), 20), old.health()


@case
def group_forms_although_a_member_keeps_records_for_longer():
    need(reads_after_forming(144)[0], "a group with equal settings gave no reads")
    has_answered, health = reads_after_forming(1_000)
    promise(has_answered, f"listspends is -28 after 20 s, for one old record. /health is {health[0]}, with warnings {health[1]['warnings']}")


def changes_after_a_cut(is_from_leader):
    with Group() as group:
        leader, follower, _ = group.settled()
        group.cut(group.gateway, [leader if is_from_leader else follower])
        time.sleep(1.5)
        return happens(lambda: not isinstance(outcome(lambda: group.gateway.watchoutpoints([point(coin(1))])), RpcError), 20)


@case
def gateway_that_reaches_a_majority_goes_on():
    need(changes_after_a_cut(False), "the gateway stopped when it lost a follower")
    promise(changes_after_a_cut(True), "all members are well, and the gateway reaches two of three. Every change was -28 for 20 s")


def fee_near_the_deadline(is_cut_off):
    with Group() as group:
        *others, away = group.settled()
        rungs = ladder_that_all_have(group, deadline=6)
        group.cut(away, others, is_cut_off)
        need(is_committed(outcome(lambda: group.gateway.abandonpackage(rungs[0].txid))), "the abandonment is in doubt")
        [group.block() for _ in range(3)]
        time.sleep(2)
        return fee_at(group.builder, rungs)


@case
def cut_off_member_pays_no_ended_ladder():
    need(fee_near_the_deadline(False) == 1_000, "it climbed with no fault")
    fee = fee_near_the_deadline(True)
    promise(fee == 1_000, f"the ladder was abandoned at 1,000 sat, and the builder holds {fee}")


def status_after_resuming(is_disk_old):
    with Group() as group:
        leader, second, third = group.settled()
        tx = Tx([coin(1)], 1_000)
        second.back_up(), second.again()
        need(group.settled()[0] is leader, "the leader changed")
        group.cut(third, [leader, second])
        time.sleep(2.5)
        leader.accept(tx)
        leader.kill(), second.roll_back() if is_disk_old else second.kill()
        group.mend()
        second.again().reaches(1)
        if not happens(lambda: outcome(second.resumegroup) is None, 10):
            return "not resumed"
        group.leader_first([second, third])
        time.sleep(0.5)
        return state(group.gateway, tx)


@case
def resumed_group_denies_no_acknowledged_package():
    need(status_after_resuming(False) == "pooled", "the package was lost although the disk was sound")
    promise(status_after_resuming(True) != -5, "after resumegroup on an old disk, an acknowledged package is -5")


def commits_with_one_dead(is_restarted):
    with Group() as group:
        _, second, third = group.settled()
        third.kill()
        if is_restarted:
            second.stop(), second.again()
        return happens(lambda: is_success(outcome(lambda: group.gateway.submitpackage([Tx([coin(1)], 1_000).hex]))), 15)


@case
def restart_with_one_member_down_stops_no_group():
    need(commits_with_one_dead(False), "two of three did not commit")
    promise(commits_with_one_dead(True), "two of three are up with sound disks, and nothing was committed in 15 s")
