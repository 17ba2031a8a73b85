# ladder-outbids-its-lost-bump

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent attempt to break the fixes for ladders
- **Cases:** `blocks_take_no_ladder_over_its_lost_bump`, `builders_restart_takes_no_ladder_over_its_lost_bump`
- **Tests:** `blocks_raise_a_ladder_from_before_a_loss`, `a_ladder_from_before_a_loss_outbids_what_comes_after_it_was_seen_alone`

## How it showed

A node starts on an older store, which lacks the bump of 9,000 sat that ended a ladder. That ladder's rung of 50,000 replaced the bump if two blocks had passed, or if the builder had restarted too. No release had this.

## Cause

It came with the fix of [frozen ladders](damage-freezes-every-ladder.md). A ladder could climb during the ten seconds that its bump had to show, and any builder's receipt ended them early.

## Fix

It does not climb during those ten seconds, and no receipt shortens them.

## Cost

After a loss, an old ladder's first climb waits ten seconds, and a rival that comes in them is outbid only for the deadline. A lost bump that no peer or builder shows in that time can still be outbid.
