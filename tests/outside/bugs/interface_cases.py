"""Black-box cases for the Electrum server, the gateway and JSON-RPC. Each asserts a promise, after a control.

    FERRO=target/release/ferro python3 -B interface_cases.py [WORD…]
"""
import base64
import http.client
import json
import socket
import subprocess
import time
from contextlib import contextmanager, suppress
from types import SimpleNamespace

from harness import (
    FERRO,
    GENESIS,
    Net,
    Node,
    Route,
    RpcError,
    Tx,
    case,
    coin,
    free_port,
    happens,
    later,
    need,
    promise,
    run_cases,
    sha,
    spawn,
    wait,
)


def answer(call, *args):
    """None if there is none."""
    with suppress(OSError, RpcError):
        return call(*args)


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


def start_gateway(net, urls):
    """It is called as a node is. It has exited if it refuses its settings."""
    gateway = Node(net, f"gateway-{len(net.closers)}")
    text = f'listen = "127.0.0.1:{gateway.rpc_port}"\nauth = "user:password"\ncopies = {len(urls) // 2 + 1}\n'
    (gateway.dir / "gateway.toml").write_text(text + "".join(f'[[nodes]]\nrpc = "{url}"\nauth = "user:password"\n' for url in urls))
    with open(gateway.dir / "log", "a") as log:
        gateway.process = subprocess.Popen([FERRO, "gateway", "--config", gateway.dir / "gateway.toml"], stdout=log, stderr=log)
    net.closers.append(gateway.kill)
    wait(lambda: gateway.process.poll() or answer(gateway.getrawmempool) is not None, "the gateway")
    return gateway


@contextmanager
def group(delay=0.0):
    """A builder, a gateway, and three members that are `delay` seconds apart."""
    with Net(1, 3) as (builder, *members):
        builder.start().reaches(0)
        ways = [Route(member, delay) if delay else member for member in members]
        contacts = json.dumps([f"{way.id}@127.0.0.1:{way.port}" for way in ways])
        for member in members:
            member.start(addnode=[builder], settings=f"[group]\nmembers = {contacts}\n")
        yield builder, start_gateway(builder.net, [f"http://127.0.0.1:{member.rpc_port}" for member in members]), members


def settled_leader(gateway, members):
    time.sleep(1.5)
    wait(lambda: gateway.health()[1]["status"] == "ok", "a healthy group")
    url = gateway.health()[1]["leader"]
    return next(member for member in members if url.endswith(f":{member.rpc_port}"))


def events_of(node):
    """A list that grows."""
    link, events = http.client.HTTPConnection("127.0.0.1", node.rpc_port), []
    link.request("GET", "/events", headers={"Authorization": "Basic " + base64.b64encode(b"user:password").decode()})

    def read(stream):
        with suppress(OSError, ValueError, http.client.HTTPException):
            for line in stream:
                if line.startswith(b"data:"):
                    events.append(json.loads(line[5:]))
    spawn(read, link.getresponse())
    return events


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


@case
def gateway_tells_the_events_of_an_election():
    with group(delay=0.03) as (builder, gateway, members):
        settled_leader(gateway, members)
        wait(lambda: answer(gateway.watchoutpoints, [{"txid": GENESIS, "vout": n} for n in range(1_200)]), "the watches")

        def untold(coins, is_paused):
            leader, events = settled_leader(gateway, members), events_of(gateway)
            if is_paused:
                leader.pause()
            for n in coins:
                builder.sendrawtransaction(Tx([coin(n)], 500).hex)
                time.sleep(0.003)
            time.sleep(1)
            leader.resume()

            def lacking():
                is_excused = any(event["event"] == "missed" for event in events)
                return set() if is_excused else set(coins) - {event.get("vout") for event in events}
            happens(lambda: not lacking(), 10)
            return lacking()
        need(not untold(range(300), False), "the control lacks events")
        for first in 300, 600, 900:
            lost = untold(range(first, first + 300), True)
            promise(not lost, f"{len(lost)} of 300 spends were never told, and no `missed` came")


class LosesStreams(Route):
    """A way to a node's RPC port. When told to, it drops all further bytes of the event streams that are open."""

    def __init__(self, node):
        self.streams, self.lost = set(), set()
        super().__init__(SimpleNamespace(id=node.id, port=node.rpc_port, net=node.net))

    def _read(self, source, line, _):
        with suppress(OSError):
            while data := source.recv(65536):
                if b"text/event-stream" in data:
                    self.streams.add(source)
                if source not in self.lost:
                    line.put((0, data))
        line.put((0, b""))


def tells_of_saving(gateway, number, seconds):
    """A `missed` will do."""
    events = events_of(gateway)
    gateway.sendrawtransaction(Tx([coin(number)], 500).hex)
    return happens(lambda: events, seconds)


@case
def gateway_notices_a_silent_event_stream():
    with Net() as (builder,):
        way = LosesStreams(builder.start().reaches(0))
        gateway = start_gateway(builder.net, [f"http://127.0.0.1:{way.port}"])
        need(tells_of_saving(gateway, 0, 5), "the control had no event")
        way.lost = set(way.streams)
        promise(tells_of_saving(gateway, 1, 50), f"no event and no `missed` came in 50 s, and /health is {gateway.health()[1]['status']}")


@case
def gateway_whose_node_has_a_path_tells_events():
    with Net() as (builder,):
        url = f"http://127.0.0.1:{builder.start().reaches(0).rpc_port}"
        need(tells_of_saving(start_gateway(builder.net, [url]), 0, 5), "the control had no event")
        gateway = start_gateway(builder.net, [f"{url}/wallet/main"])
        promise(gateway.process.poll() or tells_of_saving(gateway, 1, 5), "the gateway takes the address, and tells no event")


@case
def long_poll_keeps_the_tip_while_the_leader_is_paused():
    with group() as (builder, gateway, members):
        def step_back(is_paused):
            leader = settled_leader(gateway, members)
            if is_paused:
                leader.pause()
            later(0.002, lambda: answer(builder.mine))
            shown = gateway.getblockchaininfo()
            polled = gateway.waitfornewblock(100, shown["bestblockhash"])
            leader.resume()
            return polled["height"] < shown["blocks"] and f"it showed height {shown['blocks']}, and then {polled['height']} as the new block"
        need(not any(step_back(False) for _ in range(3)), "the control went back")
        for _ in range(12):
            seen = step_back(True)
            promise(not seen, seen)


@case
def abandoning_a_firing_ladder_ends_no_other_record():
    with group() as (builder, gateway, members):
        settled_leader(gateway, members)

        def unconfirmed(coins, is_at_once):
            kept = []
            for n in coins:
                cheat = Tx([coin(n)], 500)
                justice, dearer = Tx([cheat.out(0)], 1_000), Tx([cheat.out(0)], 3_000)
                gateway.armpackage([justice.hex])
                gateway.armladder([], [justice.hex, dearer.hex], 50)
                gateway.batch([("submitpackage", [cheat.hex])] + [("abandonpackage", dearer.txid)] * is_at_once)
                time.sleep(0.05 if is_at_once else 0.6)
                answer(gateway.abandonpackage, dearer.txid)
                kept.append(justice)
            wait(lambda: all(map(builder.holds, kept)), "the justices")
            builder.mine()

            def states():
                return [state for tx in kept if (state := gateway.getpackagestatus(tx.txid)["state"]) != "confirmed"]
            happens(lambda: not states(), 5)
            return states()
        need(not unconfirmed(range(10), False), "the control lost a record")
        states = unconfirmed(range(10, 50), True)
        promise(not states, f"{len(states)} of 40 confirmed justices are {set(states)}")


@case
def forgotten_output_is_not_shown_without_a_spender():
    with Net(1, 2) as (builder, source, relay):
        builder.start().reaches(0)
        source.start(addnode=[builder], settings="[chain]\nkeep_blocks = 24\n").reaches(0)
        funding = Tx([coin(0)], 500)
        builder.block(funding, Tx([funding.out(0)], 500))
        builder.mine(1_499)
        source.reaches(1_500, 60)
        relay.start(addnode=[source], published=[]).reaches(1_500, 60)

        def denies_spend(node):
            found = answer(node.gettxspendingprevout, [{"txid": funding.txid, "vout": 0}], {"mempool_only": False})
            return found and "spendingtxid" not in found[0]
        need(not denies_spend(builder), "the control denies the spend")
        promise(not denies_spend(relay), "a node that is still fetching old blocks says that nothing spends a spent output")


def post(port, method, *params, half_close=False):
    """One call on a socket of its own. Returns the bytes of the reply."""
    body = json.dumps({"id": 1, "method": method, "params": params}).encode()
    with socket.create_connection(("127.0.0.1", port), timeout=10) as link, suppress(ConnectionError):
        link.sendall(b"POST / HTTP/1.1\r\nHost: node\r\nConnection: close\r\nAuthorization: Basic " + base64.b64encode(b"user:password")
                     + b"\r\nContent-Length: %d\r\n\r\n" % len(body) + body)
        if half_close:
            link.shutdown(socket.SHUT_WR)
        return link.makefile("rb").read()
    return b""


@case
def call_is_answered_after_its_client_has_stopped_sending():
    with Net(relays=1) as (builder, relay):
        builder.start().reaches(0), relay.start(addnode=[builder]).reaches(0)
        first, *others = [Tx([coin(n)], 1_000) for n in range(6)]
        need(first.txid.encode() in post(relay.rpc_port, "sendrawtransaction", first.hex), "control: an open socket got no reply")
        silent = [it for it in others if it.txid.encode() not in post(relay.rpc_port, "sendrawtransaction", it.hex, half_close=True)]
        time.sleep(0.5)
        promise(not silent, f"{len(silent)} of 5 calls got no reply, and {sum(map(relay.holds, silent))} of those were carried out")


if __name__ == "__main__":
    run_cases()
