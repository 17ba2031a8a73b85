# displaced-names-its-own-members

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the model review of 33d1d67
- **Cases:** `displaced_event_names_only_rivals`
- **Tests:** `a_record_is_not_displaced_by_its_own_members_or_ancestors`

## How it showed

When a reorganization overfilled a cluster and trimmed a saved package, the `displaced` event listed up to 63 of the package's own members and ancestors in `by`.

## Cause

Whatever entered the pool in the same turn and concerned the record was taken for a rival, unless the record was showing it. A record shows only what is unconfirmed, so all that the reorganization gave back counted.

## Fix

A rival must spend an input or an output of the record, and be neither a member, a saved ancestor nor a parent of those. Leaving out only what the record holds was not enough, since it may not have saved the undone ancestors yet.

## Cost

None.
