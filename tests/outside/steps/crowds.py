"""Crowds of callers, and the memory that they cost."""
import base64
import socket

from ferro import Tx, coin
from harness import happens, need, promise, spawn

ALLOWED_MB = 3_500  # The 2 GiB of docs/rpc.md, and much to spare.


def fill(node, count):
    for at in range(0, count, 10_000):
        replies = node.batch([("sendrawtransaction", Tx([coin(k)], 1_000 + k % 977).hex) for k in range(at, at + 10_000)])
        need(not any(reply.get("error") for reply in replies), "a payment was refused")


def ask(node, body, role, path="POST /"):
    client = socket.create_connection(("127.0.0.1", node.rpc_port))
    node.net.closers.append(client.close)
    client.sendall(f"{path} HTTP/1.1\r\nHost: node\r\nAuthorization: Basic {base64.b64encode(b'user:password').decode()}\r\n"
                   f"Ferro-Role: {role}\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
    return client


def drain(client):
    try:
        while client.recv(1 << 16):
            pass
    except OSError:
        pass


def crowd_takes_bounded_memory(node, body, role, clients, do_read, seconds):
    def growth(count, seconds):
        before = node.peak_mb()
        for _ in range(count):
            client = ask(node, body, role)
            if do_read:
                spawn(drain, client)
        happens(lambda: node.peak_mb() - before > ALLOWED_MB, seconds)
        return node.peak_mb() - before

    need(growth(4, 2) < ALLOWED_MB / 2, "four clients took too much memory")
    grown = growth(clients, seconds)
    node.kill()
    promise(grown <= ALLOWED_MB, f"{clients} clients with one request of {len(body)} bytes each took over {grown} MB, and the node was then stopped")
