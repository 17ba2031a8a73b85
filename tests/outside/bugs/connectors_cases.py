"""Black-box cases for the Electrum server, the JSON-RPC clients and the examples. Each asserts a promise, after a control.

    FERRO=target/release/ferro python3 -B connectors_cases.py [WORD…]
"""
# ruff: noqa: B023 (each closure is called within its own turn of the loop)
import os

import base64
import hashlib
import http.client
import json
import queue
import shutil
import socket
import struct
import subprocess
import threading
import time
import tomllib
from contextlib import contextmanager, suppress

from harness import FERRO, Net, Node, case, free_port, happens, need, promise, run_cases, spawn, wait
from ferro import FAUCET_KEY, P2A, P2WPKH, Coin, RpcError, Tx, _count, _hash, _sized, coin
from pages import ROOT

# ---- Scripts of a wallet's own ----------------------------------------------------------------------------------------

WITNESS_SCRIPTS = {}


def script(number):
    """A P2WSH script that `Pay` can spend."""
    inner = b"\x04" + struct.pack("<I", number) + b"\x75\x51"
    outer = b"\x00\x20" + hashlib.sha256(inner).digest()
    WITNESS_SCRIPTS[outer] = inner
    return outer


def scripthash(it):
    return hashlib.sha256(it).digest()[::-1].hex()


class Pay:
    """Spends `inputs` in equal shares to `scripts`, and then to the `extra` pairs of a value and a script."""

    def __init__(self, inputs, fee, scripts, version=2, extra=(), sequence=0xFFFFFFFD, locktime=0, witness_pad=0):
        self.inputs, self.fee = list(inputs), fee
        share, rest = divmod(sum(it.value for it in self.inputs) - fee - sum(value for value, _ in extra), len(scripts))
        self.outputs = [(share + (0 if at else rest), it) for at, it in enumerate(scripts)] + list(extra)
        body = _count(len(self.inputs)) + b"".join(bytes.fromhex(it.txid)[::-1] + struct.pack("<IBI", it.vout, 0, sequence) for it in self.inputs)
        body += _count(len(self.outputs)) + b"".join(struct.pack("<q", value) + _sized(it) for value, it in self.outputs)
        head, tail = struct.pack("<I", version), struct.pack("<I", locktime)
        txid, witnesses = _hash(head + body + tail), []
        for at, spent in enumerate(self.inputs):
            if spent.script == P2WPKH:
                proof = hashlib.sha256(FAUCET_KEY + txid + struct.pack("<I", at)).digest()
                witnesses.append(b"\x02" + _sized(b"\x00" + proof + bytes(39 + witness_pad)) + _sized(FAUCET_KEY))
            else:
                witnesses.append(b"\x00" if spent.script == P2A else b"\x02" + _sized(bytes(witness_pad)) + _sized(WITNESS_SCRIPTS[spent.script]))
        raw = head + (b"\x00\x01" + body + b"".join(witnesses) if set(witnesses) != {b"\x00"} else body) + tail
        self.hex, self.size, self.txid = raw.hex(), len(raw), txid[::-1].hex()
        self.vsize = (3 * len(head + body + tail) + len(raw) + 3) // 4

    def out(self, vout):
        return Coin(self.txid, vout, *self.outputs[vout])


# ---- Servers, and a client ----------------------------------------------------------------------------------------------


class Electrum:
    """`ferro electrum` in front of `node`, which may be anything with an `rpc_port`."""

    def __init__(self, net, node, *flags, index=None):
        self.port, self.process = free_port(), None
        self.dir = net.dir / f"electrum-{self.port}"
        self.dir.mkdir()
        self.command = [FERRO, "electrum", "--url", f"127.0.0.1:{node.rpc_port}", "--auth", "user:password",
                        "--listen", f"127.0.0.1:{self.port}", "--dir", index or self.dir / "index", *flags]
        self.lines = []
        net.closers.append(self.kill)

    def start(self):
        self.process = subprocess.Popen(self.command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        spawn(self.lines.extend, self.process.stdout)
        return self

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def height(self):
        with suppress(OSError, RpcError), Wallet(self) as wallet:
            return wallet.call("blockchain.headers.subscribe")["height"]

    def reaches(self, height, seconds=20):
        wait(lambda: self.height() == height, f"the index to reach height {height}", seconds)
        return self


class Wallet:
    """One connection. `statuses` and `tips` keep what it is told."""

    def __init__(self, server, host="127.0.0.1"):
        self.socket = socket.create_connection(("127.0.0.1", server.port), source_address=(host, 0))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.replies, self.statuses, self.tips, self.is_closed, self.ids = queue.Queue(), {}, [], False, 0
        spawn(self._listen)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        with suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)
        self.socket.close()

    def _listen(self):
        with suppress(OSError, ValueError), self.socket.makefile("rb") as lines:
            for message in map(json.loads, lines):
                if "method" not in message:
                    self.replies.put(message)
                elif message["method"] == "blockchain.headers.subscribe":
                    self.tips.append(message["params"][0])
                else:
                    self.statuses[message["params"][0]] = message["params"][1]
        self.is_closed = True
        self.replies.put(None)

    def request(self, method, *params):
        self.ids += 1
        return {"jsonrpc": "2.0", "id": self.ids, "method": method, "params": params}

    def send(self, *lines):
        self.socket.sendall(b"".join(json.dumps(line).encode() + b"\n" for line in lines))

    def reply(self, timeout=40):
        try:
            reply = self.replies.get(timeout=timeout)
        except queue.Empty:
            raise TimeoutError(f"no reply in {timeout} s") from None
        if reply is None:
            self.replies.put(None)
            raise ConnectionError("closed")
        return reply

    def call(self, method, *params, timeout=40):
        self.send(self.request(method, *params))
        reply = self.reply(timeout)
        if reply.get("error"):
            raise RpcError(reply["error"])
        return reply["result"]

    def history(self, it):
        return [(item["tx_hash"], item["height"]) for item in self.call("blockchain.scripthash.get_history", scripthash(it))]

    def broadcast(self, tx):
        return self.call("blockchain.transaction.broadcast", tx.hex)


def outcome(call, *args, **named):
    """The result, or the error."""
    try:
        return call(*args, **named)
    except (RpcError, OSError) as error:
        return error


def code(it):
    return it.code if isinstance(it, RpcError) else None


def start_group(builder, members, settings=""):
    """Returns a gateway in front of them, which is called as a node is."""
    contacts = json.dumps([f"{it.id}@127.0.0.1:{it.port}" for it in members])
    for member in members:
        member.start(addnode=[builder], settings=settings + (f"[group]\nmembers = {contacts}\n" if len(members) > 1 else ""))
    return start_gateway(members)


def start_gateway(members):
    net = members[0].net
    gateway = Node(net, f"gateway-{len(net.closers)}")
    text = f'listen = "127.0.0.1:{gateway.rpc_port}"\nauth = "user:password"\ncopies = {len(members) // 2 + 1}\n'
    text += "".join(f'[[nodes]]\nrpc = "http://127.0.0.1:{it.rpc_port}"\nauth = "user:password"\n' for it in members)
    (gateway.dir / "gateway.toml").write_text(text)

    def again():
        with open(gateway.dir / "log", "a") as log:
            gateway.process = subprocess.Popen([FERRO, "gateway", "--config", gateway.dir / "gateway.toml"], stdout=log, stderr=log)
        return gateway
    gateway.again = again
    net.closers.append(gateway.kill)
    again()
    wait(lambda: isinstance(outcome(gateway.getrawmempool), list), "the gateway", 30)
    return gateway


SMALL_POOL = "[pool]\nmax_vbytes = 1000000\n"


@contextmanager
def served(settings="", **rules):
    """A builder, a relay, and a server in front of the relay."""
    net = Net(1, 1, **rules)
    with net as (builder, relay):
        builder.start().reaches(0)
        relay.start(addnode=[builder], settings=settings).reaches(0)
        yield builder, relay, Electrum(net, relay).start().reaches(0)


def crowd(builder, relays):
    """Fills pools of a million vbytes at 50 sat/vB. The builder's next block still costs 1."""
    for first, count, pad, least in (100, 109, 9_000, 990_000), (1_000, 125, 0, 999_890):
        builder.batch([("sendrawtransaction", Tx([coin(first + n)], 50 * (pad + 110), pad=pad).hex, 0) for n in range(count)])
        wait(lambda: all(it.getmempoolinfo()["bytes"] > least for it in relays), "full pools")


def rescue(number):
    parent = Tx([coin(10 * number)], 0, version=3, anchor=True)
    return parent, Tx([parent.anchor, coin(10 * number + 1)], 5_000, version=3)


def events_of(node):
    """A list that grows."""
    link, events = http.client.HTTPConnection("127.0.0.1", node.rpc_port), []
    link.request("GET", "/events", headers={"Authorization": "Basic " + base64.b64encode(b"user:password").decode()})
    stream = link.getresponse()

    def read():
        with suppress(OSError, ValueError, http.client.HTTPException):
            events.extend(json.loads(line[5:]) for line in stream if line.startswith(b"data:"))
    spawn(read)
    return events


# ---- The cases ----------------------------------------------------------------------------------------------------------


@case
def a_client_of_the_same_server_cannot_end_a_claim_with_an_added_coin():
    def comes_back(names_the_commitment):
        with served() as (builder, relay, server), Wallet(server) as victim, Wallet(server) as partner:
            commitment = Pay([coin(0)], 500, [script(1), script(2)])
            htlc, partners_own = commitment.out(0), commitment.out(1)
            builder.block(commitment)
            server.reaches(1)
            claim, rival = Pay([htlc], 2_000, [script(3)]), Pay([htlc, partners_own], 3_000, [script(4)])
            victim.broadcast(claim)
            partner.call("blockchain.transaction.broadcast_package", [commitment.hex] * names_the_commitment + [rival.hex])
            wait(lambda: builder.holds(rival), "the rival")
            status = outcome(relay.getpackagestatus, claim.txid)
            # Pools keep what was displaced only in memory.
            relay.stop(), builder.stop()
            builder.again().reaches(1).block(Pay([partners_own], 4_000, [script(4)]))
            relay.again().reaches(2)
            need(builder.testmempoolaccept([claim.hex])[0]["allowed"], "the claim is no longer valid")
            return happens(lambda: builder.holds(claim), 10), status
    need(comes_back(False)[0], "the control's claim did not come back")
    is_back, status = comes_back(True)
    promise(is_back, f"an acknowledged claim is valid, and nobody offers it. Its status was {status}")


def confirmed_family(builder, server):
    """Somebody's payout of 90 kB, its small parent, and its payees' spends. Returns packages that are parts of that."""
    root = Tx([coin(0)], 200)
    payout = Tx([root.out(0), coin(7)], 100_000, outputs=2_900)
    spends = [Tx([payout.out(n), coin(100_000 + n)], 300) for n in range(2_900)]
    builder.block(root, payout, *spends)
    server.reaches(builder.height())
    return [(root, payout, one, spends[at - gap]) for gap in range(1, 6) for at, one in enumerate(spends)]


def send_again(server, packages):
    def send(share):
        with Wallet(server) as stranger:
            while share and stranger.call("blockchain.transaction.broadcast_package", [it.hex for it in share.pop()])["success"]:
                pass
    [thread.join() for thread in [spawn(send, packages[n::8]) for n in range(8)]]


@case
def confirmed_transactions_sent_again_do_not_shut_out_a_justice():
    """The quota is a fiftieth of the default, to save time. FULL_QUOTA=1 takes the default, and 1 GiB of disk."""
    quota = 1 << 30 if os.environ.get("FULL_QUOTA") else 20_000_000
    with served(f"[saved]\nstranger_quota_bytes = {quota}\n") as (builder, relay, server), Wallet(server) as victim:
        others = [Tx([coin(1_000 + n)], 200) for n in range(4_000)]
        builder.block(*others)
        packages = confirmed_family(builder, server)
        need(isinstance(outcome(victim.broadcast, Tx([coin(1)], 50_000)), str), "the control was refused")
        send_again(server, packages[:quota // 80_000])
        send_again(server, [[it] for it in others])
        need(not builder.getrawmempool()[1:], "the stranger paid something")
        said = outcome(victim.broadcast, Tx([coin(2)], 50_000, outputs=2))
        promise(isinstance(said, str), f"after a stranger sent old transactions again, for no fee, a justice gets {str(said)[:170]}")


@case
def confirmed_transactions_sent_again_do_not_stall_the_node():
    """Default settings. It takes 1 GB of disk, and a minute and a half."""
    with served() as (builder, relay, server):
        def trouble_beside_repeats_of(tx, numbers):
            def repeat():
                with Wallet(server, "127.0.0.2") as stranger:
                    while time.monotonic() < end and not is_over.is_set():
                        outcome(stranger.call, "blockchain.transaction.broadcast_package", [tx.hex], timeout=60)
            end, is_over = time.monotonic() + 60, threading.Event()
            [spawn(repeat) for _ in range(32)]
            time.sleep(3)
            try:
                for number in numbers:
                    began, (parent, child) = time.monotonic(), rescue(number)
                    happens(lambda: outcome(relay.accept, parent, child) is None, 15) and happens(lambda: builder.holds(child), 15)
                    took = time.monotonic() - began
                    builder.mine()
                    has_block, (status, health) = happens(lambda: server.height() == builder.height(), 10), relay.health()
                    if took > 10 or not has_block or status != 200:
                        return f"a wallet's rescue took {took:.1f} s; next block shown in 10 s: {has_block}; /health is {status}: {health.get('reason')}"
            finally:
                is_over.set()
        unrelated = Tx([coin(5)], 200)
        builder.block(unrelated)
        packages = confirmed_family(builder, server)
        send_again(server, packages[:11_000])
        control = trouble_beside_repeats_of(unrelated, range(1, 5))
        need(not control, f"in the control, {control}")
        trouble = trouble_beside_repeats_of(packages[0][0], range(5, 9))
        promise(not trouble, f"beside a stranger who pays nothing, {trouble}")


@case
def a_strangers_heavy_twin_does_not_take_the_place_of_a_remembered_parent():
    with served() as (builder, relay, server), Wallet(server) as victim, Wallet(server) as stranger:
        def child_after(number, witness_pad):
            parent, child = rescue(number)
            need(code(outcome(victim.broadcast, parent)) == -26, "the parent was not refused for its fee")
            outcome(stranger.broadcast, Tx(parent.inputs, 0, version=3, anchor=True, witness_pad=witness_pad))
            return outcome(victim.broadcast, child)
        need(isinstance(child_after(1, 0), str), "the control was refused")
        said = child_after(2, 30_000)
        promise(isinstance(said, str), f"a package of 18 sat/vB gets {str(said)[:130]}")


@case
def a_rival_that_displaces_the_parent_after_its_child_is_told():
    with served() as (builder, relay, _):
        def is_told(number, has_decoy):
            parent = Tx([coin(number)], 500, anchor=True)
            child, rival = Tx([parent.anchor, coin(number + 1)], 1_000), Tx([coin(number), coin(number + 2)], 9_000)
            relay.accept(parent, child)
            wait(lambda: builder.holds(child), "the package")
            for tx in [Tx([parent.anchor, coin(number + 3)], 2_000)] * has_decoy + [rival, Tx([coin(number + 2)], 19_000)]:
                need(tx is not rival or relay.holds(parent), "the parent had left before")
                builder.accept(tx)
                wait(lambda: relay.holds(tx), "the attacker's next step")
                time.sleep(0.5)
            return happens(lambda: any(rival.hex in event.get("by", []) for event in events), 3)
        events = events_of(relay)
        need(is_told(0, False), "the control's rival was not told")
        events.clear()
        promise(is_told(10, True), f"the parent lost its place to a rival that no event has: {[it['event'] for it in events]}")


@case
def a_builders_refusal_of_a_payment_is_an_event():
    with Net(1, 1) as (builder, relay):
        builder.start(settings="[pool]\nmin_relay_sat_per_vbyte = 3\n").reaches(0)
        events = events_of(relay.start(addnode=[builder]).reaches(0))

        def is_told(tx):
            wait(lambda: relay.getpackagestatus(tx.txid)["builders"]["refusing"], "the builder's refusal")
            return happens(lambda: any(it["event"] == "builder-refused" and it["txids"] == [tx.txid] for it in events), 4)
        package, payment = Tx([coin(0)], 200), Tx([coin(1)], 200)
        relay.accept(package)
        need(is_told(package), "the control had no event")
        relay.sendrawtransaction(payment.hex)
        promise(is_told(payment), "the status has the builder's refusal, and /events does not")


@case
def an_acknowledged_broadcast_that_waits_is_in_its_senders_history():
    with served(SMALL_POOL) as (builder, relay, server), Wallet(server) as wallet:
        funds = Pay([coin(0)], 500, [script(1), script(2)])
        builder.block(funds)
        server.reaches(1)
        control, payment = (Pay([funds.out(n)], 900, [script(3)] * 4) for n in (0, 1))
        wallet.broadcast(control)
        need(control.txid in dict(wallet.history(script(1))), "the control is in no history")
        builder.block(control)
        server.reaches(2)
        crowd(builder, [relay])
        wallet.broadcast(payment)
        wait(lambda: builder.holds(payment), "the payment to reach the builder")
        need(not relay.holds(payment), "the relay has room")
        history = outcome(wallet.history, script(2))
        coins = outcome(wallet.call, "blockchain.scripthash.listunspent", scripthash(script(2)))
        promise(code(history) or payment.txid in dict(history), f"the builder holds it, and its sender is shown the coin as unspent: {coins}")


@case
def a_node_that_lacks_old_transactions_does_not_pass_for_fit():
    """LDK fetches each transaction of a channel's history, and sees no cheat while one of them fails."""
    net = Net(1, 2)
    with net as (builder, relay, peer):
        builder.start().reaches(0)
        peer.start(addnode=[builder], settings="[chain]\nkeep_blocks = 24\n").reaches(0)
        server = Electrum(net, relay.start(addnode=[peer]).reaches(0)).start()
        funding = Pay([coin(0)], 500, [script(1)])
        builder.block(funding)
        for _ in range(13):
            builder.mine(10)
            server.reaches(builder.height())

        def sync():
            with Wallet(server) as wallet:
                return [wallet.call("blockchain.transaction.get", txid) for txid, _ in wallet.history(script(1))]
        need(sync() == [funding.hex], "the control did not sync")
        time.sleep(4)
        relay.kill()
        shutil.rmtree(relay.data / "chain")
        relay.again().reaches(builder.height(), 60)
        builder.block(Pay([funding.out(0)], 500, [script(2)]))
        if not happens(lambda: isinstance(outcome(sync), list), 30, 0.5):
            status, health = relay.health()
            promise(status != 200 or health["warnings"] or server.height() is None,
                    f"/health is 200 with no warning, and the server's monitor call succeeds, but a channel's sync gets {outcome(sync)}")


def keeps(blocks):
    return f"[chain]\nkeep_blocks = {blocks}\n"


def transactions(server, number):
    """A script's transactions, fetched as LDK does."""
    with Wallet(server) as wallet:
        return [wallet.call("blockchain.transaction.get", txid) for txid, _ in wallet.history(script(number))]


def confirmed_sat(server, number):
    with Wallet(server) as wallet:
        return wallet.call("blockchain.scripthash.get_balance", scripthash(script(number)))["confirmed"]


@case
def old_transactions_that_a_wallet_asks_for_are_fetched_first():
    """The only peer lacks the first blocks, so none comes in its turn. The snapshot has forgotten the spent transaction."""
    net = Net(1, 2)
    with net as (builder, relay, peer):
        builder.start().reaches(0)
        peer.start(addnode=[builder], settings=keeps(400)).reaches(0)
        server = Electrum(net, relay.start(addnode=[builder]).reaches(0)).start()
        unspent, spent = Pay([coin(0)], 500, [script(1)]), Pay([coin(1)], 500, [script(2)])
        builder.mine(700), builder.block(unspent), builder.block(spent), builder.block(spender := Pay([spent.out(0)], 500, [script(3)]))
        builder.mine(330)
        server.reaches(builder.height()), peer.reaches(builder.height())

        def is_served():
            asked = [outcome(transactions, server, 1), outcome(confirmed_sat, server, 2), outcome(transactions, server, 2)]
            return asked == [[unspent.hex], 0, [spent.hex, spender.hex]]
        need(is_served(), "the control did not sync")
        wait(lambda: peer.getblockchaininfo()["pruneheight"] > 600, "the peer to prune")
        relay.kill()
        shutil.rmtree(relay.data / "chain")
        relay.start(addnode=[peer], published=[]).reaches(builder.height(), 60)
        promise(happens(is_served, 20), f"a wallet's sync gets {outcome(transactions, server, 1)} and {outcome(transactions, server, 2)}")
        promise(happens(lambda: relay.health()[0] == 503 and server.height() is None, 10), "no peer has the first block, and all seems well")
        relay.addnode(f"{builder.id}@127.0.0.1:{builder.port}", "add")
        promise(happens(lambda: relay.health()[0] == 200 and server.height(), 30), "they stay unfit beside a peer that has every block")


@case
def a_server_is_unfit_behind_a_pruned_node_unless_its_group_has_the_blocks():
    net = Net(1, 3)
    with net as (builder, whole, *pruned):
        gateway = start_group(builder.start().reaches(0), [whole, *pruned], keeps(24))
        whole.kill()
        config = whole.dir / "node.toml"
        config.write_text(config.read_text().replace(keeps(24), ""))
        whole.again().reaches(0)
        lone, shared = (Electrum(net, node).start().reaches(0) for node in (pruned[0], gateway))
        builder.block(funding := Pay([coin(0)], 500, [script(1)]))
        builder.mine(19)
        lone.reaches(20), shared.reaches(20)
        builder.mine(10)
        wait(lambda: all(node.getblockchaininfo()["pruneheight"] > 1 for node in pruned), "the pruning")
        promise(happens(lambda: lone.height() is None, 10), "its monitor call succeeds, and a wallet cannot sync")
        promise(happens(lambda: shared.height() == 30 and outcome(transactions, shared, 1) == [funding.hex], 10), "the group's server is unfit")
        promise(pruned[0].health()[0] == 200, "a node is unhealthy for pruning")


@case
def closes_sent_singly_reach_the_builder_in_time_without_a_majority():
    net = Net(1, 3)
    with net as (builder, *members):
        gateway = start_group(builder.start().reaches(0), members)
        server = Electrum(net, gateway).start().reaches(0)
        members[0].kill(), members[1].kill()
        time.sleep(2)

        def seconds_for(send, rescues):
            began = time.monotonic()
            send([tx for pair in rescues for tx in pair])
            wait(lambda: all(builder.holds(child) for _, child in rescues), "the closes", 40)
            return time.monotonic() - began
        control = seconds_for(lambda txs: [outcome(gateway.sendrawtransaction, tx.hex) for tx in txs], [rescue(n) for n in range(4)])
        need(control < 10, f"over JSON-RPC they took {control:.1f} s")
        with Wallet(server) as wallet:
            took = seconds_for(lambda txs: wallet.send(*[wallet.request("blockchain.transaction.broadcast", tx.hex) for tx in txs]),
                               [rescue(n) for n in range(4, 8)])
        promise(took < 10, f"four closes took {took:.1f} s, against {control:.1f} s at the gateway itself")


@case
def a_group_tests_a_cheaper_rival_of_a_waiting_record_as_it_judges_it():
    with Net(1, 3) as (builder, *members):
        gateway = start_group(builder.start().reaches(0), members, SMALL_POOL)

        def verdicts(number):
            gateway.accept(Tx([coin(number)], 2_000, outputs=2))
            cheaper = [Tx([coin(number)], 1_000, outputs=2).hex]
            return gateway.testmempoolaccept(cheaper, 0)[0].get("refusal"), gateway.submitpackage(cheaper, 0).get("refusal")
        tested, judged = verdicts(0)
        need(tested == judged and "shortfall_sat" in judged, "the control differs")
        builder.mine()
        gateway.reaches(1)
        crowd(builder, members)
        tested, judged = verdicts(1)
        promise(tested == judged and (not judged or "shortfall_sat" in judged), f"the test's refusal is {tested}, and the submission's {judged}")


@case
def bumps_of_a_waiting_record_pay_for_their_relay():
    with served(SMALL_POOL) as (builder, relay, server), Wallet(server) as stranger:
        def taken(number):
            bumps = [Pay([coin(number)], 100_000 + n, [P2WPKH], extra=[(0, b"\x6a" + os.urandom(90_000))]) for n in range(100)]
            return sum(isinstance(outcome(stranger.broadcast, it), str) for it in bumps if not time.sleep(0.03)) - 1
        need(taken(0) == 0, "the control took a bump of one sat")
        builder.mine()
        server.reaches(1)
        crowd(builder, [relay])
        before = relay.getnettotals()["totalbytessent"]
        count = taken(1)
        promise(count == 0, f"{count} bumps of one sat each were acknowledged, and the node sent {relay.getnettotals()['totalbytessent'] - before} bytes")


@case
def a_broadcast_does_not_overtake_an_earlier_broadcast():
    with served() as (builder, relay, server), Wallet(server) as wallet:
        def is_taken(number, reads):
            parent, child = rescue(number)
            first = [wallet.request("blockchain.estimatefee", 1)] * reads + [wallet.request("blockchain.transaction.broadcast", parent.hex)]
            wallet.send(first, wallet.request("blockchain.transaction.broadcast", child.hex))
            replies.extend([wallet.reply(), wallet.reply()])
            return relay.holds(child)
        replies = []
        need(is_taken(1, 0), "the control was refused")
        promise(is_taken(2, 1), f"the child was judged before its parent: {str(replies[2])[:110]}")


@case
def a_subscriber_is_told_the_newest_tip_last():
    with served() as (builder, relay, server):
        def last_heard(has_block_meanwhile):
            """A wallet starts with one batch."""
            with socket.create_connection(("127.0.0.1", server.port), 30) as link, link.makefile("rb") as lines:
                calls = [("blockchain.headers.subscribe", [])] + [("blockchain.estimatefee", [1])] * 9_000
                link.sendall(json.dumps([{"jsonrpc": "2.0", "id": n, "method": m, "params": p} for n, (m, p) in enumerate(calls)]).encode() + b"\n")
                heard = [] if has_block_meanwhile else [json.loads(next(lines))]
                time.sleep(0.05)
                builder.mine()
                with suppress(TimeoutError):
                    for line in lines:
                        heard.append(json.loads(line))
                        link.settimeout(2)
                return [(it[0]["result"] if isinstance(it, list) else it["params"][0])["height"] for it in heard]
        need(last_heard(False) == [0, 1], "the control heard otherwise")
        heard = last_heard(True)
        promise(heard[-1] == 2, f"it was told the heights {heard}, in that order, and then nothing")


@case
def a_payment_from_a_genesis_coin_leaves_a_wallet_able_to_sync():
    """BDK fetches the parent of each input in its histories, and gives up the whole sync if one fails."""
    sample = tomllib.loads((ROOT / "docs/network.toml").read_text())
    with served(genesis_coins=sample["genesis_coins"]) as (builder, relay, server), Wallet(server) as wallet:
        def sync():
            shown = [wallet.call("blockchain.transaction.get", txid, True) for txid, _ in wallet.history(script(1))]
            return [(wallet.call("blockchain.transaction.get", spent["txid"]), spent["vout"]) for tx in shown for spent in tx["vin"]]

        def is_found(index):
            builder.sendrawtransaction(Pay([coin(index)], 500, [P2WPKH], extra=[(600, script(1))]).hex)
            builder.mine()
            server.reaches(builder.getblockcount())
            parents = outcome(sync)
            return isinstance(parents, list) and any(vout == index < output_count(raw) for raw, vout in parents)
        hop = Tx([coin(0)], 500)
        builder.block(hop, Pay([hop.out(0)], 500, [script(1)]))
        server.reaches(1)
        need(sync() == [(hop.hex, 0)], "the control did not sync")
        need(is_found(1), "the parent of an early genesis coin lacks it")
        promise(is_found(sample["genesis_coins"] - 1), "after a stranger's 600 sat from the last genesis coin, no sync finds that coin in its parent")
        for index in sample["genesis_coins"], 2 ** 32 - 1:
            payment = Pay([coin(index)], 500, [P2WPKH], extra=[(600, script(1))])
            said = [outcome(wallet.broadcast, payment), outcome(builder.sendrawtransaction, payment.hex), outcome(builder.block, payment)]
            promise(all("missingorspent" in str(it) for it in said), f"coin {index}, which no sync finds, can be spent: {said}")


def output_count(raw):
    """That of a transaction with no witness and one input, whose script is empty."""
    count = bytes.fromhex(raw[92:102])
    return count[0] if count[0] < 0xFD else int.from_bytes(count[1:3] if count[0] == 0xFD else count[1:], "little")


DRIVER = """
use ferro_ldk_example::{Ferro, LightningNode};
fn main() {
    let args: Vec<String> = std::env::args().collect();
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build().unwrap();
    let ferro = Ferro::new(args[2].parse().unwrap(), "user:password");
    let mut node = runtime.block_on(LightningNode::start(ferro, [args[3].parse().unwrap(); 32], args[1].clone().into())).unwrap();
    for line in std::io::stdin().lines().map(Result::unwrap) {
        let (words, channels): (Vec<&str>, _) = (line.split_whitespace().collect(), node.channels.list_channels());
        println!("{}", match words[0] {
            "id" => format!("{} {}", node.channels.get_our_node_id(), node.address),
            "script" => node.wallet.script().to_hex_string(),
            "balance" => node.wallet.balance().to_sat().to_string(),
            "connect" => runtime.block_on(node.connect(words[1].parse().unwrap(), words[2].parse().unwrap())).is_ok().to_string(),
            "open" => node.channels.create_channel(words[1].parse().unwrap(), 1_000_000, 0, 0, None, None).is_ok().to_string(),
            "close" => node.channels.close_channel(&channels[0].channel_id, &channels[0].counterparty.node_id).is_ok().to_string(),
            _ => runtime.block_on(node.step()).is_ok().to_string(),
        });
    }
}
"""


def example_driver(directory):
    """Builds a program around the unchanged examples/ldk. That takes a minute, unless CARGO_TARGET_DIR has it already."""
    source = str(ROOT)
    (directory / "src").mkdir(parents=True)
    (directory / "src/main.rs").write_text(DRIVER)
    (directory / "Cargo.toml").write_text(
        f'[package]\nname = "driver"\nedition = "2024"\n[workspace]\n[profile.dev]\ndebug = false\n[dependencies]\n'
        f'ferro-ldk-example.path = "{source}/examples/ldk"\ntokio = {{ version = "1", features = ["rt-multi-thread", "time"] }}\n')
    shutil.copy(f"{source}/Cargo.lock", directory)
    built = subprocess.run(["cargo", "build"], cwd=directory, capture_output=True, text=True)
    need(built.returncode == 0, f"the driver does not build: {built.stderr[-300:]}")
    return os.path.join(os.environ.get("CARGO_TARGET_DIR", directory / "target"), "debug/driver")


@case
def ldk_example_sends_a_refused_cooperative_close_again():
    net = Net(1, 1)
    with net as (builder, relay):
        def lightning(seed):
            process = subprocess.Popen([program, net.dir / f"ldk-{seed}", f"127.0.0.1:{relay.rpc_port}", str(seed)],
                                       stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
            net.closers.append(process.kill)
            return lambda line: (print(line, file=process.stdin), process.stdout.readline().strip())[1]

        def go_on(blocks=0):
            builder.mine(blocks)
            relay.process.poll() is None and relay.reaches(builder.height())
            for _ in range(12):
                alice("step"), bob("step"), time.sleep(0.08)

        def gain_from_a_close(floor):
            """The floor is that for a moment, just after the two have agreed on a fee."""
            alice("open " + bob("id")), go_on(), go_on(7)
            before = int(alice("balance"))
            relay.kill()
            need(alice("close") == "true", "there is no channel to close")
            go_on()
            for sat_per_vbyte in floor, 1:
                relay.kill()
                relay.start(addnode=[builder], settings=f"[pool]\nmin_relay_sat_per_vbyte = {sat_per_vbyte}\n")
                go_on()
            [go_on(20) for _ in range(5)]
            return int(alice("balance")) - before
        program = example_driver(net.dir / "driver")
        relay.start(addnode=[builder.start().reaches(0)]).reaches(0)
        alice, bob = lightning(1), lightning(2)
        builder.block(Pay([coin(0)], 500, [P2WPKH], extra=[(5_000_000, bytes.fromhex(alice("script")))]))
        alice("connect " + bob("id")), go_on()
        need(gain_from_a_close(1) > 990_000, "the control's close did not confirm")
        gain = gain_from_a_close(20)
        promise(gain > 990_000, f"100 empty blocks after one refusal, the wallet has {gain} sat of its closed channel")


if __name__ == "__main__":
    run_cases()
