# carried-rescues-wait-at-a-starved-builder

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a rehearsal on many machines
- **Cases:** none
- **Tests:** `a_builder_trusts_a_carriers_rescue_once_a_second`

## How it showed

Three builders lost half of their cores to the hypervisor. Couriers' rescues reached them in about a second, and carried ones in up to 27.

## Cause

The late ones came from the busiest sources, and had reached healthy builders in 0.2 s. At a starved one they arrived together, as from a queue, or 0.4 s after the retry by another carrier.
We infer that their carriers had spent their credit on retries and questions, and so waited among the strangers. There a link earns nothing, since another way is always first. No metric of those builders was kept.

## Fix

A builder that is behind gives a carrier's small rescue the trust that a courier's has, once a second for each link. Builders also [no longer retry outbid packages](../narrow-builders.md#after-the-run-of-7404), which had used up much of that credit.
