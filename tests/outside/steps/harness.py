"""What the cases with a layout of their own share: nodes, links that can be cut, and a peer."""
import base64
import hashlib
import http.client
import json
import os
import queue
import random
import resource
import shutil
import signal
import socket
import struct
import subprocess
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305

from ferro import FAUCET_ADDRESS, GENESIS, RpcError, Tx, coin, environment
from peer import _hkdf, expand, nonce
from verdicts import Failed, Unproven

FERRO = os.environ.get("FERRO", "target/release/ferro")
BLOCK_VBYTES = 30_000_000
KEEPS_TWO_BLOCKS = "[chain]\nkeep_bytes = 1\n"
NO_COURIER = "[courier]\nenabled = false\n"


def promise(holds, seen):
    if not holds:
        raise Failed(seen)


def need(holds, why):
    if not holds:
        raise Unproven(why)


def happens(condition, seconds, step=0.02):
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            return False
        time.sleep(step)
    return True


def wait(condition, what, seconds=20):
    need(happens(condition, seconds), f"waited {seconds} s for {what}")


def spawn(job, *args):
    thread = threading.Thread(target=job, args=args, daemon=True)
    thread.start()
    return thread


_ports = set()


def free_port():
    """Below the ephemeral range, so that a node finds its port free again after a restart."""
    for _ in range(1000):
        port = random.randrange(22_000, 32_000)
        with suppress(OSError), socket.socket() as probe:
            probe.bind(("127.0.0.1", port))
            if port not in _ports:
                _ports.add(port)
                return port
    raise Unproven("no free port")


def public(key):
    return key.public_key().public_bytes_raw()


def sha(data):
    return hashlib.sha256(data).digest()


# ---- Nodes ----------------------------------------------------------------------------------------------------------


class Node:
    """One process. Any unknown attribute is an RPC method."""

    def __init__(self, net, name):
        self.net, self.name, self.process = net, name, None
        self.dir, self.port, self.rpc_port = net.dir / name, free_port(), free_port()
        self.data = self.dir / "data"
        self.dir.mkdir()
        secret = os.urandom(32)
        self.id = public(Ed25519PrivateKey.from_private_bytes(secret)).hex()
        (self.dir / "node.key").write_text(secret.hex())

    def start(self, addnode=(), bootstrap=(), outbound=0, published=None, settings=""):
        """`published` is where this node's network file says that builders are: by default, where they all really are."""
        def contacts(nodes):
            return json.dumps([f"{it.id}@127.0.0.1:{it.port}" for it in nodes])

        ports = {it.id: it.port for it in (self.net.builders if published is None else published)}
        network = f"block_vbytes = {self.net.block_vbytes}\nblock_interval_s = {self.net.interval}\n"
        network += f"genesis_coins = {self.net.genesis_coins}\n" if self.net.genesis_coins else ""
        for it in self.net.builders:
            network += f'[[builders]]\nid = "{it.id}"\n' + (f'address = "127.0.0.1:{ports[it.id]}"\n' if it.id in ports else "")
        (self.dir / "network.toml").write_text(network)
        (self.dir / "node.toml").write_text(
            f'listen = "127.0.0.1:{self.port}"\n[rpc]\nauth = "user:password"\nlisten = "127.0.0.1:{self.rpc_port}"\n'
            f"[peers]\noutbound = {outbound}\naddnode = {contacts(addnode)}\nbootstrap = {contacts(bootstrap)}\n{settings}")
        return self.again()

    def again(self):
        with open(self.dir / "log", "a") as log:
            self.process = subprocess.Popen([FERRO, "node", "--config", self.dir / "node.toml"], stdout=log, stderr=log,
                                            env=environment(not self.process))
        return self

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def stop(self):
        time.sleep(0.5)  # the disk follows the tip
        self.process.terminate()
        self.process.wait(30)

    def wipe(self):
        self.kill()
        shutil.rmtree(self.data, ignore_errors=True)

    def replace_disk(self):
        """Only its key is left, so it is a new node."""
        self.wipe()
        for witness in self.dir.glob("node.key.*"):
            witness.unlink()

    def back_up(self):
        """Stops the node, and keeps a copy of its disk."""
        self.stop()
        shutil.copytree(self.data, self.dir / "backup")

    def roll_back(self):
        """Puts that copy back. The files beside its key stay, and show that it is old."""
        self.wipe()
        shutil.copytree(self.dir / "backup", self.data)

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def fill_disk(self):
        """From now on every write to a file fails."""
        resource.prlimit(self.process.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))

    def log(self):
        return (self.dir / "log").read_text()

    def http(self, verb, path, body=None, timeout=30):
        connection = http.client.HTTPConnection("127.0.0.1", self.rpc_port, timeout=timeout)
        try:
            connection.request(verb, path, body, {"Authorization": "Basic " + base64.b64encode(b"user:password").decode()})
            reply = connection.getresponse()
            return reply.status, json.loads(reply.read())
        except (http.client.HTTPException, ValueError) as error:
            raise ConnectionError(repr(error)) from error
        finally:
            connection.close()

    def __getattr__(self, method):
        def call(*params, timeout=30):
            _, reply = self.http("POST", "/", json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}), timeout)
            if reply.get("error"):
                raise RpcError(reply["error"])
            return reply["result"]
        return call

    def batch(self, calls, timeout=120):
        """Each call is a method and its arguments. Returns the replies."""
        body = [{"jsonrpc": "2.0", "id": n, "method": method, "params": params} for n, (method, *params) in enumerate(calls)]
        return self.http("POST", "/", json.dumps(body), timeout)[1]

    def block(self, *txs):
        return self.generateblock(FAUCET_ADDRESS, [tx.hex for tx in txs], timeout=120)["hash"]

    def accept(self, *txs):
        said = self.submitpackage([tx.hex for tx in txs], 0)["package_msg"]
        need(said == "success", f"a package was refused: {said}")

    def command(self, *words):
        """Runs a command of the program against this node."""
        return subprocess.run([FERRO, *words, "--config", self.dir / "node.toml"], capture_output=True, text=True, timeout=120)

    def peak_mb(self):
        return int(Path(f"/proc/{self.process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) // 1000

    def height(self):
        """None while it is down or answers -28."""
        with suppress(OSError, RpcError):
            return self.getblockcount()

    def health(self):
        return self.http("GET", "/health")

    def mine(self, blocks=1, timeout=120):
        return self.generatetoaddress(blocks, FAUCET_ADDRESS, timeout=timeout)

    def is_declared_ready(self, height=0):
        """A relay that hears no builder gives reads only on its operator's order."""
        def order():
            with suppress(OSError, RpcError):
                self.assumeready(height)
            return self.height() is not None
        wait(order, f"{self.name} to start")
        return self

    def reaches(self, height, seconds=20):
        wait(lambda: self.height() == height, f"{self.name} to reach height {height}", seconds)
        return self

    def links(self):
        with suppress(OSError, RpcError):
            return len(self.getpeerinfo())
        return 0

    def holds(self, tx):
        with suppress(OSError, RpcError):
            return bool(self.getmempoolentry(tx.txid))
        return False

    def first_answer(self, seconds):
        """The first height that it gives, and after how long. The height is None if it gives none in that time."""
        began = time.monotonic()
        while (height := self.height()) is None and time.monotonic() - began < seconds:
            time.sleep(0.005)
        return height, time.monotonic() - began

    def shows_spent_coin(self):
        """Genesis coin 0 is spent in every chain that `spend_and_mine` makes."""
        with suppress(OSError, RpcError):
            return self.gettxout(GENESIS, 0, False) is not None
        return False


class Net:
    def __init__(self, builders=1, relays=0, interval=0, block_vbytes=BLOCK_VBYTES, genesis_coins=None):
        self.block_vbytes, self.genesis_coins = block_vbytes, genesis_coins
        self.dir, self.interval, self.closers = Path(tempfile.mkdtemp(prefix="ferro-")), interval, []
        self.builders = [Node(self, f"builder-{n}") for n in range(builders)]
        self.nodes = self.builders + [Node(self, f"relay-{n}") for n in range(relays)]

    def __enter__(self):
        return self.nodes

    def __exit__(self, *_):
        [close() for close in self.closers]
        [node.kill() for node in self.nodes]
        shutil.rmtree(self.dir, ignore_errors=True)


def spend_and_mine(builder, blocks):
    builder.generateblock(FAUCET_ADDRESS, [Tx([coin(0)], 1_000).hex])
    builder.mine(blocks - 1)


class Route:
    """A way to `node` through a wire that has a delay, and can be cut. Give it to `start` in place of the node."""

    def __init__(self, node, delay=0.0):
        self.id, self.port, self.target, self.delay = node.id, free_port(), node.port, delay
        self.is_cut = self.is_closed = False
        self.dials = 0
        self.cut_after_bytes = None  # of what `node` sends on one connection: those arrive, and no answer to them does
        self.server = socket.create_server(("127.0.0.1", self.port))
        node.net.closers.append(self.close)
        spawn(self._accept)

    def close(self):
        self.is_closed = True
        with suppress(OSError):
            self.server.shutdown(socket.SHUT_RDWR)
        self.server.close()

    def _accept(self):
        with suppress(OSError):
            while True:
                near = self.server.accept()[0]
                self.dials += 1
                try:
                    far = socket.create_connection(("127.0.0.1", self.target))
                except OSError:
                    near.close()
                    continue
                for source, sink in (near, far), (far, near):
                    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    line = queue.Queue()
                    spawn(self._read, source, line, source is far), spawn(self._write, sink, line)

    def _read(self, source, line, is_from_node):
        total = 0
        with suppress(OSError):
            while data := source.recv(65536):
                total += len(data)
                if is_from_node and self.cut_after_bytes is not None and total > self.cut_after_bytes:
                    self.cut_after_bytes = None
                    later(2 * self.delay, lambda: setattr(self, "is_cut", True))
                line.put((time.monotonic() + self.delay, data))
        line.put((time.monotonic() + self.delay, b""))

    def _write(self, sink, line):
        with suppress(OSError):
            while True:
                due, data = line.get()
                while not self.is_closed and (self.is_cut or time.monotonic() < due):
                    time.sleep(0.002)
                if self.is_closed or not data:
                    break
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
        sink.close()


# ---- A peer with no builder's key, from docs/wire.md ----------------------------------------------------------------


TIP, HEADERS_Q, OUTLINE_Q, SHORT_IDS_Q, TXS_Q, HEADERS, OUTLINE, SHORT_IDS, TXS, UNAVAILABLE = range(10)
GENESIS_HEADER = (struct.pack("<I", 1) + bytes(32) + bytes.fromhex("3ba3edfd7a7b12b27ac72c3e67768f617fc81bc3888a51323a9fb8aa4b1e5e4a")
                  + struct.pack("<III", 1296688602, 0x207FFFFF, 2) + bytes(66))


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def read_varint(data, at):
    n = shift = 0
    while True:
        n, shift, at = n | (data[at] & 127) << shift, shift + 7, at + 1
        if data[at - 1] < 128:
            return n, at


def hash_of(header):
    return sha(sha(header[:80]))


def _mix(chain, ours, theirs):
    return _hkdf(chain, ours.exchange(X25519PublicKey.from_public_bytes(theirs)) if ours else b"")


def handshake(identity, is_dialler, get, put):
    """Noise XX, over functions that read and write one record. Returns the ciphers for sending and for receiving."""
    e, s = X25519PrivateKey.generate(), X25519PrivateKey.generate()
    proof = public(identity) + identity.sign(b"ferro static key:" + public(s))
    chain = b"Noise_XX_25519_ChaChaPoly_SHA256"
    h = sha(chain + b"ferro link 2")
    if is_dialler:
        put(public(e))
        reply = get()
        their_e, sealed, payload = reply[:32], reply[32:80], reply[80:]
        h = sha(sha(sha(h + public(e))) + their_e)
        chain, key = _mix(chain, e, their_e)
        chain, key = _mix(chain, e, ChaCha20Poly1305(key).decrypt(nonce(0), sealed, h))
        h = sha(sha(h + sealed) + payload)
        first = ChaCha20Poly1305(key).encrypt(nonce(1), public(s), h)
        chain, key = _mix(chain, s, their_e)
        put(first + ChaCha20Poly1305(key).encrypt(nonce(0), proof, sha(h + first)))
    else:
        opening = get()
        their_e = opening[:32]
        h = sha(sha(sha(h + their_e) + opening[32:]) + public(e))
        chain, key = _mix(chain, e, their_e)
        sealed = ChaCha20Poly1305(key).encrypt(nonce(0), public(s), h)
        chain, key = _mix(chain, s, their_e)
        payload = ChaCha20Poly1305(key).encrypt(nonce(0), proof, h := sha(h + sealed))
        put(public(e) + sealed + payload)
        chain, _ = _mix(chain, e, ChaCha20Poly1305(key).decrypt(nonce(1), get()[:48], sha(h + payload)))
    keys = [ChaCha20Poly1305(key) for key in _mix(chain, None, None)]
    return keys if is_dialler else keys[::-1]


class Peer:
    """One gossip link. It announces `tip`, has an empty pool, and gives each block request to `serve(peer, kind, fields)`."""

    def __init__(self, net, connection, identity, is_dialler, tip, serve, port=0):
        self.contacts = None
        self.socket, self.serve, self.lock = connection, serve, threading.Lock()
        self.their_tip, self.responses, self.is_up, self.is_closed, self.requests = None, queue.Queue(), False, False, 0
        net.closers.append(self.close)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.stream = connection.makefile("rb")
        (self.seal, self.unseal), self.sealed = handshake(identity, is_dialler, self._get, self._put), 0
        network = sha(struct.pack("<Q", net.block_vbytes) + b"".join(bytes.fromhex(it.id) for it in net.builders))[:8]
        self.send(b"\x00\x00\x03\x00" + network + struct.pack("<BHB", 0, port, 1), b"\x01\x00" + struct.pack("<Q", 1), b"\x01\x01\x00")
        if tip:
            self.announce(tip)
        spawn(self._listen)

    @classmethod
    def dial(cls, node, tip=None, serve=None, seconds=10):
        """Dials again and again until the node listens."""
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            with suppress(OSError):
                return cls(node.net, socket.create_connection(("127.0.0.1", node.port)), Ed25519PrivateKey.generate(), True, tip, serve)
            time.sleep(0.002)
        raise Unproven(f"{node.name} takes no peer")

    def announce(self, header):
        """With nothing pruned, and caught up."""
        self.send(bytes([2, TIP]) + header + struct.pack("<I", 0) + b"\x01")

    def answer(self, kind, fields=b""):
        self.send(bytes([2, kind]) + fields)

    def ask(self, kind, fields):
        self.send(bytes([2, kind]) + fields)
        return self.responses.get(timeout=10)

    def tip(self):
        wait(lambda: self.their_tip, "the node's tip")
        return self.their_tip

    def headers(self):
        """Those of the node's chain, after genesis."""
        found, target = [], hash_of(self.tip())
        while not found or hash_of(found[-1]) != target:
            response = self.ask(HEADERS_Q, b"\x01" + hash_of(found[-1] if found else GENESIS_HEADER) + target)
            count, at = read_varint(response, 2)
            found += [response[at + 146 * n:at + 146 * (n + 1)] for n in range(count)]
        return found

    def outline(self, header):
        """The fields of the node's Outline message."""
        response = self.ask(OUTLINE_Q, hash_of(header))
        need(response[1] == OUTLINE, "the node did not serve an outline")
        return response[2:]

    def close(self):
        self.is_closed = True
        with suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)

    def send(self, *messages):
        lane = b"".join(struct.pack("<I", len(message)) + message for message in messages)
        with self.lock, suppress(OSError):
            for at in range(0, len(lane), 16000):
                piece = lane[at:at + 16000]
                self._put(self.seal.encrypt(nonce(self.sealed), struct.pack("<H", len(piece)) + piece, None))
                self.sealed += 1

    def _put(self, record):
        self.socket.sendall(len(record).to_bytes(2, "big") + record)

    def _get(self):
        head = self.stream.read(2)
        record = self.stream.read(size := int.from_bytes(head, "big"))
        if len(head) < 2 or len(record) < size:
            raise ConnectionError("closed")
        return record

    def _listen(self):
        plain, lanes, n = bytearray(), [bytearray() for _ in range(4)], 0
        with suppress(OSError):
            while True:
                plain += self.unseal.decrypt(nonce(n), self._get(), None)
                n += 1
                while len(plain) >= 2 and len(plain) >= 2 + (size := (plain[0] | plain[1] << 8) & 16383):
                    lanes[plain[1] >> 6] += plain[2:2 + size]
                    del plain[:2 + size]
                for lane in lanes:
                    while len(lane) >= 4 and len(lane) >= 4 + (size := int.from_bytes(lane[:4], "little")):
                        self._handle(expand(bytes(lane[4:4 + size])))
                        del lane[:4 + size]
        self.is_closed = True

    def _handle(self, message):
        family, kind = message[:2]
        if (family, kind) == (0, 0):
            self.is_up = True
        elif (family, kind) == (0, 2):
            self.send(b"\x00\x03" + message[2:])
        elif (family, kind) == (0, 5):
            self.contacts = message
        elif (family, kind) == (1, 7):
            self.send(b"\x01\x08\x01\x00")
        elif (family, kind) == (2, TIP):
            self.their_tip = message[2:148]
        elif family == 2 and kind >= HEADERS:
            self.responses.put(message)
        elif family == 2:
            self.requests += 1
            if self.serve:
                self.serve(self, kind, message[2:])


class ListeningPeer:
    """A `Peer` that nodes dial. Give it to `start` in place of a node."""

    def __init__(self, net, tip, serve):
        identity, self.port, self.links = Ed25519PrivateKey.generate(), free_port(), []
        self.id, server = public(identity).hex(), socket.create_server(("127.0.0.1", self.port))
        net.closers.append(lambda: (server.shutdown(socket.SHUT_RDWR), server.close()))

        def accept():
            with suppress(OSError):
                while connection := server.accept()[0]:
                    with suppress(OSError):
                        self.links.append(Peer(net, connection, identity, False, tip, serve))
        spawn(accept)


def later(seconds, job):
    timer = threading.Timer(seconds, job)
    timer.daemon = True
    timer.start()
