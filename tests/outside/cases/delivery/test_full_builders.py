"""A full relay sends each package that it acknowledges, however many others wait.
Packages that pay the going price get past full carriers and full builders.
"""
import time

from clients import SMALL_POOL, Wallet, crowd, rescue, served
from ferro import Tx, coin
from groups import is_success
from harness import Net, happens, need, promise, wait
from verdicts import case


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


@case
def a_small_burst_gets_past_a_full_carrier_and_a_full_builder():
    def fate(count):
        with Net(2, 2) as (full, roomy, carrier, relay):
            full.start(settings=SMALL_POOL), roomy.start(addnode=[full])
            full.reaches(0), roomy.reaches(0)
            carrier.start(addnode=[full], published=[full], settings=SMALL_POOL).reaches(0)
            relay.start(addnode=[carrier], published=[]).reaches(0)
            crowd(roomy, [full, carrier])
            time.sleep(3)
            rescues = [rescue(1_000 + n) for n in range(count)]
            for package in rescues:
                relay.accept(*package)
            happens(lambda: all(roomy.holds(child) for _, child in rescues), 30, 0.5)
            relay.accept(*(last := rescue(5_000)))
            return sum(roomy.holds(child) for _, child in rescues), happens(lambda: roomy.holds(last[1]), 10)
    need(fate(20) == (20, True), "the control failed")
    held, has_last = fate(150)
    promise(held == 150 and has_last, f"after 30 s the builder with room has {held} of 150. A later rescue arrived: {has_last}")


@case
def full_builder_passes_on_a_wallets_burst():
    """Promise 3. The wallet's one peer is a full builder, and no courier reaches the builder that has room."""
    def held_in_time(count):
        with Net(2, 1) as (full, roomy, relay):
            full.start(settings=SMALL_POOL, published=[full]), roomy.start(addnode=[full], published=[full])
            full.reaches(0), roomy.reaches(0)
            relay.start(addnode=[full], published=[]).reaches(0)
            crowd(roomy, [full])
            time.sleep(3)
            txs = [Tx([coin(10_000 + n)], 17_000, pad=2_000) for n in range(count)]
            replies = relay.batch([("submitpackage", [it.hex], 0) for it in txs])
            need(all(is_success(it.get("result")) for it in replies), "a package was refused")

            def held():
                return len({it.txid for it in txs} & set(roomy.getrawmempool()))
            happens(lambda: held() == count, 10, 0.2)
            return held()
    need(held_in_time(50) == 50, "the control, with 50 packages, was late")
    held = held_in_time(300)
    promise(held == 300, f"after 10 s the builder with room has {held} of 300 packages of 2 kB")
