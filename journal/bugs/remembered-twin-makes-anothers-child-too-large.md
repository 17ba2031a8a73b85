# remembered-twin-makes-anothers-child-too-large

- **State:** open
- **Rank:** 1
- **Kind:** security
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `an_account_cannot_have_anothers_child_refused`, `an_account_cannot_have_anothers_child_refused_at_a_gateway`
- **Tests:** none

## Known issue

One account's padded copy of a pooled transaction has others' children of it refused as too large.

## How it showed

One free call by an account has every other account's child of an unconfirmed transaction refused, by reading for the ten minutes of that memory, and it can be repeated. Mallory's revoked commitment is pooled, and she calls `rememberparent` with its txid and a forged witness of 500 kB. Alice's justice of 110 vbytes then gets `package-too-large` ("125252 vbytes") from `submitpackage`, `sendrawtransaction` and `submitladder`, and so does the operator's. The guide says that no fee helps with that reason. A gateway has no `rememberparent`, but there a padded twin that `sendrawtransaction` refused beforehand does it to a justice of over 1,000 vbytes. One stranger can do it to another. It breaks promise 3, spec 3 (members that are pooled are skipped), and the separation of accounts.

## Cause

`saved/src/calls/pairing.rs` adds a remembered parent to the caller's own transactions unless it has confirmed, so also when it is pooled, and the pool then measures the twin. `saved/src/calls/mod.rs` remembers a pooled transaction's twin unchecked, at any size. Proven by the figures. Do not pair what is pooled or saved, and remember nothing that is pooled or over 100,000 vbytes. f7429a71 does it too, between strangers.

## Left to try

No cure has been built. The idea under Cause is untried.
