# junked-rescues-never-pass-a-full-builder

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the attempt to break the fixes of full relays
- **Cases:** `a_small_burst_gets_past_a_full_carrier_and_a_full_builder`
- **Tests:** `a_verified_fee_of_the_going_price_pays_once_at_a_full_pool`

## How it showed

Behind a full carrier and a full builder, 66 of 150 rescues reached a second builder that had room, and then none in 80 s. 5c6418f6 does the same.

## Cause

Only what a node's own pool gained counted as paid, so at a full node nothing did, whatever its fee. After 32 KiB the carrier took the link's rescues for junk, and gave them rank 0. A builder neither passes those on nor asks about them, and the retries kept the link's load up.

## Fix

[The intake](../../crates/relay/src/intake/payers.rs) counts the fees of a carried package as paid if it lacks only room, meets the going price, and has good signatures. Carriers and builders both go by that verdict.

Each coin pays once. Otherwise one coin would buy any number of conflicting packages their way to every builder, since no pool here holds one against the next. So a replay, and a bump that passes a full node, are unpaid as before.

Giving nothing rank 0 also passed the case, but it removes the guard against floods. Changing only the rank that a carrier passes on did not help.

## Cost

A full builder verifies the signatures of such a package, which it used to refuse without. A node remembers up to 32,768 coins, in about 4 MB, and none while its pool has room.
