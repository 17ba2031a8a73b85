# package-of-over-64-with-ancestors-is-never-sent-again

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent attempt to break the fixes of delivery
- **Cases:** `package_with_64_ancestors_returns_to_a_builder_that_restarts`
- **Tests:** none

## Known issue

The courier does not offer a package again to a builder that has restarted, if it has over 64 transactions with its ancestors.

## How it showed

Two children each had 32 unconfirmed ancestors. The builder lacked them 30 s after its restart, and the wallet got a false `delivered`. **5c6418f6 passes this case.**

## Cause

By reading, such a parcel cannot be asked about, so it is offered instead. Since f7a45720, `lacked` in `courier/route.rs` drops an offer to a builder whose receipt has lapsed. No cure has been tried.
