# abandoned-bump-takes-a-live-records-parent

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of saved records
- **Cases:** `abandoned_bump_takes_the_parent_of_a_live_record`
- **Tests:** `an_abandoned_bump_gives_back_the_parent_of_a_conflicted_record`, `abandoned_bump_takes_the_parent_of_a_live_record`

## How it showed

- **Steps:** Save [P, C1]. Save [P, C2], with another fee coin, so both stay. Abandon C2. The first record goes on, and offers P after a restart. A block spends C1's fee coin. Restart.
- **Expected:** P goes on as a remainder. Its record was never abandoned. **Got:** No remainder. P is never offered again.

## Cause

A conflicted record left a member to any later record that had it, even an abandoned one. Nor did it look again if that record was abandoned afterwards.

## Fix

Only a later record that is still wanted answers for a member. When one is abandoned, or is a call in doubt that is dropped, the conflicted records that share its members are reconciled again. A record that is about to be buried cannot look again, so it saves its remainder in any case.

## Cost

A parent may have a remainder beside a later package, if that is still unconfirmed 144 blocks after the first one's conflict.
