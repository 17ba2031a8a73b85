import json
import random
import shutil
import threading
import time

from common import need
from disk import Site, accept_all, rescue, soon
from ferro import Node, Tx, coin
from verdicts import asserting_case


def restored_elsewhere(site, path):
    """An empty relay in an emptied network, after `ferro packages restore`."""
    for node in site.nodes:
        node.kill()
    shutil.rmtree(site.dir / "disks" / "builder" / "data")
    site.node("builder").start()
    node = site.node("relay").start()
    return node, *node.packages("restore", path)


def large_rescues(count, size):
    """Commitments of `size` bytes. One with the 966 payments that a channel allows has about 42,000."""
    parents = [Tx([coin(2 * at)], 0, anchor=True, pad=size) for at in range(count)]
    return [(it, Tx([it.anchor, coin(2 * at + 1)], 2 * size + 5_000 + at)) for at, it in enumerate(parents)]


@asserting_case
def backup_has_every_record_when_they_are_large():
    """`ferro packages backup`: "Write every saved package to a file"."""
    for size in (1_000, 42_000):
        with Site() as site:
            node, path = site.node("builder").start(), site.dir / "backup.jsonl"
            accept_all(node, large_rescues(500, size))
            saved = node.records()
            is_done, said = node.packages("backup", path)
            need(is_done, f"the backup failed: {said}")
            missing = saved.keys() - {json.loads(line).get("id") for line in path.open()}
            need(size > 1_000 or not missing, "the control lost records")
            assert not missing, f"{len(missing)} of {len(saved)} records are not in the backup, which succeeded with {said!r}"


@asserting_case
def restore_takes_what_backup_wrote_when_records_are_large():
    """docs/watchtower.md: `ferro packages restore` gives a node the packages in a backup."""
    for size in (1_000, 42_000):
        with Site() as site:
            node, path = site.node("builder").start(), site.dir / "backup.jsonl"
            accept_all(node, large_rescues(500, size))
            need(node.packages("backup", path)[0], "the backup failed")
            written = sum("id" in json.loads(line) for line in path.open())
            node, is_done, said = restored_elsewhere(site, path)
            count = len(node.records())
            need(size > 1_000 or count == written, "the control lost records")
            assert is_done and count == written, f"{count} of the backup's {written} records were restored: {said!r}"


@asserting_case
def backup_has_every_channel_while_wallets_bump():
    """docs/watchtower.md: "A backup is taken from a running node". Every channel here has an acknowledged package
    at every moment, so the backup must have one for each: that from before a bump, or that from after."""
    channels = 3_000
    for is_bumping in (False, True):
        with Site() as site:
            node, path = site.node("builder").start(), site.dir / "backup.jsonl"
            packages = [rescue(at, 2_000) for at in range(channels)]
            accept_all(node, packages)
            bumps, is_over, made = [rescue(at, 3_000) for at in random.Random(1).sample(range(channels), channels)], False, []

            def bump():
                wallet = Node(node.entry)
                for package in bumps:
                    if is_over or not is_bumping:
                        break
                    made.append(wallet.accept(*package))
            wallets = threading.Thread(target=bump)
            wallets.start()
            time.sleep(0.1)
            before = len(made)
            is_done, said = node.packages("backup", path)
            is_over, during = True, len(made) - before
            wallets.join()
            need(is_done, f"the backup failed: {said}")
            need(during or not is_bumping, "no bump came during the backup")
            node, is_done, restored = restored_elsewhere(site, path)
            lost = sum(not node.knows(parent) for parent, _ in packages)
            need(is_bumping or not lost, "the control lost records")
            assert not lost, (f"after {during} bumps during the backup, {lost} of {channels} channels have no package in it. "
                              f"The commands said {said!r} and {restored!r}")


@asserting_case
def restore_notices_a_damaged_backup():
    """`ferro packages restore` says when "the backup is cut short or damaged", so that the wallets can submit again."""
    for is_damaged in (False, True):
        with Site() as site:
            node, path, package = site.node("builder").start(), site.dir / "backup.jsonl", rescue(0, 10_000)
            node.accept(*package)
            need(node.packages("backup", path)[0], "the backup failed")
            text = path.read_text()
            at = text.index(package[1].hex) + package[1].hex.rindex("48" + "00") + 10  # in the child's last signature
            path.write_text(text[:at] + ("1" if text[at] == "0" else "0") + text[at + 1:] if is_damaged else text)
            node, is_done, said = restored_elsewhere(site, path)
            is_pooled = soon(lambda: node.holds(*package), 3)
            need(is_damaged or is_done and is_pooled, "the control was not restored")
            status = node.getpackagestatus(package[1].txid) if is_done else {}
            assert is_pooled or not is_done, (f"with one digit of the file changed, the restore succeeded with {said!r}, and the package can "
                                              f"never be pooled. It is {status['state']}, and its refusal is {status.get('refusal')}")


@asserting_case
def restore_brings_back_nothing_that_was_replaced_since():
    """docs/watchtower.md: "A restore … brings back nothing that it has seen abandoned or replaced since."

    The backup has an old commitment with its child. A newer commitment replaces it, and the wallet then bumps with a lone child."""
    for is_bumped in (False, True):
        with Site() as site:
            node, path = site.node("builder").start(), site.dir / "backup.jsonl"
            old = rescue(0, 10_000)
            node.accept(*old)
            need(node.packages("backup", path)[0], "the backup failed")
            parent = Tx([coin(0)], 0, outputs=3, version=3, anchor=True)
            node.accept(parent, Tx([parent.anchor, coin(1)], 20_000, version=3))
            if is_bumped:
                node.accept(Tx([parent.anchor, coin(1)], 30_000, version=3))
            need(not node.knows(old[0]), "the old commitment's record did not end")
            is_done, said = node.packages("restore", path)
            need(is_done and (is_bumped or not node.knows(old[0])), f"the control brought it back: {said}")
            states = [it["state"] for it in node.listpackages({"txid": old[0].txid})["packages"] if it["state"] != "abandoned"]
            assert not states, f"the replaced commitment has a record again, which is {states[0]}: {said!r}"
