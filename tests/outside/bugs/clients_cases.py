"""Cases about `ferro electrum` and the example wallet."""
import os
import ast
import json
import socket
import subprocess
import time
import types
from contextlib import suppress
from harness import FERRO, Net, RpcError, Tx, case, coin, free_port, happens, need, promise, run_cases, spawn, wait
from pages import ROOT


class Server:
    def __init__(self, node):
        self.node, self.port = node, free_port()
        node.net.closers.append(self.kill)
        self.start()

    def start(self):
        words = ["--url", f"127.0.0.1:{self.node.rpc_port}", "--listen", f"127.0.0.1:{self.port}", "--dir", self.node.dir / "index"]
        self.process = subprocess.Popen([FERRO, "electrum", *words], env={**os.environ, "FERRO_AUTH": "user:password"},
                                        stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        wait(self.connect, "the Electrum server")

    def connect(self):
        with suppress(OSError, RpcError):
            self.stream, self.told = socket.create_connection(("127.0.0.1", self.port), 100).makefile("rwb"), {}
            return self.call("blockchain.headers.subscribe")

    def kill(self):
        self.process.kill()
        self.process.wait()

    def send(self, body):
        self.stream.write(json.dumps(body).encode() + b"\n")
        self.stream.flush()
        while line := self.stream.readline():
            reply = json.loads(line)
            if "method" not in reply:
                return reply
            if "scripthash" in reply["method"]:
                self.told[reply["params"][0]] = reply["params"][1]
        raise ConnectionError("closed")

    def call(self, method, *params):
        reply = self.send({"jsonrpc": "2.0", "id": 1, "method": method, "params": params})
        if reply.get("error"):
            raise RpcError(reply["error"])
        return reply["result"]


@case
def electrum_takes_a_small_child_that_pays_for_a_large_parent():
    def package(first, sat_per_vb):
        parent = Tx([coin(first)], 0, outputs=300, version=3, anchor=True)
        def child(fee):
            return Tx([coin(first + 1), parent.anchor], fee, version=3)
        return [parent, child(sat_per_vb * (parent.vsize + child(0).vsize))]

    with Net() as [node]:
        server = Server(node.start().reaches(0))
        def broadcast(txs):
            return server.call("blockchain.transaction.broadcast_package", [tx.hex for tx in txs])
        need(broadcast(package(0, 150))["success"], "the control at 150 sat/vB was refused")
        node.accept(*package(2, 170))
        together, apart = broadcast(package(4, 170)), []
        for tx in (txs := package(6, 170)):
            try:
                apart.append(server.call("blockchain.transaction.broadcast", tx.hex))
            except RpcError as error:
                apart.append((error.code, error.data and error.data["reason"]))
        promise(together["success"] and node.holds(txs[1]),
                f"{txs[0].vsize} + {txs[1].vsize} vB at 170 sat/vB: as a package {together}, one by one {apart}")


@case
def example_wallet_resumes_a_stream_that_has_had_no_event():
    """Runs `follow` as the example has it. The rival comes in the pause that it makes between two connections."""
    source = open(os.path.join(ROOT, "examples/wallet/wallet.py")).read()
    def wanted(it):
        return getattr(it, "name", "") == "follow" or isinstance(it, ast.Import | ast.ImportFrom) and "bitcoin" not in ast.unparse(it) or \
            isinstance(it, ast.Assign) and isinstance(it.value, ast.Constant)
    code = compile(ast.Module([it for it in ast.parse(source).body if wanted(it)], []), "wallet.py", "exec")

    def hears(node, k, is_in_pause):
        ours, rival, pauses, heard = Tx([coin(k)], 1_000), Tx([coin(k)], 9_000), [], []
        exec(code, names := {})
        names["time"] = types.SimpleNamespace(monotonic=time.monotonic, sleep=lambda s: (pauses.append(s), time.sleep(s)))
        node.accept(ours)
        time.sleep(2)
        events = names["follow"]({"rpc": f"http://127.0.0.1:{node.rpc_port}", "auth": "user:password"}, ours.txid)
        spawn(lambda: any(heard.append(it["event"]) or it["event"] == "displaced" or len(heard) > 4 for it in events))
        happens(lambda: pauses, 20 if is_in_pause else 1, 0.002)
        server.call("blockchain.transaction.broadcast_package", [rival.hex])
        need(node.holds(rival), "the rival was refused")
        return happens(lambda: "displaced" in heard, 3), heard

    with Net() as [node]:
        server = Server(node.start().reaches(0))
        need(*hears(node, 0, False))
        has_heard, heard = hears(node, 1, True)
        promise(has_heard, f"`displaced`, which carries the rival's witness, never came: {heard}")


@case
def electrum_delivers_a_batch_of_broadcasts_within_ten_seconds():
    with Net() as [node]:
        server = Server(node.start().reaches(0))
        direct, few, many = ([Tx([coin(k)], 2_000) for k in coins] for coins in (range(1500), range(2000, 2010), range(3000, 4500)))
        def broadcast(txs):
            return server.send(
                    [{"jsonrpc": "2.0", "id": n, "method": "blockchain.transaction.broadcast", "params": [tx.hex]} for n, tx in enumerate(txs)])
        began = time.monotonic()
        node.batch([("sendrawtransaction", tx.hex) for tx in direct]), broadcast(few)
        control = time.monotonic() - began
        need(control < 3 and node.holds(direct[-1]) and node.holds(few[-1]), f"the control took {control:.1f} s")
        sender = spawn(broadcast, many)
        is_in_time = happens(lambda: node.getmempoolinfo()["size"] == 3010, 10, 0.2)
        held = node.getmempoolinfo()["size"] - 1510
        sender.join(60)
        promise(is_in_time, f"the builder had {held} of 1500 after 10 s; the control took {control:.2f} s")


if __name__ == "__main__":
    run_cases()
