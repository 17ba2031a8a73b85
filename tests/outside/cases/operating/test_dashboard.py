"""What the dashboard says, in a real browser. They need Chromium and playwright-core, which `.ci/install-tools` installs."""
import os
import subprocess
from pathlib import Path

from clients import start_group
from closes import builder_and_relay
from ferro import Tx, coin
from harness import Net, Node, need, wait
from lightningd import fill
from operators import is_healthy
from verdicts import reporting_case

OUTSIDE = Path(__file__).resolve().parents[2]


def shown(server: Node, selector: str, sought: str = "") -> str:
    url = f"http://user:password@127.0.0.1:{server.rpc_port}/#{sought}"
    environment = {**os.environ, "NODE_PATH": str(OUTSIDE.parents[1] / "target/tools/node_modules")}
    done = subprocess.run(["node", OUTSIDE / "steps/page.cjs", url, selector], env=environment, capture_output=True, text=True, timeout=120)
    need(done.returncode == 0, f"the page was not read: {done.stderr[-300:]}")
    return " ".join(done.stdout.split())


@reporting_case
def dashboard_denies_no_armed_record(is_trigger: bool) -> str | None:
    """The control submits a package, where the trigger arms one."""
    with builder_and_relay() as (_, node):
        tx = Tx([coin(1)], 2_000, locktime=100 * is_trigger)
        need((node.armpackage if is_trigger else node.submitpackage)([tx.hex])["package_msg"] == "success", "the call was refused")
        text = shown(node, "#packages", tx.txid)
        return f"a search for it says: {text}" if "No saved package" in text else None


@reporting_case
def dashboard_does_not_call_a_bumped_payment_cheap(is_trigger: bool) -> str | None:
    """The control sends the parent with its child, and the trigger before it."""
    with builder_and_relay(block_vbytes=110_000) as (builder, node):
        fill([builder], 10_000, 2_000)
        parent = Tx([coin(1)], 300)
        child = Tx([parent.out(0)], 60_000)
        [node.accept(*it) for it in ([[parent], [child]] if is_trigger else [[parent, child]])]
        wait(lambda: builder.holds(child) and node.estimatesmartfee(1)["feerate"] > 0.0003, "the child and the price")
        text = shown(node, "#packages", parent.txid)
        return f"its child pays 60,000 sat, and its row says: {text}" if "It pays less" in text else None


@reporting_case
def dashboard_counts_the_copies_that_saving_needs(is_trigger: bool) -> str | None:
    """The gateway acknowledges only what three members of three have, or in the control two."""
    with Net(builders=1, relays=3) as (builder, *members):
        builder.start().reaches(0).mine()
        gateway = start_group(builder, members)
        gateway.kill()
        file = gateway.dir / "gateway.toml"
        file.write_text(file.read_text().replace("copies = 2", f"copies = {2 + is_trigger}"))
        gateway.again()
        wait(lambda: is_healthy(gateway), "the gateway", 30)
        text = shown(gateway, "#group")
        return f"it says: {text[:100]}" if ("Saving goes on if 1 machine fails" in text) == is_trigger else None


@reporting_case
def dashboard_row_shows_a_missed_deadline(is_trigger: bool) -> str | None:
    """The control is a ladder, and the trigger a package."""
    with builder_and_relay() as (builder, node):
        tx = Tx([coin(1)], 2_000)
        reply = node.submitpackage([tx.hex], None, None, "channel", 2) if is_trigger else node.submitladder([], [tx.hex], 2)
        need(reply["package_msg"] == "success", "the call was refused")
        builder.block(), builder.block(), node.reaches(3)
        text = shown(node, "#packages")
        return None if "deadline" in text or "missed" in text else f"its deadline has passed, and its row says: {text}"
