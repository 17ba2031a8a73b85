"""A watchtower's whole backup, taken while its wallets bump, must restore every channel.

    FERRO=target/release/ferro python3 -B large_backup.py [CHANNELS]

With 900,000 channels, the default, it takes some minutes and about 5 GB of memory.
"""
import itertools
import multiprocessing
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in ("steps", "attacks", "bugs")]
from common import need
from disk import FERRO, Site, accept_all, rescue
from ferro import Node

WALLETS = 3
ROOMY = "[pool]\nmax_vbytes = 600_000_000"


def save(entry, channels):
    node = Node(entry)
    for at in range(0, len(channels), 1_000):
        accept_all(node, [rescue(channel, 2_000) for channel in channels[at:at + 1_000]])


def bump(entry, channels, bumps, is_over):
    node, channels = Node(entry), random.Random(channels[0]).sample(channels, len(channels))
    for fee, at in ((fee, at) for fee in itertools.count(3_000, 1_000) for at in range(0, len(channels), 50)):
        if is_over.is_set():
            return
        some = channels[at:at + 50]
        accept_all(node, [rescue(channel, fee) for channel in some])
        with bumps.get_lock():
            bumps.value += len(some)


def wallets(job, node, count, *args):
    them = [multiprocessing.Process(target=job, args=(node.entry, range(at, count, WALLETS), *args)) for at in range(WALLETS)]
    for it in them:
        it.start()
    return them


def finish(them):
    for it in them:
        it.join()
        need(it.exitcode == 0, "a wallet failed")


def packages(node, verb, path):
    began = time.monotonic()
    subprocess.run([FERRO, "packages", verb, "--url", node.entry["rpc"], "--auth", node.entry["auth"], path], check=True)
    print(f"{verb}: {time.monotonic() - began:.0f} s", flush=True)


def open_parents(node):
    """The commitments of the node's open records."""
    parents, after = set(), {}
    while True:
        page = node.listpackages({"limit": 10_000, **after})
        parents.update(it["txids"][0] for it in page["packages"] if it["state"] != "abandoned")
        if not page.get("next"):
            return parents
        after = {"after": page["next"]}


def main(count):
    with Site() as site:
        node, path = site.node("builder", ROOMY).start(), site.dir / "backup.jsonl"
        finish(wallets(save, node, count))
        bumps, is_over = multiprocessing.Value("q"), multiprocessing.Event()
        bumping = wallets(bump, node, count, bumps, is_over)
        try:
            time.sleep(2)
            before = bumps.value
            packages(node, "backup", path)
            during = bumps.value - before
        finally:
            is_over.set()
        finish(bumping)
        need(during, "no bump came during the backup")
        node.kill()
        shutil.rmtree(node.data)
        packages(node.start(), "restore", path)
        node.kill()
        need(node.launch().comes_up(120), "it did not start again")
        parents = open_parents(node)
        lost = sum(rescue(channel, 2_000)[0].txid not in parents for channel in range(count))
        print(f"{during} bumps during the backup of {path.stat().st_size} bytes; {lost} of {count} channels lost")
        return lost > 0


if __name__ == "__main__":
    sys.exit(main(int(sys.argv[1]) if sys.argv[1:] else 900_000))
