import os
import resource
import shutil
import subprocess
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from clients import outcome
from ferro import RpcError, Tx, coin, until
from harness import Net, need, promise
from launched import block, height, holds, level, promised, restart
from storage import pair, start_after
from verdicts import Broken, case, controlled_network_case


@controlled_network_case(nodes=2, builders=1)
def a_builder_that_cannot_write_loses_no_block(is_triggered, builder, relay):
    """Promise 3, and §1: "restarting a node may cost time, never a right answer".

    The only relay keeps two blocks. The builder is asked for five more with a full disk, and is then restarted.
    It may refuse to make them.
    """
    restart(relay, "chain.keep_bytes=1")
    builder.mine(3)
    level(builder, relay)
    if is_triggered:
        resource.prlimit(builder.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    for _ in range(5):
        try:
            builder.mine()
        except (ConnectionError, RpcError):
            break
        level(builder, relay)
    time.sleep(3)
    shown = height(relay)
    restart(builder)
    package = Tx([coin(0)], 5_000)
    relay.accept(package)
    try:
        took = until(builder.answers, "", 80)
    except AssertionError:
        raise Broken("the builder answered -28 for 80 s after its restart")
    if height(builder) < shown:
        raise Broken(f"it had made and sent block {shown}; it answered -28 for {took:.0f} s, and then height {height(builder)}")
    promised(lambda: holds(builder, package), "the builder to get the package")


@controlled_network_case(nodes=2, builders=1)
def a_pruned_relay_starts_over_after_its_program_was_replaced(is_triggered, builder, relay):
    """§4: "If a better branch undoes a pruned block, the node restarts itself and fetches the chain again".

    The trigger replaces the program's file while the node runs, as an upgrade does.
    """
    with tempfile.TemporaryDirectory() as folder:
        program, original = os.path.join(folder, "ferro"), relay.entry["command"][0]
        shutil.copy(original, program)
        relay.entry["command"][0] = program
        restart(relay, "chain.keep_bytes=1")
        first = builder.mine(8)[0]
        level(builder, relay)
        until(lambda: relay.getblockchaininfo().get("pruneheight", 0) > 2, "the relay to prune")
        if is_triggered:
            shutil.copy(original, program + ".new")
            os.replace(program + ".new", program)
        builder.invalidateblock(first)
        block(builder, Tx([coin(0)], 1_000))
        builder.mine(9)
        promised(lambda: height(relay) == 10 or relay.process.poll() is not None, "the relay to follow", 30)
        if relay.process.poll() is not None:
            raise Broken(f"the relay exited with status {relay.process.returncode}")


@controlled_network_case(nodes=2, builders=1)
def a_node_that_cannot_write_still_offers_what_it_saved(is_triggered, builder, relay):
    """Promise 4: a package is "rebroadcast after restarts".

    The trigger mounts the data read-only, as Linux does after a disk error. It needs `unshare -rm`.
    """
    relay.setnetworkactive(False)
    package = Tx([coin(0)], 5_000)
    relay.accept(package)
    relay.kill()
    assert not holds(builder, package)
    mount = 'mount --bind "$0" "$0" && ' + 'mount -o remount,bind,ro "$0" && ' * is_triggered
    wrapper = ["unshare", "-rm", "sh", "-c", mount + 'exec "$@"', relay.entry["datadir"]]
    assert subprocess.run(wrapper + ["true"]).returncode == 0, "cannot mount"
    relay.process = subprocess.Popen(wrapper + relay.entry["command"], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    relay.pid = relay.process.pid
    promised(lambda: holds(builder, package) or relay.process.poll() is not None, "the builder to get it", 15)
    if relay.process.poll() is not None:
        reason = relay.process.stderr.read().decode().strip().splitlines()[0].rpartition(": ")[2]
        raise Broken(f"the node exited with status {relay.process.returncode}: {reason}")


@controlled_network_case(nodes=2, builders=1)
def damaged_coins_on_a_read_only_disk_stop_no_rebroadcast(is_triggered, builder, relay):
    """Promise 4 again. The disk is read-only, and the trigger zeroes the coins, which a start does not read."""
    funding = Tx([coin(0)], 1_000)
    builder.accept(funding)
    tip = builder.mine(8)[-1]
    until(lambda: relay.getbestblockhash() == tip, "the blocks")
    relay.setnetworkactive(False)
    package = Tx([funding.out(0)], 5_000)
    relay.accept(package)
    relay.stop()
    until(lambda: not relay.answers(), "the stop")
    time.sleep(1)
    ledger = Path(relay.entry["datadir"], "chain", "ledger")
    if is_triggered:
        ledger.write_bytes(bytes(ledger.stat().st_size))
    # Until the builder is back, only a node that keeps running can bring it the package.
    builder.kill()
    mount = 'mount --bind "$0" "$0" && mount -o remount,bind,ro "$0" && exec "$@"'
    relay.process = subprocess.Popen(["unshare", "-rm", "sh", "-c", mount, relay.entry["datadir"], *relay.entry["command"]],
                                     stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    relay.pid = relay.process.pid
    builder.start()
    promised(lambda: holds(builder, package) or relay.process.poll() is not None, "the builder to get it", 30)
    time.sleep(3)
    if relay.process.poll() is not None:
        raise Broken(f"the node exited with status {relay.process.returncode}")


@case
def unwatching_gives_room_back_on_a_full_disk():
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        relay.wipe(), relay.data.mkdir()
        start_after(relay, 'mount -t tmpfs -o size=80m tmpfs "$0"')
        data = Path(f"/proc/{relay.reaches(1).process.pid}/root{relay.data}")
        for first, check in (1, need), (1_000, promise):
            calls = [[{"txid": f"{first + call:064x}", "vout": n} for n in range(1_000)] for call in range(200)]
            for points in calls:
                relay.watchoutpoints(points)
            if check is promise:
                with suppress(OSError), open(data / "filler", "wb", buffering=0) as file:
                    [file.write(bytes(4_096)) for _ in range(21_000)]
                need(any(relay.submitpackage([Tx([coin(k)], 1_000).hex])["package_msg"] == "storage-failed" for k in range(9_000)), "it is not full")
            for points in calls * 2:
                outcome(relay.unwatchoutpoints, points)
            left, reserve_kib = relay.getstatus()["node"]["watched"], (data / "saved/reserve").stat().st_blocks // 2
            check(left == 0, f"after two tries {left} of 200000 outputs are still watched, and the reserve has {reserve_kib} KiB")
