# electrum-refuses-a-number-as-a-flag

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a check against other programs' public reports
- **Cases:** `electrum_takes_one_for_true`
- **Tests:** `electrum_takes_one_for_true`

## How it showed

`blockchain.transaction.get` with a `verbose` of 1 or 0 was error -32602. Users of other servers send that.

## Cause

Flags were read as booleans only.

## Fix

One function reads every flag, and takes 0 and 1 too.

## Cost

None.
