# refused-child-proves-a-forged-parent

- **State:** fixed
- **Rank:** 1
- **Kind:** security
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `an_accounts_forgery_does_not_take_the_place_of_anothers_refused_parent`
- **Tests:** `a_refused_child_proves_no_forgery_of_its_pooled_parent`, `only_a_refusal_for_fee_is_remembered_and_only_for_ten_minutes`

## How it showed

While Alice's commitment is pooled, Mallory gives `rememberparent` a lighter forgery of it, and sends a child that pays nothing. The commitment is then cycled out. Alice sends her valid commitment and her valid child singly, and gets `mempool-script-verify-flag-failed`. By reading, each of her tries renews the forgery. It is `heavy-twin-replaces-a-remembered-parent` again, and breaks "of several witnesses the node remembers the lightest valid one" (spec 4).

## Cause

Every member of a call that lacked fee was remembered as proven, although the pool reads no witness of one that it has. The lighter of two proven twins then stayed. One stranger could do it to another, in f7429a71 too.

## Fix

[A refusal remembers only the caller's own transactions](../pairing.md), and none that is pooled or confirmed.

## Cost

A refused child no longer gives its parent ten more minutes.
