import base64
import http.client
import json
import re
import shutil
import subprocess
import tempfile
import time
import urllib.request

from ferro import Tx, coin
from groups import Group, is_success, outcome, role
from harness import FERRO, KEEPS_TWO_BLOCKS, NO_COURIER, Net, Route, need, promise, wait
from pages import ROOT
from verdicts import case

COUNTER = 'ferro_submissions_total{result="storage-failed"}'


def alerts_after_an_hour(node):
    """The alerts of deploy/alerts.yml that fire if the node's metrics stay as they are."""
    rules = ROOT / "deploy/alerts.yml"
    need(shutil.which("promtool"), "it needs promtool")
    headers = {"Authorization": "Basic " + base64.b64encode(b"user:password").decode()}
    request = urllib.request.Request(f"http://127.0.0.1:{node.rpc_port}/metrics", headers=headers)
    page = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10).read().decode()
    pairs = [line.rsplit(" ", 1) for line in page.splitlines() if line.startswith("ferro_")]
    series = [{"series": name, "values": f"{float(value):.0f}x60"} for name, value in pairs if abs(float(value)) < 1e18]
    silences = [{"alertname": name, "eval_time": "59m"} for name in re.findall(r"alert: (\w+)", rules.read_text())]
    with tempfile.NamedTemporaryFile("w", suffix=".yml") as file:
        json.dump({"rule_files": [str(rules)], "tests": [{"interval": "1m", "input_series": series, "alert_rule_test": silences}]}, file)
        file.flush()
        said = subprocess.run(["promtool", "test", "rules", file.name], capture_output=True, text=True)
    fired = re.findall(r"alertname: (\w+)", said.stdout + said.stderr)
    need(said.returncode == 0 or fired, f"promtool failed: {said.stderr[-200:]}")
    return fired


@case
def alert_fires_for_a_builder_that_is_cut_off():
    with Net(builders=3, relays=1, interval=2) as (first, second, builder, relay):
        ways = [Route(first), Route(second)]
        first.start(addnode=[second], published=[first, second])
        second.start(addnode=[first], published=[first, second])
        for node in builder, relay:
            node.start(addnode=ways, published=ways, settings="max_inbound = 0\n")
        wait(lambda: builder.height() and relay.height(), "the first block", 40)
        need(not alerts_after_an_hour(builder), "an alert fires for a healthy builder")
        for way in ways:
            way.is_cut = True
        wait(lambda: builder.health()[0] == 503 and "the tip is stale" in relay.health()[1]["warnings"], "both to notice", 40)
        need(alerts_after_an_hour(relay), "control: no alert fires for a relay that is cut off")
        promise(alerts_after_an_hour(builder), f"no alert fires, though /health is {builder.health()}")


@case
def alert_fires_when_no_peer_sends_the_old_blocks():
    with Net(builders=1, relays=2) as (builder, pruned, relay):
        builder.start(settings="max_inbound = 1\n").reaches(0)
        way = Route(builder)
        pruned.start(addnode=[way], published=[], settings=KEEPS_TWO_BLOCKS).reaches(0)
        builder.mine(30)
        wait(lambda: pruned.height() == 30 and pruned.getblockchaininfo().get("pruneheight", 0) > 20, "pruning")
        relay.start(addnode=[pruned], published=[]).reaches(30, 40)
        wait(lambda: "old blocks are lacking, and no peer sends them" in relay.health()[1]["warnings"], "the warning", 60)
        need(not alerts_after_an_hour(pruned), "control: an alert fires for a healthy relay")
        promise(alerts_after_an_hour(relay), f"no alert fires, though /health is {relay.health()}")


def status_and_commit_during_a_restart(is_full):
    with Group() as group:
        _, failing, other = group.settled()
        if is_full:
            failing.fill_disk()
        for k in range(20):
            group.gateway.accept(Tx([coin(k)], 1_000))
        wait(lambda: (failing.health()[0] == 503) == is_full, "the member to report its disk")
        time.sleep(3)
        code = other.command("status").returncode
        other.stop()
        return code, outcome(lambda: group.gateway.submitpackage([Tx([coin(99)], 1_000).hex], 0))


@case
def members_status_fails_while_another_cannot_write():
    code, result = status_and_commit_during_a_restart(False)
    need(code == 0 and is_success(result), f"control: exit {code}, and {result}")
    code, result = status_and_commit_during_a_restart(True)
    promise(code != 0 or is_success(result), f"`ferro status` exited with 0, and that member's restart stopped commits: {result}"[:200])


def alerts_for_a_refused_rescue(settings):
    with Net(builders=1, relays=1) as (builder, relay):
        builder.start(settings="[pool]\nmin_relay_sat_per_vbyte = 50\n").reaches(0).mine(1)
        relay.start(addnode=[builder], settings=settings).reaches(1)
        parent = Tx([coin(1)], 0)
        child = Tx([parent.out(0)], 2_000)
        relay.accept(parent, child)
        wait(lambda: relay.getpackagestatus(child.txid)["builders"]["refusing"], "the builder's refusal")
        time.sleep(3)
        builders = relay.getpackagestatus(child.txid)["builders"]
        need((builders["asked"], builders["holding"], builders["total"]) == (True, 0, 1), f"its status has {builders}")
        return alerts_after_an_hour(relay)


@case
def alert_fires_for_a_refused_rescue_without_a_courier():
    need("FerroFewReceipts" in alerts_for_a_refused_rescue(""), "control: it does not fire with a courier")
    fired = alerts_for_a_refused_rescue(NO_COURIER)
    promise("FerroFewReceipts" in fired, f"every builder refuses the rescue, and the alerts that fire are {fired}")


def ask(node, verb, path, body=None, **headers):
    connection = http.client.HTTPConnection("127.0.0.1", node.rpc_port, timeout=30)
    headers = {name.replace("_", "-"): value for name, value in headers.items()}
    connection.request(verb, path, body, {"Authorization": "Basic " + base64.b64encode(b"user:password").decode(), **headers})
    text = connection.getresponse().read().decode()
    connection.close()
    return text


def failures_after(broadcasts):
    with Net(builders=1) as (node,):
        node.start(settings="[saved]\nstranger_quota_bytes = 20000\n").reaches(0)
        for k in range(broadcasts):
            call = {"jsonrpc": "2.0", "id": 1, "method": "submitpackage", "params": [[Tx([coin(k)], 200).hex]]}
            ask(node, "POST", "/", json.dumps(call), Ferro_Role="stranger")
        node.accept(Tx([coin(1_000)], 1_000))
        need(node.health()[0] == 200, "the node is not healthy")
        return next(float(line.split()[-1]) for line in ask(node, "GET", "/metrics").splitlines() if line.startswith(COUNTER))


@case
def strangers_full_quota_pages_nobody():
    need(failures_after(5) == 0, "control: the counter rose within the quota")
    count = failures_after(200)
    promise(count == 0, f"wallets' packages are saved, and FerroCannotSave's counter rose by {count}")


def days_left(mounted, settings=""):
    """Ten blocks take 3 MB of a disk of 20 MB, so it is full within an hour."""
    with Net(builders=1, relays=1) as (builder, relay):
        builder.start().reaches(0)
        relay.start(addnode=[builder], settings=settings).reaches(0).wipe()
        (relay.data / mounted).mkdir(parents=True)
        mount = ["unshare", "-rm", "sh", "-c", 'mount -t tmpfs -o size=20m tmpfs "$0" && exec "$@"', relay.data / mounted]
        relay.process = subprocess.Popen([*mount, FERRO, "node", "--config", relay.dir / "node.toml"], stderr=subprocess.DEVNULL)
        for k in range(10):
            builder.block(Tx([coin(k)], 0, witness_pad=300_000))
        return relay.reaches(10).getstatus()["node"]["disk"]["days_left"]


@case
def forecast_goes_by_the_disk_of_the_chain():
    need(days_left("") == 0, "control: it is wrong on one disk")
    days = days_left("chain")
    promise(days == 0, f"the chain's disk is full within an hour, and the forecast is {days} days")


@case
def forecast_counts_the_blocks_that_pruning_will_keep():
    need(days_left("") == 0, "control: it is wrong without pruning")
    days = days_left("", "[chain]\nkeep_blocks = 288\n")
    promise(days == 0, f"288 blocks need 86 MB of a disk of 20 MB, and the forecast is {days} days")


def health_and_submission(setting):
    with Group() as group:
        for member in group.members:
            member.stop()
            path = member.dir / "node.toml"
            path.write_text(path.read_text().replace('auth = "user:password"', f'auth = "operator:other"\n{setting} = "user:password"'))
            member.again()
        wait(lambda: "leader" in map(role, group.members), "a leader")
        time.sleep(3)
        result = outcome(lambda: group.gateway.submitpackage([Tx([coin(1)], 1_000).hex], 0))
        return group.gateway.health()[0], result


@case
def gateway_that_may_not_submit_is_not_healthy():
    code, result = health_and_submission("wallet_auth")
    need(code == 200 and is_success(result), f"control: {code} and {result}")
    code, result = health_and_submission("read_only_auth")
    promise(code != 200 or is_success(result), f"/health is 200, and a submission gets {result}")
