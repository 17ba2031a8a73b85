"""A provider with several customers, at a lone relay or at a gateway in front of three members."""
import base64
import http.client
import json
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from common import group_of
from ferro import Coin, RpcError, Tx
from groups import role
from harness import BLOCK_VBYTES, FERRO, Net, Node, Route, need, spawn, wait

NAMES = "alice", "bob", "mallory"
SMALL_NODE = "[saved]\nquota_bytes = 16_000_000\narmed_quota_bytes = 16_000_000\n"
SMALL_ACCOUNTS = "quota_bytes = 1_000_000\narmed_quota_bytes = 1_000_000"


def write_accounts(folder: Path, quotas: str = "") -> Path:
    file = folder / "accounts.toml"
    file.write_text("".join(f'[{name}]\nid = {n + 1}\npassword = "the password of {name}"\n{quotas}\n' for n, name in enumerate(NAMES)))
    return file


class Client:
    """One password at one server. Any unknown attribute is an RPC method, with positional or named arguments."""

    def __init__(self, server: Node, auth: str) -> None:
        self.port, self.token = server.rpc_port, "Basic " + base64.b64encode(auth.encode()).decode()

    def post(self, body: Any, timeout: float = 180) -> Any:
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout)
        try:
            connection.request("POST", "/", body if isinstance(body, str) else json.dumps(body), {"Authorization": self.token})
            reply = connection.getresponse()
            text = reply.read()
            return json.loads(text) if reply.status == 200 else {"error": {"code": reply.status, "message": text.decode()}}
        except http.client.HTTPException as error:
            raise ConnectionError(repr(error)) from error
        finally:
            connection.close()

    def batch(self, calls: list[tuple[str, Any]]) -> list[Any]:
        return self.post([{"jsonrpc": "2.0", "id": n, "method": method, "params": params} for n, (method, params) in enumerate(calls)])

    def __getattr__(self, method: str) -> Callable[..., Any]:
        def call(*args: Any, **named: Any) -> Any:
            reply = self.post({"jsonrpc": "2.0", "id": 1, "method": method, "params": {"args": args, **named} if named else args})
            if reply.get("error"):
                raise RpcError(reply["error"])
            return reply["result"]
        return call

    def events(self) -> list[dict[str, Any]]:
        """A list that grows with this client's events."""
        link, seen = socket.create_connection(("127.0.0.1", self.port)), []
        link.sendall(f"GET /events HTTP/1.1\r\nHost: node\r\nAuthorization: {self.token}\r\n\r\n".encode())
        reply = http.client.HTTPResponse(link)
        reply.begin()

        def read() -> None:
            with suppress(OSError, ValueError, AttributeError, http.client.HTTPException):
                for line in reply:
                    if line.startswith(b"data:"):
                        seen.append(json.loads(line[5:]))
        spawn(read)
        return seen


class Provider:
    """`server` is the relay or the gateway, and `nodes` are those that keep the records."""

    def __init__(self, net: Net, is_group: bool, settings: str, quotas: str, delay: float) -> None:
        self.net, self.is_group = net, is_group
        self.builder, *self.nodes = net.nodes
        accounts = write_accounts(net.dir, quotas)
        self.builder.start().reaches(0).mine()
        way = [Route(self.builder, delay) if delay else self.builder]
        if is_group:
            for node in self.nodes:
                node.start(addnode=way, published=way, settings=group_of(self.nodes) + settings)
            self.server = Node(net, "gateway")
            net.nodes.append(self.server)
            text = f'listen = "127.0.0.1:{self.server.rpc_port}"\nauth = "user:password"\ncopies = 2\naccounts = "{accounts}"\n'
            text += "".join(f'[[nodes]]\nrpc = "http://127.0.0.1:{it.rpc_port}"\nauth = "user:password"\n' for it in self.nodes)
            (self.server.dir / "gateway.toml").write_text(text)
            with open(self.server.dir / "log", "a") as log:
                self.server.process = subprocess.Popen([FERRO, "gateway", "--config", self.server.dir / "gateway.toml"], stdout=log, stderr=log)
        else:
            self.server = self.nodes[0].start(addnode=way, published=way, settings=settings).reaches(1)
            self.server.stop()
            file = self.server.dir / "node.toml"
            file.write_text(file.read_text().replace("[rpc]\n", f'[rpc]\naccounts = "{accounts}"\nstranger_auth = "stranger:password"\n'))
            self.server.again()
        self.is_well()
        self.operator = Client(self.server, "user:password")
        self.stranger = Client(self.server, "stranger:password")
        self.alice, self.bob, self.mallory = customers(self.server)

    def is_well(self) -> None:
        def is_ok() -> bool:
            with suppress(OSError):
                return self.server.health()[1]["status"] == "ok" and (
                    not self.is_group or all(role(it) in ("leader", "follower") for it in self.nodes))
            return False
        wait(is_ok, "a healthy server", 30)

    def follow(self) -> None:
        for node in self.nodes:
            wait(lambda: node.height() is not None and node.getbestblockhash() == self.builder.getbestblockhash(), "the tip")  # noqa: B023
        wait(lambda: self.server.height() == self.builder.height(), "the server's tip")

    def block(self, *txs: Any) -> str:
        """A block of exactly these."""
        made = self.builder.block(*txs)
        self.follow()
        return made

    def mine(self) -> str:
        time.sleep(0.5)
        made = self.builder.mine()[0]
        self.follow()
        return made

    def restart(self) -> None:
        for node in self.nodes:
            node.kill()
        for node in self.nodes:
            node.again()
        self.is_well()


@contextmanager
def provider(is_group: bool = False, settings: str = "", quotas: str = "", block_vbytes: int = BLOCK_VBYTES,
             delay: float = 0.0) -> Iterator[Provider]:
    """`delay` is that of each way between the nodes and the builder."""
    net = Net(builders=1, relays=3 if is_group else 1, block_vbytes=block_vbytes)
    with net:
        yield Provider(net, is_group, settings, quotas, delay)


def customers(server: Node) -> list[Client]:
    return [Client(server, f"{name}:the password of {name}") for name in NAMES]


def told(call: Callable[[], Any]) -> Any:
    """`success`, a refusal's reason and detail, an error's code and message, or the result."""
    try:
        result = call()
    except RpcError as error:
        return f"error {error.code}: {error.args[0]['message']}"
    if isinstance(result, dict) and "package_msg" in result:
        return result["package_msg"] + (f": {result['refusal']['detail']}" if "refusal" in result else "")
    return result


def state_of(client: Client, tx: Any) -> str:
    try:
        return client.getpackagestatus(tx.txid)["state"]
    except RpcError as error:
        return f"error {error.code}"


def said(call: Callable[..., Any], *args: Any, **named: Any) -> str:
    """The same as `told`, but any result that is no refusal is `success`."""
    def verdict() -> Any:
        result = call(*args, **named)
        return result if isinstance(result, dict) and "package_msg" in result else "success"
    return told(verdict)


def succeeds(answer: str) -> None:
    need(answer == "success", f"a call of the set-up got {answer}")


def padded_ladder(spent: Coin, rungs: int) -> list[Tx]:
    """Only its small first rung is ever shown. Each other takes 390 kB."""
    return [Tx([spent], 1_000)] + [Tx([spent], 1_000_000 * n, witness_pad=390_000) for n in range(1, rungs)]


def with_accounts(node: Node, *names: str) -> list[Client]:
    """Restarts a lone node with these accounts, which have the default quotas."""
    height = node.height()
    node.stop()
    (node.dir / "accounts.toml").write_text("".join(f'[{it}]\nid = {n + 1}\npassword = "the password of {it}"\n' for n, it in enumerate(names)))
    settings = node.dir / "node.toml"
    settings.write_text(settings.read_text().replace("[rpc]\n", '[rpc]\naccounts = "accounts.toml"\n'))
    node.again().reaches(height)
    return [Client(node, f"{it}:the password of {it}") for it in names]


def call_as(server: Node, name: str, method: str, *params: object) -> Any:
    """An account's call. It gives None for an error."""
    return Client(server, f"{name}:the password of {name}").post({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).get("result")
