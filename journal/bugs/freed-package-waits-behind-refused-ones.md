# freed-package-waits-behind-refused-ones

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of delivery
- **Cases:** `freed_package_does_not_wait_behind_refused_ones`
- **Tests:** none

## Known issue

For 76 s.

## How it showed

- **Steps:** A full relay saves 6,000 packages that the builders refuse for conflicts. It saves one more, which pays a little less and is pinned too. That pin goes.
- **Expected:** It is at the builders at once, as without the 6,000.
- **Got:** It took 76 s to reach all three builders. Each allowed it all that time. The case gives up after 30 s.

## Cause

Each round asks about every refused parcel, hears "lacking", and queues it to be offered again, although nothing has changed (`crates/delivery/src/sender/steps.rs`, `advance_round` and `mend`). Those vain offers leave at 96 KiB a second (`courier/route.rs:33`). A parcel for which the builder has sent a hint joins the same queue. Lines are those of 5c6418f6.
