import json
import os
import subprocess
import tempfile
from pathlib import Path

from common import need
from ferro import Network, Tx, coin
from gateways import count, knows, large, replaced_twice, restart, save_all
from verdicts import directly_asserting_case

PROGRAM = os.environ.get("FERRO", "target/release/ferro")


def packages(command, node, file):
    words = [PROGRAM, "packages", command, "--url", node.entry["rpc"], "--auth", node.entry["auth"], str(file)]
    return subprocess.run(words, capture_output=True, text=True, timeout=100)


# Copies and backups
@directly_asserting_case
def a_backup_has_every_record():
    """docs/replication.md, Backups; `ferro packages backup`: "Write every saved package to a file"."""
    with Network(nodes=2) as (_, node), tempfile.TemporaryDirectory() as folder:
        file = Path(folder) / "backup"

        def backed_up():
            run = packages("backup", node, file)
            need(run.returncode == 0, f"the backup failed, and said so: {run.stderr}")
            return {txid for line in file.open() for txid in json.loads(line).get("txids", [])}, run.stdout.split(" to ")[0]

        txs = [Tx([coin(k)], 1_000) for k in range(60)]
        save_all(node, txs)
        need(backed_up()[0] == {tx.txid for tx in txs}, "control: small records were not backed up")
        txs += large(1_000, 440)
        save_all(node, txs[60:])
        found, said = backed_up()
        lacking = [tx for tx in txs if tx.txid not in found]
        assert not lacking, f"exit status 0 and '{said}', but {len(lacking)} of {len(txs)} saved packages are not in the file"


@directly_asserting_case
def a_backup_of_large_records_can_be_restored():
    """docs/replication.md, Backups: an empty node "takes everything"."""
    with Network(nodes=3) as (_, node, other), tempfile.TemporaryDirectory() as folder:
        file = Path(folder) / "backup"
        save_all(node, large(1_000, 100))
        need(packages("backup", node, file).returncode == 0, "control: no backup")
        need(packages("restore", other, file).returncode == 0 and count(other) == 100, "control: no restore")
        save_all(node, large(2_000, 340))
        need(packages("backup", node, file).returncode == 0, "no backup")
        held = len(file.read_text().splitlines()) - 1
        restart(other, emptied=True)
        run = packages("restore", other, file)
        assert run.returncode == 0 and count(other) == held, \
            f"{count(other)} of the backup's {held} records were restored: {run.stderr.strip().splitlines()[-1].strip()}"


@directly_asserting_case
def a_replaced_payment_does_not_come_back_from_a_backup():
    """docs/watchtower.md: a restore "brings back nothing that it has seen abandoned or replaced since"."""
    with Network(nodes=2) as (_, node), tempfile.TemporaryDirectory() as folder:
        def is_back(k, is_bumped):
            (payment, package, bump), file = replaced_twice(k), Path(folder) / "backup"
            node.accept(payment)
            need(packages("backup", node, file).returncode == 0, "no backup")
            node.accept(*package)
            if is_bumped:
                node.accept(bump)
            need(not knows(node, payment), "the payment's record did not end")
            need(packages("restore", node, file).returncode == 0, "no restore")
            return knows(node, payment) and node.getpackagestatus(payment.txid)["state"]

        need(not is_back(1, False), "control: it came back without the bump")
        state = is_back(2, True)
        assert not state, f"the replaced payment is saved again, and {state}"
