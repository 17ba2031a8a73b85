"""Backups of a lone node that begin while it writes."""
import json
import random
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

from ferro import Tx, coin
from harness import FERRO, Net, happens, need, spawn
from storage import arm, channel, done, gateway_for, packages, pair, point, state
from verdicts import reporting_case


@reporting_case
def backup_succeeds_while_wallets_arm_their_next_states(is_trigger: bool) -> str | None:
    """Four wallets arm one close after another. The trigger is that each takes the last one's place in a slot."""
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        is_over = threading.Event()

        def wallet(k: int) -> None:
            for sequence in range(1, 20_000):
                if is_over.is_set():
                    return
                at = k if is_trigger else 20_000 * k + sequence
                relay.armpackage([Tx([coin(at)], 1_000 + sequence, locktime=400).hex], point(at), None, None, None, None, str(at), sequence)
        wallets = [spawn(wallet, k) for k in range(1, 5)]
        results, end = [], time.monotonic() + 15
        while time.monotonic() < end:
            results.append(packages(relay, "backup", relay.dir / "packages.jsonl"))
        is_over.set()
        [it.join() for it in wallets]
        errors = [it.stderr.split(": ", 2)[-1].split(". The other")[0] for it in results if it.returncode]
        return f"{len(errors)} of {len(results)} backups failed on a sound disk: {errors[0]}" if errors else None


@reporting_case
def restore_of_a_backup_that_failed_on_a_sound_disk_loses_no_watch(is_trigger: bool) -> str | None:
    """A backup fails beside `unwatchoutpoints`, the disk is lost, and both files are restored. The trigger is to begin with the newer."""
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        whole, draft, is_over = relay.dir / "packages.jsonl", relay.dir / "packages.jsonl.new", threading.Event()
        relay.watchoutpoints([point(k) for k in range(500)])
        done(packages(relay, "backup", whole))

        def wallet(k: int) -> None:
            while not is_over.is_set():
                relay.watchoutpoints([point(k)])
                relay.unwatchoutpoints([point(k)])
        wallets = [spawn(wallet, k) for k in range(1_000, 1_004)]
        has_failed = happens(lambda: packages(relay, "backup", whole).returncode, 30, step=0)
        is_over.set()
        [it.join() for it in wallets]
        if not has_failed:
            return None
        relay.wipe()
        relay.again().reaches(1)
        said = [packages(relay, "restore", file).stdout.strip() for file in ([draft, whole] if is_trigger else [whole, draft])]
        if (count := relay.watchoutpoints([])["watched"]) >= 500:
            return None
        builder.block(channel(7)[0])
        spends = relay.reaches(2).listspends()["spends"]
        return f"the restores say {said}. {count} of 500 watches are left, /health is {relay.health()[0]}, and after a spend `listspends` has {spends}"


def runs_of(file: Path) -> Any:
    return json.loads(file.read_text().partition("\n")[0])["store"]["runs"]


@reporting_case
def later_backup_is_taken_after_one_that_began_during_a_write(is_trigger: bool) -> str | None:
    """Two backups are restored in their order, and only the second has the last justice. The trigger is that the first began as that was armed."""
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        older, newer, took = relay.dir / "older.jsonl", relay.dir / "newer.jsonl", 0.01
        for k in range(1, 1_500):
            justice = channel(k)[1]
            backup = subprocess.Popen([FERRO, "packages", "backup", "--config", relay.dir / "node.toml", older], stdout=subprocess.DEVNULL)
            time.sleep(random.uniform(0, took)) if is_trigger else backup.wait()
            arm(relay, justice, k)
            need(backup.wait() == 0, "a backup failed")
            took *= 1.05 if justice.txid in older.read_text() else 0.95
            done(packages(relay, "backup", newer))
            if justice.txid not in older.read_text() and (not is_trigger or runs_of(older) == runs_of(newer)):
                break
        need(justice.txid in newer.read_text(), "the second backup lacks the justice")
        relay.wipe()
        relay.again().reaches(1)
        said = [done(packages(relay, "restore", file)) for file in (older, newer)]
        if (found := state(relay, justice)) == "armed":
            return None
        return f"at try {k}, the restores say {said}. The justice is {found}, and /health is {relay.health()[0]}"


@reporting_case
def restore_through_a_gateway_says_how_to_complete_its_lone_node(is_trigger: bool) -> str | None:
    """A lone node has lost its disk. The trigger is to restore through its gateway."""
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        gateway = gateway_for([relay])
        arm(gateway, channel(1)[1], 1)
        done(packages(gateway, "backup", file := relay.dir / "packages.jsonl"))
        relay.wipe()
        relay.again().reaches(1)
        said = done(packages(gateway if is_trigger else relay, "restore", file))
        if "markcomplete" in said:
            relay.markcomplete()
        return None if happens(lambda: relay.health()[0] == 200, 5) else f"the restore says {said!r}, and /health stays 503"
