# leader-that-cannot-read-keeps-leading

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent test of groups under faults
- **Cases:** `leader_that_cannot_read_hands_over`
- **Tests:** `a_leader_that_cannot_read_its_records_hands_over`

## How it showed

Every read of the leader's `saved/` failed. A ladder's repeat with a nearer deadline got `storage-failed` for 15 s, although two members were sound.

## Cause

A leader's merit fell only if it could not apply an entry. A call that fails at a read logs none.

## Fix

Any failed read of a record makes a member a worse judge for ten seconds, so it hands over to a sound one.

## Cost

The call that meets the first failure still gets `storage-failed`, and one failure moves the lead. Reads by the RPC threads, as for `listspends`, do not count. A member that cannot read a record while it ends that still tells no `ended` event.
