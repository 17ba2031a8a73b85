# small-number-record-is-never-offered

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the check of upgrades from 5c6418f6
- **Cases:** `record_of_the_last_release_that_ends_in_a_small_number_is_offered`
- **Tests:** `only_a_new_call_may_not_end_in_a_small_number`

## How it showed

5c6418f6 saved a spend whose signature script is `OP_1`. After the upgrade it stayed `waiting`, and no builder got it, although a block could hold it.

## Cause

[The rule against small numbers](small-number-counts-as-an-empty-push.md) was among those that every pool asks of everything, so the record was neither pooled nor sent.

## Fix

The rule holds only for what no node has acknowledged: a wallet's new call, and gossip. A saved or imported record is exempt, and so is a parcel, since a carrier or a builder cannot tell how old its record is. So is what returns from an undone block.

## Cost

Anybody can put such a spend into a builder's pool by courier. It pays its fee, and blocks have always taken it. That gossip still refused it made [a free pin](small-number-parcel-is-a-free-pin.md), so now only a new call is refused.
