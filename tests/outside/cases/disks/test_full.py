import contextlib
import functools
import os
import shutil
import subprocess
import time

from common import need
from disk import AUTH, Site, rescue, soon
from ferro import Tx, coin
from verdicts import PLAY, asserting_case


def in_own_namespace(function):
    """Runs the case in a process that may mount file systems, which nobody else then sees."""
    @functools.wraps(function)
    def outside():
        if os.environ.get("DISK_CASES_MAY_MOUNT"):
            return function()
        need(shutil.which("unshare"), "there is no `unshare`")
        done = subprocess.run(["unshare", "-rm", *PLAY, function.__name__], text=True, capture_output=True,
                              env=dict(os.environ, DISK_CASES_MAY_MOUNT="1"))
        said = done.stdout.strip().partition(": ")[2]
        assert not done.stdout.startswith("FAILED"), said
        need(done.returncode == 0, said or done.stderr.strip()[-200:])
    return outside


@contextlib.contextmanager
def small_disk(site, path, size):
    path.mkdir(parents=True, exist_ok=True)
    need(subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "none", path]).returncode == 0, "cannot mount a tmpfs")
    try:
        yield
    finally:
        for node in site.nodes:
            node.kill()
        subprocess.run(["umount", path])


def fill(path):
    with open(path, "wb", buffering=0) as filler, contextlib.suppress(OSError):
        for _ in range(1 << 16):
            filler.write(bytes(4_096))


@asserting_case
@in_own_namespace
def full_disk_at_a_restart_does_not_stop_rebroadcasts():
    """Promise 4: a saved package is "rebroadcast after restarts until it confirms or is replaced".

    The node has the settings of deploy/node.toml, so it writes a cookie. The control has `rpc.auth`, and does start."""
    for auth in (AUTH, None):
        with Site() as site:
            builder, relay, package = site.node("builder").start(), site.node("relay", auth=auth), rescue(0, 10_000)
            with small_disk(site, relay.home, "4m"):
                relay.start().accept(*package)
                relay.shut_down(), builder.shut_down()
                fill(relay.home / "filler")
                builder.start(), relay.launch()
                soon(lambda: builder.holds(*package) or not relay.runs(), 15)
                need(not auth or builder.holds(*package), f"the control did not start: {relay.last_words()}")
                assert builder.holds(*package), f"the node exits at each start, so nothing is sent again: {relay.last_words()}"


@asserting_case
@in_own_namespace
def disk_that_is_writable_again_takes_packages():
    """docs/operating.md: `/health` is 503 if the node cannot write. The control is the refusal while it is read-only."""
    with Site() as site:
        site.node("builder").start()
        relay, packages = site.node("relay"), [rescue(at, 1_000) for at in range(2)]
        remount = lambda how: subprocess.run(["mount", "-o", f"remount,{how}", relay.home], check=True)
        with small_disk(site, relay.home, "32m"):
            relay.start().accept(*packages[0])
            relay.shut_down(), remount("ro"), relay.start()
            need(relay.submit(*packages[1])["package_msg"] != "success", "the disk is not read-only")
            remount("rw")
            said = relay.submit(*packages[1])["package_msg"]
            assert said == "success", f"with the disk mended, it says {said}"
            relay.kill(), relay.start()
            assert all(relay.knows(child) for _, child in packages), "a package is lost"


@asserting_case
@in_own_namespace
def full_disk_is_freed_by_keep_bytes():
    """docs/operating.md, for `FerroCannotWriteBlocks`: "`chain.keep_bytes` bounds a relay's blocks." docs/node.toml: "A relay that
    is short of disk may delete its oldest blocks while they are longer than this together"."""
    for is_full in (False, True):
        with Site() as site:
            builder, relay, coins = site.node("builder").start(), site.node("relay"), iter(range(1_000, 9_000))

            def grow(blocks):
                for _ in range(blocks):
                    builder.block(*(Tx([coin(next(coins))], 100_000, pad=90_000) for _ in range(5)))
                    soon(lambda: relay.getbestblockhash() == builder.getbestblockhash())
                    time.sleep(0.05)

            def block_bytes():
                total = 0
                for block in relay.data.glob("chain/*.block"):
                    with contextlib.suppress(FileNotFoundError):  # pruned meanwhile
                        total += block.stat().st_size
                return total
            with small_disk(site, relay.home, "12m"):
                relay.start()
                grow(30 if is_full else 20)
                need(bool(relay.getblockchaininfo()["warnings"]) == is_full, "the disk is not as full as planned")
                relay.shut_down()
                relay.start("--set", "chain.keep_bytes=2000000")
                grow(3)
                is_freed = soon(lambda: block_bytes() <= 2_500_000, 10)
                need(is_full or is_freed, "the control did not prune")
                if not is_freed:
                    packages = [rescue(at, 10_000, witness_pad=2_000) for at in range(400)]
                    verdict = next((said for it in packages if (said := relay.submit(*it)["package_msg"]) != "success"), "success")
                    raise AssertionError(f"with keep_bytes = 2000000 it keeps {block_bytes()} bytes of blocks, warns "
                                         f"{relay.getblockchaininfo()['warnings']}, and submissions come to {verdict}")


@asserting_case
@in_own_namespace
def full_disk_of_ended_records_comes_back():
    """docs/operating.md, of the saved packages' disk: "the space comes back as records end"."""
    for is_full in (False, True):
        with Site() as site:
            node = site.node("builder", "[saved]\nkeep_blocks = 2")
            with small_disk(site, node.data / "saved", "16m"):
                node.start()
                count = 0
                for size in (60_000, 3_000, 0):
                    for _ in range(1_000 if is_full else 60):
                        count += 1
                        if node.submit(Tx([coin(count)], 100_000, pad=size))["package_msg"] != "success":
                            break
                node.mine(5)
                need(soon(lambda: not node.records()), "the records did not end")
                takes = soon(lambda: node.submit(*rescue(9_000, 10_000))["package_msg"] == "success", 25)
                need(is_full or takes, "the control was refused")
                used = sum(it.stat().st_size for it in node.data.glob("saved/*"))
                assert takes, f"no record is left, but 25 s later the files still take {used} bytes, and every submission is storage-failed"
