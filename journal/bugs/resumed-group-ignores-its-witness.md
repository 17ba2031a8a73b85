# resumed-group-ignores-its-witness

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's review of the witness, and its test of `resumegroup` on an old disk
- **Cases:** `group_that_is_resumed_on_an_old_disk_publishes_no_revoked_state`, `empty_third_member_frees_no_revoked_state_of_a_resumed_group`
- **Tests:** none

## Known issue

A group that goes on by `resumegroup` on an old copy of a member's data can fire a revoked state, once the missing member is replaced or given up. Run `--doubt` on the members before you resume.

## How it showed

One member was down while the others acknowledged state 2. One of those was then lost, and the other came back on an older data directory, with the files beside its key. `/health` advised `resumegroup`, and then an empty node or `markcomplete`. After either, state 1 fired and confirmed, `/health` was 200, and nothing had been released. With the member's own disk, state 2 fires.

The manual says that a node holds each close that was there at a loss, and that an old directory shows by the key's files. d8508d99 publishes that state too.

## Cause

`Accusation::review` in `node/src/group/accusation.rs` takes the log to include what the witness has seen whenever a member is left out. So the member that knows of the loss drops that knowledge, and overwrites its witness. The end of the wait for the missing member doubts no close.
