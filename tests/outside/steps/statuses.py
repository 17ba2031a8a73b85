"""Reads a package's status and events."""
import base64
import http.client
import json
from contextlib import suppress

from common import hexes
from ferro import RpcError
from harness import need, spawn


def status(node, tx):
    """Its `state` is the error's code if there is none."""
    try:
        return node.getpackagestatus(tx.txid)
    except RpcError as error:
        return {"state": error.code}
    except OSError:
        return {"state": None}


def ladder(node, parents, rungs, deadline):
    said = node.submitladder(hexes(parents), hexes(rungs), deadline)["package_msg"]
    need(said == "success", f"a ladder was refused: {said}")


def listen(node):
    """A list that grows by each event."""
    link, events = http.client.HTTPConnection("127.0.0.1", node.rpc_port, timeout=120), []
    link.request("GET", "/events", headers={"Authorization": "Basic " + base64.b64encode(b"user:password").decode()})

    def read(stream):
        with suppress(OSError, http.client.HTTPException):
            for line in stream:
                if line.startswith(b"data:") and line[5:].strip():
                    events.append(json.loads(line[5:]))
    spawn(read, link.getresponse())
    return events
