# restart-forgets-anothers-witness

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of [the cure for a silent witness](silent-witness-frees-a-held-close.md), whose page admitted it
- **Cases:** `close_stays_held_when_the_member_that_holds_it_restarts_alone`
- **Tests:** none

## Known issue

A member that holds a close without a slot because of another member's witness fires it if it restarts alone, although the close may be revoked. Arm every close in a slot.

## How it showed

One member was on an old copy of its data, the second had missed the disarming of state 41, and the third was down. The second heard the first one's witness, and listed 41 as held. The first was stopped, and 41 stayed held. The second was then stopped and started, and the builder got 41.

## Cause

`is_behind_witness` in `group/src/member/witnessing.rs` reads the others' witnesses from their greetings, which are kept only in memory. The member's own witness is no later than its disk, so after a restart it fires like any sole survivor.

## Left to try

Store the latest witness that the member has heard and cannot answer, and drop it once the log has answered it. No cure has been built.
