# members-disagree-on-fees-paid

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on warnings and reports
- **Cases:** `members_agree_on_what_an_account_has_paid`
- **Tests:** none

## Known issue

A group's members can disagree on an account's `fees_sat` until they restart.

## How it showed

A follower is away while a justice fires and confirms, and gets the blocks before it gets the log. Its `listaccounts` then has `fees_sat` 0, where the others have 200,000, until it restarts. A gateway shows whichever leads. Random histories also had totals that were too high. It breaks the promise on a group's answers, and `listaccounts`' "what its confirmed records have paid".

## Cause

The total changes only when `settle` sees a new state or rung (saved/src/reconciler/mod.rs). A logged copy that takes the place of the member's own confirmed one keeps that one's state (`renew` in saved/src/records.rs), and so its total, which lacked the fee. Only read. One cure: set it whenever a record is added or settled.

## Left to try

No cure has been built. The idea under Cause is untried.
