#!/usr/bin/env python3
"""What a node must still know once its data directory, or the chain in it, has been emptied or put back."""
import shutil
import time

from harness import CASES, Net, Tx, case, coin, happens, later, need, promise, run_cases, spend_and_mine, wait
from readiness_cases import judge_first_answer

CASES.clear()  # of the file that lends its judge


def is_well(node):
    return node.health()[0] == 200


@case
def emptied_directory_does_not_pass_for_a_new_node():
    with Net(1, 1) as (builder, relay):
        builder.start().reaches(0).mine(3), relay.start(addnode=[builder]).reaches(3).stop()
        relay.wipe(), relay.again().reaches(3)
        wait(lambda: is_well(relay), "the control, a relay that had saved nothing, to be well")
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


if __name__ == "__main__":
    run_cases()
