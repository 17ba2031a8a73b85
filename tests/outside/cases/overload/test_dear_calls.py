"""The dearest calls that strangers and readers can make: see journal/dearest-calls.md."""
import http.client
import json
import resource
import socket
import time
from contextlib import ExitStack, suppress
from types import SimpleNamespace

from clients import Pay, Wallet, outcome, rescue, script, served
from crowds import ALLOWED_MB, ask, drain, fill
from ferro import GENESIS, Gateway, Network, P2WPKH, Tx, coin
from gateways import healthy, send
from harness import Net, Node, happens, need, promise, spawn
from verdicts import case


def slowest_rescue_s(node, first_coin, patience=12):
    times = []

    def one(k):
        parent = Tx([coin(k)], 0, version=3, anchor=True)
        child, began = Tx([parent.anchor, coin(k + 1)], 50_000, version=3), time.monotonic()
        with suppress(TimeoutError):
            node.submitpackage([parent.hex, child.hex], timeout=patience)
        times.append(time.monotonic() - began)
    threads = [time.sleep(0.25) or spawn(one, first_coin + 2 * n) for n in range(8)]
    [thread.join() for thread in threads]
    return max(times)


def rescue_is_quick_beside(node, role, harmless, dear, clients):
    """Each client has its connection open already, and sends two requests."""
    def slowest_s(body, first_coin):
        links = [http.client.HTTPConnection("127.0.0.1", node.rpc_port) for _ in range(clients)]
        head = {"Authorization": "Basic dXNlcjpwYXNzd29yZA==", "Ferro-Role": role}
        for link in links:
            link.request("POST", "/", '{"method": "uptime"}', head), link.getresponse().read()
        text = ("POST / HTTP/1.1\r\nHost: node\r\n" + "".join(f"{name}: {value}\r\n" for name, value in head.items())
                + f"Content-Length: {len(body)}\r\n\r\n{body}").encode() * 2
        sender = spawn(lambda: [link.sock.sendall(text) for link in links])
        took = slowest_rescue_s(node, first_coin)
        sender.join(30)
        [link.close() for link in links]
        return took
    need(slowest_s(json.dumps(harmless), 1_000_000) < 1, "a rescue was slow beside the control's crowd")
    took = slowest_s(json.dumps(dear), 2_000_000)
    promise(took < 1, f"beside {clients} callers of {dear['method']}, a rescue waited {took:.1f} s")


def displaced(node):
    """A saved transaction of 1,400 inputs, whose last coin a rival has taken."""
    wide = Tx([coin(k) for k in range(1_400)], 100_000)
    for tx in wide, Tx([wide.inputs[-1], coin(5_000)], 500_000):
        drain(ask(node, json.dumps({"method": "sendrawtransaction", "params": [tx.hex]}), "stranger"))
    need(node.getpackagestatus(wide.txid)["state"] == "waiting", "it does not wait")
    return wide


@case
def remembered_parents_do_not_hold_up_a_rescue():
    with Net() as (node,):
        node.start().reaches(0)
        free = [Tx([coin(500 * n + k) for k in range(500)], 0) for n in range(63)]
        for parent in free:
            drain(ask(node, json.dumps({"method": "sendrawtransaction", "params": [parent.hex]}), "stranger"))
        child = Tx([parent.out(0) for parent in free], 0).hex
        rescue_is_quick_beside(node, "stranger", {"method": "testmempoolaccept", "params": [[child]]},
                               {"method": "rememberparent", "params": [child]}, 1_000)


def rescue_is_quick_beside_statuses(role):
    with Net() as (node,):
        txid = displaced(node.start().reaches(0)).txid
        rescue_is_quick_beside(node, role, {"method": "getpackagestatus", "params": ["00" * 32]},
                               {"method": "getpackagestatus", "params": [txid]}, 3_000)


@case
def readers_statuses_do_not_hold_up_a_rescue():
    rescue_is_quick_beside_statuses("read-only")


@case
def scripts_of_many_opcodes_do_not_hold_up_a_rescue():
    def decode(script):
        return {"method": "decoderawtransaction", "params": [Pay([coin(0)], 0, [P2WPKH], extra=[(0, script)]).hex]}
    with Net() as (node,):
        # The control's script is longer, and so a worker writes its answer.
        rescue_is_quick_beside(node.start().reaches(0), "stranger", decode(b"\x6a" + b"\xb1" * 33_000), decode(b"\x6a" + b"\xb1" * 31_000), 1_000)


@case
def wallets_statuses_do_not_hold_up_a_rescue():
    rescue_is_quick_beside_statuses("wallet")


@case
def asking_for_the_spends_of_a_waiting_record_does_not_hold_up_a_rescue():
    with Net() as (node,):
        displaced(node.start().reaches(0))
        node.accept(Tx([coin(10_000 + k) for k in range(1_400)], 100_000))

        def beside(first, first_coin):
            outputs = [{"txid": GENESIS, "vout": first + k} for k in range(1_400)] * 50
            spawn(drain, ask(node, json.dumps({"method": "gettxspendingprevout", "params": [outputs]}), "stranger"))
            return slowest_rescue_s(node, first_coin)
        need(beside(10_000, 1_000_000) < 1, "a rescue was slow beside the same call about a pooled transaction")
        took = beside(0, 2_000_000)
        promise(took < 1, f"beside one gettxspendingprevout, a rescue waited {took:.1f} s or more")


@case
def long_polls_make_way_for_a_rescue_under_a_low_limit_on_files():
    with Net(1, 1) as (builder, relay):
        builder.start().reaches(0)
        relay.start(addnode=[builder]).pause()
        resource.prlimit(relay.process.pid, resource.RLIMIT_NOFILE, (4_096, 4_096))
        relay.resume()
        relay.reaches(0)

        def beside_polls(node, first_coin):
            for _ in range(4_200):
                ask(node, '{"method": "waitfornewblock"}', "stranger")
            return slowest_rescue_s(node, first_coin, 20)
        need(beside_polls(builder, 1_000) < 6, "a rescue was slow at a node that has files enough")
        took = beside_polls(relay, 2_000)
        promise(took < 10, f"with 4,096 files and 4,200 long polls, a rescue had no answer in {took:.0f} s")


@case
def readers_of_blocks_do_not_stop_an_index():
    with served() as (builder, relay, server):
        fill(builder, 100_000)
        body = json.dumps({"method": "getblock", "params": [builder.mine()[0], 2]})
        server.reaches(1)

        def read(times):
            with suppress(OSError):
                for _ in range(times):
                    drain(ask(relay, body, "read-only"))

        def follows_beside(readers, seconds):
            [spawn(read, 5) for _ in range(readers)]
            time.sleep(1)
            builder.mine()
            height = builder.height()
            relay.reaches(height, 3)
            return happens(lambda: server.height() == height, seconds)
        need(follows_beside(1, 5), "the index was slow beside one reader")
        has_followed = follows_beside(100, 12)
        with Wallet(server) as wallet:
            promise(has_followed, f"beside 100 readers, an empty block was not indexed in 12 s, and a history is {outcome(wallet.history, script(1))}")


@case
def one_crowd_after_another_takes_bounded_memory():
    with Net() as (node,):
        node.start().reaches(0)
        cap_memory(node.process)
        node.block(sweep := Tx([coin(k) for k in range(1_400)], 200_000))
        node.accept(payout := Tx([coin(5_000)], 200_000, outputs=3_200))

        def survives(clients, seconds, *params):
            body, links = json.dumps([{"method": "getrawtransaction", "params": params}] * 1_000), []
            with suppress(OSError):
                for _ in range(clients):
                    links.append(ask(node, body, "stranger"))
                    spawn(drain, links[-1])
                time.sleep(seconds)
                [link.shutdown(socket.SHUT_RDWR) for link in links]
            return node.process.poll() is None
        need(survives(1, 1, sweep.txid, 2), "one client was too much")
        crowds = (1_000, 8, payout.txid, 1), (6, 8, sweep.txid, 2), (1_000, 8, sweep.txid, 2)
        promise(all(survives(*crowd) for crowd in crowds), f"the node ended: {[it for it in node.log().splitlines() if it.startswith('memory')]}")


def cap_memory(process):
    resource.prlimit(process.pid, resource.RLIMIT_DATA, (4 << 30,) * 2)


def unread_replies_take_bounded_memory(process, send, body):
    """`send` gives the connection on which it has sent a request."""
    cap_memory(process)

    def survived(body):
        body = body.replace("LONG", "x" * 30_000_000)
        for count in range(150):
            with suppress(OSError):
                if send(body).recv(12):
                    continue
            return count
        return None
    need(survived('{"method": "uptime", "unknown": "LONG"}') is None and peak_mb(process) < 1_000, "long requests alone took too much")
    count = survived(body)
    promise(count is None, f"under a cap of 4 GiB it died after {count} requests")
    promise(peak_mb(process) < ALLOWED_MB, f"150 unread replies hold {peak_mb(process)} MB")


def peak_mb(process):
    return Node.peak_mb(SimpleNamespace(process=process))


def unread_replies_of_a_node_take_bounded_memory(body):
    with Net() as (node,):
        unread_replies_take_bounded_memory(node.start().reaches(0).process, lambda text: ask(node, text, "stranger"), body)


@case
def unread_replies_with_long_ids_take_bounded_memory():
    unread_replies_of_a_node_take_bounded_memory('{"method": "uptime", "id": "LONG"}')


@case
def unread_errors_about_long_names_take_bounded_memory():
    unread_replies_of_a_node_take_bounded_memory('{"method": "uptime", "params": {"LONG": 1}}')


@case
def long_ids_take_bounded_memory_at_a_gateway():
    with Network(nodes=4, group=3) as (_, *nodes), Gateway(nodes, copies=2) as gateway, ExitStack() as links:
        healthy(gateway)
        unread_replies_take_bounded_memory(gateway.process, lambda text: links.enter_context(send(gateway, json.loads(text), Ferro_Role="stranger")),
                                           '{"method": "uptime", "id": "LONG"}')


@case
def long_ids_take_bounded_memory_at_an_electrum_server():
    with served() as (_, _, server), ExitStack() as links:
        cap_memory(server.process)
        lines = (json.dumps({"method": "server.ping", "id": "x" * 1_000_000}) + "\n").encode() * 30
        for _ in range(200):
            with suppress(OSError):
                links.enter_context(socket.create_connection(("127.0.0.1", server.port), 5)).sendall(lines)
        promise(server.process.poll() is None and peak_mb(server.process) < ALLOWED_MB, "6,000 unread replies took too much memory")


@case
def spends_of_too_many_waiting_records_are_refused_only_to_outsiders():
    with Net() as (node,):
        node.start().reaches(0)
        sweeps = [Tx([coin(1_400 * n + k) for k in range(1_400)], 100_000) for n in range(200)]
        for n, sweep in enumerate(sweeps):
            node.accept(sweep)
            rival = Tx([sweep.inputs[-1], coin(500_000 + n)], 500_000)
            drain(ask(node, json.dumps({"method": "sendrawtransaction", "params": [rival.hex]}), "stranger"))

        def spends(count, role):
            outputs = [{"txid": GENESIS, "vout": 1_400 * n} for n in range(count)]
            link = ask(node, json.dumps({"method": "gettxspendingprevout", "params": [outputs]}), role)
            return json.loads(link.makefile("rb").read().partition(b"\r\n\r\n")[2])
        promise(len(spends(20, "stranger")["result"]) == 20 and len(spends(200, "wallet")["result"]) == 200, "an answer is short")
        promise("ask for fewer" in str(spends(200, "stranger")["error"]), "a stranger's call judged 280,000 inputs at once")


@case
def templates_keep_their_places_among_long_answers():
    with Net() as (node,):
        fill(node.start().reaches(0), 10_000)
        template = "getblocktemplate", {"rules": ["segwit"]}
        replies = [it["result"] for it in node.batch([template, ("getrawmempool", True), template, ("getrawmempool", False), template])]
        promise([len(it.get("transactions", it) if isinstance(it, dict) else it) for it in replies] == [10_000] * 5, "an answer is short")


@case
def free_parents_of_many_coins_part_no_parent_from_its_child():
    with served() as (_, _, server), Wallet(server) as victim, Wallet(server, "127.0.0.9") as other:
        def answer(number, spenders):
            junk = [Tx([coin(1_000_000 * number + k // spenders)], 0, sequence=0xF000_0000 + k).hex for k in range(30_000)]
            parent, child = rescue(number)
            outcome(victim.broadcast, parent)
            began = time.monotonic()
            for at in range(0, len(junk), 1_000):
                other.send([other.request("blockchain.transaction.broadcast", it) for it in junk[at:at + 1_000]])
                other.reply()
            return outcome(victim.broadcast, child), time.monotonic() - began
        need(isinstance(answer(1, 30_000)[0], str), "a flood on one coin parted them")
        said, took = answer(2, 4)
        promise(isinstance(said, str), f"{took:.1f} s after its parent, a child got {said}")
