# gateway-is-healthy-but-cannot-save

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_gateway_is_not_healthy_while_its_nodes_cannot_save`, `a_check_refuses_an_address_that_the_start_would`

## How it showed

A gateway's `/health` said `ok` while its nodes' disks were full, and it could acknowledge nothing. And `ferro gateway --check` passed an address with a space in it, which the start then refused.

## Cause

Health counted the nodes that answered. The check looked only at an address's first letters.

## Fix

The call that asks each node for its tip also brings its warnings. Those about saving now make the gateway `degraded`, and are listed. The check reads an address as the start does.

## Cost

None. The status is still 200, since such a gateway can answer reads, and a full quota takes bumps.
