# sole-builder-answers-after-12-seconds

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the independent review of what the documents admit
- **Cases:** `sole_builder_on_an_old_disk_waits_for_a_relay`
- **Tests:** `silence_ends_no_start_of_a_sole_builder_that_signs_by_the_clock_or_has_had_more`, `sole_builder_on_an_old_disk_waits_for_a_relay`

## How it showed

A sole builder came back with a disk from height 3, while its relay, at 30, was paused for 14 s. After 12 s it answered from height 3, and showed a spent coin.

## Cause

The wait for its relays ran from the start, so silence passed for evidence.

## Fix

The wait begins when a peer has shown a tip that is as high, and not ahead.

That first held on every network, and stopped three cases that restart a builder while its only relay is down. A wallet's own tests do the same. So where blocks come only on request, the 12 s stay, unless the height that the builder keeps [beside its key](emptied-directory-passes-for-a-new-node.md) shows that its directory is old.

Any peer will do, since an inbound one has no name. So a relay that is just as old, or a stranger who kept that header, still ends the wait. Naming a relay closes that.

## Cost

With timed blocks, a sole builder that has had peers answers -28 until one returns, or until `assumeready`. After a long outage its start can take 24 s in place of 12.
