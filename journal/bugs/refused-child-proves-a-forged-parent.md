# refused-child-proves-a-forged-parent

- **State:** open
- **Rank:** 1
- **Kind:** security
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `an_accounts_forgery_does_not_take_the_place_of_anothers_refused_parent`
- **Tests:** none

## Known issue

One account's forgery can take the place of another's remembered parent. Send parent and child together.

## How it showed

While Alice's commitment is pooled, Mallory gives `rememberparent` a lighter forgery of it, and sends a child that pays nothing. The commitment is then cycled out. Alice sends her valid commitment and her valid child singly, and gets `mempool-script-verify-flag-failed`. By reading, each of her tries renews the forgery. It is `heavy-twin-replaces-a-remembered-parent` again, and breaks "of several witnesses the node remembers the lightest valid one" (spec 4).

## Cause

`saved/src/calls/pairing.rs` remembers every member of a call that lacks fee as proven, although the pool reads no witness of one that it has. `Refused::remember` then prefers the lighter. Proven by the control. Leave the added and the pooled members as they were. One stranger can do it to another, in f7429a71 too.

## Left to try

No cure has been built. The idea under Cause is untried.
