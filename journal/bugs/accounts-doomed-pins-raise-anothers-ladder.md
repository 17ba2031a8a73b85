# accounts-doomed-pins-raise-anothers-ladder

- **State:** open
- **Rank:** 1
- **Kind:** security
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `an_accounts_doomed_pins_raise_no_other_accounts_ladder`
- **Tests:** none

## Known issue

At a full relay, pins that the builders refuse can start another account's ladder on its top rung.

## How it showed

At a full relay, 80 ms from its builder, Mallory submits one pin after another that the builder refuses, for 2,200 sat in all. No pool ever has one. Ten of Alice's ten dry runs are refused as 199,192 sat short, and her new ladder starts on its top rung and pays 250,000 sat where 1,000 would do. The same calls with the stranger's password do no harm. It is `replaced-waiting-record-still-pins` again, between accounts, and breaks "only the cheapest acceptable rung".

## Cause

`saved/src/outside/roomy.rs` doubts an unanswered record only if it is a stranger's. Every named account counts as the wallet. Proven by the control. Doubt each record whose owner is not the caller. f7429a71 has no accounts.

## Left to try

No cure has been built. The idea under Cause is untried.
