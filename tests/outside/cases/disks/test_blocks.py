import fcntl
import os
import queue
import time
from contextlib import suppress

from ferro import FAUCET_ADDRESS, RpcError, Tx, coin
from harness import Net, Peer, TXS_Q, happens, need, promise, spend_and_mine
from sync import control_first_answer, damage
from verdicts import case


@case
def block_acknowledged_on_a_full_disk_is_lost():
    """docs/operating.md: "It is safe to kill a node at any moment"; crates/node/src/building/api.rs: "The reply comes when the
    tip, the pool and the disk have all followed". The disk is full when a block is ordered."""
    with Net(1) as (builder,):
        kept = builder.start().reaches(0).mine(3)[-1]
        builder.kill()
        need(builder.again().reaches(3).getbestblockhash() == kept, "control: a block was lost from a sound disk")
        builder.fill_disk()
        try:
            block = builder.mine()[0]
        except RpcError:
            return
        builder.stop()
        need(builder.again().first_answer(20)[0], "it did not come back")
        promise(builder.getbestblockhash() == block, f"generatetoaddress returned block 4, and after a clean restart the tip is {builder.height()}")


@case
def invalidation_acknowledged_on_a_full_disk_is_lost():
    """docs/rpc.md: invalidateblock "rules out a block and its descendants, on this node only and for good"."""
    with Net(1, 1) as (builder, relay):
        blocks = builder.start().reaches(0).mine(5)
        relay.start(addnode=[builder]).reaches(5).invalidateblock(blocks[4])
        relay.kill()
        control_first_answer(relay.again(), 4)
        relay.fill_disk()
        try:
            relay.invalidateblock(blocks[2])
        except RpcError:
            return
        need(relay.height() == 2, "the tip did not move")
        relay.stop()
        answer, _ = relay.again().first_answer(20)
        promise(answer == 2, f"it returned null for block 3, and after a clean restart the tip is {answer}")


@case
def blocks_acknowledged_after_damage_are_lost():
    """The same promises, and /health is 503 when a node "cannot write". One bit of an old block is damaged, and a stranger asks
    for that block. The builder then acknowledges a payment, and 30 blocks that end its record."""
    with Net(1) as (builder,):
        spend_and_mine(builder.start().reaches(0), 10)
        first = builder.getblockhash(1)
        builder.stop(), damage(builder, first)
        builder.again().reaches(10).mine(1)
        builder.stop()
        control_first_answer(builder.again(), 11)
        with suppress(queue.Empty):
            Peer.dial(builder).ask(TXS_Q, bytes.fromhex(first)[::-1] + b"\x01\x01")
        payment = Tx([coin(1)], 1_000)
        try:
            builder.sendrawtransaction(payment.hex)
            builder.mine(30)
        except (RpcError, OSError):
            return
        time.sleep(1)
        health = builder.health()[0]
        builder.stop()
        answer, _ = builder.again().first_answer(20)
        time.sleep(1)
        promise(answer in (None, 41), f"/health stayed {health}, and after a clean restart the tip is {answer} of 41"
                                      + "; the acknowledged payment is in no block and no pool" * (not builder.holds(payment)))


@case
def stopping_node_writes_after_it_has_given_up_its_lock():
    """crates/store/src/dir.rs: a data directory is one "that this process alone may use", and a second node is refused while the
    first has it. A relay is told to stop while it saves a large block. The case takes the lock as a successor would."""
    with Net(1, 1) as (builder, relay):
        builder.start().reaches(0).mine(1)

        def changes_without_the_lock(is_saving):
            relay.start(addnode=[builder]).reaches(builder.height())
            block = builder.generateblock(FAUCET_ADDRESS, [Tx([coin(builder.height() * 1_000 + n)], 1_000, witness_pad=300_000).hex
                                                           for n in range(100)])["hash"]
            need(happens((relay.data / "chain" / f"{block}.block").exists, 20, 0), "the relay did not save the block")
            is_saving or time.sleep(3)
            relay.process.terminate()
            lock = os.open(relay.data, os.O_RDONLY)
            try:
                def is_locked():
                    with suppress(BlockingIOError):
                        return fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB) or True
                need(happens(is_locked, 20, 0), "the lock was never given up")
                log_bytes = (relay.data / "chain" / "log").stat().st_size
                relay.process.wait(30)
                return (relay.data / "chain" / "log").stat().st_size != log_bytes
            finally:
                os.close(lock)

        need(not changes_without_the_lock(False), "control: an idle node wrote without the lock")
        promise(not any(changes_without_the_lock(True) for _ in range(3)), "it committed to chain/log while another process held the lock")
