import shutil

from common import state
from ferro import Tx, coin
from harness import Net, happens, need, promise
from meeting_ladders import ok
from storage import done, packages, pair
from verdicts import case


def back_up(node, file):
    return node.command("packages", "backup", file).returncode == 0


def is_skipped(node, file):
    done = node.command("packages", "restore", file)
    need(done.returncode == 0, f"the restore failed: {done.stderr}")
    return done.stdout.startswith("Restored nothing")


@case
def old_directory_that_has_passed_its_backup_neither_overwrites_nor_skips_it():
    with Net() as (node,):
        node.start().reaches(0).mine()
        file, late = node.dir / "packages", Tx([coin(0)], 1_000)
        node.back_up()
        node.again().reaches(1).accept(late)
        need(back_up(node, file), "the first backup failed")
        node.kill()
        need(back_up(node.again().reaches(1), file) and is_skipped(node, file), "a mere restart made the backup another's")
        node.roll_back()
        node.again().reaches(1)
        for k in range(1, 40):
            node.accept(Tx([coin(k)], 1_000))
        promise(not back_up(node, file) and late.txid in file.read_text(), "the only copy of a package is gone")
        promise(not is_skipped(node, file) and node.getpackagestatus(late.txid), "the restore left the package out")
        node.markcomplete()
        node.kill()
        promise(is_skipped(node.again().reaches(1), file) and back_up(node, file), "the node has forgotten the restore")


@case
def each_backup_is_taken_once_after_each_loss_in_either_order():
    with Net() as (node,):
        node.start().reaches(0).mine()
        files, txs = [node.dir / name for name in ("daily", "hourly")], [Tx([coin(k)], 1_000) for k in (0, 1)]
        for file, tx in zip(files, txs, strict=True):
            node.accept(tx)
            need(back_up(node, file), "a backup failed")
            node.kill()
            node.again().reaches(1)
        for order, expected in ([0, 1, 0, 1], [False, False, True, True]), ([1, 0, 1], [False, True, True]):
            node.stop()
            shutil.rmtree(node.data / "saved")
            node.again().reaches(1)
            skipped = [is_skipped(node, files[at]) for at in order]
            promise(skipped == expected, f"of the restores {order}, these were skipped: {skipped}")
            promise(all(node.getpackagestatus(tx.txid) for tx in txs), "a package is missing")


@case
def backup_keeps_the_draft_of_another_node():
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        builder.accept(Tx([coin(1)], 1_000))
        done(packages(builder, "backup", relay.dir / "other"))
        shutil.copy(relay.dir / "other", relay.dir / "file.new")
        done(packages(relay, "backup", relay.dir / "file"))
        kept = [it.read_bytes() for it in relay.dir.glob("file.new*")]
        promise(kept == [(relay.dir / "other").read_bytes()], "the other node's records are gone")


@case
def import_does_not_revive_an_abandoned_armed_record():
    with Net() as (builder,):
        builder.start().reaches(0)
        cheat, plain = Tx([coin(0)], 1_000), Tx([coin(1)], 1_000)
        justice = Tx([cheat.out(0)], 5_000)
        builder.accept(plain)
        ok(builder.armpackage([justice.hex]))
        backup = builder.listpackages({"snapshot": True})["packages"]
        builder.abandonpackage(plain.txid), builder.abandonpackage(justice.txid)
        need(state(builder, justice) == -5, "the abandonment did nothing")
        for entry in backup:
            builder.importpackage(entry["record"])
        need(state(builder, plain) == -5, "an ordinary record came back")
        builder.block(cheat)
        promise(not happens(lambda: builder.holds(justice), 3), "the abandoned record was armed again, and fired")


@case
def old_directory_does_not_overwrite_its_newer_backup():
    with Net() as (builder,):
        builder.start().reaches(0)
        builder.mine()
        builder.accept(Tx([coin(0)], 1_000))
        builder.back_up()
        builder.again().reaches(1)
        for n in range(1, 50):
            builder.accept(Tx([coin(n)], 1_000))
        path = builder.dir / "packages.jsonl"
        need("Wrote 50" in builder.command("packages", "backup", path).stdout, "the first backup failed")
        builder.roll_back()
        builder.again().reaches(1)
        said = builder.command("packages", "backup", path)
        promise(len(path.read_text().splitlines()) > 50, f"49 records of the backup are gone: {said.stdout[:15]}")
