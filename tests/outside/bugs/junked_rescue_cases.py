"""Rescues that a full carrier has taken for junk still get past a full builder."""
import time

from connectors_cases import SMALL_POOL, crowd, rescue
from harness import CASES, Net, case, happens, need, promise, run_cases

CASES.clear()  # those of connectors_cases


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


if __name__ == "__main__":
    run_cases()
