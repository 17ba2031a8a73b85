# second-rival-is-never-told

- **State:** fixed
- **Rank:** 1
- **Kind:** security, broken promise
- **Found by:** the independent test of connectors
- **Cases:** `a_rival_that_displaces_the_parent_after_its_child_is_told`
- **Tests:** `a_rival_that_follows_a_decoy_is_told`, `each_rival_of_a_claim_of_two_coins_is_told_once_from_the_pool_or_from_a_block`, `a_rival_that_was_pooled_before_the_record_came_is_told_before_it_is_outbid`

## How it showed

- **Steps:** Save a claim with an anchor, and its child. A decoy spends the anchor, and displaces the child. The real rival then displaces the claim from this node's pool. The attacker withdraws the rival.
- **Expected:** A second `displaced`, for the claim, with the rival in `by`. It comes if there is no decoy.
- **Got:** One `displaced`, with the decoy. No event has the rival. A gateway does the same.

## Cause

`note_departure` emits only while the record is `Pooled` (`crates/saved/src/reconciler/events.rs:23`). The decoy has made it `Waiting`. Lines are those of 5c6418f6.

## Fix

Each newly pooled spender of an open record's coins brings `displaced`, whatever the record's state. So does one that a record finds in the pool when it is fired, imported or loaded. A further conflict in a later block brings another `conflicted`.

## Cost

More events, and a read of the disk for a record that is not in memory. Neither was measured. A rival is told to the latest 64 waiting records of each coin. One that this node's pool never takes is told only if it confirms.
