# resumed-group-ignores-its-witness

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's review of the witness, and its test of `resumegroup` on an old disk
- **Cases:** `group_that_is_resumed_on_an_old_disk_publishes_no_revoked_state`, `empty_third_member_frees_no_revoked_state_of_a_resumed_group`
- **Tests:** `a_resumed_group_holds_its_closes_if_nobody_brings_what_a_witness_has_seen`, `a_resumed_group_goes_on_unaided_once_a_member_has_brought_what_it_lacked`

## How it showed

One member was down while the others acknowledged state 2. One of those was then lost, and the other came back on an older data directory, with the files beside its key. `/health` advised `resumegroup`, and then an empty node or `markcomplete`. After either, state 1 fired and confirmed, `/health` was 200, and nothing had been released. With the member's own disk, state 2 fires.

The manual says that a node holds each close that was there at a loss, and that an old directory shows by the key's files. d8508d99 publishes that state too.

## Cause

A member took the log to include what its witness had seen whenever a member was left out. So it dropped that knowledge, and overwrote its witness. The end of the wait for the missing member doubted no close.

## Fix

The witness [stays open](../witness.md#in-a-group) until that wait ends. It is answered only by a member that has handed in a log which reaches as far. Otherwise its member accuses the group, and `markcomplete` on that member holds the closes before it gives anything up.

## Cost

If `markcomplete` is called on another member, the one with the old disk then asks for its own. The witness also keeps a term.
