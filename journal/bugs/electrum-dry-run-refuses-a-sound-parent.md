# electrum-dry-run-refuses-a-sound-parent

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on the Electrum server
- **Cases:** `electrum_dry_run_does_not_refuse_a_parent_for_its_childs_fault`
- **Tests:** none

## Known issue

Electrum's `testmempoolaccept` refuses a sound parent for its child's fault.

## How it showed

`blockchain.transaction.testmempoolaccept` of a sound parent and a child with a bad signature gives the parent `allowed: false`, with the reason `mempool-script-verify-flag-failed`. Its broadcast succeeds. Version 1.7 leaves `allowed` out for a transaction that another's failure kept from being judged. It breaks the promise on the Electrum protocol (it speaks 1.7).

## Cause

electrum/src/methods/dry_run.rs pass on the node's verdict for the whole package. That is only by reading. Leave out `allowed` and `reason` for members that the refusal does not concern.

## Left to try

No cure has been built. The idea under Cause is untried.
