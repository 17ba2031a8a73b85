# small-number-spend-is-hidden-from-relays

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on delivery and the feed
- **Cases:** `a_relay_sees_a_spend_that_the_builders_hold`
- **Tests:** `only_a_new_call_may_not_end_in_a_small_number`, `a_relay_sees_a_spend_that_the_builders_hold`

## How it showed

A stranger gives a builder a parcel in which one extra input has the signature script `OP_1`. The builder pools it and mines it. Until then no relay has it: for 30 s one answered that the spent coin was unspent, pool included. So whoever can add an input can hide a spend from the watches and armed records at every relay until it confirms. Of 19,800 such payments at a builder, two relays had none. It breaks "its pool trails the builders' by about a second", and "fill any gap within 10 s".

## Cause

Since the fix of small-number-record-is-never-offered, a builder takes such a parcel, but relay/src/intake/judge.rs still refuses it from the feed, audits and pool sync. That page names the cost to builders, and not the one to relays. Dropping the rule for gossip should cure all three small-number rows. Proven by the control. Not tried on f7429a71.

## Fix

[Every way into a pool has one policy](small-number-parcel-is-a-free-pin.md#fix).

## Cost

None beyond that page's.
