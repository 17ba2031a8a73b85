# confirmed-member-makes-a-package-too-large

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer, broken promise
- **Found by:** the independent test of delivery
- **Cases:** `package_with_a_heavy_confirmed_parent_goes_by_courier`, `package_with_a_large_confirmed_parent_is_not_called_too_large`, `full_relay_counts_no_confirmed_member_in_a_cluster`
- **Tests:** none

## Known issue

A package with a large confirmed member is never sent to the builders, or is falsely refused.

## How it showed

- **Steps:** Submit two children with their confirmed parent. One child also spends a saved, unconfirmed transaction. Every builder's `testmempoolaccept` allows the package.
- **Expected:** It is delivered, as it is if the unconfirmed one is small.
- **Got, with witnesses of 280 kB in both:** It is acknowledged, and never given to the courier or a carrier. Behind a full peer it reaches no builder. Where gossip delivers it, `holding` stays 0 with `asked` true.
- **Got, with 60,000 vbytes in both:** The builders take it, and answer `package-too-large`. The wallet gets `builder-refused`, and the status is wrong for 3 s.
- **Got, at a full relay:** It is refused as `too-large-cluster`, for a cluster of 60,288 vbytes.

## Cause

Joints are dropped for their count, and not for their size (`crates/saved/src/cache.rs:115`). A parcel that does not fit is forgotten (`crates/delivery/src/contents.rs:56`). A builder keeps the first refusal even if all parts then pass (`endpoint/judge.rs:192`). `with_ancestors` counts confirmed members (`crates/pool/src/admission/going_price.rs:131`). Lines are those of 5c6418f6.
