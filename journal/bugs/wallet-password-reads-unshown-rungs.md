# wallet-password-reads-unshown-rungs

- **State:** fixed
- **Rank:** 2
- **Kind:** security
- **Found by:** the model review of 070efa2
- **Cases:** none
- **Tests:** `each_password_allows_only_the_methods_of_its_role`

## How it showed

With `rpc.wallet_auth`, `listpackages` gave every ladder whole, and anyone who has a rung can broadcast it. The gateway's own methods were open too.

## Cause

The password was refused a list of methods, and those that came later were not on it.

## Fix

[Each method names its roles](../roles.md).
