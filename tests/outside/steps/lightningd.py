"""A stand-in for `lightningd`, which speaks the plugin protocol."""
import json
import os
import queue
import socket
import subprocess
from contextlib import suppress
from typing import Any

from clients import Pay, script
from ferro import P2WPKH, Coin, RpcError, Tx, coin
from harness import FERRO, Net, Node, need, spawn

ANCHOR = script(0)


def commitment(funding: Coin, number: int, fee: int) -> Pay:
    """Marked as BOLT 3 marks one. Output 0 is a balance, and output 1 an anchor."""
    return Pay([funding], fee, [script(1_000 + number)], extra=[(330, ANCHOR)], sequence=0x8000_0000, locktime=0x2000_0000 + number)


def penalty(state: Pay, fee: int = 500) -> Pay:
    return Pay([state.out(0)], fee, [P2WPKH], sequence=0xFFFF_FFFF)


def channel_id(funding: Coin) -> str:
    return f"{funding.vout + 1:064x}"


def fill(nodes: list[Node], first: int, count: int, sat_per_vbyte: int = 50) -> None:
    """Gives each node `count` payments of 110 vbytes."""
    calls = [("sendrawtransaction", Tx([coin(first + n)], 110 * sat_per_vbyte).hex, 0) for n in range(count)]
    for node in nodes:
        node.batch(calls)


class Lightningd:
    """Runs the plugin, and answers its questions about `fundings`. Like the real one, it works in its directory, and
    names its socket relative to that."""

    def __init__(self, net: Net, node: Node, fundings: list[Coin], folder: str = "lightning", **options: str) -> None:
        self.dir, self.fundings, self.closed, self.splices = net.dir / folder / "regtest", fundings, [], []
        self.options = {"ferro-url": f"http://127.0.0.1:{node.rpc_port}"}
        self.options |= {"ferro-" + name: value for name, value in (options or {"auth": "user:password"}).items()}
        self.process: subprocess.Popen[bytes] | None = None
        self.is_stopping = False
        self.dir.mkdir(parents=True)
        self.server, before = socket.socket(socket.AF_UNIX), os.getcwd()
        os.chdir(self.dir)
        self.server.bind("lightning-rpc")
        os.chdir(before)
        self.server.listen()
        spawn(self._answer)
        net.closers.append(self.kill)

    def _answer(self) -> None:
        with suppress(OSError):
            while True:
                with self.server.accept()[0] as peer, peer.makefile("rb") as lines, suppress(BrokenPipeError, ConnectionResetError):
                    line = lines.readline()
                    if self.is_stopping or not line:
                        continue
                    request = json.loads(line)

                    def listed(coins: list[Coin]) -> list[dict[str, Any]]:
                        return [{"channel_id": channel_id(it), "funding_txid": it.txid, "funding_outnum": it.vout, "inflight": self.splices}
                                for it in coins]
                    wanted = [it for it in listed(self.fundings) if it["channel_id"] == request["params"].get("channel_id")]
                    result = {"channels": wanted, "closedchannels": listed(self.closed)}
                    peer.sendall(json.dumps({"jsonrpc": "2.0", "id": request["id"], "result": result}).encode() + b"\n\n")

    def start(self, must: bool = True) -> "Lightningd":
        self.is_stopping = False
        self.process = subprocess.Popen([FERRO], cwd=self.dir, env={**os.environ, "LIGHTNINGD_PLUGIN": "1"},
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        self.log: list[str] = []
        self.replies: dict[int, queue.Queue[Any]] = {}
        spawn(self._listen, self.process, self.replies)
        self.manifest = self.call("getmanifest", {})
        settings = {"lightning-dir": str(self.dir), "rpc-file": "lightning-rpc", "startup": True, "network": "regtest", "feature_set": {}}
        self.complaint = None
        try:
            self.call("init", {"options": self.options, "configuration": settings})
        except ConnectionError:
            self.complaint = self.process.stderr.read().decode().strip()
        need(not must or self.complaint is None, f"the plugin did not start: {self.complaint}")
        return self

    def _listen(self, process: subprocess.Popen[bytes], replies: dict[int, queue.Queue[Any]]) -> None:
        for line in process.stdout:
            if line.strip():
                message = json.loads(line)
                if message.get("method") == "log":
                    self.log.append(message["params"]["message"])
                else:
                    replies[message["id"]].put(message)
        for waiting in list(replies.values()):
            waiting.put(None)

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()

    def stop(self) -> None:
        """As at `lightning-cli stop`: the socket closes first. A plugin that has asked for the notice then gets 30 s, and any
        other only loses its input."""
        self.is_stopping = True
        if {"shutdown", "*"} & set(self.manifest["subscriptions"]):
            self.tell(method="shutdown", params={"shutdown": {}})
            with suppress(subprocess.TimeoutExpired):
                self.process.wait(30)
        self.process.stdin.close()
        self.process.wait(30)

    def tell(self, **message: Any) -> None:
        self.process.stdin.write(json.dumps({"jsonrpc": "2.0", **message}).encode() + b"\n\n")
        self.process.stdin.flush()

    def ask(self, method: str, params: Any) -> int:
        number = len(self.replies)
        self.replies[number] = queue.Queue()
        self.tell(id=number, method=method, params=params)
        return number

    def call(self, method: str, params: Any, seconds: float = 30) -> Any:
        number = self.ask(method, params)
        try:
            reply = self.replies[number].get(timeout=seconds)
        except queue.Empty:
            raise TimeoutError(f"no answer to {method} in {seconds} s") from None
        if reply is None:
            raise ConnectionError("the plugin has ended")
        if "error" in reply:
            raise RpcError(reply["error"])
        return reply["result"]

    def status(self) -> dict[str, Any]:
        return self.call("ferro-status", {})

    def block_added(self, height: int) -> None:
        self.tell(method="block_added", params={"block_added": {"hash": "00" * 32, "height": height}})

    def revoke(self, state: Pay, fee: int = 500) -> Pay:
        justice = penalty(state, fee)
        self.call("commitment_revocation", {"commitment_txid": state.txid, "penalty_tx": justice.hex,
                                            "channel_id": channel_id(state.inputs[0]), "commitnum": 0})
        return justice

    def send(self, tx: Pay | Tx, seconds: float = 30) -> dict[str, Any]:
        return self.call("sendrawtransaction", {"tx": tx.hex, "allowhighfees": False}, seconds)

    def force_close(self, state: Pay, fee_coin: Coin, fee: int, seconds: float = 30) -> list[Pay]:
        """The real one makes a child for its own commitment only if the first broadcast is called a success. Returns what it
        then sends again at each block."""
        if not self.send(state, seconds)["success"]:
            return [state]
        child = Pay([fee_coin, state.out(1)], fee, [P2WPKH])
        self.send(child, seconds)
        return [state, child]
