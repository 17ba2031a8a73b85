import json
import socket
import subprocess

from ferro import RpcError, Tx, coin
from harness import FERRO, Net, free_port, happens, need, promise, sha, wait
from interfaces import answer
from verdicts import case


class Electrum:
    """`ferro electrum` in front of a node, and one connection to it."""

    def __init__(self, node):
        self.node, self.port, self.dir = node, free_port(), node.net.dir / "index"
        node.net.closers.append(self.kill)
        self.start()

    def start(self):
        flags = ["--url", f"127.0.0.1:{self.node.rpc_port}", "--auth", "user:password", "--listen", f"127.0.0.1:{self.port}", "--dir", self.dir]
        self.process, self.link = subprocess.Popen([FERRO, "electrum", *flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL), None

    def kill(self):
        self.process.kill()
        self.process.wait()

    def call(self, method, *params):
        self.link = self.link or socket.create_connection(("127.0.0.1", self.port), 40).makefile("rw")
        print(json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}), file=self.link, flush=True)
        if not (line := self.link.readline()):
            self.link = None
            raise ConnectionError("closed")
        if error := (reply := json.loads(line)).get("error"):
            raise RpcError(error)
        return reply["result"]

    def history(self, script):
        """Its txids, or None after an error."""
        items = answer(self.call, "blockchain.scripthash.get_history", sha(script)[::-1].hex())
        return items and [item["tx_hash"] for item in items]


def history_after_damage(server, paid, files, damage):
    """The first history that the server gives after its restart."""
    server.kill()
    for file in files():
        file.write_bytes(damage(file.read_bytes()))
    server.start()
    happens(lambda: server.process.poll() or server.history(paid.script) is not None, 10)
    return server.history(paid.script)


def index_outlasts(pattern, damage):
    with Net() as (builder,):
        tx = Tx([coin(0)], 500, anchor=True)
        builder.start().reaches(0).block(tx)
        server = Electrum(builder)
        wait(lambda: server.history(tx.anchor.script), "the index")

        def files():
            need(found := list(server.dir.rglob(pattern)), f"the index has no {pattern}")
            return found
        need(history_after_damage(server, tx.anchor, files, bytes) == [tx.txid], "the control lost its history")
        history = history_after_damage(server, tx.anchor, files, damage)
        promise(history == [tx.txid], f"the history is {history}, and the server's exit code {server.process.poll()}")


@case
def index_with_a_zeroed_salt_gives_no_empty_history():
    index_outlasts("salt-*", lambda data: bytes(len(data)))


@case
def index_with_an_emptied_table_is_built_again():
    index_outlasts("tables/*", lambda _: b"")


@case
def history_keeps_its_broadcast_while_the_node_restarts():
    with Net(1, 1) as (builder, relay):
        builder.start().reaches(0)
        server = Electrum(relay.start(addnode=[builder]).reaches(0))
        for first in range(1, 30_000, 2_000):
            relay.batch([("sendrawtransaction", Tx([coin(first + n)], 2_000).hex) for n in range(2_000)])
        tx = Tx([coin(0)], 300, anchor=True)
        server.call("blockchain.transaction.broadcast", tx.hex)

        def is_denied():
            return server.history(tx.anchor.script) == []
        need(not happens(is_denied, 2, 0.005), "the control's history lacks the broadcast")
        for _ in range(3):
            relay.stop()
            relay.again()
            promise(not happens(is_denied, 3, 0.005), "after the node's restart, the sender's history is empty")
            wait(lambda: server.history(tx.anchor.script) == [tx.txid], "the history")
