# confirmed-parcels-are-offered-again

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a trace of the hostile benchmark
- **Cases:** none
- **Tests:** `what_a_builder_has_confirmed_is_not_offered_again_until_it_is_undone`

## How it showed

In the ten seconds after a block of `ferro bench --hostile`, couriers offered each builder about 1,000 packages a second that it had just confirmed. That was four times their new ones. Meanwhile a new
package took 0.8 s in the median to enter the slowest builder's pool, against 0.15 s before.

## Cause

A check looked only in the pool. So a builder that was a block ahead of a node said that it lacked all that the block had confirmed, and the node offered it all, in each round until it had the block too.
At 33d1d67 a question named whole txids, and the builder looked in its chain. A check names too little of a txid for that.

## Fix

When a watched transaction confirms, the builder remembers the start of its txid, and of its parents'. A check counts those as held. A reorganization clears them all.
The wire is the same. In two runs the offers fell to 220 and 330 a second.

## Cost

A builder keeps up to 262,000 such starts, in about 5 MiB. A parcel is still offered again if the builder was not watching it, or if it has a confirmed member that is no parent of one that was watched.
