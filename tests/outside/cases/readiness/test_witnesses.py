"""What a node must still know once its data directory, or the chain in it, has been emptied or put back."""
import json
import shutil
import time

from ferro import Tx, coin
from harness import Net, happens, later, need, promise, spend_and_mine, wait
from sync import judge_first_answer
from verdicts import case


def is_well(node):
    return node.health()[0] == 200


@case
def emptied_directory_does_not_pass_for_a_new_node():
    with Net(1, 1) as (builder, relay):
        builder.start().reaches(0).mine(3), relay.start(addnode=[builder]).reaches(3).stop()
        relay.replace_disk(), relay.again().reaches(3)
        wait(lambda: is_well(relay), "the control, a new relay, to be well")
        payment, backup = Tx([coin(0)], 1_000), relay.dir / "backup.jsonl"
        relay.accept(payment)
        need(relay.command("packages", "backup", backup).returncode == 0, "no backup")
        for start in ("first", "second"):
            relay.wipe() if start == "first" else relay.kill()
            relay.again().reaches(3)
            promise(not happens(lambda: is_well(relay), 2), f"at its {start} start without its package it is well")
        relay.accept(Tx([coin(1)], 1_000))
        done = relay.command("packages", "restore", backup)
        promise(done.returncode == 0, f"its own backup is refused: {done.stderr}")
        relay.markcomplete()
        promise(happens(lambda: is_well(relay) and relay.holds(payment), 10), f"after the restore: {relay.health()}")


@case
def flag_that_is_left_begins_no_second_chain():
    for lost in ("", "chain"):
        with Net(1, 1) as (builder, relay):
            spend_and_mine(builder.start().reaches(0), 30), relay.start(addnode=[builder]).reaches(30)
            builder.kill(), shutil.rmtree(builder.data / lost), relay.pause(), later(3, relay.resume)
            builder.process = None  # so that it is given the flag again
            judge_first_answer(builder.again(), 30, 30, "with --new-network left in its command")


@case
def sole_builder_on_an_old_disk_waits_for_a_relay():
    with Net(1, 1) as (builder, relay):
        builder.start().reaches(0).mine(3), relay.start(addnode=[builder]).reaches(3)
        wait((builder.data / "contacts").exists, "it to note that it has had a peer", 40)
        builder.back_up(), spend_and_mine(builder.again().reaches(3), 27), relay.reaches(30)
        relay.pause(), builder.roll_back(), later(14, relay.resume)
        judge_first_answer(builder.again(), 30, 45, "before its relay had dialled it")


@case
def ruling_outlasts_an_emptied_chain():
    with Net(1, 1) as (builder, relay):
        blocks = builder.start().reaches(0).mine(3)
        relay.start(addnode=[builder]).reaches(3).invalidateblock(blocks[2])
        relay.kill(), relay.again().reaches(2).kill()
        shutil.rmtree(relay.data / "chain")
        relay.again().first_answer(20), time.sleep(1)
        promise(relay.height() == 2, f"it is at {relay.height()}, and block 3 was ruled out")


def first_height(copied_at):
    """The copy is from before its first peer. With no `copied_at` the directory is emptied."""
    with Net(1, 1) as (builder, relay):
        builder.start().reaches(0)
        if copied_at:
            builder.mine(copied_at)
        builder.back_up()
        spend_and_mine(builder.again().reaches(copied_at or 0), 30 - (copied_at or 0))
        relay.start(addnode=[builder]).reaches(30), time.sleep(0.5)
        relay.pause(), builder.wipe() if copied_at is None else builder.roll_back(), later(3, relay.resume)
        return builder.again().first_answer(30)[0]


@case
def copy_from_before_the_first_block_begins_no_second_chain():
    need(first_height(None) == 30, "the control, with an empty directory, did not wait")
    promise((height := first_height(0)) == 30, f"without --new-network it answered {height}, and has had 30")


@case
def copy_from_before_the_first_peer_waits():
    promise((height := first_height(3)) == 30, f"it answered {height}, and has had 30")


@case
def new_relay_does_not_vouch_for_a_directory_that_is_known_to_be_old():
    """The control is `sole_builder_on_an_old_disk_waits_for_a_relay`."""
    with Net(1, 2) as (builder, relay, newcomer):
        builder.start().reaches(0).mine(3), relay.start(addnode=[builder]).reaches(3)
        wait((builder.data / "contacts").exists, "it to note that it has had a peer", 40)
        builder.back_up(), spend_and_mine(builder.again().reaches(3), 27), relay.reaches(30)
        relay.pause(), builder.roll_back(), later(14, relay.resume)
        builder.again(), newcomer.start(addnode=[builder])
        height, seconds = builder.first_answer(45)
        promise(height == 30, f"it answered {height} after {seconds:.1f} s, and has had 30")


@case
def founder_leaves_its_group_as_any_member_does():
    with Net(1, 3) as (builder, *members):
        builder.start().reaches(0).mine(1)
        founder, other, _ = members
        founder.start(addnode=[builder]).reaches(1).accept(Tx([coin(0)], 1_000))
        founder.stop()
        listed = json.dumps([f"{it.id}@127.0.0.1:{it.port}" for it in members])
        [it.start(addnode=[builder], settings=f"[group]\nmembers = {listed}\n") for it in members]
        wait(lambda: all(it.height() == 1 and it.health()[0] == 200 for it in members), "the group", 30)
        file = builder.dir / "backup"
        need(founder.command("packages", "backup", file).returncode == 0, "no backup")
        [it.wipe() for it in members]
        for node, check in (other, need), (founder, promise):
            node.start(addnode=[builder]).reaches(1)
            need(node.command("packages", "restore", file).returncode == 0, "the restore failed")
            node.markcomplete()
            check(happens(lambda node=node: node.health()[0] == 200, 5), f"after the group's whole backup: {node.health()}")
