import contextlib
import os
import resource
import selectors
import signal
import socket
import threading
import time
from pathlib import Path

from common import need
from ferro import Tx, coin
from operating import height, network, start_all, within
from verdicts import asserting_case


def reorganize(builder, depth=1):
    tip = builder.getblockcount()
    builder.invalidateblock(builder.getblockhash(tip + 1 - depth))
    builder.mine(depth + 1)


def answers_soon(node, seconds=5):
    with contextlib.suppress(OSError):
        return node.get("/health", seconds)[0] in (200, 503)


@asserting_case
def log_that_nobody_reads_does_not_stop_the_node():
    """Promises 3 and 4. Standard error is a pipe whose reader has stalled, as a stuck log driver, `| less` or Ctrl-S make it."""
    reader, writer = os.pipe()
    try:
        with network(start=False) as (builder, relay):
            relay.popen = {"stderr": writer}
            start_all([builder, relay])
            builder.mine(2)
            need(within(5, lambda: height(relay) == 2), "the relay did not follow")
            reorganize(builder)
            need(within(5, lambda: height(relay) == 3), "control: no reorganization while the pipe had room")
            filler = os.open(f"/proc/self/fd/{writer}", os.O_WRONLY | os.O_NONBLOCK)
            for size in (4096, 1):
                with contextlib.suppress(BlockingIOError):
                    for _ in range(1 << 20):
                        os.write(filler, b"." * size)
            os.close(filler)
            reorganize(builder)
            time.sleep(2)
            if not answers_soon(relay, 15):
                relay.signal(signal.SIGTERM)
                stopped = within(5, lambda: relay.process.poll() is not None)
                raise AssertionError(f"after one line of log at `info`, /health had no answer for 15 s, and SIGTERM {'stopped' if stopped else 'did not stop'} it")
    finally:
        os.close(reader), os.close(writer)


@contextlib.contextmanager
def silent_sockets(port, count):
    """A stranger keeps this many connections open, and sends nothing."""
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
    stop = threading.Event()

    def hold():
        held, ends = selectors.DefaultSelector(), time.monotonic() + 100
        while not stop.is_set() and time.monotonic() < ends:
            for _ in range(count - len(held.get_map())):
                with contextlib.suppress(OSError):
                    held.register(socket.create_connection(("127.0.0.1", port), 0.2), selectors.EVENT_READ)
            for key, _ in held.select(0.1):  # The node has hung up.
                held.unregister(key.fileobj).fileobj.close()
            time.sleep(0.05)
        [key.fileobj.close() for key in held.get_map().values()]
    thread = threading.Thread(target=hold)
    thread.start()
    try:
        time.sleep(3)
        yield
    finally:
        stop.set()
        thread.join()


def limit_files(count):
    return {"preexec_fn": lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (count, count))}


def under_silent_sockets(files, action):
    with network(start=False) as (builder, relay):
        relay.popen = limit_files(files)
        builder.start(), builder.ready(), relay.start()
        if within(2, lambda: relay.process.poll() is not None) and files < 8_000:
            return None  # Refusing so low a limit is a right answer too.
        relay.ready()
        for k in range(12):
            builder.accept(Tx([coin(1_000 + k)], 1_000))
            builder.mine()
        need(within(10, lambda: height(relay) == 12), "the relay did not follow")
        time.sleep(15)  # Until those blocks are on the disk alone.
        with silent_sockets(relay.port, 1_500):
            return action(builder, relay)


def undo_ten_blocks(builder, relay):
    reorganize(builder, 10)
    if not within(20, lambda: relay.process.poll() is not None or height(relay) == 13):
        return f"20 s later the relay still answers from the losing branch, with the warnings {relay.getblockchaininfo()['warnings']}"
    if relay.process.poll() is not None:
        return f"the relay died with status {relay.process.poll()}: {relay.log().splitlines()[-2][:160]}"


@asserting_case
def silent_sockets_do_not_freeze_a_relay_with_1024_files():
    """security.md: a peer can only "waste a bounded amount of work". The relay runs under `ulimit -n 1024`, and says nothing against that."""
    need(not under_silent_sockets(16_384, undo_ten_blocks), "control: it did not follow with 16,384 files either")
    seen = under_silent_sockets(1_024, undo_ten_blocks)
    assert not seen, f"a stranger holds 1,500 silent sockets during a reorganization, and {seen}"


@asserting_case
def sighup_does_not_leave_a_node_down():
    """deploy/ferro.service: "Saved packages are only looked after while the node runs, so never give up on it."
    systemd counts death by SIGHUP as a clean exit, which `Restart=on-failure` does not restart."""
    unit = Path(os.environ.get("FERRO_SOURCE", ".")) / "deploy/ferro.service"
    need(unit.exists(), "it needs the checkout as the working directory, or in FERRO_SOURCE")
    signal.signal(signal.SIGHUP, signal.SIG_DFL)  # under `nohup` the node would inherit "ignore"
    with network(relays=0) as (node,):
        node.signal(signal.SIGCONT)
        need(not within(1, lambda: node.process.poll() is not None), "control: a harmless signal ended it")
        node.signal(signal.SIGHUP)
        died = within(2, lambda: node.process.poll() == -signal.SIGHUP)
    is_restarted = any(line == "Restart=always" or line.startswith("RestartForceExitStatus=") and "HUP" in line for line in unit.read_text().splitlines())
    assert not died or is_restarted, "SIGHUP killed it without a line in the log, and the unit would not start it again"
