"""Electrum servers with files of settings, a client of version 1.7, and HAProxy."""
import http.client
import json
import re
import subprocess
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from clients import Electrum, Wallet
from harness import FERRO, Net, Node, free_port, need, spawn, wait

OUTPOINT = "blockchain.outpoint.subscribe"
ALICE = "alice:a long password of hers"


class Listener:
    def __init__(self) -> None:
        self.port = free_port()

    def connect(self, version: str = "1.7") -> Wallet:
        wallet = Wallet(self)
        wallet.call("server.version", "", version)
        return wallet


class TwoPorts:
    """`ferro electrum` with a public and a private listener."""

    def __init__(self, net: Net, node: Node, private_auth: str = "user:password", settings: str = "", private: str = "") -> None:
        self.public, self.private, self.monitor_port = Listener(), Listener(), free_port()
        self.dir: Path = net.dir / f"electrum-{self.monitor_port}"
        self.dir.mkdir()
        (self.dir / "electrum.toml").write_text(
            f'url = "http://127.0.0.1:{node.rpc_port}"\nauth = "user:password"\ndir = "index"\nlisten = "127.0.0.1:{self.public.port}"\n{settings}'
            f'[private]\nlisten = "127.0.0.1:{self.private.port}"\nauth = "{private_auth}"\n{private}'
            f'[monitor]\nlisten = "127.0.0.1:{self.monitor_port}"\n')
        with open(self.dir / "log", "a") as log:
            self.process = subprocess.Popen([FERRO, "electrum", "--config", self.dir / "electrum.toml"], stdout=log, stderr=log)
        net.closers.append(lambda: (self.process.kill(), self.process.wait()))
        wait(lambda: self.health()[0] == 200 == self.health("?private")[0], "the Electrum server")

    def health(self, query: str = "") -> tuple[int, Any]:
        connection = http.client.HTTPConnection("127.0.0.1", self.monitor_port, timeout=10)
        try:
            connection.request("GET", "/health" + query)
            reply = connection.getresponse()
            return reply.status, json.loads(reply.read())
        except OSError as error:
            return 0, str(error)
        finally:
            connection.close()

    def status(self) -> subprocess.CompletedProcess[str]:
        return subprocess.run([FERRO, "status", "--config", self.dir / "electrum.toml"], capture_output=True, text=True, timeout=60)


def with_account(node: Node, builder: Node, account: str = "", settings: str = "") -> None:
    """Starts `node` with one account, whose password is `alice:a long password of hers`."""
    (node.dir / "accounts.toml").write_text(f'[alice]\nid = 1\npassword = "a long password of hers"\n{account}')
    node.start(addnode=[builder], settings=settings).kill()
    text = (node.dir / "node.toml").read_text()
    (node.dir / "node.toml").write_text(text.replace("[rpc]\n", '[rpc]\naccounts = "accounts.toml"\n'))
    node.again().reaches(builder.height())


def certify(folder: Path) -> None:
    """Writes `ca.pem`, and a certificate and a key for `server` and for `client`."""
    issue = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-days", "90"]
    lines = [["-subj", "/CN=ca", "-addext", "keyUsage=keyCertSign", "-keyout", "ca.key", "-out", "ca.pem"]]
    for name in "server", "client":
        lines.append(["-subj", f"/CN={name}", "-CA", "ca.pem", "-CAkey", "ca.key", "-keyout", f"{name}.key", "-out", f"{name}.pem",
                      "-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"])
    for line in lines:
        subprocess.run(issue + line, cwd=folder, check=True, capture_output=True)


class Configured(Electrum):
    """`ferro electrum` with a file of settings, and a fixed port for `/health`."""

    def __init__(self, net: Net, node: Node, top: str = "", sections: str = "") -> None:
        super().__init__(net, node)
        self.monitor_port = free_port()
        (self.dir / "electrum.toml").write_text(
            f'url = "http://127.0.0.1:{node.rpc_port}"\nauth = "user:password"\ndir = "index"\nlisten = "127.0.0.1:{self.port}"\n{top}\n'
            f'[monitor]\nlisten = "127.0.0.1:{self.monitor_port}"\nauth = "user:password"\n{sections}')
        self.command = [FERRO, "electrum", "--config", self.dir / "electrum.toml"]

    def get(self, path: str) -> tuple[int, str]:
        with suppress(OSError, http.client.HTTPException):
            connection = http.client.HTTPConnection("127.0.0.1", self.monitor_port, timeout=3)
            connection.request("GET", path, headers={"Authorization": "Basic dXNlcjpwYXNzd29yZA=="})
            reply = connection.getresponse()
            return reply.status, reply.read().decode()
        return 0, ""

    def health(self) -> int:
        return self.get("/health")[0]


class Follower(Wallet):
    """A client of version 1.7. `fates` has each output's last status, and `heard` every notification with its time."""

    def __init__(self, server: Any, host: str = "127.0.0.1") -> None:
        self.fates: dict[tuple[str, int], dict[str, Any]] = {}
        self.heard: list[tuple[float, str, Any]] = []
        super().__init__(server, host)
        self.call("server.version", "field", "1.7")

    def _listen(self) -> None:
        with suppress(OSError, ValueError), self.socket.makefile("rb") as lines:
            for message in map(json.loads, lines):
                if "method" not in message:
                    self.replies.put(message)
                    continue
                self.heard.append((time.monotonic(), message["method"], params := message["params"]))
                if message["method"] == OUTPOINT:
                    self.fates[params[0], params[1]] = params[2]
                elif message["method"] == "blockchain.headers.subscribe":
                    self.tips.append(params[0])
        self.is_closed = True
        self.replies.put(None)

    def follow(self, output: Any, timeout: float = 40) -> dict[str, Any]:
        fate = self.call(OUTPOINT, output.txid, output.vout, output.script.hex(), timeout=timeout)
        return self.fates.setdefault((output.txid, output.vout), fate)

    def fate(self, output: Any) -> dict[str, Any]:
        return self.fates[output.txid, output.vout]


class Balancer:
    """HAProxy with `deploy/haproxy.cfg`, of which only the ports are changed."""

    def __init__(self, net: Net, one: Configured, two: Configured) -> None:
        self.port = free_port()
        ports = {"60400": self.port, "60411": one.port, "60413": one.monitor_port, "60421": two.port, "60423": two.monitor_port}
        text = re.sub(r"604\d\d", lambda it: str(ports[it[0]]), Path("deploy/haproxy.cfg").read_text())
        (file := net.dir / "haproxy.cfg").write_text(text)
        self.process = subprocess.Popen(["/usr/sbin/haproxy", "-db", "-n", "500", "-f", file], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        net.closers.append(lambda: (self.process.kill(), self.process.wait()))
        wait(self.serves, "HAProxy")

    def serves(self) -> bool:
        with suppress(OSError), Wallet(self) as wallet:
            return "height" in wallet.call("blockchain.headers.subscribe", timeout=2)
        return False


def send_all(node: Node, txs: list[Any]) -> None:
    for at in range(0, len(txs), 2_000):
        replies = node.batch([("sendrawtransaction", tx.hex, 0) for tx in txs[at:at + 2_000]])
        need(not any(reply.get("error") for reply in replies), f"a payment was refused: {[it for it in replies if it.get('error')][:1]}")


@contextmanager
def bumping(node: Node, txs: Iterable[Any]) -> Iterator[None]:
    """Sends 20 of them a second."""
    is_over = threading.Event()

    def send() -> None:
        for tx in txs:
            if is_over.wait(0.05):
                return
            node.sendrawtransaction(tx.hex)
    thread = spawn(send)
    try:
        yield
    finally:
        is_over.set()
        thread.join()


def linked(builder: Node, relay: Node, settings: str = "") -> None:
    builder.start(settings=settings).reaches(0)
    builder.mine()
    relay.start(addnode=[builder], settings=settings).reaches(1)
