"""What a restore or an upgrade leaves behind: quotas, cursors, the next backup and the format file."""
import resource
import tarfile
import time

import harness
from fork_cases import restart
from harness import Net, case, need, promise, run_cases, wait
from pages import ROOT
from storage_cases import again, arm, channel, done, flip, gateway_for, is_healthy, packages, pair, point, start_group, start_with, state
from ferro import Tx, coin

harness.CASES.clear()  # those of the imported files
QUOTA = "[saved]\narmed_quota_bytes = 1000000\n"
SAMPLE = ROOT / "tests/samples/5c6418f6-armed.tar.gz"


def armed(node):
    return node.getstatus()["node"]["records"]["armed"]


@case
def tower_takes_its_own_backup_after_many_cheats():
    channels = [channel(k) for k in range(2_600)]  # 92% of the quota
    for cheats, check in (0, need), (1_800, promise):
        with Net(relays=2) as (builder, tower, empty):
            pair(builder, tower, QUOTA)
            replies = tower.batch([("armpackage", [justice.hex], point(k)) for k, (_, justice) in enumerate(channels)])
            need(all(it["result"]["package_msg"] == "success" for it in replies), "not all were armed")
            builder.block(*[cheat for cheat, _ in channels[:cheats]])
            wait(lambda: armed(tower) == len(channels) - cheats, "the firings")  # noqa: B023
            wait(lambda: tower.listpackages({"snapshot": True, "limit": 1})["total"] == len(channels), "the fired rows to go")  # noqa: B023
            done(packages(tower, "backup", file := builder.dir / "backup.jsonl"))
            restore = packages(empty.start(addnode=[builder], settings=QUOTA).reaches(2), "restore", file)
            check(restore.returncode == 0, f"{armed(empty)} of {armed(tower)} are armed: {restore.stderr[-190:].strip()}")


def restart_all(members, while_down):
    [while_down(it) for it in members]
    [it.again() for it in members]
    wait(lambda: all(map(is_healthy, members)), "the restart")
    return gateway_for(members)


@case
def restored_group_includes_its_backup():
    for count, check in (1, need), (3, promise):
        with Net(relays=count) as (builder, *members):
            builder.start().reaches(0).mine()
            start_group(builder, members) if count > 1 else members[0].start(addnode=[builder]).reaches(1)
            gateway, file = restart_all(members, harness.Node.back_up), builder.dir / "backup.jsonl"
            [arm(gateway, channel(k)[1], k) for k in range(200)]
            done(packages(gateway, "backup", file))
            gateway = restart_all(members, harness.Node.roll_back)
            done(packages(gateway, "restore", file))
            second, backup = done(packages(gateway, "restore", file)), packages(gateway, "backup", file)
            check("nothing" in second and backup.returncode == 0, f"a second restore: {second!r}. The backup: {backup.stderr[-200:]!r}")


@case
def cursor_misses_no_spend_after_an_old_disk_and_a_restore():
    for ahead_s, check in (0, need), (3_600, promise):
        with Net(relays=1) as (builder, relay):
            pair(builder, relay)
            restart([relay], ahead_s)
            builder.block(channel(1)[0])
            relay.reaches(2).watchoutpoints([point(5)])
            relay.back_up()
            relay.again().reaches(2).watchoutpoints([point(k) for k in range(10, 30)])
            cursor = again(relay.listspends)["cursor"]
            done(packages(relay, "backup", file := builder.dir / "backup.jsonl"))
            relay.roll_back()
            relay.again().reaches(2).watchoutpoints([point(1)])
            done(packages(relay, "restore", file))
            time.sleep(1)
            need(relay.listspends()["spends"], "the spend was not found at all")
            check(relay.listspends(cursor)["spends"], "the wallet's cursor skips the spend of an outpoint that it has watched since")


@case
def backup_from_before_the_upgrade_revives_no_ended_ladder():
    cheat, unrelated = Tx([coin(1)], 1_000), Tx([coin(50)], 2_000)
    first = Tx([cheat.out(0)], 2_000)  # of a ladder that is armed in the sample
    for end in (lambda it: it.abandonpackage(first.txid)), (lambda it: it.accept(Tx([cheat.out(0)], 20_000))):
        with Net(relays=1) as (builder, relay), tarfile.open(SAMPLE) as sample:
            pair(builder, relay)
            (file := builder.dir / "backup.jsonl").write_bytes(sample.extractfile("backup.jsonl").read())
            done(packages(relay, "restore", file))
            relay.accept(unrelated)
            builder.block(cheat)
            wait(lambda: state(relay, first) == "pooled", "the firing")  # noqa: B023
            time.sleep(1)
            end(relay)
            need(state(relay, first) == -5, "the ladder did not end")
            relay.stop()
            flip(relay, unrelated)
            done(packages(relay.again().reaches(2), "restore", file, "--merge"))
            relay.markcomplete()
            promise(state(relay, first) == -5, f"the ended ladder is {state(relay, first)}")


@case
def format_is_raised_before_new_rows_are_acknowledged():
    def fill_disk():
        resource.setrlimit(resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))

    for before_start, check in (None, need), (fill_disk, promise):
        with Net(relays=1) as (builder, relay), tarfile.open(SAMPLE) as sample:
            pair(builder, relay)
            relay.stop()
            (relay.data / "format").write_bytes(sample.extractfile("relay-1/data/format").read())
            start_with(relay, preexec_fn=before_start).reaches(1)
            resource.prlimit(relay.process.pid, resource.RLIMIT_FSIZE, (-1, -1))
            arm(relay, channel(1)[1], 1)
            relay.kill()
            written = (relay.data / "format").read_bytes()[:12]
            check(written == b"ferro data 3", f"`format` is {written}")


if __name__ == "__main__":
    run_cases()
