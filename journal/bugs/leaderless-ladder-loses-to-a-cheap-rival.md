# leaderless-ladder-loses-to-a-cheap-rival

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on groups
- **Cases:** `a_ladder_outbids_its_rival_without_a_leader`
- **Tests:** none

## Known issue

A group without a leader does not outbid a ladder's rival until the deadline, so a cheap rival can confirm.

## How it showed

A group has no leader. A rival of 2,500 sat replaces a ladder's first rung. The survivor has the builder's quote of 1,692 sat for 12 s and does not climb, so the rival confirms, and the ladder, which reaches 1,024,000, is `conflicted`. The manual promises that "a sole survivor meets the deadline of every ladder that reached it", but any rival that confirms before the last two blocks defeats that. With a leader it climbs at once. The open bug leaderless-group-waits-at-its-deadline is only about a wait of 0.5 s.

## Cause

Without a leader a member shows nothing above the logged rung until its deadline (saved/src/ladder/consent.rs). That is by reading. The same member does go to the top rung unasked at the deadline, so one rung for a rival risks less than that. Climb when most builders' signed refusals name a rival that is no parked bump. f7429a71 does it too.

## Left to try

No cure has been built. The idea under Cause is untried.
