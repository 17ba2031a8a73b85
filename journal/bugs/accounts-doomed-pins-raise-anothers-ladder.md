# accounts-doomed-pins-raise-anothers-ladder

- **State:** fixed
- **Rank:** 1
- **Kind:** security
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `an_accounts_doomed_pins_raise_no_other_accounts_ladder`
- **Tests:** `another_accounts_unanswered_pin_raises_no_rung`, `an_accounts_unanswered_pin_keeps_no_strangers_claim_out`, `its_own_record_and_one_that_the_builders_hold_must_be_outbid`

## How it showed

At a full relay, 80 ms from its builder, Mallory submits one pin after another that the builder refuses, for 2,200 sat in all. No pool ever has one. Ten of Alice's ten dry runs are refused as 199,192 sat short, and her new ladder starts on its top rung and pays 250,000 sat where 1,000 would do. The same calls with the stranger's password do no harm. It is `replaced-waiting-record-still-pins` again, between accounts, and breaks "only the cheapest acceptable rung".

## Cause

`saved/src/outside/roomy.rs` doubted an unanswered record only if it was a stranger's. Every named account counted as the node's own wallet.

## Fix

A question to the pool with room now names its caller. `Submitter::is_believed_by` takes a record on trust only for its own owner, and account 0's for the strangers too. A doubted record that has fired counts only once its signatures are verified. A stranger's call waits for the builders' answer about any doubted record.

## Cost

For one round trip to the builders, a full relay may acknowledge a package that loses to another account's dearer one. It then waits, as behind a stranger's.
