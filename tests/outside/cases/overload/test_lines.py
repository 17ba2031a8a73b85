"""A node that is short of time or bandwidth still does its work."""
import shutil
import subprocess
import time

from ferro import Tx, coin, environment
from harness import FERRO, Net, need, spawn, wait
from lines import losing, start_far_apart
from listeners import send_all
from verdicts import reporting_case


@reporting_case
def builder_on_a_lossy_line_keeps_up(is_trigger: bool) -> str | None:
    """One builder's line loses 6% of its packets at random, at 1,200 payments a second.

    The trigger is a tenth builder, with which a builder begins to go by the kernel's counts of losses.
    """
    net, rate, seconds = Net(9 + is_trigger, 3), 1_200, 35
    payments = [Tx([coin(10 + n)], 1_500, outputs=2) for n in range(rate * seconds)]
    with net as nodes:
        start_far_apart(net)
        time.sleep(3)
        with losing("127.1.0.1", 6):
            began = time.monotonic()
            for turn, at in enumerate(range(0, len(payments), 30)):
                time.sleep(max(0, began + at / rate - time.monotonic()))
                spawn(send_all, nodes[-1 - turn % 3], payments[at:at + 30])
            old = payments[:-10 * rate:100]
            lacking = [sum(not it.get("result") for it in node.batch([("getmempoolentry", tx.txid) for tx in old])) for node in net.builders]
            sizes = [node.getmempoolinfo()["size"] for node in nodes[:2]]
        need(not any(lacking[1:]), f"the cores are too busy: {lacking}")
        if not lacking[0]:
            return None
        return (f"it lacks {lacking[0]} of {len(old)} sampled payments that are over 10 s old, and holds {sizes[0]} where its fellows "
                f"hold {sizes[1]}. Its log {'says' if 'network is full' in nodes[0].log() else 'does not say'} that its network is full")


@reporting_case
def node_runs_where_the_kernel_gives_a_short_tcp_info(is_trigger: bool) -> str | None:
    """The trigger is QEMU's emulation of one program, which runs containers of another architecture."""
    emulator = shutil.which("qemu-x86_64-static") or shutil.which("qemu-x86_64")
    need(emulator, "it needs qemu-user, on x86-64")
    with Net(1, 1) as (builder, relay):
        builder.start().reaches(0)
        relay.start(addnode=[builder]).reaches(0).stop()
        with open(relay.dir / "log", "w") as log:
            command = [emulator] * is_trigger + [FERRO, "node", "--config", relay.dir / "node.toml"]
            relay.process = subprocess.Popen(command, stdout=log, stderr=log, env={**environment(False), "RUST_BACKTRACE": "0"}, cwd=relay.dir)
        wait(lambda: relay.process.poll() is not None or relay.height() == 0, "the relay", 60)
        panic = [line for line in relay.log().splitlines() if "failed" in line]
        return None if relay.process.poll() is None else f"it ended with status {relay.process.poll()} at its first link: {panic[:1]}"
