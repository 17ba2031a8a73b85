"""A node goes on saving while it cannot read its coins. What it then fails to find must not decide a record's fate."""
import errno
import time

from common import need, state
from disk import Disk, Site, soon
from ferro import Tx, coin
from groups import is_success, outcome, point
from harness import promise
from verdicts import case


def close_fires(is_unreadable: bool) -> bool:
    funding = Tx([coin(0)], 1_000)
    close = Tx([funding.out(0)], 2_000, locktime=15)
    with Site() as site:
        builder, relay = site.node("builder").start(), site.node("relay")
        builder.mine(), relay.start(), builder.block(funding), builder.mine(10)
        need(soon(lambda: relay.getblockcount() == 12), "the relay lacks blocks")
        time.sleep(0.5)
        relay.shut_down()  # so that the funding is no longer in its memory
        disk = Disk(relay.home)
        relay.start(disk=disk)
        time.sleep(1)

        def is_armed() -> bool:
            return is_success(outcome(lambda: relay.armpackage([close.hex], point(funding.out(0)))))
        rules = [disk.rule("read", "chain/", errno.EIO)] if is_unreadable else []
        was_armed = is_armed()
        time.sleep(0.3)
        disk.lift(*rules)
        need(all(disk.hits(rule) for rule in rules), "no read failed")
        time.sleep(8)  # it restarts itself meanwhile
        need(was_armed or soon(is_armed), "the close was refused")
        [builder.block() for _ in range(4)]  # empty, so that the close stays in the pool
        need(soon(lambda: relay.getblockcount() == 16, 30), "the relay did not recover")
        need(state(relay, close) != -5, "the close is unknown")
        return soon(lambda: builder.holds(close), 10)


@case
def close_that_was_armed_while_the_coins_were_unreadable_fires() -> None:
    """docs/spec.md: "It becomes an ordinary saved package once its parents are pooled or confirmed and its locks have ended.\""""
    need(close_fires(False), "the control did not fire")
    promise(close_fires(True), "its funding is confirmed and its lock has ended, but it is still armed")
