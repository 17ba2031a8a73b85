"""Nodes that are started as an operator would, from their own settings."""
import base64
import contextlib
import http.client
import os
import random
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path

from common import need
from ferro import Node, RpcError, Tx, coin, environment, until
from verdicts import Unproven

FERRO = os.path.abspath(os.environ.get("FERRO", "target/release/ferro"))
PORTS = set()


def within(seconds, condition):
    try:
        until(condition, "it", seconds)
        return True
    except AssertionError:
        return False


def free_port():
    """Below the range that the kernel gives to outgoing connections."""
    for port in random.sample(range(2_000, 9_000), 1_000):
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            if port not in PORTS:
                PORTS.add(port)
                return port
    raise Unproven("no free port")


class Own(Node):
    """A node with files of its own, as docs/operating.md has them."""

    def __init__(self, root, name):
        self.dir, self.port, self.rpc_port = root / name, free_port(), free_port()
        self.dir.mkdir()
        self.config = self.dir / "node.toml"
        self.config.write_text(f'network = "../network.toml"\nlisten = "127.0.0.1:{self.port}"\n'
                               f'[rpc]\nlisten = "127.0.0.1:{self.rpc_port}"\nauth = "user:password"\n')
        super().__init__({"name": name, "rpc": f"http://127.0.0.1:{self.rpc_port}", "auth": "user:password",
                          "pid": None, "datadir": str(self.dir / "data")})
        self.settings, self.popen = {}, {}
        self.id = self.check().stdout.strip()
        self.address = f"{self.id}@127.0.0.1:{self.port}"

    def command(self):
        flags = [word for key, value in self.settings.items() for word in ("--set", f"{key}={value}")]
        return [FERRO, "node", "--config", str(self.config), *flags]

    def check(self):
        return subprocess.run([*self.command(), "--check"], capture_output=True, text=True)

    def start(self):
        with open(self.dir / "log", "ab") as log:
            env = environment(not self.process, self.popen.get("env"))
            self.process = subprocess.Popen(self.command(), **{"stdout": subprocess.DEVNULL, "stderr": log, **self.popen, "env": env})
        self.pid, self.connection = self.process.pid, None

    def ready(self, seconds=30):
        need(within(seconds, lambda: self.process.poll() is not None or self.answers()) and self.process.poll() is None,
             f"{self.entry['name']} did not start: {self.log()[-300:]}")

    def end(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def log(self):
        return (self.dir / "log").read_text()

    def get(self, path, timeout=5):
        connection = http.client.HTTPConnection("127.0.0.1", self.rpc_port, timeout=timeout)
        with contextlib.closing(connection):
            connection.request("GET", path, headers={"Authorization": "Basic " + base64.b64encode(b"user:password").decode()})
            reply = connection.getresponse()
            return reply.status, reply.read().decode()

    def metrics(self):
        lines = (line.rsplit(" ", 1) for line in self.get("/metrics")[1].splitlines() if not line.startswith("#"))
        return {name: float(value) for name, value in lines}


@contextlib.contextmanager
def network(builders=1, relays=1, start=True, **network_file):
    """Yields the builders and then the relays."""
    root, nodes = Path(tempfile.mkdtemp(prefix="ferro-")), []
    try:
        (root / "network.toml").write_text('[[builders]]\nid = "8a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5c"\n')
        nodes += [Own(root, f"b{at}") for at in range(builders)] + [Own(root, f"r{at}") for at in range(relays)]
        head = "".join(f"{key} = {value}\n" for key, value in {"block_interval_s": 0, **network_file}.items())
        listed = "".join(f'[[builders]]\nid = "{it.id}"\naddress = "127.0.0.1:{it.port}"\n' for it in nodes[:builders])
        (root / "network.toml").write_text(head + listed)
        if start:
            start_all(nodes)
        yield nodes
    finally:
        for node in nodes:
            node.end()
        shutil.rmtree(root, ignore_errors=True)


def start_all(nodes):
    for node in nodes:
        node.start()
    for node in nodes:
        node.ready()


def rescue(k, fee=2_000):
    parent = Tx([coin(2 * k)], 0, version=3, anchor=True)
    return parent, Tx([coin(2 * k + 1), parent.anchor], fee, version=3)


def height(node):
    with contextlib.suppress(ConnectionError, RpcError):
        return node.getblockcount()


def state(node, tx):
    with contextlib.suppress(RpcError):
        return node.getpackagestatus(tx.txid)["state"]
    return "unknown"


def shifted_clock(seconds):
    """The arguments that start a process whose wall clock is off."""
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    need(library, "libfaketime is not installed")
    return {"env": {**os.environ, "LD_PRELOAD": str(library), "FAKETIME": f"{seconds:+}", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}}
