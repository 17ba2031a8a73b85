"""Groups with large records, mixed releases or ephemeral dust, and groups that are left and formed again."""
import json
import os
import shutil
import subprocess
import time

import harness
from groups_cases import Group, fee_at, hexes, info, is_success, outcome, point, role, rungs_of, state
from harness import CASES, Net, Node, case, free_port, happens, need, promise, run_cases, wait
import ferro
from ferro import Coin, RpcError, Tx, coin

CASES.clear()  # those of groups_cases


def longest_wait_after(ladders):
    """Returns the longest time without a commit in 25 s, and the number of elections. Links have 20 Mbit/s."""
    with Group(delay=0.005) as group:
        members, gateway = group.settled(), group.gateway
        for member in members:
            for wire in group.between(member, members):
                wire.bytes_per_s = 2_500_000
        term = info(members[0])["term"]
        for rungs in ladders:
            gateway.batch([("submitladder", [], hexes(rungs), 500)])
        began = last = time.monotonic()
        longest = 0
        for k in range(1_000, 1_100):
            reply = outcome(lambda k=k: gateway.submitpackage([Tx([coin(k)], 1_000).hex]))
            longest = max(longest, time.monotonic() - last)
            last = time.monotonic() if is_success(reply) else last
            if time.monotonic() > began + 25 or longest < 2 and last > began + 5:
                break
            time.sleep(0.3)
        return longest, info(members[0])["term"] - term


@case
def group_commits_after_one_large_ladder():
    apart = [[Tx([coin(k)], 100_000, pad=90_000)] for k in range(64)]
    whole = [[Tx([coin(1)], 100_000 * (k + 1), pad=90_000) for k in range(64)]]
    for ladders, check in (apart, need), (whole, promise):
        longest, terms = longest_wait_after(ladders)
        check(longest < 10, f"after 5.8 MB, which take 2.3 s, nothing is committed for {longest:.0f} s, in {terms} terms")


def fee_and_health_after_a_bump(is_last_upgraded):
    need(os.environ.get("FERRO_LAST"), "it needs the program of 5c6418f6, as FERRO_LAST")
    new, harness.FERRO = harness.FERRO, os.environ["FERRO_LAST"]  # The gateway is new throughout.
    try:
        with Group() as group:
            harness.FERRO = new
            old, *others = group.settled()
            rungs, bump = rungs_of(coin(1)), Tx([coin(1)], 1_500)
            need(is_success(group.gateway.submitladder([], hexes(rungs), 5)), "the ladder was refused")

            def is_whole():
                return all(role(it) in ("leader", "follower") for it in group.members)
            group.builder.stop()
            group.builder.again().reaches(1)
            for member in others + [old] * is_last_upgraded:
                member.stop()
                member.again().reaches(1)
                wait(is_whole, "the member to return", 30)
            old.pause()
            wait(lambda: "leader" in map(role, others), "an upgraded leader")
            old.resume()
            wait(is_whole, "the paused member to return", 30)
            wait(lambda: isinstance(outcome(lambda: [group.gateway.watchoutpoints([point(coin(2))])]), list), "the watch", 30)
            group.gateway.accept(bump)
            time.sleep(3)
            status = group.gateway.health()[1]["status"]
            group.block(at=others)
            group.block(at=others)
            happens(lambda: group.builder.holds(rungs[-1]), 6)

            # Until its upgrade it reaches no builder, so only its own word shows what it would pay.
            def has_ended():
                return getattr(outcome(lambda: old.getpackagestatus(rungs[0].txid)), "code", None) == -5
            promise(has_ended() or status != "ok", "the last member still has the ladder, and the gateway is ok")
            old.stop()
            old.again().reaches(3)
            promise(happens(has_ended, 30), "after its upgrade the last member still has the ladder")
            happens(lambda: group.builder.holds(rungs[-1]), 3)
            return fee_at(group.builder, [bump, *rungs]), status
    finally:
        harness.FERRO = new


@case
def member_that_awaits_its_upgrade_pays_no_bumped_ladder():
    need(fee_and_health_after_a_bump(True) == (1_500, "ok"), "control: the bump did not stay")
    fee, status = fee_and_health_after_a_bump(False)
    promise(fee == 1_500, f"a bump of 1,500 sat ended the ladder, the gateway was {status}, and the builder holds {fee} sat")


class Keyed(bytes):
    """A script that `Tx` takes for the anchor's, and for that of no input."""

    def __eq__(self, _):
        return False


def close(k, is_ephemeral):
    """A commitment that pays nothing, and its child. The anchor holds 0 sat, and is P2A or has a key."""
    p2a = ferro.P2A
    ferro.P2A = Keyed(ferro.P2WPKH) if is_ephemeral else p2a
    parent = Tx([coin(k)], 0, anchor=True, version=3)
    ferro.P2A = p2a
    return parent, Tx([Coin(parent.txid, 1, 0, ferro.P2WPKH if is_ephemeral else p2a), coin(k + 100)], 5_000, version=3)


def send(node, tx):
    return outcome(lambda: node.sendrawtransaction(tx.hex))


@case
def parent_with_ephemeral_dust_outlasts_a_change_of_leader():
    for is_ephemeral, check in (False, need), (True, promise):
        with Group() as group:
            leader, *others = group.settled()
            parent, child = close(1, is_ephemeral)
            need(send(group.gateway, parent).data["reason"] == "min relay fee not met", "the parent was not refused for its fee")
            time.sleep(0.5)
            leader.kill()
            group.leader_first(others)
            said = send(group.gateway, child)
            check(not isinstance(said, RpcError), f"the child is refused: {said}")


@case
def parent_with_ephemeral_dust_waits_for_no_leader():
    for is_ephemeral, check in (False, need), (True, promise):
        with Group() as group:
            [member.kill() for member in group.settled()[:2]]
            time.sleep(1)
            began = time.monotonic()
            send(group.gateway, close(1, is_ephemeral)[0])
            took = time.monotonic() - began
            check(took < 0.7, f"each parent holds its wallet, and so its child, for {took:.1f} s")


def lead_of(members, builder):
    """Starts them as a group, and returns its leader once that has every member's records."""
    listed = json.dumps([f"{it.id}@127.0.0.1:{it.port}" for it in members])
    for member in members:
        member.start(addnode=[builder], settings=f"[group]\nmembers = {listed}").reaches(1)
    wait(lambda: all(it.health()[0] == 200 for it in members) and "leader" in map(role, members), "a group", 60)
    return next(it for it in members if role(it) == "leader")


@case
def leaving_and_forming_a_group_revives_nothing():
    """As the manual says: a group's backup goes to an empty lone node, which later forms a group with two empty ones."""
    with Net(relays=6) as (builder, *relays):
        builder.start().reaches(0).mine(1)
        leader, lone, file = lead_of(relays[:3], builder), relays[3], builder.dir / "backup"
        cheats = [Tx([coin(k)], 1_000) for k in range(3)]
        ladders, justices = [rungs_of(coin(10 + k)) for k in range(3)], [Tx([cheat.out(0)], 2_000) for cheat in cheats]

        def end(node, k):
            wait(lambda: not isinstance(outcome(lambda: node.abandonarmed(point(coin(k)))), RpcError), "a disarming")
            said = outcome(lambda: node.abandonpackage(ladders[k][0].txid))
            need(not isinstance(said, RpcError) or said.data["committed"], f"the abandonment failed: {said}")

        for k in range(3):
            need(is_success(leader.submitladder([], hexes(ladders[k]), 4)), "a ladder was refused")
            need(is_success(leader.armpackage([justices[k].hex], point(coin(k)))), "an arming was refused")
        end(leader, 0)
        need(leader.command("packages", "backup", file).returncode == 0, "the backup failed")
        for member in relays[:3]:
            member.stop()
        lone.start(addnode=[builder]).reaches(1)
        need(lone.command("packages", "restore", file).returncode == 0, "the restore failed")
        end(lone, 1)
        lone.stop()
        leader = lead_of(relays[3:], builder)
        for cheat in cheats:
            builder.accept(cheat)
        builder.block()
        need(happens(lambda: builder.holds(ladders[2][-1]) and builder.holds(justices[2]), 30), "what was kept is not offered")
        ended = [tx for k in range(2) for tx in (ladders[k][-1], justices[k])]
        promise(not happens(lambda: any(map(builder.holds, ended)), 1), "the builder is shown what had ended")
        promise([state(leader, tx) for tx in ended] == [-5] * 4, "the new group has a record that had ended")


@case
def group_that_has_lost_every_log_gets_a_leader():
    """Every record is still on three disks."""
    def fate(losers):
        with Group() as group:
            group.gateway.accept(tx := Tx([coin(0)], 2_000))
            wait(lambda: all(state(it, tx) == "pooled" for it in group.members), "the record to spread")
            [it.stop() for it in group.members]
            [shutil.rmtree(it.data / "group") for it in group.members[:losers]]
            [it.again() for it in group.members]

            def has_leader():
                return "leader" in map(role, group.members)
            said = happens(has_leader, 15) or [outcome(it.resumegroup) for it in group.members]
            return happens(has_leader, 5), said
    need(fate(2)[0], "the control, with one log left, got no leader")
    has_leader, said = fate(3)
    promise(has_leader, f"no leader after 20 s, and resumegroup says {said is True or str(said[0])[:120]}")


@case
def check_refuses_a_changed_list_of_members():
    """A member that lists others than its fellows do stays out of the group."""
    with Group() as group:
        member = group.settled()[-1]
        member.stop()
        settings = member.dir / "node.toml"

        def passes():
            return subprocess.run([harness.FERRO, "node", "--check", "--config", settings], capture_output=True).returncode == 0
        need(passes(), "the control did not pass")
        more = "".join(f'"{Node(group.net, name).id}@127.0.0.1:{free_port()}", ' for name in ("fourth", "fifth"))
        settings.write_text(settings.read_text().replace("members = [", f"members = [{more}"))
        promise(not passes(), "a member of a group of three lists five, and --check passes")


if __name__ == "__main__":
    run_cases()
