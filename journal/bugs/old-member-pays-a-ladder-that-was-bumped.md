# old-member-pays-a-ladder-that-was-bumped

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of the operator's tools
- **Cases:** `member_that_awaits_its_upgrade_pays_no_bumped_ladder`
- **Tests:** `the_level_rises_with_the_last_upgrade_and_no_member_counts_as_upgraded_for_being_away`, `the_others_say_that_a_member_lags_which_cannot_keep_up`

## How it showed

In a rolling upgrade, the leader of 5c6418f6 stalled for under a second before its turn. A wallet then watched an outpoint, and bumped a ladder with 1,500 sat. At the old deadline the builder held the top rung of 1,024,000 sat, 3 times of 3. Every monitor said `ok`.

## Cause

The new leader logged a row in the new format. The old member stopped applying the log, reported nothing, and met the deadlines of its stale records.

## Fix

Later members open each link with a mark, so they know an old one. For its first 10 s, a later leader logs nothing that such a member cannot read, and it hands the lead back as soon as that is fit. Members also judge each other's progress. So the gateway and `ferro status` name one that has applied nothing for 2 s.

The old program cannot be changed. If it stays away for longer and then returns without its upgrade, it still stops. Waiting for it would let one dead machine stop all arming. It is then like a member that is cut off, and must be stopped or upgraded.

## Cost

While the last member restarts for its upgrade, and for at most 10 s, armings, watches and repeats get -28 or -20, and firings stay parked. Other submissions are committed. An old leader logs one warning for each link that opens with the mark. The case needs the old program, so CI runs only the other tests.

## Later

A group now [upgrades in turn only from the release before](../group-level.md), so the code for such a member is gone. The cases run with d8508d99.
