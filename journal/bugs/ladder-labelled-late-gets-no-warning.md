# ladder-labelled-late-gets-no-warning

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on warnings and reports
- **Cases:** `a_ladder_that_is_labelled_while_at_risk_gets_its_event`, `record_that_gets_its_label_while_at_risk_is_warned_of`
- **Tests:** none

## Known issue

A ladder that gets its label while it is at risk gets no event for that.

## How it showed

A ladder without a label is under the price and past its deadline. Its repeat gives it a label. Neither `at-risk` nor `missed-deadline` comes within 8 s and a block. A payment that is labelled late does get `at-risk`. It breaks rpc.md's table of events.

## Cause

`saved/src/risk/review.rs` counts every ladder as heeded, so its warning was used up in the log, and `saved/src/risk/index.rs` takes it as known. That is by reading. Line it up again when it gains a memo.

## Left to try

No cure has been built. The idea under Cause is untried.
