# slots-use-up-the-reserve-for-bumps

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `armings_in_slots_leave_the_reserve_to_bumps`
- **Tests:** none

## Known issue

On a full disk, armings in new slots use up the reserve for bumps and abandonments.

## How it showed

On a full disk, one account's first armings of 341 new slots succeed, although they end nothing. Then 1 of another wallet's 10 fee bumps is saved, and its abandonment gets -20. Without slots the armings are refused, and all those calls succeed. It breaks the promise on full disks, "at least 256 KiB of wallets' fee bumps and abandonments".

## Cause

saved/src/watch/changes.rs calls any write with a tombstone an ending, and a slot's mark is one. Count a mark only if its entry also deletes a row, and give such replacements a share of their own, since a channel makes one at every payment. The cause is read.

## Left to try

No cure has been built. The idea under Cause is untried.
