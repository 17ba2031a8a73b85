# command-line-cannot-page-through-a-gateway

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a black-box check of the clients and connectors
- **Cases:** `pages_have_each_record_once_although_the_leader_changes`
- **Tests:** `pages_have_each_record_once_although_the_leader_changes`

## How it showed

The second page of `ferro rpc listpackages` at a gateway was always error -8.

## Cause

The [fix that keeps a listing at one node](paging-skips-across-nodes.md) looked for the cursor in two of the three ways to give arguments. The command line uses the third, `args`.

## Fix

It looks there too.

## Cost

None.
