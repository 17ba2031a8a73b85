# ruff: noqa: B023 (each closure is called within its own turn of the loop)
import os
import shutil
import tarfile
import time
from contextlib import suppress

import harness
from common import group_of, state
from ferro import RpcError, Tx, coin
from groups import point
from harness import Net, happens, need, promise, wait
from pages import ROOT
from remainders import saved
from storage import done, pair
from verdicts import case


def up(node):
    wait(lambda: node.height() is not None, f"{node.name} to start", 40)
    return node


def old_up(node):
    """A sole builder of 070efa2 waits for its operator's word."""
    def order():
        with suppress(OSError, RpcError):
            node.assumeready()
        return node.height() is not None
    need(happens(order, 8), f"the old program did not start: {node.log()[-300:]}")
    return node


def pay(node, k):
    node.accept(tx := Tx([coin(k)], 2_000))
    return tx


def arm(node, k):
    funding, justice = {"txid": coin(k).txid, "vout": k}, Tx([Tx([coin(k)], 2_000).out(0)], 5_000)
    need(node.armpackage([justice.hex], funding)["package_msg"] == "success", "arming was refused")
    return funding, justice


def back_up(node, file):
    done = node.command("packages", "backup", file)
    need(done.returncode == 0, f"the backup failed: {done.stderr}")
    return file


def is_complete(node):
    return node.listpackages({"store": True, "brief": True})["store"]["complete"]


def lose_saved(node):
    node.kill()
    shutil.rmtree(node.data / "saved")
    need(not is_complete(up(node.again())), "the loss went unseen")


def watch_until_down(node):
    with suppress(OSError, RpcError):
        for _ in range(1_000):
            txid = os.urandom(32).hex()
            node.watchoutpoints([{"txid": txid, "vout": n} for n in range(200)])


def starts_alone(member, builder):
    """Starts it without its `[group]`. It may refuse, if it says what is missing."""
    member.start(addnode=[builder])
    wait(lambda: member.height() is not None or member.process.poll() is not None, f"{member.name} to start", 40)
    need(member.process.poll() is None or "[group]" in member.log().splitlines()[-1], f"it ended: {member.log()[-300:]}")
    return member.process.poll() is None


def leader(members):
    def find():
        with suppress(OSError, RpcError):
            views = [it.getgroupinfo()["group"] for it in members]
            if all(view["parked"] == 0 and view["role"] in ("leader", "follower") for view in views):
                return next((it for it, view in zip(members, views, strict=False) if view["role"] == "leader" and view["fit"]), None)
    [up(it) for it in members]
    wait(find, "a leader", 30)
    time.sleep(1)
    wait(find, "a leader", 30)
    return find()


@case
def kill_after_markcomplete_keeps_it():
    with Net() as (node,):
        up(node.start())
        lose_saved(node)
        node.markcomplete()
        time.sleep(1)
        node.kill()
        need(is_complete(up(node.again())), "the control, a later kill, came back incomplete")
        undone = 0
        for _ in range(20):
            lose_saved(node)
            node.markcomplete()
            node.kill()
            undone += not is_complete(up(node.again()))
        promise(not undone, f"{undone} of 20 nodes were incomplete again after an acknowledged markcomplete")


@case
def kill_after_a_restore_keeps_it_complete():
    with Net() as (node,):
        pay(up(node.start()), 0)
        file, undone = back_up(node, node.dir / "backup.jsonl"), 0
        for pause in [1] + [0] * 40:
            lose_saved(node)
            wallets = [harness.spawn(watch_until_down, node) for _ in range(2)]
            time.sleep(0.1)
            need(node.command("packages", "restore", file).returncode == 0, "the restore failed")
            node.markcomplete()
            time.sleep(pause)
            node.kill()
            [it.join() for it in wallets]
            undone += not is_complete(up(node.again()))
            need(not (pause and undone), "the control, a later kill, came back incomplete")
        promise(not undone, f"{undone} of 40 nodes were incomplete again after a restore that had succeeded")


@case
def markcomplete_on_a_failing_disk_is_kept_or_refused():
    with Net() as (node,):
        up(node.start())
        for fails in False, True:
            lose_saved(node)
            if fails:
                node.fill_disk()
            try:
                node.markcomplete()
            except RpcError:
                need(fails, "the control was refused")
                return
            time.sleep(1)
            if fails:
                harness.resource.prlimit(node.process.pid, harness.resource.RLIMIT_FSIZE, (-1, -1))
            time.sleep(2)
            node.stop()
            (promise if fails else need)(is_complete(up(node.again())), "markcomplete succeeded, and a clean restart undid it")


@case
def restore_into_a_tower_needs_merge():
    with Net(relays=3) as (builder, old, control, tower):
        up(builder.start())
        [up(it) for it in [it.start(addnode=[builder]) for it in (old, control, tower)]]
        (funding, justice), _ = arm(old, 0), arm(old, 1)
        file = back_up(old, old.dir / "backup.jsonl")
        old.kill()
        for node in control, tower:
            need(node.command("packages", "restore", file).returncode == 0, "the first restore failed")
            node.abandonarmed(funding)
            arm(node, 2)
            need(state(node, justice) == -5, "the record did not end")
        pay(control, 3)
        need(control.command("packages", "restore", file).returncode != 0, "the control, with one pooled package, took it")
        done = tower.command("packages", "restore", file)
        promise(done.returncode != 0 and state(tower, justice) == -5,
                f"without --merge: {done.stdout.strip()!r}, and the abandoned record is {state(tower, justice)}")


@case
def old_backup_of_another_node_is_not_overwritten():
    need("FERRO_OLD" in os.environ, "FERRO_OLD is not set")
    new = harness.FERRO
    with Net() as (first,), Net() as (second,):
        try:
            harness.FERRO = os.environ["FERRO_OLD"]
            txs = [pay(old_up(first.start()), 0), pay(first, 1), pay(first, 2)]
            file = back_up(first, first.dir / "before-upgrade.jsonl")
            first.mine()
            first.stop()
        finally:
            harness.FERRO = new
        control = back_up(up(first.again()), first.dir / "after-upgrade.jsonl")
        pay(up(second.start()), 9)
        need(second.command("packages", "backup", control).returncode != 0, "the control, a new backup, was overwritten")
        before = file.read_bytes()
        done = second.command("packages", "backup", file)
        promise(file.read_bytes() == before, f"another node's backup of {len(txs)} records was replaced: {done.stdout[:16]!r}")


@case
def old_backup_of_another_node_does_not_complete():
    need("FERRO_OLD" in os.environ, "FERRO_OLD is not set")
    new = harness.FERRO
    with Net() as (first,), Net() as (second,):
        try:
            harness.FERRO = os.environ["FERRO_OLD"]
            pay(old_up(first.start()), 0)
            file = back_up(first, first.dir / "before-upgrade.jsonl")
            first.mine()
            first.stop()
        finally:
            harness.FERRO = new
        control = back_up(up(first.again()), first.dir / "after-upgrade.jsonl")
        lost = pay(up(second.start()), 9)
        for backup, check in (control, need), (file, promise):
            lose_saved(second)
            second.command("packages", "restore", backup)
            check(state(second, lost) == -28, f"after another node's backup, the lost package is {state(second, lost)}")


@case
def backup_with_a_damaged_first_line_is_not_overwritten():
    with Net() as (first,), Net() as (second,):
        up(first.start())
        [pay(first, k) for k in range(50)]
        file = back_up(first, first.dir / "backup.jsonl")
        pay(up(second.start()), 99)
        need(second.command("packages", "backup", file).returncode != 0, "the control, an intact backup, was overwritten")
        file.write_bytes(before := b"z" + file.read_bytes()[1:])
        done = second.command("packages", "backup", file)
        promise(file.read_bytes() == before, f"another node's backup, with 49 intact records, was replaced: {done.stdout[:16]!r}")


@case
def member_that_ran_alone_keeps_what_it_acknowledged():
    """A member starts once without its `[group]`, acknowledges changes, and then has it again."""
    with Net(relays=3) as (builder, *members):
        up(builder.start())
        for it in members:
            it.start(addnode=[builder], settings=group_of(members))
        head = leader(members)
        early, dropped, (funding, disarmed) = pay(head, 0), pay(head, 4), arm(head, 5)
        odd = next(it for it in members if it is not head)
        odd.stop()
        up(odd.start(addnode=[builder], settings=group_of(members)))
        need(state(leader(members), early) == "pooled", "the control, a plain restart, lost a record")
        odd.stop()
        if not starts_alone(odd, builder):
            up(odd.start(addnode=[builder], settings=group_of(members)))
            return promise(happens(lambda: [state(odd, early), state(odd, disarmed)] == ["pooled", "armed"], 10), "the refusal cost a record")
        missed = pay(leader([it for it in members if it is not odd]), 3)
        denial = state(odd, missed), odd.health()[0]
        own, (_, justice) = pay(odd, 1), arm(odd, 2)
        odd.abandonpackage(dropped.txid)
        odd.abandonarmed(funding)
        odd.stop()
        odd.start(addnode=[builder], settings=group_of(members))
        leader(members)
        def seen():
            return [[state(it, tx) for tx in (early, missed, own, justice, dropped, disarmed)] for it in members]
        promise(happens(lambda: seen() == [["pooled", "pooled", "pooled", "armed", -5, -5]] * 3, 10, 0.5),
                f"{seen()}, member {members.index(odd)} ran alone, health {[it.health()[0] for it in members]}; while alone {denial}")


@case
def members_of_one_group_form_another():
    """One member and two empty nodes are given a new list."""
    with Net(relays=5) as (builder, *nodes):
        up(builder.start())
        for it in nodes[:3]:
            it.start(addnode=[builder], settings=group_of(nodes[:3]))
        head = leader(nodes[:3])
        txs = [pay(head, 0), arm(head, 1)[1]]
        [it.stop() for it in nodes[:3]]
        members = nodes[2:]
        for it in members:
            it.start(addnode=[builder], settings=group_of(members))
        time.sleep(2)
        if nodes[2].process.poll() is not None:
            print(nodes[2].log()[-400:])
            return
        txs.append(pay(leader(members), 2))
        def seen():
            return [[state(it, tx) for tx in txs] for it in members]
        promise(happens(lambda: seen() == [["pooled", "armed", "pooled"]] * 3, 10, 0.5), f"{seen()}")


@case
def restored_group_backup_joins_a_new_group():
    """A group's backup is restored to a lone node, which then forms a group with two empty ones."""
    with Net(relays=6) as (builder, *nodes):
        up(builder.start())
        for it in nodes[:3]:
            it.start(addnode=[builder], settings=group_of(nodes[:3]))
        head = leader(nodes[:3])
        txs = [pay(head, 0), arm(head, 1)[1]]
        file = back_up(head, head.dir / "backup.jsonl")
        [it.kill() for it in nodes[:3]]
        members = nodes[3:]
        need(up(members[0].start(addnode=[builder])).command("packages", "restore", file).returncode == 0, "no restore")
        members[0].stop()
        for it in members:
            it.start(addnode=[builder], settings=group_of(members))
        leader(members)
        def seen():
            return [[state(it, tx) for tx in txs] for it in members]
        promise(happens(lambda: seen() == [["pooled", "armed"]] * 3, 10, 0.5), f"{seen()}")


@case
def regrouping_revives_nothing():
    """All members run alone for a while, and each acknowledges the same abandonments. The control also deletes `group/`."""
    for deletes_log, check in (True, need), (False, promise):
        with Net(relays=3) as (builder, *members):
            up(builder.start())
            [it.start(addnode=[builder], settings=group_of(members)) for it in members]
            head = leader(members)
            parent = Tx([coin(7)], 2_000)
            rungs = [Tx([parent.out(0)], fee) for fee in (3_000, 900_000)]
            need(head.submitladder([parent.hex], [it.hex for it in rungs], 12)["package_msg"] == "success", "no ladder")
            kept, (funding, disarmed) = pay(head, 0), arm(head, 5)
            [it.stop() for it in members]
            alone = [it for it in members if starts_alone(it, builder)]
            for it in alone:
                it.abandonpackage(parent.txid)
                it.abandonarmed(funding)
                it.stop()
            need(builder.holds(rungs[0]), "the ladder had climbed already")
            for it in members:
                if deletes_log and it in alone:
                    shutil.rmtree(it.data / "group", ignore_errors=True)
                it.start(addnode=[builder], settings=group_of(members))
            head = leader(members)
            if not alone:
                wait(lambda: all(state(it, coin(99)) == -5 for it in members), "every member to be sure")
                head.abandonpackage(parent.txid), head.abandonarmed(funding)
            seen = [state(head, tx) for tx in (kept, parent, disarmed)]
            [builder.block() for _ in range(11)]
            climbed = happens(lambda: builder.holds(rungs[1]), 3)
            check(seen == ["pooled", -5, -5] and not climbed, f"kept, abandoned and disarmed are {seen}; the builder holds the top rung: {climbed}")


@case
def member_that_ran_alone_revives_nothing():
    """The group ends three things while one member runs alone. In the control that member is only stopped."""
    for runs_alone, check in (False, need), (True, promise):
        with Net(relays=3) as (builder, *members):
            up(builder.start())
            [it.start(addnode=[builder], settings=group_of(members)) for it in members]
            head, outpoint = leader(members), {"txid": coin(9).txid, "vout": 9}
            dropped, (funding, disarmed), _ = pay(head, 0), arm(head, 5), head.watchoutpoints([outpoint])
            odd = next(it for it in members if it is not head)
            odd.stop()
            if runs_alone and starts_alone(odd, builder):
                odd.stop()
            for end in lambda: head.abandonpackage(dropped.txid), lambda: head.abandonarmed(funding), lambda: head.unwatchoutpoints([outpoint]):
                with suppress(RpcError):
                    end()
            def seen(node):
                return [state(node, dropped), state(node, disarmed), node.getstatus()["node"]["watched"]]
            need((before := seen(head))[:2] == [-5, -5], "they did not end")
            odd.start(addnode=[builder], settings=group_of(members))
            check((after := seen(leader(members))) == before, f"abandoned, disarmed and watched were {before}, and are {after}")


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
