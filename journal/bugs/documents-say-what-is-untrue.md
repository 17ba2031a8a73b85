# documents-say-what-is-untrue

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** none
- **Tests:** `the_threat_model_knows_both_passwords_and_the_reference_knows_what_estimates_go_by`

## How it showed

The threat model said that there are no roles, though wallets have a password of their own. The RPC reference said that `estimatesmartfee`
reads the pool. A page of the journal said that a model reports nothing, when it failed at one seed. And §2 says that existing wallets follow the chain.

## Cause

The code moved on, and nothing reads prose.

## Fix

The three statements now say what is so. The fourth is a promise and stays: where it is not kept is [a bug of its own](ldk-node-stops-at-a-large-block.md).

## Cost

None.
