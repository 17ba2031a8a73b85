"""Starts a gateway or a group, and waits for its leader."""
import json
import subprocess
import time
from contextlib import contextmanager, suppress

from ferro import RpcError
from harness import FERRO, Net, Node, Route, wait


def answer(call, *args):
    """None if there is none."""
    with suppress(OSError, RpcError):
        return call(*args)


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
