# gateway-forgets-a-parent-with-dust

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of groups
- **Cases:** `parent_with_ephemeral_dust_outlasts_a_change_of_leader`, `parent_with_ephemeral_dust_waits_for_no_leader`
- **Tests:** `parent_with_ephemeral_dust_outlasts_a_change_of_leader`

## How it showed

A parent with ephemeral dust was sent alone through a gateway, and refused for its fee. The leader died, and the child got `bad-txns-inputs-missingorspent`. Without a majority, each such parent held its wallet for a second. 5c6418f6 has both.

## Cause

The gateway and the Electrum server took "has a quote" for "lacks only a fee". A transaction with ephemeral dust may pay no fee, so it has no quote.

## Fix

Both go by the reason, through one function that asks the pool's own list.

## Cost

Without a leader, `data.refusal` may now be a refusal with no `shortfall_sat`.
