# unrelated-record-freezes-a-slot

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on records at the limits
- **Cases:** `a_channels_next_state_is_armed_beside_unrelated_payments`
- **Tests:** none

## Known issue

Among very many records, a slot can refuse its next state for an unrelated payment.

## How it showed

A wallet keeps 20,000 channels' timed closes armed in slots, at a node that has also saved two full blocks of unrelated payments. At height 3, 8 to 11 channels cannot arm their next state: -8, "the time of this slot's record … has come, and it may be public: do not revoke that state". That is false. The old state is locked until height 1,000, its status is `armed`, and the builder does not have it. Later sequences are refused too, so the channel cannot be updated, and the old state stays armed. The error offers `abandonpackage`, which a careful wallet will not use on a state that may be public. The odds grow with the records kept: by calculation, one update in 500 after 24 blocks at the peak. It breaks the promise on slots: a higher sequence is refused only once a lower was due, or while a record offers that state.

## Cause

By reading, and it fits the rate. `is_offered` in saved/src/watch/claims.rs believes `catalog.find(Subject::Tx(..))`. That compares 32-bit tags, and gives "now and then another" record (saved/src/index.rs, saved/src/catalog/mod.rs). Any wanted record of the account will do, a confirmed one too. Use `records.named`, which reads the record. f7429a71 has no slots.

## Left to try

No cure has been built. The idea under Cause is untried.
