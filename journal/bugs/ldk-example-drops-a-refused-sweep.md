# ldk-example-drops-a-refused-sweep

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model review of the clients and connectors
- **Cases:** none
- **Tests:** `a_sweep_that_is_refused_is_made_again`

## How it showed

The price rose between the Lightning example's estimate and its sweep of a closed channel. The sweep was refused, and the coins never reached the wallet.

## Cause

LDK names spendable outputs once, and the example kept nothing of them. Outputs too small for their fee also made `step` drop the events behind them.

## Fix

The example keeps the outputs until ferro has saved their sweep. One that is refused, or cannot be made, is made again after each block at the feerate of the time, or at its quote if that is more. The estimate alone was tried first, and stayed 15 satoshis short because sizes are rounded up.

## Cost

Outputs that never pay for their sweep are tried once a block. Like the rest of the example's state, they are not reloaded after a restart.
