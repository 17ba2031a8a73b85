"""Whatever a method has acknowledged holds, after each kind of fault. `changes.py` has the calls."""
import errno
import os
import random
import re
import shutil
import struct
from contextlib import contextmanager
from itertools import count, permutations, product

from changes import FORGOTTEN_AT_A_RESTART, MARK, NEEDS_A_GROUP, ONLY_READS, Refused, all_changes
from disk import Disk
from ferro import RpcError, Tx, coin
from forks import with_clock
from harness import Net, happens, need, promise
from storage import done, flip, packages, start_with
from verdicts import case

BYSTANDER = Tx([coin(0)], 2_000)


class Trial:
    """A lone builder that has had what each change needs before it. Its directory of that moment is kept."""

    def __init__(self, node):
        self.node, self.disk = node, None
        self.changes = all_changes(node.start().reaches(0))
        node.replace_disk()
        node.again().is_declared_ready().mine()
        node.accept(BYSTANDER)
        # Where each stretch of the saved log ends, and whose it is.
        self.stretches = [(self.position(), None)]
        for change in self.changes:
            change.before(node)
            self.stretches.append((self.position(), change))
        self.check([], "the control", self.changes)
        self.keep()

    def position(self):
        return self.node.listpackages({"store": True, "brief": True, "limit": 1})["store"]["position"]

    def make(self, change):
        change.make(self.node)
        self.stretches.append((self.position(), change))

    def keep(self):
        shutil.rmtree(self.node.dir / "backup", ignore_errors=True)
        self.node.back_up()
        self.beside_key = {path: path.read_bytes() for path in self.node.dir.glob("node.key.*")}

    def rewind(self):
        """Goes back to that moment. A plain rollback would be a loss, since the files beside the key would stay."""
        self.node.roll_back()
        for path, data in self.beside_key.items():
            path.write_bytes(data)

    def start(self):
        if self.disk:
            shutil.rmtree(self.disk.side)
        self.disk = Disk(self.node.data)
        start_with(self.node, self.disk.env)
        promise(self.node.first_answer(30)[0] is not None, f"it does not start: {self.node.log()[-300:]}")

    def start_before(self, change):
        self.rewind()
        if change is MARK:
            flip(self.node, BYSTANDER)
        self.start()

    def cut_power(self):
        self.node.kill(), self.disk.cut_power(), self.start()

    def check(self, made, when, unmade=()):
        """A start may take a moment to judge its records."""
        wrong = []

        def is_right():
            try:
                wrong[:] = [f"{it} is undone" for it in made if not it.holds(self.node)]
                wrong.extend(f"{it} has taken effect" for it in unmade if it.holds(self.node))
            except RpcError as error:
                wrong[:] = [str(error)]
            return not wrong
        promise(happens(is_right, 10), f"{when}: {', '.join(wrong)}")

    def take_disk(self):
        """Keeps the journal of this run beyond the next start."""
        disk, self.disk = self.disk, None
        return disk


@contextmanager
def new_trial():
    with Net() as (node,):
        yield Trial(node)


@case
def every_changing_method_is_tried():
    with new_trial() as trial:
        trial.start()
        names = re.findall(r"^[a-z]+", trial.node.help(), re.M)
        changing = {name for name in names if not re.search(r"Roles: (any|[^.]*read-only)", trial.node.help(name))}
        known = {it.method for it in [*trial.changes, MARK]} | ONLY_READS | FORGOTTEN_AT_A_RESTART | NEEDS_A_GROUP
        promise(changing == known, f"changes.py and the method table differ in {sorted(changing ^ known)}")


@case
def every_change_outlasts_a_kill_at_its_reply():
    with new_trial() as trial:
        for change in [*trial.changes, MARK]:
            trial.start_before(change)
            change.make(trial.node), trial.cut_power()
            trial.check([change], "after a kill", [it for it in trial.changes if it is not change])


def fail_each(operation, durations=(1, 10**9)):
    """Fails the first such operation of each call, then the second, and so on: once, and from then on until the reply."""
    failures = 0
    with new_trial() as trial:
        for changes, times in product((trial.changes, [MARK]), durations):
            for skip in count():
                failures += (hits := fail_in_turn(trial, changes, (operation, "/", errno.EIO, skip, times)))
                if not hits:
                    break
    need(failures > 5, f"only {failures} were failed")


def fail_in_turn(trial, changes, fault):
    """Judges what a power cut at each reply would have left. Returns how many calls came as far as the fault."""
    trial.start_before(changes[0])
    disk, made, refused, hits, replies = trial.take_disk(), [], [], 0, {}
    for number, change in enumerate(changes):
        rule, is_clear = disk.rule(*fault), True
        try:
            change.make(trial.node)
            made.append(change)
        except Refused:
            refused.append(change)
        except RpcError:
            is_clear = False
        position = disk.position()
        disk.lift(rule)
        hits += (is_hit := disk.hits(rule) > 0)
        if is_hit and is_clear or change is changes[-1]:
            replies[position] = made[:], f"after {change} met the fault {fault}", refused + changes[number + 1:]
    trial.node.kill()
    for position, write in disk.after_power_cuts(replies, random.Random(0)):
        trial.node.replace_disk(), write(trial.node.data, 0), trial.start()
        trial.check(*replies[position])
    shutil.rmtree(disk.side)
    return hits


@case
def every_change_outlasts_each_failed_write():
    fail_each("write")


@case
def every_change_outlasts_each_failed_sync():
    fail_each("sync")


@case
def every_change_outlasts_each_failed_read():
    fail_each("read", (1,))


def places_in(segment):
    """A byte in the middle of each value, and of each deletion's key and tick. An entry has a head of 32 bytes, and a change a key and a length.
    A tick of 0 only fills room."""
    entry = 32
    while size := struct.unpack_from("<I", segment, entry)[0]:
        at, end = entry + 32, entry + 32 + size
        while at < end:
            key, length = struct.unpack_from("<QI", segment, at)
            is_filling, length = (key, length) == (0, 0xFFFF_FFFE), length if length < 0xFFFF_FFFE else 0
            if not is_filling:
                yield at + 12 + length // 2 if length else at
            at += 12 + length
        entry = end + -end % 32


@case
def every_change_outlasts_damage_to_each_other_record():
    with new_trial() as trial:
        trial.start()
        for change in trial.changes:
            trial.make(change), trial.check([change], "the control")
            trial.stretches.append((trial.position(), change))
        trial.keep()
        (path,) = (trial.node.data / "saved").glob("*.segment")
        sound = path.read_bytes()
        need(len(places := list(places_in(sound))) > len(trial.changes), "too few records were found")
        for at in places:
            trial.rewind()
            path.write_bytes(sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1:])
            trial.start()
            trial.check([], f"after damage at byte {at}", [MARK]), MARK.make(trial.node)
            owner = next((change for end, change in trial.stretches if at < end), None)
            trial.check([it for it in trial.changes if it is not owner], f"after damage at byte {at}, written for {owner}")


@case
def every_change_outlasts_each_restore_in_any_order():
    with new_trial() as trial:
        node, files = trial.node, [trial.node.dir / f"backup-{n}.jsonl" for n in range(3)]
        saved = [it for it in trial.changes if it.is_saved]
        trial.start()
        for file, changes in zip(files, ([], saved[::2], saved[1::2]), strict=True):
            for change in changes:
                change.make(node)
            trial.check(changes, "the control")
            done(packages(node, "backup", file))
        trial.keep()
        for order in permutations(files):
            for is_lost, flags in (False, ["--merge"]), (True, ["--merge"]), (True, []):
                trial.rewind()
                if is_lost:
                    shutil.rmtree(node.data / "saved")
                trial.start()
                when = f"after {[it.name for it in order]} were restored with {flags} to a {'lost' if is_lost else 'sound'} store"
                for _ in range(2):
                    for file in order:
                        result = packages(node, "restore", file, *flags)
                        promise(result.returncode == 0, f"{when}: {result.stderr[-200:]}")
                    node.markcomplete()
                    trial.check(saved, when)
                trial.cut_power(), trial.check(saved, f"{when}, and a kill")


@case
def every_change_outlasts_a_restore_from_either_side_of_a_fork():
    """A fast clock makes half the changes, and repeats what the others undo. Those are then made on the old disk."""
    with new_trial() as trial:
        node, saved = trial.node, [it for it in trial.changes if it.is_saved]
        for half in range(2):
            file, later = node.dir / f"backup-{half}.jsonl", saved[half::2]
            trial.rewind()
            start_with(node, with_clock(60)).first_answer(30)
            for change in saved:
                if change not in later:
                    change.make(node)
                elif change.what not in ("a coin", "a conflicted record"):  # whose blocks cannot be made again
                    change.before(node)
            done(packages(node, "backup", file))
            node.roll_back(), trial.start()
            for change in later:
                change.make(node)
            done(packages(node, "restore", file))
            node.markcomplete()
            trial.check(saved, f"after half {half} came after the fork")
            trial.cut_power(), trial.check(saved, f"after half {half} came after the fork, and a kill")


@case
def every_change_outlasts_a_power_cut_at_any_point():
    """The calls come in a random order. Those before the cut hold, and those after it have not happened."""
    seed, cuts = int(os.environ.get("SEED", 1)), int(os.environ.get("CUTS", 30))
    chance = random.Random(seed)
    with new_trial() as trial:
        changes = sorted(trial.changes, key=lambda it: chance.random() if it.is_saved else 1)
        trial.start()
        disk, spans = trial.take_disk(), []
        for change in changes:
            began = disk.position()
            change.make(trial.node)
            spans.append((change, began, disk.position()))
        trial.check(changes, "the control"), trial.node.stop()
        positions = chance.choices([entry[0] for entry in disk.entries()], k=cuts)
        for position, write in disk.after_power_cuts(positions, chance):
            trial.node.replace_disk(), write(trial.node.data, chance.choice([0, 0.5, 0.5, 0.9])), trial.start()
            trial.check([MARK] + [it for it, _, end in spans if end <= position], f"seed {seed}, position {position}",
                        [it for it, began, _ in spans if position <= began])
