# package-of-over-64-with-ancestors-is-never-sent-again

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent attempt to break the fixes of delivery
- **Cases:** `package_with_64_ancestors_returns_to_a_builder_that_restarts`
- **Tests:** `a_parcel_of_any_length_arrives_keeps_its_receipts_and_returns_after_a_restart`

## How it showed

Two children each had 32 unconfirmed ancestors. The builder lacked them 30 s after its restart, and the wallet got a false `delivered`. 5c6418f6 passes this case.

## Cause

A question names at most 64 transactions, so such a parcel was offered whole in place of each question. Since f7a45720 the courier dropped that offer if the builder had ever said that it held the parcel.

## Fix

Every parcel can be asked about. If it is too long, its question names the childless transactions first, because a pool that has those has their ancestors. The two special cases, for the courier and for carriers, are gone.

Letting the offer through again would have sent up to 500 kB to every builder at each round, only to renew a receipt.

## Cost

A question does not notice a heavier witness in an ancestor that it leaves out. The messages are unchanged. Nothing was measured.
