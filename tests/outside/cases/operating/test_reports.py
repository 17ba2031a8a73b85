import base64
import contextlib
import http.client
import json
import os
import shutil
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from common import need
from ferro import FAUCET_ADDRESS, Tx, coin
from operating import FERRO, free_port, height, network, rescue, shifted_clock, start_all, state, within
from verdicts import asserting_case


def follow(node, txid):
    """The names of the events of `/events?txid=`, in a list that grows."""
    connection, names = http.client.HTTPConnection("127.0.0.1", node.rpc_port, timeout=60), []
    connection.request("GET", f"/events?txid={txid}", headers={"Authorization": "Basic " + base64.b64encode(b"user:password").decode()})
    stream = connection.getresponse()

    def read():
        with contextlib.suppress(OSError, http.client.HTTPException):
            for line in stream:
                names.extend([json.loads(line[5:])["event"]] if line.startswith(b"data:") else [])
    threading.Thread(target=read, daemon=True).start()
    return names


def status_after_a_restart(offset_s):
    with network(start=False) as (builder, relay):
        relay.popen = shifted_clock(offset_s)
        start_all([builder, relay])
        parent, child = rescue(1)
        relay.accept(parent, child)
        relay.end()
        relay.popen = {}
        relay.start(), relay.ready()
        bump = Tx([coin(3), coin(9), parent.anchor], 9_000, version=3)
        relay.accept(parent, bump)
        need(within(10, lambda: builder.holds(parent, bump)), "the bump did not arrive")
        builder.mine()
        need(within(5, lambda: height(relay) == 1), "the relay did not follow")
        return relay.getpackagestatus(parent.txid)["state"]


@asserting_case
def status_is_of_the_newest_package_after_the_clock_was_set_back():
    """spec §5: `getpackagestatus` is "for the newest saved package holding that txid". rpc.md: "A wallet that talks to one node need not know" of stamps."""
    need(status_after_a_restart(0) == "confirmed", "control: not confirmed with a steady clock")
    seen = status_after_a_restart(3_600)
    assert seen == "confirmed", f"the commitment and its newest child are in the chain, and the commitment's status is `{seen}`"


@asserting_case
def health_is_not_ok_while_every_package_is_refused_for_the_quota():
    """operating.md: /health "is 200 when wallets can rely on the node". "Use it to choose among nodes"."""
    with network(start=False) as (builder, relay):
        relay.settings = {"saved.quota_bytes": 20_000}
        start_all([builder, relay])
        need(relay.get("/health")[0] == 200, "control: not healthy at first")
        results = [relay.submit(*rescue(k))["package_msg"] for k in range(200)]
        need(set(results[-50:]) == {"storage-failed"}, "the quota did not fill")
        health = relay.get("/health")
        assert health[0] != 200, f"the last {results.count('storage-failed')} rescues got storage-failed, and /health is {health}"


def alert_fires(name, samples, after_min):
    """Whether deploy/alerts.yml fires, if `samples` are a minute apart and the last one stays."""
    rules = Path(os.environ.get("FERRO_SOURCE", ".")).resolve() / "deploy/alerts.yml"
    need(rules.exists() and shutil.which("promtool"), "it needs promtool, and the checkout as the working directory or in FERRO_SOURCE")
    samples = samples + samples[-1:] * after_min
    series = [{"series": key, "values": " ".join(f"{it[key]:.0f}" for it in samples)}
              for key in samples[0] if key.startswith(("ferro_links", "ferro_courier", "ferro_saved_packages"))]
    silence = {"interval": "1m", "input_series": series, "alert_rule_test": [{"alertname": name, "eval_time": f"{after_min}m"}]}
    with tempfile.NamedTemporaryFile("w", suffix=".yml") as file:
        json.dump({"rule_files": [str(rules)], "tests": [silence]}, file)
        file.flush()
        result = subprocess.run(["promtool", "test", "rules", file.name], capture_output=True, text=True)
    need(result.returncode == 0 or name in result.stdout + result.stderr, f"promtool failed: {result.stderr[-200:]}")
    return result.returncode != 0


def alert_with_reachable_builders(reachable):
    with network(builders=3, start=False) as nodes:
        *builders, relay = nodes
        own = (relay.dir.parent / "network.toml").read_text()
        for builder in builders[reachable:]:  # As a firewall would have it.
            own = own.replace(f":{builder.port}", f":{free_port()}")
        (relay.dir / "network.toml").write_text(own)
        relay.settings = {"network": '"network.toml"'}
        builders[0].settings = {"peers.addnode": json.dumps([relay.address])}
        start_all(nodes)
        before = relay.metrics()
        relay.accept(*rescue(1))
        need(within(10, lambda: builders[0].holds(*rescue(1))), "gossip did not carry the package")
        builders[0].mine()
        time.sleep(2)
        after = relay.metrics()
        need(after['ferro_links{kind="courier_out"}'] == reachable, "the courier has other links than planned")
        return alert_fires("FerroBuildersUnreachable", [before, after], 10)


@asserting_case
def alert_fires_when_no_builder_can_be_reached():
    """operating.md: FerroBuildersUnreachable means "The courier has links to under half of the builders. Check the firewall"."""
    need(alert_with_reachable_builders(1), "control: silent with one builder of three")
    assert alert_with_reachable_builders(0), "it fires with links to one builder of three, and never with links to none"


@asserting_case
def gateways_health_does_not_show_a_password():
    """security.md: whoever reaches the RPC port may read /health, and no more. A node's URL has its password, as many clients want it."""
    def health(credentials):
        with network(relays=0) as (node,):
            port, file = free_port(), node.dir / "gateway.toml"
            file.write_text(f'listen = "127.0.0.1:{port}"\nauth = "wallet:other"\ncopies = 1\n'
                            f'[[nodes]]\nrpc = "http://{credentials}127.0.0.1:{node.rpc_port}"\nauth = "user:password"\n')
            gateway = subprocess.Popen([FERRO, "gateway", "--config", file], stderr=subprocess.DEVNULL)
            try:
                if within(2, lambda: gateway.poll() is not None):
                    return "refused"
                connection = http.client.HTTPConnection("127.0.0.1", port, timeout=5)
                connection.request("GET", "/health")
                return connection.getresponse().read().decode()
            finally:
                gateway.kill(), gateway.wait()
    need("nodes" in health(""), "control: no report")
    report = health("user:password@")
    assert "password" not in report, f"a caller with no password read {report}"


def events_of_a_displaced_ladder(gives_parent):
    """The best that a wallet hears on one stream, which it opened by the parent or by the rung that it saw."""
    with network() as (builder, relay):
        parent = Tx([coin(1)], 1_000)
        relay.accept(parent)
        need(within(5, lambda: builder.holds(parent)), "the parent did not arrive")
        builder.mine()
        need(within(5, lambda: height(relay) == 1), "the relay did not follow")
        rungs = [Tx([parent.out(0)], fee) for fee in (2_000, 4_000, 8_000)]
        by_parent, by_rung = follow(relay, parent.txid), follow(relay, rungs[0].txid)
        result = relay.submitladder([parent.hex] * gives_parent, [rung.hex for rung in rungs], 20)
        need(result["package_msg"] == "success" and within(5, lambda: "delivered" in by_rung), "the ladder was not delivered")
        builder.generateblock(FAUCET_ADDRESS, [])
        need(within(5, lambda: builder.holds(rungs[1])), "the ladder did not climb")
        rival = Tx([parent.out(0)], 20_000)
        builder.accept(rival)
        need(within(5, lambda: relay.holds(rival)), "the rival did not arrive")
        builder.mine()
        need(within(5, lambda: state(relay, rungs[0]) == "conflicted"), "the first rung does not name the ladder")
        time.sleep(1)
        return list(by_parent), list(by_rung)


@asserting_case
def event_stream_follows_a_ladder_up_its_rungs():
    """rpc.md: `?txid=` keeps "the packages that hold that transaction", and parents "already known may be left out".
    wallets.md: "The parent's txid covers every child and every rung", and `displaced` carries the rival's preimage."""
    need("displaced" in events_of_a_displaced_ladder(True)[0], "control: no `displaced` with the parent given")
    by_parent, by_rung = events_of_a_displaced_ladder(False)
    assert "displaced" in by_parent + by_rung, f"it climbed, was displaced and was conflicted; the parent's stream had {by_parent}, and the first rung's {by_rung}"
