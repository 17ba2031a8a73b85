"""A group whose members have all lost their records, and that awaits its restore."""
import shutil

from ferro import Tx, coin
from harness import Net, happens, need, wait
from storage import again, done, gateway_for, is_healthy, outcome, packages, start_group, state
from verdicts import reporting_case


@reporting_case
def incomplete_group_gets_a_leader_after_a_restart(is_trigger: bool) -> str | None:
    """It saves 3,000 packages, and all members are stopped and started. The trigger is that its backup has yet to be restored."""
    with Net(relays=3) as (builder, *members):
        builder.start().reaches(0).mine()
        start_group(builder, members)
        gateway = gateway_for(members)
        gateway.accept(Tx([coin(1)], 1_000))
        done(packages(gateway, "backup", file := builder.dir / "packages.jsonl"))
        for member in members:
            member.kill()
            shutil.rmtree(member.data / "saved")
            shutil.rmtree(member.data / "group")
        [member.again() for member in members]
        again(lambda: gateway.accept(Tx([coin(2)], 1_000)))
        txs = [Tx([coin(10 + k)], 1_000) for k in range(3_000)]
        for at in range(0, len(txs), 10):
            replies = gateway.batch([("submitpackage", [tx.hex]) for tx in txs[at:at + 10]])
            need(all(it.get("result", {}).get("package_msg") == "success" for it in replies), "a package was refused")
        if not is_trigger:
            done(packages(gateway, "restore", file))
            [member.markcomplete() for member in members]
            wait(lambda: is_healthy(gateway), "the group to be complete")

        [member.stop() for member in members]
        [member.again() for member in members]

        def submit() -> object:
            return outcome(lambda: gateway.submitpackage([Tx([coin(3)], 1_000).hex])["package_msg"])
        if happens(lambda: submit() == "success", 30, step=0.5):
            return None
        restore, resumed = packages(gateway, "restore", file), [outcome(it.resumegroup) for it in members]
        return (f"with all three up for 30 s, a package gets {submit()}, and an acknowledged one's status is {state(gateway, txs[0])}. "
                f"The restore fails with {restore.stderr.split(': ', 2)[-1].strip()!r}, and `resumegroup` gets {resumed}")
