# few-receipts-alert-needs-a-courier

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** an independent test of monitoring
- **Cases:** `alert_fires_for_a_refused_rescue_without_a_courier`
- **Tests:** `a_package_that_the_builders_refuse_is_poorly_held_with_or_without_a_courier`

## How it showed

Every builder refused a rescue at a relay with no courier, and `FerroFewReceipts` did not fire.

## Cause

The gauge compared the receipts with half of the builders that the courier can reach, which was none. A builder with no published address never counted either.

## Fix

It compares them with half of all other builders, however their receipts come.

## Cost

The alert also fires at a node whose settings leave it a way to under half of the builders. That is what the alert says.
