"""The processes of a run, and what their replies mean."""

import base64
import http.client
import json
import os
import signal
import subprocess
import threading
import traceback
from contextlib import suppress

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from ferro import environment

FERRO = os.environ.get("FERRO", "target/release/ferro")
AUTH = {"Authorization": "Basic " + base64.b64encode(b"user:password").decode()}
BUILDERS, MEMBERS = ["b0", "b1", "b2"], ["g0", "g1", "g2"]
NODES = BUILDERS + ["r0", "r1", "rp"] + MEMBERS
RIVALS = ["b1", "b2"]


def spawn(job, *args):
    def guarded():
        try:
            job(*args)
        except Exception:
            traceback.print_exc()

    thread = threading.Thread(target=guarded, daemon=True)
    thread.start()
    return thread


class Process:
    def __init__(self, root, name, n):
        self.name, self.dir, self.ip, self.rpc, self.child = name, root / name, f"127.0.1.{n + 1}", 20_000 + n, None
        self.dir.mkdir()
        secret = os.urandom(32)
        self.id = Ed25519PrivateKey.from_private_bytes(secret).public_key().public_bytes_raw().hex()
        self.contact, self.busy = f"{self.id}@{self.ip}:21000", threading.Lock()
        (self.dir / "node.key").write_text(secret.hex())

    def start(self):
        with open(self.dir / "log", "a") as log:
            self.child = subprocess.Popen(
                [FERRO, "gateway" if self.name == "gw" else "node", "--config", self.dir / "node.toml"],
                stdout=log,
                stderr=log,
                env=environment(self.child is None),
            )

    def kill(self, number=signal.SIGKILL):
        self.child.send_signal(number)
        try:
            self.child.wait(30)
        except subprocess.TimeoutExpired:
            print(self.name, "did not stop", flush=True)
            self.kill()

    def http(self, verb, path, body=None, timeout=6):
        link = http.client.HTTPConnection("127.0.0.1", self.rpc, timeout=timeout)
        try:
            link.request(verb, path, body, AUTH)
            return json.loads(link.getresponse().read())
        finally:
            link.close()

    def batch(self, calls, timeout=6):
        """Each reply is {"result": ...}, {"error": ...}, {"unsent": ...} or {"lost": ...}."""
        body = [{"jsonrpc": "2.0", "id": n, "method": method, "params": params} for n, (method, *params) in enumerate(calls)]
        try:
            replies = self.http("POST", "/", json.dumps(body if len(body) > 1 else body[0]), timeout)
        except ConnectionRefusedError:
            return [{"unsent": 1}] * len(calls)
        except (OSError, http.client.HTTPException, ValueError) as error:
            return [{"lost": repr(error)}] * len(calls)
        replies = replies if isinstance(replies, list) else [replies] * len(calls)
        return [{"error": it["error"]} if it.get("error") else {"result": it["result"]} for it in replies]

    def get(self, *call, timeout=6):
        return self.batch([call], timeout)[0].get("result")

    def health(self):
        with suppress(OSError, http.client.HTTPException, ValueError):
            return self.http("GET", "/health", timeout=2)
        return {"status": "down"}


def outcome(reply):
    """ack, no (nothing was saved) or doubt."""
    if "result" in reply:
        return "no" if isinstance(reply["result"], dict) and reply["result"].get("refusal") else "ack"
    if "error" in reply:
        data = reply["error"].get("data") or {}
        if reply["error"]["code"] == -20:
            return "ack" if data.get("committed") else "doubt"
        return "doubt" if data.get("in_doubt") else "no"
    return "no" if "unsent" in reply else "doubt"
