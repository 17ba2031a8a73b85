# no-alert-for-a-damaged-chain

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model review of the code
- **Cases:** none
- **Tests:** `an_alert_fires_for_a_damaged_block`

## How it showed

A block's file was lost, and no peer had it. `/health` said so, but no alert fired.

## Cause

No metric showed it.

## Fix

`ferro_chain_damaged` does, and `FerroChainDamaged` fires after five minutes of it.

## Cost

None.
