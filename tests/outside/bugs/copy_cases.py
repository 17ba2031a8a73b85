"""A copy replaces another only if it includes it, whatever became of the directory in between."""
import shutil

from harness import Net, case, need, promise, run_cases
from ferro import Tx, coin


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


if __name__ == "__main__":
    run_cases()
