"""A bad sector among the coins must cost no more than changed bytes there do."""
import time

from common import hexes, need
from disk import Disk, Site, soon
from ferro import Tx, coin
from groups import is_success
from harness import promise, spawn
from verdicts import case


def rescue_is_in_time(is_unreadable: bool, rung_count: int = 40) -> bool:
    """The damage hits the coin of one ladder. The rescue is another wallet's, and its coin needs no disk."""
    parent, rescue = Tx([coin(0)], 1_000), Tx([coin(1)], 5_000)
    rungs = [Tx([parent.out(0)], 1_000 + 1_000 * n) for n in range(rung_count)]
    with Site() as site:
        builder, relay = site.node("builder").start(), site.node("relay")
        builder.mine(), relay.start(), builder.block(parent), builder.mine(8)
        need(soon(lambda: relay.getblockcount() == 10), "the relay lacks blocks")
        need(is_success(relay.submitladder([], hexes(rungs), 100)), "the ladder was refused")
        time.sleep(0.5)
        relay.shut_down()  # so that the coin is no longer in its memory
        disk = Disk(relay.home)
        relay.start(disk=disk)
        time.sleep(2)
        size = (relay.data / "chain/ledger").stat().st_size
        need(size <= 4_096, "the coins take more than a sector")
        if is_unreadable:
            rule = disk.rule("read", "chain/ledger", "bad-sector", span=(0, size))
        else:
            with open(relay.data / "chain/ledger", "r+b") as ledger:
                ledger.write(bytes(size))
        builder.block()
        time.sleep(1)
        need(not is_unreadable or disk.hits(rule), "no read failed")
        spawn(soon, lambda: is_success(relay.submit(rescue)), 10)
        return soon(lambda: builder.holds(rescue), 10)


@case
def bad_sector_under_one_ladder_delays_no_other_rescue() -> None:
    """docs/spec.md: "A running node whose coins are damaged … goes on saving, offering and climbing.\""""
    need(rescue_is_in_time(False), "the control was late")
    promise(rescue_is_in_time(True), "an unrelated rescue had not reached the builder after 10 s")
