# second-rival-is-never-told

- **State:** open
- **Rank:** 1
- **Kind:** security, broken promise
- **Found by:** the independent test of connectors
- **Cases:** `a_rival_that_displaces_the_parent_after_its_child_is_told`
- **Tests:** none

## Known issue

After a decoy, a wallet misses the preimage.

## How it showed

- **Steps:** Save a claim with an anchor, and its child. A decoy spends the anchor, and displaces the child. The real rival then displaces the claim from this node's pool. The attacker withdraws the rival.
- **Expected:** A second `displaced`, for the claim, with the rival in `by`. It comes if there is no decoy.
- **Got:** One `displaced`, with the decoy. No event has the rival. A gateway does the same.

## Cause

`note_departure` emits only while the record is `Pooled` (`crates/saved/src/reconciler/events.rs:23`). The decoy has made it `Waiting`. Lines are those of 5c6418f6.
