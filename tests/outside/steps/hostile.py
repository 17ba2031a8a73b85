"""Peers and builders that misbehave on the wire."""
import asyncio
import itertools
import os
import shutil
import signal
import socket
import struct
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

import ferro
import peer
from common import needed, promised
from harness import public
from peer import Link, Target, sha
from verdicts import Unproven

PROMISE_S = 10
BLOCK_VBYTES = 30_000_000


def wait(condition, seconds):
    """How long `condition` took, or None."""
    start = time.monotonic()
    while time.monotonic() - start < seconds:
        with suppress(ConnectionError, ferro.RpcError):
            if condition():
                return time.monotonic() - start
        time.sleep(0.02)


def set_up(condition, what, seconds=20):
    needed(wait(condition, seconds) is not None, f"waited {seconds} s for {what}")


def raw(tx):
    return bytes.fromhex(tx.hex)


def gossip_peers(node):
    return [it for it in node.getpeerinfo() if it["purpose"] == "gossip"]


def couriers(node):
    return [it for it in node.getpeerinfo() if it["purpose"] == "courier"]


def empty_block(builder):
    return builder.generateblock(ferro.FAUCET_ADDRESS, [])


def free_port(host):
    """Below the range that outgoing connections use."""
    for _ in range(1000):
        port = 10_000 + int.from_bytes(os.urandom(2), "big") % 10_000
        with suppress(OSError), socket.create_server((host, port)):
            return port
    raise Unproven("no free port")


class Seat:
    """An identity and an address. A node may be started on it, or a script may answer there."""

    def __init__(self, host="127.0.0.1"):
        self.key, self.host, self.port = Ed25519PrivateKey.generate(), host, free_port(host)
        self.id = public(self.key).hex()
        self.contact = f"{self.id}@{host}:{self.port}"


class Lab:
    """Nodes that are started one by one, and a thread for the scripted peers. Blocks come only on request."""

    def __init__(self, builders, hosts=None, unpublished=0):
        self.unpublished = unpublished
        self.hosts = hosts or itertools.repeat("127.0.0.1")
        self.builder_seats = [self.seat() for _ in range(builders)]
        self.network = sha(struct.pack("<Q", BLOCK_VBYTES) + b"".join(public(it.key) for it in self.builder_seats))[:8]
        self.nodes = []

    def __enter__(self):
        self.dir = Path(tempfile.mkdtemp(prefix="ferro-wire-"))
        builders = "".join(f'[[builders]]\nid = "{it.id}"\n' + f'address = "{it.host}:{it.port}"\n' * (at >= self.unpublished)
                           for at, it in enumerate(self.builder_seats))
        (self.dir / "network.toml").write_text(
            f'block_vbytes = {BLOCK_VBYTES}\nblock_interval_s = 0\nlatency = "none"\nbootstrap = []\n{builders}')
        self.loop = asyncio.new_event_loop()
        self.thread = threading.Thread(target=self.loop.run_forever, daemon=True)
        self.thread.start()
        self.servers = []
        return self

    def __exit__(self, kind, *_):
        died = [node.entry["name"] for node in self.nodes if node.process.poll() not in (None, -signal.SIGKILL)]
        for node in self.nodes:
            node.process.kill()
            node.process.wait()

        async def end():
            [server.close() for server in self.servers]
            [link.close() for link in list(Link.live)]
            tasks = asyncio.all_tasks() - {asyncio.current_task()}
            [task.cancel() for task in tasks]
            await asyncio.gather(*tasks, return_exceptions=True)

        self.loop.set_exception_handler(lambda *_: None)
        self.run(end())
        self.loop.call_soon_threadsafe(self.loop.stop)
        self.thread.join()
        self.loop.close()
        shutil.rmtree(self.dir, ignore_errors=True)
        promised(not died, f"{', '.join(died)} died")

    def run(self, job):
        return asyncio.run_coroutine_threadsafe(job, self.loop).result(150)

    def spawn(self, job):
        return asyncio.run_coroutine_threadsafe(job, self.loop)

    def seat(self):
        return Seat(next(self.hosts))

    def start(self, seat=None, settings=""):
        """Everything that `settings` leaves out has its default."""
        seat, name = seat or self.seat(), f"node-{len(self.nodes)}"
        home, rpc = self.dir / name, f"127.0.0.1:{free_port('127.0.0.1')}"
        home.mkdir()
        (home / "node.key").write_text(seat.key.private_bytes_raw().hex() + "\n")
        (home / "node.toml").write_text(f'listen = "{seat.host}:{seat.port}"\nnetwork = "../network.toml"\n{settings}\n'
                                        f'[rpc]\nauth = "wallet:secret"\nlisten = "{rpc}"\n')
        command = [os.environ.get("FERRO", "target/release/ferro"), "node", "--config", str(home / "node.toml")]
        node = ferro.Node({"name": name, "rpc": f"http://{rpc}", "auth": "wallet:secret", "pid": None, "command": command})
        node.seat, node.target = seat, Target(seat.port, self.network)
        node.start(is_new_network=True)
        self.nodes.append(node)
        return node

    def builders(self, count=None, settings=""):
        nodes = [self.start(seat, settings) for seat in self.builder_seats[:count]]

        def have_started():
            if count:  # A new network of which some builder is absent takes an operator's order, except in an older program.
                with suppress(OSError, ferro.RpcError):
                    nodes[0].assumeready(0)
            return all(node.answers() for node in nodes)
        set_up(have_started, "the builders to start")
        return nodes

    def island(self, couriers_up=None):
        """Three honest relays in a ring, so each keeps one honest outbound peer, and no honest link leads to a builder.
        Their other slots are as if held by relays that pass on nothing. Returns the first, with its couriers up."""
        seats = [self.seat() for _ in range(3)]
        nodes = [self.start(seat, f'[peers]\noutbound = 0\naddnode = ["{seats[(at + 1) % 3].contact}"]')
                 for at, seat in enumerate(seats)]
        running = couriers_up or len(self.builder_seats)
        set_up(lambda: all(node.answers() for node in nodes) and len(couriers(nodes[0])) == running, "the island")
        return nodes[0]

    def offer(self, builder, *txs):
        """A stranger's courier hands a package to one builder."""
        async def hand_over():
            answered = asyncio.Event()
            link = await Link.open(builder.target, courier=True, on_message=lambda _, it: it[1] == 2 and answered.set())
            link.send(peer.parcel(0, [raw(tx) for tx in txs]))
            await peer.within(5, answered.wait())
            link.close()
        self.run(hand_over())

    def listen(self, seat, on_call):
        """`on_call(reader, writer)` gets each connection to `seat`."""
        async def serve(reader, writer):
            try:
                await on_call(reader, writer)
            except (OSError, asyncio.IncompleteReadError, InvalidTag, asyncio.CancelledError):
                writer.transport.abort()
        self.servers.append(self.run(asyncio.start_server(serve, seat.host, seat.port)))
