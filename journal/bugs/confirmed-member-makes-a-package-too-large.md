# confirmed-member-makes-a-package-too-large

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer, broken promise
- **Found by:** the independent test of delivery
- **Cases:** `package_with_a_heavy_confirmed_parent_goes_by_courier`, `package_with_a_large_confirmed_parent_is_not_called_too_large`, `full_relay_counts_no_confirmed_member_in_a_cluster`
- **Tests:** `children_of_a_confirmed_member_are_delivered_however_large_their_parents_are`, `a_full_relay_counts_no_confirmed_member_s_size_in_a_cluster`, `a_full_relay_counts_no_confirmed_member_among_a_cluster_s_transactions`, `full_relay_counts_no_confirmed_member_in_a_cluster`

## How it showed

- **Steps:** Submit two children with their confirmed parent. One child also spends a saved, unconfirmed transaction. Every builder's `testmempoolaccept` allows the package.
- **Expected:** It is delivered, as it is if the unconfirmed one is small.
- **Got, with witnesses of 280 kB in both:** It is acknowledged, and never given to the courier or a carrier. Behind a full peer it reaches no builder. Where gossip delivers it, `holding` stays 0 with `asked` true.
- **Got, with 60,000 vbytes in both:** The builders take it, and answer `package-too-large`. The wallet gets `builder-refused`, and the status is wrong for 3 s.
- **Got, at a full relay:** It is refused as `too-large-cluster`, for a cluster of 60,288 vbytes.

## Cause

Joints are dropped for their count, and not for their size (`crates/saved/src/cache.rs:115`). A parcel that does not fit is forgotten (`crates/delivery/src/contents.rs:56`). A builder keeps the first refusal even if all parts then pass (`endpoint/judge.rs:192`). `with_ancestors` counts confirmed members (`crates/pool/src/admission/going_price.rs:131`). Lines are those of 5c6418f6.

## Fix

What a wallet may submit never becomes too large by what the node adds to it.

- A parcel leaves out its joints if they would take it over either limit of a package.
- If its ancestors do not fit the message, it has only its members. Two unconfirmed ancestors of 280 kB had stopped it too, with a small joint.
- A builder that splits a refused parcel at its confirmed members gives the parts' answers, and forgets the refusal of the whole.
- In a wallet's call, only the wallet's own transactions count toward the size of a package. Saved ancestors count in their clusters, as pooled ones do. If they would make over 64 transactions, the confirmed members that join nothing are left out of the verdict.

Leaving out every confirmed member would not do, since two children of one would then be refused as not connected.

## Cost

Reasoned: children that lose their joint cannot pay for each other by courier. A parcel without its ancestors relies on those having reached the builders by their own records or by gossip, and is otherwise refused for missing inputs. A call is still refused if its unconfirmed members, the confirmed ones that join them and its saved ancestors outside the pool number over 64. Nothing changes on the wire.
