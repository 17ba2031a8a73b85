# surplus-arguments-are-ignored

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the independent test of connectors
- **Cases:** `a_gateway_does_not_stop_for_a_call_that_a_node_refuses`, `the_command_line_refuses_an_argument_that_is_given_twice`
- **Tests:** `a_gateway_does_not_stop_for_a_call_that_a_node_refuses`, `the_command_line_refuses_an_argument_that_is_given_twice`

## How it showed

A gateway obeyed `stop` with arguments that a node refuses. `ferro rpc gettxout TXID n=0 n=5` took the last value in silence.

## Cause

Neither checked.

## Fix

Both are errors.

## Cost

A script that did either must be corrected.
