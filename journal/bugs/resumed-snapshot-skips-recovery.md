# resumed-snapshot-skips-recovery

- **State:** fixed
- **Rank:** 3
- **Kind:** lost data
- **Found by:** the review of the stated limits
- **Cases:** none
- **Tests:** `a_member_whose_clock_leaps_recovers_again_only_if_its_links_break_too`

## How it showed

A member that is resumed from a snapshot of its memory has forgotten its later votes and acknowledgements. The manual called that a limit. No machine was really resumed. The test gives a member the two signs of that, and it went on voting.

## Cause

Only a start made a member check its log with the others.

## Fix

It also does so when its wall clock leaps a second ahead of its running time, and within 3 s of that it has no link or a new one. The leap alone is not enough: with one member down, setting a clock would then stop the group.

A snapshot whose clock is set right only later is not noticed, so the manual still warns of it.

## Cost

With one member of three down, a leap of another's clock together with a broken link stops commits, as a restart would.
