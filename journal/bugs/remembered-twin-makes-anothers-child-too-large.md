# remembered-twin-makes-anothers-child-too-large

- **State:** fixed
- **Rank:** 1
- **Kind:** security
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `an_account_cannot_have_anothers_child_refused`, `an_account_cannot_have_anothers_child_refused_at_a_gateway`
- **Tests:** `a_strangers_heavy_twin_leaves_the_child_of_a_pooled_or_saved_parent_alone`

## How it showed

One free call by an account has every other account's child of an unconfirmed transaction refused, by reading for the ten minutes of that memory, and it can be repeated. Mallory's revoked commitment is pooled, and she calls `rememberparent` with its txid and a forged witness of 500 kB. Alice's justice of 110 vbytes then gets `package-too-large` ("125252 vbytes") from `submitpackage`, `sendrawtransaction` and `submitladder`, and so does the operator's. The guide says that no fee helps with that reason. A gateway has no `rememberparent`, but there a padded twin that `sendrawtransaction` refused beforehand does it to a justice of over 1,000 vbytes. One stranger can do it to another. It breaks promise 3, spec 3 (members that are pooled are skipped), and the separation of accounts.

## Cause

A remembered parent was added to a call with its remembered witness, although the pool or a record had a lighter one, and the pool then measured that twin. `rememberparent` took a pooled transaction's twin unchecked, at any size. f7429a71 does it too, between strangers.

## Fix

[Accounts no longer share that memory](../pairing.md), and strangers, who do, cannot make a child worse off. Nothing that is pooled, confirmed or too large is remembered. If the call could spend the parent without that memory, it gets the node's own witness, unless the remembered one is valid and no heavier.

## Cost

One look in the pool and one in the catalog for each remembered parent of a call.
