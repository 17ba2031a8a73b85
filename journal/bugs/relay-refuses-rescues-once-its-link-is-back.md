# relay-refuses-rescues-once-its-link-is-back

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on nodes under load
- **Cases:** `a_relay_that_catches_up_takes_rescues_as_it_did_in_the_cut`
- **Tests:** none

## Known issue

A relay that is three or more blocks behind refuses rescues and climbs no ladder until it has them all.

## How it showed

A relay takes every rescue while it is cut off. When the link returns, at 8 Mbit/s, and it learns of six blocks with 240,000 payments, it refuses every rescue with -28 for 20 to 22 s, until it has the last block. Its couriers work meanwhile, and it knows more than it did in the cut. With the same payments in two blocks it refuses none. After a pause of 1.5 s on such a link it refused for 5 to 8 s. Its ladders stop too: at 4 Mbit/s, a top rung that was due at the deadline − 2 reached the builder 60 s late, a whole block, against 4 s from a relay that lacked the same blocks and stayed ready (one run each). This is the lead of the run of 12,000, and the specification allows it. It defeats the promises on the ten seconds and climbing just after a partition, when closes are likeliest.

## Cause

By reading: sync/src/readiness/mod.rs enters `Behind` at three blocks, and leaves it only with the best block. Saving (node/src/node/mod.rs) and climbing (node/src/node/wallets.rs) need a ready node, so both stop for as long as the download takes. Judge rescues and climb on the old tip as a cut-off relay does, with `may_be_stale`, or park them as a member does. f7429a71 refuses too (23 s).

## Left to try

No cure has been built. The idea under Cause is untried.
