import time

import harness
from forks import restart
from harness import Net, need, promise, wait
from storage import again, arm, channel, done, gateway_for, mark_complete, packages, pair, point, start_group
from verdicts import case

QUOTA = "[saved]\narmed_quota_bytes = 1000000\n"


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
    mark_complete(*members)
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
            relay.markcomplete()
            time.sleep(1)
            need(relay.listspends()["spends"], "the spend was not found at all")
            check(relay.listspends(cursor)["spends"], "the wallet's cursor skips the spend of an outpoint that it has watched since")
