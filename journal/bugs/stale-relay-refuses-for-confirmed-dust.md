# stale-relay-refuses-for-confirmed-dust

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of the core
- **Cases:** `a_stale_relay_does_not_refuse_a_sweep_for_its_parents_dust`
- **Tests:** none

## Known issue

A relay that is cut off can refuse a valid sweep with `missing-ephemeral-spends`, where it should answer -28.

## Conditions

A commitment with ephemeral dust is pooled, and confirms after the relay is cut off. A wallet sweeps its other output there while `may_be_stale` is true. The specification promises that "a refusal that a newer block could lift becomes -28". A relay that has the block accepts the sweep.

## Cause

`depends_on_tip` lacks this reason (`crates/node/src/node/readiness.rs`). By reading, it also lacks `too many potential replacements`, and a refusal for fee that comes with no quote.
