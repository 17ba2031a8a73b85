"""Fills a pool, and reaches a builder as a stranger's courier."""
import json
import struct
import tomllib
from pathlib import Path

import ferro
from harness import sha
from peer import Link, Target
from verdicts import Broken


def promise(holds, what_was_seen):
    if not holds:
        raise Broken(what_was_seen)


def patient(node, seconds=600):
    """Another client of `node`, for a call that may take long."""
    client = ferro.Node(node.entry)
    client.getblockcount()
    client.connection.sock.settimeout(seconds)
    return client


def accept_all(node, packages, batch=200):
    for at in range(0, len(packages), batch):
        calls = [{"jsonrpc": "2.0", "id": n, "method": "submitpackage", "params": [[tx.hex for tx in txs], 0]}
                 for n, txs in enumerate(packages[at:at + batch])]
        for reply in json.loads(node.post(json.dumps(calls))[1]):
            assert reply.get("result", {}).get("package_msg") == "success", reply


async def courier_link(network, builder, on_message):
    """A link to a builder under a fresh identity, as any stranger can open."""
    rules = tomllib.loads((network.dir / "network.toml").read_text())
    name = sha(struct.pack("<Q", rules["block_vbytes"]) + b"".join(bytes.fromhex(b["id"]) for b in rules["builders"]))[:8]
    port = int(tomllib.loads(Path(builder.entry["command"][-1]).read_text())["listen"].rsplit(":", 1)[1])
    link = await Link.open(Target(port, name), courier=True, on_message=on_message)
    assert not link.is_closed, "the builder took no courier link"
    return link


def is_receipt(message):
    return message[:2] == b"\x03\x02"
