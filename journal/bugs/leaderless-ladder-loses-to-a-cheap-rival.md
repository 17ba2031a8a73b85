# leaderless-ladder-loses-to-a-cheap-rival

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on groups
- **Cases:** `a_ladder_outbids_its_rival_without_a_leader`, `a_member_that_is_cut_off_outbids_no_bump`
- **Tests:** `a_sole_survivor_outbids_each_rival_by_its_quote_and_no_more`, `a_block_does_not_keep_a_sole_survivor_from_outbidding_a_rival`, `a_member_that_is_cut_off_outbids_no_bump_of_its_wallet`, `a_rival_with_the_wallets_key_is_outbid_only_if_a_router_knows_of_no_call_that_was_missed`, `a_sole_survivor_outbids_no_bump_that_it_has_parked`

## How it showed

A group has no leader. A rival of 2,500 sat replaces a ladder's first rung. The survivor has the builder's quote of 1,692 sat for 12 s and does not climb, so the rival confirms, and the ladder, which reaches 1,024,000, is `conflicted`. The manual promises that "a sole survivor meets the deadline of every ladder that reached it", but any rival that confirms before the last two blocks defeats that. With a leader it climbs at once. The open bug leaderless-group-waits-at-its-deadline is only about a wait of 0.5 s.

## Cause

Without a leader a member showed nothing above the logged rung until its deadline, since the ladder might have ended elsewhere.

## Fix

After 10 s [without a leader](../without-a-leader.md), a member shows the rung that most builders quote for a rival. It yields to a parked bump, and to a rival that is signed with a rung's key unless a gateway says that no call was missed.

## Cost

A member that no gateway reaches can now outbid a rival for a ladder that has ended elsewhere. A rival can still confirm in those 10 s, or in the 2 s after it comes.
