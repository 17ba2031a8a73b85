# freed-package-waits-behind-refused-ones

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of delivery
- **Cases:** `freed_package_does_not_wait_behind_refused_ones`
- **Tests:** `a_freed_parcel_does_not_wait_behind_those_that_stay_pinned`, `nor_does_one_whose_lock_has_ended`

## How it showed

A full relay had 6,000 packages that were pinned at the builders. When the pin of one more went, it took 76 s to reach them.

## Cause

Every round queued every refused parcel to be offered again. One for which a builder had given a hint joined the same queue, which drained at 96 KiB a second.

## Fix

Each refusal has a [prospect](../../crates/delivery/src/refusals.rs). It is *good* after a hint or a notice, *poor* while the builder watches the conflicts and has given no hint, and otherwise *unknown*.
Each prospect has its own queue and budget, by courier and through carriers. Good ones also go on when a builder asks the node to slow down, unless the last of them was in vain.

Two prospects would have left a parcel whose lock ends behind the pinned ones, since no hint tells of that. Poor ones are still repeated, because strangers can push a builder's watches out.

## Cost

By reasoning, the most that a node offers one builder in vain is three budgets, where it was one. The builder's own limit on waste is the same. The queues for carriers have no test of their own.
