# suspended-builder-counts-as-swamped

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on delivery and the feed
- **Cases:** `receipts_come_again_after_a_builder_was_suspended`
- **Tests:** none

## Known issue

After a builder's machine was suspended, statuses can leave it out for hours. Restart that builder.

## How it showed

A builder's machine is suspended for 8 s, so that its monotonic clock loses that time. It then runs normally, but every running node takes it for swamped, and carriers drop all questions and retries for it. 55 s later all three builders hold a payment whose status says 2. With one builder it says 0. By the code that lasts 512 times the suspension: over an hour for 8 s, and up to four hours for 28 s. A pause with a running clock does no harm. It breaks "`holding` counts the builders that hold the package", and "pausing may cost time, never a right answer".

## Cause

delivery/src/builders.rs measures lateness against the quickest heartbeat of the same run, and forgets that by a part in 512. A step of under 28 s in the builder's stamps counts as the same run. Have the builder add the time that it was suspended to its stamps, or check lateness with the round trip of a question. Proven by the control, and the length is read. f7429a71 passes.

## Left to try

No cure has been built. The idea under Cause is untried.
