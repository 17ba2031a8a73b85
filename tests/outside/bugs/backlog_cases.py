#!/usr/bin/env python3
"""A full relay sends each package that it acknowledges, however many others wait."""
import time

from connectors_cases import SMALL_POOL, Wallet, crowd, rescue, served
from harness import CASES, Tx, case, coin, happens, need, promise, run_cases, wait

CASES.clear()  # those of connectors_cases


@case
def rescues_behind_16_mib_of_waiting_records_reach_the_builder():
    def late(waiting, count=6_000):
        with served(SMALL_POOL) as (builder, relay, server), Wallet(server) as stranger:
            crowd(builder, [relay])
            for n in range(waiting):
                stranger.broadcast(large := Tx([coin(5_000 + n)], 30 * 90_110, pad=90_000))
            wait(lambda: builder.holds(large), "the stranger's payments")
            time.sleep(3)
            packages = [rescue(1_000 + n) for n in range(count)]
            replies = relay.batch([("submitpackage", [it.hex for it in package], 0) for package in packages])
            need(all(it["result"]["package_msg"] == "success" for it in replies), "a rescue was refused")

            def lacking():
                return len({child.txid for _, child in packages} - set(builder.getrawmempool()))
            happens(lambda: not lacking(), 10, 0.2)
            return lacking()
    need(not late(50), "the control was late")
    count = late(200)
    promise(not count, f"after 10 s the idle builder lacks {count} acknowledged rescues")


if __name__ == "__main__":
    run_cases()
