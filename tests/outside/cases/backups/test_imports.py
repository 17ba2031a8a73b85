import random
import resource
import shutil
import subprocess
import time

from ferro import RpcError, Tx, coin
from harness import FERRO, Net, need, promise, spawn, wait
from layouts import Ladder, undo_a_payout
from verdicts import Unproven, case


def records(node):
    return node.listpackages()["packages"]


@case
def record_that_grew_in_a_reorganization_can_be_imported():
    """docs/rpc.md: `importpackage` "saves a record that some node has listed". docs/watchtower.md: a backup is restored with
    `ferro packages restore`. One saved payment descends from 18 MB of a stranger's transactions, in blocks that are undone."""
    def play(pad):
        with Net(1, 2) as (builder, relay, spare):
            builder.start().reaches(0), relay.start(addnode=[builder]).reaches(0)
            undo_a_payout(builder, relay, 46, 1, pad)
            (record,) = records(relay)
            spare.start(addnode=[builder]).reaches(3)
            try:
                said = spare.importpackage(record["record"])["outcome"]
            except (OSError, RpcError, KeyError, TypeError) as error:
                said = type(error).__name__
            relay.accept(Ladder().parent, Ladder().rungs[0])
            backed_up = relay.command("packages", "backup", relay.dir / "backup")
            restored = spare.command("packages", "restore", "--merge", relay.dir / "backup")
            return said, len(record["record"]) // 2, backed_up.returncode or restored.returncode, spare.listpackages({"brief": True})["total"]

    need((control := play(0))[0] == "saved" and control[2:] == (0, 2), f"control: {control}")
    said, size, code, count = play(390_000)
    promise(said == "saved" and count == 2, f"a payment of 200 bytes is listed as {size / 1e6:.0f} MB, and importing it alone gets {said}; "
                                            f"a backup and restore of the node's 2 records exits with {code}, and restores {count}")


@case
def imported_payment_does_not_weaken_a_package():
    """docs/spec.md §4: a `submitpackage` goes "by courier", and its record ends "144 blocks after it is confirmed". docs/rpc.md: "The order
    of imports does not matter". A wallet gave one transaction to `submitpackage` here, and later to `sendrawtransaction` on another node."""
    with Net(1, 2) as (builder, relay, other):
        builder.start().reaches(0), relay.start(addnode=[builder]).reaches(0), other.start(addnode=[builder]).reaches(0)
        control, tx = Tx([coin(0)], 1_000), Tx([coin(1)], 1_000)
        relay.accept(control), relay.accept(tx)
        relay.sendrawtransaction(control.hex), other.sendrawtransaction(tx.hex)
        relay.importpackage(records(other)[0]["record"])
        kinds = {it["txids"][0]: it["kind"] for it in records(relay)}
        time.sleep(1)
        asked = {it.txid: relay.getpackagestatus(it.txid)["builders"]["asked"] for it in (control, tx)}
        builder.block(control, tx), builder.mine(30), relay.reaches(31), time.sleep(1)
        alive = {it["txids"][0] for it in records(relay)}
        need(kinds[control.txid] == "package" and asked[control.txid] and control.txid in alive, "control: the same two calls on one node weakened it")
        promise(asked[tx.txid] and tx.txid in alive, f"after the import its kind is {kinds[tx.txid]} and `builders.asked` is {asked[tx.txid]}; "
                                                     f"31 blocks later its record is {'there' if tx.txid in alive else 'gone'}")


@case
def call_is_answered_while_its_record_cannot_be_deleted():
    """docs/spec.md: "If the disk takes a write, fails, and then refuses to take it back, the call gets error -20". Promise 2:
    "Refused packages get an explicit reason". Two calls are written together. The first fills the pool, which then refuses the
    second. The disk fills just before that record is deleted again."""
    def play(room):
        """`room` is how far the log may grow. Returns the replies, or None, and how far it grew."""
        with Net(1) as (node,):
            node.start(settings="[pool]\nmax_vbytes = 20_000\n").reaches(0)
            node.accept(Tx([coin(0)], 1_000))
            end = lambda: int.from_bytes((node.data / "saved" / "logged").read_bytes()[:8], "little")
            before = end()
            room and resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (before + room, resource.RLIM_INFINITY))
            try:
                replies = node.batch([("submitpackage", [tx.hex], 0) for tx in (Tx([coin(1)], 2_000_000, pad=19_840), Tx([coin(2)], 1_000))], timeout=30)
            except TimeoutError:
                return None, end() - before
            return [it["result"]["package_msg"] if "result" in it else it["error"]["code"] for it in replies], end() - before

    said, grown = play(None)
    need(said == ["success", "mempool min fee not met"], f"control: {said}")
    for short in 8, 40, 8, 40:  # the two writes may or may not share an entry
        said, _ = play(grown - short)
        promise(said, "neither call has a reply after 30 s")
        if said[1] == -20:
            return
    raise Unproven(f"the deletion did not fail: {said}")


class Load:
    """Calls `job(n)` again and again, until it is left."""

    def __init__(self, job):
        self.job, self.count, self.is_over = job, 0, False

    def __enter__(self):
        def run():
            while not self.is_over and self.count < 10**6:
                self.job(self.count)
                self.count += 1
        self.thread = spawn(run)
        return self

    def __exit__(self, *_):
        self.is_over = True
        self.thread.join()


@case
def copy_of_saved_taken_under_load_can_be_restored():
    """docs/operating.md: `--salvage` "opens a copy of `saved` that was taken while the node ran". The copy is made by `tar`,
    in the order of names, while wallets submit. The copy of the idle node must open without it."""
    with Net(1) as (node,):
        node.start().reaches(0)
        for first in range(0, 20_000, 2_000):
            node.batch([("submitpackage", [Tx([coin(k)], 1_000, witness_pad=500).hex], 0) for k in range(first, first + 2_000)])
        copy = lambda name: subprocess.run(["tar", "--sort=name", "-czf", node.dir / name, "-C", node.data, "saved"], capture_output=True)
        copy("idle")
        with Load(lambda n: node.accept(Tx([coin(100_000 + n)], 1_000))):
            [copy(f"busy-{n}") for n in range(5)]

        def restored(name):
            node.kill(), shutil.rmtree(node.data / "saved")
            subprocess.run(["tar", "-xzf", node.dir / name, "-C", node.data], check=True)
            if name != "idle":
                subprocess.run([FERRO, "node", "--config", node.dir / "node.toml", "--salvage"], check=True, capture_output=True)
            node.again()
            wait(lambda: node.process.poll() is not None or node.height() == 0, "the start")
            return node.process.poll() is None and node.listpackages({"brief": True, "limit": 1})["total"] >= 20_000

        need(restored("idle"), "control: a copy of the idle node was refused")
        refused = [node.log().strip().splitlines()[-1] for n in range(5) if not restored(f"busy-{n}")]
        promise(not refused, f"{len(refused)} of 5 copies, each with all 20,000 earlier records, were refused: {refused and refused[0].replace(str(node.data), 'data')[:150]!r}")


@case
def backup_has_every_package_while_wallets_repeat_them():
    """`ferro packages backup`: "Write every saved package to a file". No package is added, bumped or abandoned. Wallets only submit
    the same ones again, as they do after every block."""
    with Net(1) as (node,):
        node.start().reaches(0)
        calls = [("submitpackage", [Tx([coin(k)], 1_000).hex], 0) for k in range(5_000)]
        node.batch(calls)

        def written():
            need(node.command("packages", "backup", node.dir / "backup").returncode == 0, "the backup failed")
            return len((node.dir / "backup").read_text().splitlines()) - 1

        need(written() == 5_000, "control: records were missing from an idle node's backup")
        with Load(lambda n: node.batch(random.sample(calls, 50))):
            counts = [written() for _ in range(10)]
        promise(min(counts) == 5_000, f"{sum(it < 5_000 for it in counts)} of 10 backups exited with 0 and lack up to {5_000 - min(counts)} of the 5,000 packages")
