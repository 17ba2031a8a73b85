"""Gateways on a launched network, and raw requests to them."""
import base64
import contextlib
import http.client
import json
import queue
import socket
import threading
import time
from urllib.parse import urlsplit

from common import need
from ferro import Node, RpcError, Tx, coin


def happens(condition, seconds):
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            return False
        time.sleep(0.05)
    return True


def set_up(condition, what, seconds=20):
    need(happens(condition, seconds), f"waited {seconds} s for {what}")


def error_of(call):
    try:
        call()
    except RpcError as error:
        return error.code
    return None


def address(node):
    url = urlsplit(node.entry["rpc"])
    return url.hostname, url.port


def head(node, method, path, **headers):
    token = base64.b64encode(node.entry["auth"].encode()).decode()
    lines = [f"{method} {path} HTTP/1.1", "Host: node", f"Authorization: Basic {token}"]
    lines += [f"{name.replace('_', '-')}: {value}" for name, value in headers.items()]
    return ("\r\n".join(lines) + "\r\n\r\n").encode()


def send(node, body, **headers):
    """Sends a request on a connection of its own, and returns that without waiting for the reply."""
    link, body = socket.create_connection(address(node), timeout=100), json.dumps(body).encode()
    link.sendall(head(node, "POST", "/", Content_Length=len(body), **headers) + body)
    return link


def reply_on(link):
    reply = http.client.HTTPResponse(link)
    reply.begin()
    return reply


def calls(*pairs):
    return [{"jsonrpc": "2.0", "id": at, "method": method, "params": params} for at, (method, params) in enumerate(pairs)]


def batch(node, *pairs):
    with send(node, calls(*pairs)) as link:
        return json.loads(reply_on(link).read())


def again(call):
    """Repeats a call while it gets -20 or -28, as a wallet is told to."""
    replies = []

    def is_clear():
        code = error_of(lambda: replies.append(call()))
        need(code in (None, -20, -28), f"error {code}")
        return code is None
    set_up(is_clear, "a clear answer")
    return replies[0]


def save_all(node, txs, method="submitpackage", per_batch=50):
    for at in range(0, len(txs), per_batch):
        params = [[[tx.hex] if method == "submitpackage" else tx.hex, 0] for tx in txs[at:at + per_batch]]
        for own, reply in zip(params, batch(node, *[(method, it) for it in params])):
            is_unclear = reply.get("error", {}).get("code") in (-20, -28)
            result = again(lambda: getattr(node, method)(*own)) if is_unclear else reply.get("result")
            need(result and (method != "submitpackage" or result["package_msg"] == "success"), f"not saved: {str(reply)[:300]}")


def health(node):
    with socket.create_connection(address(node), timeout=10) as link:
        link.sendall(head(node, "GET", "/health"))
        return json.loads(reply_on(link).read())


def healthy(gateway):
    set_up(lambda: health(gateway)["status"] == "ok", "a healthy gateway")


def count(node):
    """How many records it has, or None while it is not sure."""
    try:
        return node.listpackages({"brief": True, "limit": 1})["total"]
    except RpcError as error:
        need(error.code == -28, f"no listing: {error}")


def knows(node, tx):
    return error_of(lambda: node.getpackagestatus(tx.txid)) is None


def restart(node, emptied=False):
    node.kill()
    if emptied:
        node.wipe()
    node.start()
    set_up(node.answers, "a restart", 30)


def leader_first(members):
    leads = lambda member: member.getgroupinfo()["group"]["role"] == "leader"
    set_up(lambda: any(map(leads, members)), "a leader")
    return sorted(members, key=leads, reverse=True)


def alias(node, rpc):
    return Node({**node.entry, "rpc": rpc})


def in_step(nodes):
    set_up(lambda: len({node.getbestblockhash() for node in nodes}) == 1, "one tip")


def large(first, number, size=40_000, rate=20):
    """Transactions of about `size` bytes: a commitment with 900 HTLCs is as large."""
    return [Tx([coin(first + k)], rate * size, pad=size) for k in range(number)]


class Distance:
    """`with Distance(node, seconds) as far:` is that node, with this round trip."""

    def __init__(self, node, round_trip):
        self.node, self.delay, self.links = node, round_trip / 2, []

    def __enter__(self):
        self.listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.accept, daemon=True).start()
        return alias(self.node, f"http://127.0.0.1:{self.listener.getsockname()[1]}")

    def __exit__(self, *_):
        for link in [self.listener, *self.links]:
            with contextlib.suppress(OSError):
                link.shutdown(socket.SHUT_RDWR)
            link.close()

    def accept(self):
        with contextlib.suppress(OSError):
            while True:
                near, far = self.listener.accept()[0], socket.socket()
                if far.connect_ex(address(self.node)):
                    near.close(), far.close()
                    continue
                self.links += [near, far]
                for source, sink in [(near, far), (far, near)]:
                    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    pipe = queue.Queue()
                    threading.Thread(target=self.read, args=(source, pipe), daemon=True).start()
                    threading.Thread(target=self.write, args=(pipe, sink), daemon=True).start()

    def read(self, source, pipe):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                pipe.put((time.monotonic() + self.delay, data))
        pipe.put((0, b""))

    def write(self, pipe, sink):
        with contextlib.suppress(OSError):
            while (item := pipe.get())[1]:
                time.sleep(max(0, item[0] - time.monotonic()))
                sink.sendall(item[1])
            sink.shutdown(socket.SHUT_RDWR)


class Listener:
    """Follows `/events`, and keeps only their names and txids."""

    def __init__(self, node):
        self.link, self.events = socket.create_connection(address(node)), []
        self.link.sendall(head(node, "GET", "/events"))
        self.reply = reply_on(self.link)
        threading.Thread(target=self.read, daemon=True).start()

    def read(self):
        with contextlib.suppress(OSError, ValueError, AttributeError, http.client.HTTPException):
            for line in self.reply:
                if line.startswith(b"data:"):
                    event = json.loads(line[5:])
                    self.events.append((event["event"], event.get("txids", [])))

    def about(self, tx):
        return [name for name, txids in self.events if tx.txid in txids or name == "missed"]

    def close(self):
        self.link.shutdown(socket.SHUT_RDWR)
        self.link.close()


def replaced_twice(k):
    """A payment, a package that replaces it, and a lone child that bumps that package."""
    parent = Tx([coin(k)], 0)
    return Tx([coin(k)], 1_000), [parent, Tx([parent.out(0)], 3_000)], Tx([parent.out(0)], 6_000)
