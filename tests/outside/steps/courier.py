"""Reads a node's metrics and events."""
import base64
import http.client
import json
from contextlib import suppress

from harness import spawn

PASSWORD = {"Authorization": "Basic " + base64.b64encode(b"user:password").decode()}


def get(node, path):
    connection = http.client.HTTPConnection("127.0.0.1", node.rpc_port)
    connection.request("GET", path, headers=PASSWORD)
    return connection.getresponse()


def metric(node, name):
    return sum(float(line.split()[-1]) for line in get(node, "/metrics").read().decode().splitlines() if line.startswith(name))


def events(node):
    """A list that grows."""
    heard, stream = [], get(node, "/events")

    def read():
        with suppress(OSError, ValueError, http.client.HTTPException):
            while line := stream.readline():
                if line.startswith(b"data:"):
                    heard.append(json.loads(line[5:]))
    spawn(read)
    return heard


def told(heard, name, tx):
    return [it for it in heard if it["event"] == name and tx.txid in it["txids"] + it.get("children", [])]
