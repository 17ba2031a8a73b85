# silent-witness-frees-a-held-close

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of [the cure for a close without a slot](old-disk-fires-a-close-without-a-slot.md)
- **Cases:** `close_stays_held_when_the_member_whose_witness_holds_it_stops`
- **Tests:** none

## Known issue

A member that holds a close without a slot because of another member's witness fires it once that member stops, although it may be revoked. Arm every close in a slot.

## How it showed

One member was on an old copy of its data, the second had missed the disarming of state 41, and the third was down. The second heard the first one's witness, and listed 41 as held. The first was then stopped, as it would be to mend its disk, and the builder got 41. It did so in a resumed group too. While the first stayed up, the close stayed held.

## Cause

By the code: `is_behind_witness` in `group/src/member/witnessing.rs` counts another member's witness only while that member's report is fresh.

## Left to try

Keep the witness with that member's last report until the log has answered it.
