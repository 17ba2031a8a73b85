# health-is-ok-while-payments-are-refused

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent review of what the documents admit
- **Cases:** `health_is_ok_while_payments_are_refused`
- **Tests:** `health_is_ok_while_payments_are_refused`

## How it showed

Once payments had filled their share of the quota, `sendrawtransaction` got `storage-failed` while `/health` was 200 with no warning.

## Cause

`/health` had its own copy of the check, which knew only the share of rescues.

## Fix

`/health` calls the function that refuses a new record, once for a package and once for a payment. It asks about 4 KiB, or about the last record if that was refused and is at most a sixteenth of the quota. Strangers' records count in neither. The promise check has lost its excuse for this case.

## Cost

A node is 503 from three quarters of its quota, although it still takes rescues. None beyond a few comparisons in each read of the health; not measured.
