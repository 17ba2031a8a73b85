# cut-off-builder-raises-no-alert

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of upgrades and the chain's storage
- **Cases:** `alert_fires_for_a_builder_that_is_cut_off`, `alert_fires_when_no_peer_sends_the_old_blocks`
- **Tests:** `promtool_passes_the_metrics_and_the_alerts`, `alert_fires_for_a_builder_that_is_cut_off`

## How it showed

A builder with no peers was 503 and built a branch of its own. By its metrics no shipped alert would ever fire. Nor would one for old blocks that no peer sends.

## Cause

Each alert had a condition of its own, and nothing tied the set to `/health`.

## Fix

**Every lasting 503 raises an alert.** `ferro_healthy` is computed by the code behind `/health`, and `FerroUnhealthy` reads it.

## Cost

A cause that has its own alert now raises two.
