import base64
import http.client
import json
import socket
import subprocess
import time
from contextlib import suppress

from ferro import FAUCET_ADDRESS, Network, Tx, coin
from harness import FERRO, Net, need, promise
from signing import command, error_of
from verdicts import asserting_case, case, in_ci


def names_taproot(node):
    """Any of the three answers that LND accepts before it will start."""
    if "taproot" in node.getblockchaininfo().get("softforks", {}):
        return True
    info = node.getdeploymentinfo()
    return "taproot" in info.get("deployments", {}) or "TAPROOT" in info.get("script_flags", [])


def answers_or_explains(node, path):
    connection = http.client.HTTPConnection(node.entry["rpc"].removeprefix("http://"), timeout=10)
    credentials = base64.b64encode(node.entry["auth"].encode()).decode()
    connection.request("POST", path, '{"method": "getblockcount", "params": [], "id": 1}', {"Authorization": f"Basic {credentials}"})
    reply = connection.getresponse()
    assert reply.read().strip(), f"status {reply.status}, and an empty body"


@in_ci
@asserting_case
def client_lnd_finds_taproot_at_its_start():
    with Network() as (node,):
        assert names_taproot(node)


@in_ci
@asserting_case
def client_dry_run_of_a_spent_input_says_missing_inputs():
    """LND's sweeper sets a spent input aside only on this spelling."""
    with Network() as (node,):
        node.generateblock(FAUCET_ADDRESS, [Tx([coin(0)], 1_000).hex])
        (verdict,) = node.testmempoolaccept([Tx([coin(0), coin(1)], 2_000).hex])
        assert verdict["reject-reason"] == "missing-inputs", verdict["reject-reason"]


@in_ci
@asserting_case
def client_short_bump_says_rejecting_replacement():
    """Eclair and LDK's sample node know a rival in the pool by these words."""
    with Network() as (node,):
        node.accept(Tx([coin(0)], 5_000))
        message = error_of(node.sendrawtransaction, Tx([coin(0)], 4_000).hex)["message"]
        assert message.startswith("insufficient fee") and "rejecting replacement" in message, message


@in_ci
@asserting_case
def client_lists_the_ancestors_of_a_pooled_transaction():
    with Network() as (node,):
        parent = Tx([coin(0)], 500)
        node.accept(parent, child := Tx([parent.out(0)], 500))
        assert node.getmempoolancestors(child.txid) == [parent.txid]


@in_ci
@asserting_case
def client_empty_batch_gets_an_empty_list():
    """As in Core, though JSON-RPC 2.0 asks for an error."""
    with Network() as (node,):
        status, body = node.post("[]")
        assert (status, json.loads(body)) == (200, []), body


@in_ci
@asserting_case
def client_with_a_wallet_in_its_address_is_answered_or_told_why():
    with Network() as (node,):
        answers_or_explains(node, "/wallet/hot")


@in_ci
@asserting_case
def size_over_the_limit_is_named_by_ferro_rpc():
    """The refusal races with the end of the connection, so it is tried several times."""
    with Network(nodes=2) as (_, relay):
        for _ in range(20):
            status, text = command("rpc", "sendrawtransaction", "@-", node=relay, given=b"00" * (24 << 20))
            assert status and any(clue in text.lower() for clue in ("413", "limit", "too large")), text


def post(port, method, *params, half_close=False):
    """One call on a socket of its own. Returns the bytes of the reply."""
    body = json.dumps({"id": 1, "method": method, "params": params}).encode()
    with socket.create_connection(("127.0.0.1", port), timeout=10) as link, suppress(ConnectionError):
        link.sendall(b"POST / HTTP/1.1\r\nHost: node\r\nConnection: close\r\nAuthorization: Basic " + base64.b64encode(b"user:password")
                     + b"\r\nContent-Length: %d\r\n\r\n" % len(body) + body)
        if half_close:
            link.shutdown(socket.SHUT_WR)
        return link.makefile("rb").read()
    return b""


@case
def call_is_answered_after_its_client_has_stopped_sending():
    with Net(relays=1) as (builder, relay):
        builder.start().reaches(0), relay.start(addnode=[builder]).reaches(0)
        first, *others = [Tx([coin(n)], 1_000) for n in range(6)]
        need(first.txid.encode() in post(relay.rpc_port, "sendrawtransaction", first.hex), "control: an open socket got no reply")
        silent = [it for it in others if it.txid.encode() not in post(relay.rpc_port, "sendrawtransaction", it.hex, half_close=True)]
        time.sleep(0.5)
        promise(not silent, f"{len(silent)} of 5 calls got no reply, and {sum(map(relay.holds, silent))} of those were carried out")


@case
def the_command_line_refuses_an_argument_that_is_given_twice():
    with Net() as [node]:
        node.start().reaches(0)
        command = [FERRO, "rpc", "--url", f"http://127.0.0.1:{node.rpc_port}", "--auth", "user:password", "gettxout", coin(0).txid, "n=0"]
        once, twice = (subprocess.run(command + more, capture_output=True, check=False).returncode for more in ([], ["n=5"]))
        need(once == 0, "the control failed")
        promise(twice != 0, "it took one of the two values")
