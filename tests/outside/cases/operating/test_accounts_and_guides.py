"""The accounts' file, and the guide's steps."""
import subprocess
import time

from common import hexes
from ferro import Tx, coin
from groups import role
from harness import FERRO, Net, happens, need, wait
from operators import ACCOUNTS, ALICE, command, configure, gateway_for, is_healthy, start_members, succeed, tried
from providers import Client
from releases import last_release
from storage import pair
from verdicts import reporting_case


@reporting_case
def node_survives_its_own_restart_beside_a_faulty_accounts_file(has_typo: bool) -> str | None:
    """operating.md: with a faulty file "the last good one stays in use", and "If the chain is damaged, wait"."""
    with Net(relays=1) as (builder, relay):
        builder.start().reaches(0).mine()
        configure(relay, builder).reaches(1)
        funds = [Tx([coin(100 + n)], 2_000, outputs=20) for n in range(200)]
        builder.block(*funds), builder.mine(2), relay.reaches(4)
        rungs = [Tx([coin(1)], 1_000 << n) for n in range(8)]
        need(Client(relay, ALICE).submitladder([], hexes(rungs), 7)["package_msg"] == "success", "the ladder was refused")
        relay.stop(), relay.again().reaches(4)
        (relay.dir / "accounts.toml").write_text(ACCOUNTS + '[carol]\nid = 3\npassword = "fourth' + ("\n" if has_typo else '"\n'))
        time.sleep(1.5)
        need(is_healthy(relay), "the node is not healthy before the damage")
        with open(ledger := relay.data / "chain/ledger", "r+b") as file:
            file.seek(4_096), file.write(bytes(ledger.stat().st_size - 4_096))
        [tried(lambda tx=tx: relay.gettxout(tx.txid, 0)) for tx in funds]
        wait(lambda: relay.process.poll() is not None or relay.log().count("started id=") == 3, "the node to restart itself", 60)
        builder.block()
        if happens(lambda: builder.holds(rungs[-1]), 15):
            return None
        return f"the ladder missed its top rung, and the node exited {relay.process.poll()} with: {relay.log().splitlines()[-1].rpartition('/')[2]}"


@reporting_case
def guides_rolling_restart_gets_through_the_upgrade(is_upgrade: bool) -> str | None:
    """guide.md, step 8: "Do this to change a setting or the program". The control restarts a group that is new already."""
    with Net(relays=3) as (builder, *members):
        def start() -> object:
            builder.start().reaches(0).mine()
            start_members(members, builder)
            return gateway_for(members, has_accounts=False)
        if is_upgrade:
            with last_release():
                gateway = start()
        else:
            gateway = start()
        builder.stop(), builder.again().reaches(1)
        time.sleep(16)
        first = next(it for it in members if role(it) == "follower")
        first.stop(), first.again()
        succeed(first, "status", "--wait", "30")
        code, said = command(gateway, "status", "--wait", "40")
        return f"after 40 s the gateway is still not ok: {said.partition('Warnings')[2].strip().splitlines()[0]}" if code else None


@reporting_case
def emptied_accounts_file_is_not_taken_in_silence(is_emptied: bool) -> str | None:
    """operating.md: "A faulty file is logged and shown in `ferro status`". The control's file is cut within its first line."""
    with Net(relays=1) as (builder, relay):
        builder.start().reaches(0).mine()
        configure(relay, builder).reaches(1)
        (relay.dir / "accounts.toml").write_text("" if is_emptied else ACCOUNTS[:4])
        time.sleep(1.5)
        reply, (code, _) = tried(Client(relay, ALICE).getblockcount), command(relay, "status")
        if reply != 1 and code == 0:
            return f"every account gets status {reply.code}, `ferro status` exits 0, and the log has {relay.log().count('WARN')} warnings"
        return None


@reporting_case
def guides_settings_start_under_the_service(is_read_only: bool) -> str | None:
    """guide.md: "put each one's files in `/etc/ferro`, and use `systemctl`". The service makes that folder read-only."""
    with Net(relays=1) as (builder, relay):
        builder.start().reaches(0).mine()
        relay.start(addnode=[builder]).wipe()
        [it.unlink() for it in relay.dir.glob("node.key.*")]
        mount = 'mount --bind "$0" "$0" && mount -o remount,bind,ro "$0"' if is_read_only else "true"
        words = ["unshare", "-rm", "sh", "-c", f'{mount} && "$@" --check && exec "$@"', relay.dir, FERRO, "node", "--config", relay.dir / "node.toml"]
        relay.process = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        if happens(lambda: relay.height() == 1, 5):
            return None
        relay.kill()
        return f"the node exits {relay.process.returncode}: {relay.process.stderr.read().replace(str(relay.dir), '/etc/ferro').strip()}"


@reporting_case
def changed_password_ends_while_accounts_are_being_added(is_busy: bool) -> str | None:
    """operating.md: "Changes apply within a second". Each version of the file is whole, and renamed into place."""
    with Net(relays=1) as (builder, relay):
        builder.start().reaches(0).mine()
        configure(relay, builder).reaches(1)
        text = ACCOUNTS.replace("first", "changed")
        for n in range(50):
            text += f'[customer-{n}]\nid = {10 + n}\npassword = "{n}"\n' * is_busy
            (relay.dir / "draft").write_text(text)
            (relay.dir / "draft").rename(relay.dir / "accounts.toml")
            time.sleep(0.15)
        return "her old password still works 7.5 s after its change" if tried(Client(relay, ALICE).getblockcount) == 1 else None


@reporting_case
def node_that_waits_for_a_builder_can_be_backed_up(is_waiting: bool) -> str | None:
    """replication.md: "You can back up any running node or gateway"."""
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        relay.accept(Tx([coin(1)], 2_000))
        if is_waiting:
            builder.stop()
        relay.stop(), relay.again()
        wait(lambda: isinstance(tried(relay.health), tuple), "the node's port")
        code, said = command(relay, "packages", "backup", builder.dir / "backup")
        return f"the backup fails with{said.partition('backup:')[2]}" if code else None
