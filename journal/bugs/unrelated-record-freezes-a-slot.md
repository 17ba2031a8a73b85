# unrelated-record-freezes-a-slot

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on records at the limits
- **Cases:** `a_channels_next_state_is_armed_beside_unrelated_payments`
- **Tests:** `a_slot_takes_its_next_state_beside_records_that_only_seem_to_have_the_last`

## How it showed

A wallet keeps 20,000 channels' timed closes armed in slots, at a node that has also saved two full blocks of unrelated payments. At height 3, 8 to 11 channels cannot arm their next state: -8, "the time of this slot's record … has come, and it may be public: do not revoke that state". That is false. The old state is locked until height 1,000, its status is `armed`, and the builder does not have it. Later sequences are refused too, so the channel cannot be updated, and the old state stays armed. The error offers `abandonpackage`, which a careful wallet will not use on a state that may be public. The odds grow with the records kept: by calculation, one update in 500 after 24 blocks at the peak. It breaks the promise on slots: a higher sequence is refused only once a lower was due, or while a record offers that state.

## Cause

`is_offered` in `watch/claims.rs` believed the index, which compares 32-bit tags and so now and then gives another record. Any wanted record of the account would do.

## Fix

[The slot's mark](../slots.md) replaced that function. What still asks for a state among the records, `has_saved` in `watch/shown.rs`, reads each candidate. The case passed in one run of an optimized build, and the test plays it with tags of four bits.

## Cost

A read for each false match.
