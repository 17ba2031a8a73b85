"""Full and failing disks, salvage, restores, certificates, and what the monitors say of them."""
# Cases about the operator's tools and what is on disk. Each passes a control, and then asserts a promise.
# Some need a C compiler, as disk_cases.py does, and some need `unshare -rm`.
# ruff: noqa: B023 (each closure is called within its own turn of the loop)
import base64
import datetime
import errno
import http.client
import ipaddress
import json
import resource
import shutil
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from disk_cases import Disk
from harness import FERRO, Net, Node, case, happens, need, promise, run_cases, wait
from ferro import GENESIS, RpcError, Tx, coin, environment


# ---- Helpers --------------------------------------------------------------------------------------------------------


def point(k):
    return {"txid": GENESIS, "vout": k}


def state(node, tx):
    """A record's state, or the error's code."""
    try:
        return node.getpackagestatus(tx.txid)["state"]
    except RpcError as error:
        return error.code
    except OSError:
        return None


def outcome(call):
    try:
        return call()
    except RpcError as error:
        return error.code


def again(call, seconds=20):
    """Repeats a call while it gets -20 or -28, as a wallet is told to."""
    end = time.monotonic() + seconds
    while True:
        try:
            return call()
        except (RpcError, OSError) as error:
            need(getattr(error, "code", -28) in (-20, -28) and time.monotonic() < end, f"no clear answer: {error}")
            time.sleep(0.05)


def is_healthy(node):
    with suppress(OSError):
        return node.health()[1]["status"] == "ok"


def channel(k, fee=5_000):
    """A cheat that spends genesis coin `k`, and its justice."""
    cheat = Tx([coin(k)], 1_000)
    return cheat, Tx([cheat.out(0)], fee)


def arm(node, justice, k):
    need(again(lambda: node.armpackage([justice.hex], point(k)))["package_msg"] == "success", "it was not armed")


def rungs(spent, count=8):
    return [Tx([spent], 1_000 << n) for n in range(count)]


def packages(node, verb, file, *flags):
    return node.command("packages", verb, str(file), *flags)


def done(result):
    need(result.returncode == 0, f"the command failed: {result.stderr[-300:]}")
    return result.stdout.strip()


def flip(node, tx, folder="saved"):
    """Flips one bit in each copy of `tx`."""
    wanted, count = bytes.fromhex(tx.hex), 0
    for path in (node.data / folder).glob("*.segment"):
        data, at = path.read_bytes(), -1
        with open(path, "r+b") as file:
            while (at := data.find(wanted, at + 1)) >= 0:
                file.seek(at + 50), file.write(bytes([data[at + 50] ^ 1]))
                count += 1
    need(count, "the record is not on the disk")


def pair(builder, relay, settings=""):
    builder.start().reaches(0).mine()
    relay.start(addnode=[builder], settings=settings).reaches(1)


def group_of(members):
    return "[group]\nmembers = " + json.dumps([f"{it.id}@127.0.0.1:{it.port}" for it in members]) + "\n"


def start_group(builder, members, settings=""):
    for member in members:
        member.start(addnode=[builder], settings=group_of(members) + settings)
    wait(lambda: all(map(is_healthy, members)), "the group", 30)


def gateway_for(members, program=FERRO):
    net = members[0].net
    gateway = Node(net, f"gateway-{len(net.closers)}")
    gateway.dir.joinpath("node.toml").write_text(
        f'listen = "127.0.0.1:{gateway.rpc_port}"\nauth = "user:password"\ncopies = {len(members) // 2 + 1}\n'
        + "".join(f'[[nodes]]\nrpc = "http://127.0.0.1:{it.rpc_port}"\nauth = "user:password"\n' for it in members))
    with open(gateway.dir / "log", "a") as log:
        gateway.process = subprocess.Popen([program, "gateway", "--config", gateway.dir / "node.toml"], stdout=log, stderr=log)
    net.closers.append(gateway.kill)
    wait(lambda: is_healthy(gateway), "the gateway", 30)
    return gateway


def start_with(node, env=None, program=FERRO, **options):
    with open(node.dir / "log", "a") as log:
        node.process = subprocess.Popen([program, "node", "--config", node.dir / "node.toml"], stdout=log, stderr=log,
                                        env=environment(False, env), **options)
    return node


def start_after(node, mount):
    """Starts it in a mount namespace of its own, after a command in which $0 is its data directory."""
    with open(node.dir / "log", "a") as log:
        node.process = subprocess.Popen(["unshare", "-rm", "sh", "-c", f'{mount} && exec "$@"', node.data,
                                         FERRO, "node", "--config", node.dir / "node.toml"], stdout=log, stderr=log)


def metrics(node):
    connection = http.client.HTTPConnection("127.0.0.1", node.rpc_port, timeout=10)
    connection.request("GET", "/metrics", headers={"Authorization": "Basic " + base64.b64encode(b"user:password").decode()})
    lines = connection.getresponse().read().decode().splitlines()
    return {line.rpartition(" ")[0]: float(line.rpartition(" ")[2]) for line in lines if not line.startswith("#")}


# ---- Cases ----------------------------------------------------------------------------------------------------------


def abandoned_armed_record_and_an_old_backup(abandon):
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        (cheat, justice), plain, last, file = channel(7), Tx([coin(8)], 1_000), Tx([coin(9)], 1_000), relay.dir / "backup.jsonl"
        arm(relay, justice, 7)
        relay.accept(plain)
        done(packages(relay, "backup", file))
        abandon(relay, justice)
        relay.abandonpackage(plain.txid)
        time.sleep(0.3)
        # The damage is in the last write, so every ending is intact and is believed.
        relay.accept(last)
        relay.stop()
        flip(relay, last)
        relay.again().reaches(1)
        need(state(relay, justice) == -28, "the salvage has revived it")
        said = done(packages(relay, "restore", file))
        need(state(relay, plain) == -5, "the control, an ordinary package, has come back too")
        after = state(relay, justice)
        builder.block(cheat)
        is_sent = happens(lambda: builder.holds(justice), 4)
        promise(after == -5 and not is_sent, f"after {said!r} the abandoned record is {after}; the builder got it: {is_sent}")


@case
def restore_keeps_abandonpackage_of_an_armed_record():
    abandoned_armed_record_and_an_old_backup(lambda node, justice: node.abandonpackage(justice.txid))


@case
def restore_keeps_abandonarmed():
    abandoned_armed_record_and_an_old_backup(lambda node, _: node.abandonarmed(point(7)))


@case
def restore_adds_nothing_to_a_node_that_was_restored_before():
    for is_triggered in False, True:
        with Net(relays=1) as (builder, relay):
            pair(builder, relay)
            (_, justice), file = channel(7), relay.dir / "backup.jsonl"
            for fee in range(1, 30):
                relay.accept(Tx([coin(8)], 1_000 * fee))
            arm(relay, justice, 7)
            relay.watchoutpoints([point(9)])
            done(packages(relay, "backup", file))
            if is_triggered:
                relay.stop()
                shutil.rmtree(relay.data / "saved")
                relay.again().reaches(1)
                done(packages(relay, "restore", file))
                wait(lambda: is_healthy(relay), "the node to be complete")
            relay.abandonarmed(point(7))
            relay.unwatchoutpoints([point(9)])
            result = packages(relay, "restore", file)
            seen = state(relay, justice), relay.getstatus()["node"]["watched"]
            (promise if is_triggered else need)(seen == (-5, 0), f"{result.stdout.strip()!r}: the record is {seen[0]}, and {seen[1]} watched")


@case
def armed_ladder_meets_its_deadline_on_a_full_disk():
    for is_triggered in False, True:
        with Net(relays=1) as (builder, relay):
            pair(builder, relay)
            cheat = Tx([coin(7)], 1_000)
            ladder = rungs(cheat.out(0))
            need(relay.armladder([], [tx.hex for tx in ladder], 4, point(7))["package_msg"] == "success", "not armed")
            if is_triggered:
                relay.fill_disk()
            for block in range(8):
                builder.block(*[Tx([coin(1_000 * (block + 1) + n)], 200_000, pad=99_000) for n in range(290)])
            deadline = builder.height() + 5
            builder.block(cheat)
            builder.block(), builder.block()
            is_met = happens(lambda: builder.holds(ladder[-1]), 15)
            shown = [n for n, tx in enumerate(ladder) if builder.holds(tx)]
            (promise if is_triggered else need)(
                is_met, f"two blocks before the deadline {deadline} the builder has the rungs {shown}; the node: {relay.health()}")


@case
def member_with_a_bad_sector_in_its_group_log_starts():
    with Net(relays=3) as (builder, *members):
        builder.start().reaches(0).mine()
        start_group(builder, members)
        gateway, member, txs = gateway_for(members), members[0], [Tx([coin(k)], 1_000) for k in range(40)]
        # The control: the same bytes are wrong, but can be read.
        for is_triggered, some in (False, txs[:20]), (True, txs[20:]):
            for tx in some:
                again(lambda: gateway.accept(tx))
            member.stop()
            if not is_triggered:
                flip(member, some[5], "group")
                member.again()
                wait(lambda: is_healthy(member) and is_healthy(gateway), "the control to mend itself")
                continue
            path = max((member.data / "group").glob("*.segment"))
            at = path.read_bytes().index(bytes.fromhex(some[5].hex)) // 512 * 512
            disk = Disk(member.data)
            disk.rule("read", f"group/{path.name}", "bad-sector", span=(at, at + 512))
            for _ in range(3):
                start_with(member, disk.env)
                happens(lambda: is_healthy(member) or member.process.poll() is not None, 20)
                if member.process.poll() is None:
                    break
            promise(is_healthy(member), f"three starts ended with {member.process.poll()}: {member.log().splitlines()[-1]}")


@case
def gateway_is_not_healthy_while_its_lone_node_cannot_save():
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        gateway = gateway_for([relay])
        gateway.accept(Tx([coin(1)], 1_000))
        relay.fill_disk()
        said = outcome(lambda: gateway.submitpackage([Tx([coin(2)], 1_000).hex])["package_msg"])
        need(said in ("storage-failed", -20) and relay.health()[0] == 503, f"the node can save: {said}")
        promise(happens(lambda: gateway.health()[0] == 503, 5), f"a package gets {said}, and /health is {gateway.health()}")


@case
def gateway_is_not_healthy_while_its_group_refuses_every_package():
    with Net(relays=3) as (builder, *members):
        builder.start().reaches(0).mine()
        start_group(builder, members, "[saved]\nquota_bytes = 1000000\n")
        gateway, coins = gateway_for(members), iter(range(1, 2_000))
        for pad in 50_000, 2_000, 0:
            while (said := again(lambda: gateway.submitpackage([Tx([coin(next(coins))], 100_000, pad=pad).hex], 0))["package_msg"]) == "success":
                pass
        need(said == "storage-failed", said)
        wait(lambda: all(it.health()[0] == 503 for it in members), "every member to say so")
        promise(happens(lambda: gateway.health()[0] == 503, 5), f"a package gets {said}, each member is 503, and the gateway is {gateway.health()[0]}")


@case
def health_or_an_alert_tells_that_arming_is_refused():
    with Net(relays=1) as (builder, relay):
        pair(builder, relay, "[saved]\narmed_quota_bytes = 1000000\n")
        need(relay.health()[0] == 200, "not healthy at first")
        replies = relay.batch([("armpackage", [channel(k)[1].hex], point(k)) for k in range(4_000)])
        need(replies[0]["result"]["package_msg"] == "success", str(replies[0]))
        said = relay.armpackage([channel(5_000)[1].hex], point(5_000))["package_msg"]
        need(said == "storage-failed", said)
        (code, health), page, status = relay.health(), metrics(relay), relay.command("status")
        alerts = page['ferro_submissions_total{result="storage-failed"}'] > 0 or page["ferro_saved_failing"] == 1
        promise(alerts and health["warnings"],
                f"armpackage gets {said}; /health is {code} {health['warnings']}, `ferro status` exits {status.returncode}, FerroCannotSave fires: {alerts}")


def disarmed_at_a_group_that_was_a_lone_tower(harm):
    for is_triggered in False, True:
        with Net(relays=3) as (builder, *members):
            (cheat, justice), other, tower = channel(7), Tx([coin(8)], 1_000), members[0]
            pair(builder, tower)
            tower.accept(other)
            # In the control the record is armed once the group has been formed.
            if is_triggered:
                arm(tower, justice, 7)
            tower.back_up()
            start_group(builder, members)
            gateway = gateway_for(members)
            wait(lambda: all(it.getgroupinfo()["group"]["parked"] == 0 for it in members), "the hand-over")
            if not is_triggered:
                arm(gateway, justice, 7)
            need(state(gateway, justice) == "armed", "the group lacks it")
            again(lambda: gateway.abandonarmed(point(7)))
            wait(lambda: all(state(it, justice) == -5 for it in members), "the abandonment")
            # Later calls make the members drop the start of their log, as any group that is in use does.
            for k in range(100, 130):
                again(lambda: gateway.accept(Tx([coin(k)], 200_000, pad=95_000)))
            tower.stop()
            harm(tower, other)
            tower.again()
            wait(lambda: is_healthy(tower) and is_healthy(gateway), "the member to be refilled", 30)
            happens(lambda: state(gateway, justice) == "armed", 2)
            states = [state(it, justice) for it in members]
            builder.block(cheat)
            is_sent = happens(lambda: builder.holds(justice), 3)
            (promise if is_triggered else need)(states == [-5] * 3 and not is_sent, f"the members say {states}; the builder got it: {is_sent}")


@case
def one_members_damage_revives_no_disarmed_record():
    disarmed_at_a_group_that_was_a_lone_tower(flip)


@case
def one_members_old_disk_revives_no_disarmed_record():
    disarmed_at_a_group_that_was_a_lone_tower(lambda member, _: member.roll_back())


@case
def restore_to_an_empty_node_keeps_an_armed_ladder_superseded():
    for is_triggered in False, True:
        with Net(relays=2) as (builder, relay, new):
            pair(builder, relay)
            ladder, file = [Tx([coin(7)], 1_000 << n, locktime=3) for n in range(8)], relay.dir / "backup.jsonl"
            need(relay.armladder([], [tx.hex for tx in ladder], 100)["package_msg"] == "success", "not armed")
            later = Tx([coin(7)], 20_000, outputs=2)
            relay.accept(later)
            if is_triggered:
                done(packages(relay, "backup", file))
                relay.kill()
                relay = new.start(addnode=[builder]).reaches(1)
                done(packages(relay, "restore", file))
            builder.block(), builder.block()
            relay.reaches(3)
            happens(lambda: not builder.holds(later), 3)
            shown = [tx.fee for tx in ladder if builder.holds(tx)]
            (promise if is_triggered else need)(
                state(relay, later) == "pooled" and not shown, f"the later package is {state(relay, later)}, and the builder has the rungs {shown}")


def first_file_is_unread(relay):
    """Fills a second file, and starts the node while the first cannot be read."""
    relay.batch([("submitpackage", [Tx([coin(k)], 200_000, pad=95_000).hex], 0) for k in range(1_000, 1_050)])
    relay.stop()
    disk = Disk(relay.data)
    rule = disk.rule("read", "saved/0000000000000000.segment", errno.EIO)
    start_with(relay, disk.env).reaches(1)
    need(list((relay.data / "saved").glob("*.unread")), "no file was set aside as unread")
    disk.lift(rule)


@case
def unread_file_gives_back_its_armed_records():
    for is_triggered in False, True:
        with Net(relays=1) as (builder, relay):
            pair(builder, relay)
            old, plain = [channel(k) for k in range(10)], Tx([coin(99)], 1_000)
            for k, (_, justice) in enumerate(old):
                relay.watchoutpoints([point(k)]), arm(relay, justice, k)
            relay.accept(plain)
            first_file_is_unread(relay)
            for k in range(20, 30 if is_triggered else 20):
                relay.watchoutpoints([point(k)]), arm(relay, channel(k)[1], k)
            relay.stop()
            relay.again().reaches(1)
            need(state(relay, plain) == "pooled", "the file was not read again")
            lost = sum(state(relay, justice) != "armed" for _, justice in old)
            watched = relay.getstatus()["node"]["watched"]
            builder.block(old[0][0])
            is_punished = happens(lambda: builder.holds(old[0][1]), 4)
            (promise if is_triggered else need)(not lost and is_punished and watched == 10 + 10 * is_triggered,
                                                f"{lost} of 10 armed records are gone, {watched} of 20 are watched; a cheat is punished: {is_punished}")


@case
def unread_file_is_read_again_after_a_restore():
    for is_triggered in False, True:
        with Net(relays=1) as (builder, relay):
            pair(builder, relay)
            late, file = Tx([coin(2)], 1_000), relay.dir / "backup.jsonl"
            relay.accept(Tx([coin(1)], 1_000))
            done(packages(relay, "backup", file))
            relay.accept(late)
            first_file_is_unread(relay)
            if is_triggered:
                done(packages(relay, "restore", file))
            relay.stop()
            relay.again().reaches(1)
            (promise if is_triggered else need)(state(relay, late) == "pooled",
                f"an intact package is {state(relay, late)}, and /health is {relay.health()[0]}")


@case
def later_backup_is_taken_after_an_earlier_one():
    for is_triggered in False, True:
        with Net(relays=1) as (builder, relay):
            pair(builder, relay)
            late, daily, hourly = Tx([coin(2)], 1_000), relay.dir / "daily.jsonl", relay.dir / "hourly.jsonl"
            relay.accept(Tx([coin(1)], 1_000)), done(packages(relay, "backup", daily))
            relay.accept(late), done(packages(relay, "backup", hourly))
            relay.stop()
            flip(relay, late)
            relay.again().reaches(1)
            if is_triggered:
                done(packages(relay, "restore", daily))
            result = packages(relay, "restore", hourly)
            (promise if is_triggered else need)(state(relay, late) == "pooled" or is_triggered and result.returncode != 0,
                                                f"exit 0 with {result.stdout[:100]!r}, and the lost package is {state(relay, late)}")


@case
def old_directory_does_not_overwrite_its_later_backup():
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        late, file = Tx([coin(2)], 1_000), relay.dir / "backup.jsonl"
        relay.back_up()
        relay.again().reaches(1).accept(late)
        done(packages(relay, "backup", file))
        relay.wipe()
        relay.again().reaches(1)
        need(packages(relay, "backup", file).returncode != 0, "the control, an empty directory, has overwritten it")
        relay.roll_back()
        relay.again().reaches(1)
        result = packages(relay, "backup", file)
        promise(late.txid in file.read_text(), f"{result.stdout[:15]!r}: the only copy of a package is gone")


@case
def lack_of_descriptors_does_not_mark_a_sound_store():
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        for start in range(0, 1_200, 40):
            relay.batch([("submitpackage", [Tx([coin(k)], 200_000, pad=95_000).hex], 0) for k in range(start, start + 40)])
        for files in 200, 26:
            relay.stop()
            start_with(relay, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (files, 1_024)))
            wait(lambda: relay.process.poll() is not None or relay.height() == 1, "the start")
            relay.kill()
            relay.again().reaches(1)
            (need if files == 200 else promise)(happens(lambda: is_healthy(relay), 8),
                f"after one start with a soft limit of {files}: {relay.health()[1]['warnings']}")


@case
def fee_bump_is_saved_on_a_full_disk():
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        relay.wipe(), relay.data.mkdir()
        start_after(relay, 'mount -t tmpfs -o size=30m tmpfs "$0"')
        data = Path(f"/proc/{relay.reaches(1).process.pid}/root{relay.data}")
        ladder, plain = rungs(coin(3)), Tx([coin(2)], 1_000)
        relay.submitladder([], [tx.hex for tx in ladder], 100)
        relay.accept(plain), relay.accept(Tx([coin(1)], 1_000)), relay.accept(Tx([coin(1)], 2_000))
        with suppress(OSError), open(data / "filler", "wb", buffering=0) as file:
            [file.write(bytes(4_096)) for _ in range(8_000)]
        need(any(relay.submitpackage([Tx([coin(k)], 1_000).hex])["package_msg"] == "storage-failed" for k in range(10, 3_000)), "it is not full")
        need((data / "saved/reserve").stat().st_blocks * 512 >= 1 << 20, "there is no reserve")
        bump = relay.submitpackage([Tx([coin(1)], 50_000).hex])["package_msg"]
        promise(bump == "success", f"with a whole reserve a bump gets {bump}, and an abandonment {outcome(lambda: relay.abandonpackage(plain.txid))}")


@case
def member_with_a_damaged_group_log_starts_on_a_read_only_disk():
    with Net(relays=3) as (builder, *members):
        builder.start().reaches(0).mine()
        start_group(builder, members)
        gateway, member, txs = gateway_for(members), members[0], [Tx([coin(k)], 1_000) for k in range(3)]
        [gateway.accept(tx) for tx in txs]
        for is_triggered in False, True:
            member.stop()
            if is_triggered:
                flip(member, txs[0], "group")
            start_after(member, 'mount --bind -o ro "$0" "$0"')
            happens(lambda: member.process.poll() is not None or member.height() == 1, 15)
            (promise if is_triggered else need)(member.height() == 1, f"the start ended with {member.log().splitlines()[-1]}")


@case
def members_status_fails_while_another_is_down():
    with Net(relays=3) as (builder, *members):
        builder.start().reaches(0).mine()
        start_group(builder, members)
        need(members[1].command("status").returncode == 0, "the control is not ok")
        members[0].kill()
        time.sleep(5)
        status = members[1].command("status")
        need("down" in status.stdout, "it has not noticed")
        promise(status.returncode != 0, f"exit 0; it has a warning: {'Warnings' in status.stdout}")


@case
def health_is_not_ok_on_a_read_only_disk():
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        need(relay.health()[0] == 200, "the control is not healthy")
        relay.stop()
        start_after(relay, 'mount --bind -o ro "$0" "$0"')
        relay.reaches(1)
        time.sleep(12)
        is_told = relay.health()[0] == 503
        said = relay.submitpackage([Tx([coin(1)], 1_000).hex])["package_msg"]
        need(said == "storage-failed", said)
        promise(is_told, f"/health was 200 after 12 s, and then a package got {said}")


def group_on_disks(builder, members):
    start_group(builder, members)
    [it.kill() for it in members]
    disks = {it: Disk(it.data) for it in members}
    [start_with(it, disk.env) for it, disk in disks.items()]
    return gateway_for(members), disks


def fail_one_read(node, disk, tx):
    path = node.data / "saved/0000000000000000.segment"
    at = path.read_bytes().rindex(bytes.fromhex(tx.hex))
    return disk.rule("read", f"saved/{path.name}", errno.EIO, times=1, span=(at, at + 1))


@case
def member_goes_on_after_one_failed_read():
    for is_triggered in False, True:
        with Net(relays=3) as (builder, *members):
            builder.start().reaches(0).mine()
            (gateway, disks), (cheat, justice), later = group_on_disks(builder, members), channel(7), Tx([coin(8)], 1_000)
            arm(gateway, justice, 7)
            time.sleep(1)
            member = next(it for it in members if it.getgroupinfo()["group"]["role"] == "follower")
            if is_triggered:
                fail_one_read(member, disks[member], justice)
            outcome(lambda: gateway.abandonarmed(point(7)))
            again(lambda: gateway.accept(later))
            is_in_step = happens(lambda: (state(member, justice), state(member, later)) == (-5, "pooled"), 20)
            status = outcome(lambda: member.getpackagestatus(justice.txid))
            seen = (f"after 20 s the member says {state(member, later)} for an acknowledged package, and "
                    f"{status if isinstance(status, int) else (status['state'], status['may_be_stale'])} for the disarmed one; "
                    f"its /health is {member.health()[0]}; the gateway's status exits {gateway.command('status').returncode}, with "
                    f"{sum(value for name, value in metrics(gateway).items() if 'missing_copies' in name)} missing copies; "
                    f"an abandonment gets {outcome(lambda: gateway.abandonpackage(later.txid))}")
            builder.block(cheat)
            is_sent = happens(lambda: builder.holds(justice), 3)
            (promise if is_triggered else need)(is_in_step and not is_sent, f"{seen}; the builder got the disarmed one: {is_sent}")


@case
def members_failed_read_during_a_repeat_leaves_no_second_copy():
    for is_triggered in False, True:
        with Net(relays=3) as (builder, *members):
            builder.start().reaches(0).mine()
            gateway, disks = group_on_disks(builder, members)
            tx = Tx([coin(8)], 1_000)
            gateway.accept(tx)
            block = builder.block(tx)
            wait(lambda: all(state(it, tx) == "confirmed" for it in members), "it to confirm")
            time.sleep(0.5)
            member = next(it for it in members if it.getgroupinfo()["group"]["role"] == "follower")
            # After a start, a settled record is no longer in memory.
            member.stop(), start_with(member, disks[member].env)
            wait(lambda: is_healthy(member) and is_healthy(gateway), "the member")
            time.sleep(1)
            rule = fail_one_read(member, disks[member], tx) if is_triggered else None
            again(lambda: gateway.accept(tx))
            time.sleep(0.5)
            need(not is_triggered or disks[member].hits(rule), "the record was not read")
            again(lambda: gateway.abandonpackage(tx.txid))
            builder.invalidateblock(block), builder.block(), builder.block()
            [it.reaches(3) for it in members]
            time.sleep(1)
            states = [state(it, tx) for it in members]
            is_sure = states != [-5] * 3 and not member.getpackagestatus(tx.txid)["may_be_stale"]
            [it.stop() for it in (builder, *members)], [it.again() for it in (builder, *members)]
            builder.reaches(3, 30), wait(lambda: all(map(is_healthy, members)), "the group")
            is_sent = happens(lambda: builder.holds(tx), 3)
            (promise if is_triggered else need)(states == [-5] * 3 and not is_sent,
                                                f"the members say {states} (sure: {is_sure}); after a restart the builder got it: {is_sent}")


# ---- Known, and shown here for the first time -------------------------------------------------------------------------


@case
def record_that_was_mended_from_memory_keeps_its_ancestors():
    for is_triggered in False, True:
        with Net(relays=2) as (builder, relay, new):
            pair(builder, relay)
            parent, file = Tx([coin(1)], 1_000), relay.dir / "backup.jsonl"
            child, block = Tx([parent.out(0)], 1_000), builder.block(parent)
            relay.reaches(2).accept(child)
            time.sleep(0.5)
            if is_triggered:
                flip(relay, child)
                packages(relay, "backup", file)
                wait(lambda: relay.health()[1]["warnings"] == ["the saved records are incomplete"], "the node to mend it")
                relay.markcomplete()
            done(packages(relay, "backup", file))
            relay.kill()
            builder.invalidateblock(block), builder.block(), builder.block(), builder.stop()
            builder.again().is_declared_ready(3)
            done(packages(new.start(addnode=[builder]).reaches(3), "restore", file))
            (promise if is_triggered else need)(happens(lambda: builder.holds(child), 5), f"the record is {state(new, child)}")


@case
def rung_that_the_builder_has_outlasts_a_kill():
    for is_triggered in False, True:
        with Net(relays=1) as (builder, relay):
            pair(builder, relay)
            relay.stop()
            disk, ladder = Disk(relay.data), rungs(coin(2))
            start_with(relay, disk.env).reaches(1).submitladder([], [tx.hex for tx in ladder], 100)
            time.sleep(1.5)
            if is_triggered:
                disk.rule("write", "saved/", "hold")
            builder.accept(rival := Tx([coin(2)], 20_000, outputs=2)), builder.abandonpackage(rival.txid)
            wait(lambda: builder.holds(ladder[5]), "the climb")
            time.sleep(0 if is_triggered else 0.5)
            relay.kill(), builder.kill()
            builder.again().is_declared_ready(1), relay.again().reaches(1)
            wait(lambda: any(map(builder.holds, ladder)), "a rung")
            (promise if is_triggered else need)(builder.holds(ladder[5]), f"it fell from rung 5 to {[n for n, tx in enumerate(ladder) if builder.holds(tx)]}")


# ---- TLS ------------------------------------------------------------------------------------------------------------


def certificate(name, issuer=None, seconds=86_400, is_authority=False, purpose=None):
    """A certificate and its key."""
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.datetime.now(datetime.UTC)
    subject = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, name)])
    draft = (x509.CertificateBuilder().subject_name(subject).issuer_name(issuer[0].subject if issuer else subject)
             .public_key(key.public_key()).serial_number(x509.random_serial_number())
             .not_valid_before(now - datetime.timedelta(days=30)).not_valid_after(now + datetime.timedelta(seconds=seconds))
             .add_extension(x509.BasicConstraints(is_authority, None), True)
             .add_extension(x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address("127.0.0.1"))]), False))
    if purpose:
        draft = draft.add_extension(x509.ExtendedKeyUsage([purpose]), False)
    return draft.sign(issuer[1] if issuer else key, hashes.SHA256()), key


def pem(*chain):
    return b"".join(it[0].public_bytes(serialization.Encoding.PEM) for it in chain)


def install(node, text, key):
    (node.dir / "tls.key").write_bytes(key.private_bytes(serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()))
    (node.dir / "tls.pem").write_bytes(text)


def wallet_calls(node):
    """The error of a client that trusts `ca.pem`, if it gets one."""
    words = ["rpc", "--url", f"https://127.0.0.1:{node.rpc_port}", "--ca", node.dir / "ca.pem", "--auth", "user:password", "getblockcount"]
    result = subprocess.run([FERRO, *words], capture_output=True, text=True, timeout=30)
    return result.stderr.strip() if result.returncode else None


TLS = '[rpc.tls]\ncertificate = "tls.pem"\nkey = "tls.key"\n'


@case
def status_fails_once_the_certificate_has_expired():
    with Net() as (node,):
        root = certificate("root", is_authority=True)
        own = certificate("node", root, seconds=6)
        (node.dir / "ca.pem").write_bytes(pem(root))
        install(node, pem(own), own[1])
        node.start(settings=TLS)
        wait(lambda: wallet_calls(node) is None, "the node", 5)
        need(node.command("status").returncode == 0, "the control is not ok")
        wait(lambda: "expired" in (wallet_calls(node) or ""), "the certificate to expire")
        status = node.command("status")
        promise(status.returncode != 0, f"no wallet can connect, and `ferro status` exits 0 with {status.stdout.splitlines()[0]!r}")


@case
def broken_renewal_leaves_the_old_certificate_in_use():
    with Net() as (node,):
        root = certificate("root", is_authority=True)
        middle, lapsed = certificate("middle", root, is_authority=True), certificate("lapsed", root, -3_600, True)
        (node.dir / "ca.pem").write_bytes(pem(root))

        def renew(make):
            install(node, *make())
            time.sleep(1.2)
            return wallet_calls(node)

        def chain(issuer=middle, edit=lambda text: text, **options):
            own = certificate("node", issuer, **options)
            return edit(pem(own)) + pem(issuer), own[1]

        def wrong_letter(text):
            at = text.rindex(b"\n-----END") - 10
            at -= text[at] == 10
            return text[:at] + (b"A" if text[at:at + 1] != b"A" else b"B") + text[at + 1:]
        install(node, *chain())
        node.start(settings=TLS)
        wait(lambda: wallet_calls(node) is None, "the node")
        need(renew(lambda: chain(seconds=-60)) is None, "the control, an expired certificate, was taken")
        taken = []
        for name, make in {"one wrong letter": lambda: chain(edit=wrong_letter), "an expired intermediate": lambda: chain(lapsed),
                           "CA:TRUE, which is openssl's default": lambda: chain(is_authority=True),
                           "for clients only": lambda: chain(purpose=x509.ExtendedKeyUsageOID.CLIENT_AUTH)}.items():
            need(renew(chain) is None, "a good renewal was refused")
            if renew(make):
                taken.append(f"{name} (status exits {node.command('status').returncode})")
        promise(not taken, f"every client is shut out by: {taken}")


if __name__ == "__main__":
    run_cases()
