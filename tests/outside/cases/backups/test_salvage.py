import json
import os
import shutil
import subprocess
import time
from pathlib import Path

from channels import health, restart, state
from ferro import Network, Tx, coin, until
from verdicts import in_ci, reporting_case


def packages(verb, node, file):
    command = [os.environ.get("FERRO", "target/release/ferro"), "packages", verb, "--url", node.entry["rpc"], "--auth", node.entry["auth"], file]
    return subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)


@in_ci
@reporting_case
def backup_of_an_emptied_node_keeps_the_earlier_backup(trigger):
    with Network(nodes=2) as (_, relay):
        file = Path(relay.entry["datadir"]).parent / "packages.jsonl"
        for k in range(20):
            relay.accept(Tx([coin(k)], 1_000))
        assert packages("backup", relay, file).returncode == 0
        restart(relay, meanwhile=lambda: trigger and shutil.rmtree(Path(relay.entry["datadir"]) / "saved"))
        done = packages("backup", relay, file)
        if json.loads(file.read_text().splitlines()[-1])["entries"] < 20:
            return f"/health is {health(relay)}, and the backup exits with {done.returncode}: {done.stdout.split(' to ')[0]}. The earlier 20 are gone"


@in_ci
@reporting_case
def salvage_keeps_an_intact_earlier_copy(trigger):
    """A package is repeated, and one of its two copies is damaged: the first in the control, and otherwise the second."""
    with Network() as (node,):
        tx = Tx([coin(0)], 1_000)
        for payment in (tx, Tx([coin(1)], 1_000), tx, Tx([coin(2)], 1_000)):
            node.accept(payment)
            time.sleep(1.2)
        node.kill()
        (segment,) = (Path(node.entry["datadir"]) / "saved").glob("*.segment")
        data, raw = bytearray(segment.read_bytes()), bytes.fromhex(tx.hex)
        assert data.count(raw) == 2
        data[(data.rindex if trigger else data.index)(raw) + 20] ^= 1
        segment.write_bytes(data)
        subprocess.run(node.entry["command"] + ["--salvage"], capture_output=True, timeout=60, check=True)
        node.start()
        until(node.answers, "the start", 40)
        if state(node, tx) != "pooled":
            return f"the first copy was intact, and the status is {state(node, tx)}"


@in_ci
@reporting_case
def intact_packages_are_offered_beside_a_damaged_one(trigger):
    with Network() as (node,):
        txs = [Tx([coin(k)], 1_000) for k in range(20)]
        for tx in txs:
            node.accept(tx)
        node.kill()
        (segment,) = (Path(node.entry["datadir"]) / "saved").glob("*.segment")
        data = bytearray(segment.read_bytes())
        data[data.index(bytes.fromhex(txs[7].hex)) + 20] ^= trigger
        segment.write_bytes(data)
        node.start()
        until(lambda: node.answers() or node.process.poll() is not None, "the start", 40)
        if node.process.poll() is not None:
            return f"one flipped bit: the node exits with {node.process.poll()}, and offers none of the 19 intact packages"
        until(lambda: node.holds(*txs[8:]), "the packages")
