# cheap-rival-of-a-side-member-tops-a-ladder

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** [the random histories](../runs/histories.md), seeds 920005, 920008 and 920009
- **Cases:** `one_rival_of_a_side_member_does_not_send_a_ladder_to_its_top`
- **Tests:** `a_rung_that_pays_as_much_as_a_side_members_rival_does_not_outbid_it`

## How it showed

A rival of 765 sat replaces a ladder's side member of 360. In 50 ms, with no block, the ladder climbed nine rungs to its top. By hand and with no fault, one rival of 4,000 sat took a ladder from 10,000 to 1,280,000. f7429a71 does the same.

## Cause

[A rung outbids a side member's rival](rival-of-a-side-member-stops-a-ladder.md), by paying for both in one package. But its fee does not protect that member, so the rival comes straight back at its old fee. The ladder outbids it again, and must replace its own rung each time. At a full relay the rung enters the pool without the side member, so the rival never even leaves.

## Fix

A pooled rung that pays as much as the rivals of a side member does not outbid them. [`Pool::outweighs`](../../crates/pool/src/admission/advice.rs) decides that, both for a node's own pool and for a builder's advice. To raise a ladder further, a rival must now pay more than its rung, as a rival of the rung must.

| Option | Against |
|---|---|
| Do not climb if this pool would keep the side member out | The first guess, from the first record. The case's control then overpaid too, with room in every pool. |
| [Other ways](returning-rival-of-a-side-member-tops-a-ladder.md#fix) | They need state, a new field, or a promise taken back. |
| **Compare the rival with the rung** | Chosen. It needs no state. |

## Cost

A rival that pays more than the rung could still cost more than one climb, until [a later fix](returning-rival-of-a-side-member-tops-a-ladder.md). A side member stays out behind a rival that pays less than the rung. A wallet that needs it confirmed gives it a ladder of its own. A builder of f7429a71 still gives the old advice.
