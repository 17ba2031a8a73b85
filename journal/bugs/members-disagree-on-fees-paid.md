# members-disagree-on-fees-paid

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on warnings and reports
- **Cases:** `members_agree_on_what_an_account_has_paid`
- **Tests:** `a_member_that_gets_the_blocks_before_the_log_agrees_on_what_a_justice_has_paid`

## How it showed

A follower is away while a justice fires and confirms, and gets the blocks before it gets the log. Its `listaccounts` then has `fees_sat` 0, where the others have 200,000, until it restarts. A gateway shows whichever leads. Random histories also had totals that were too high. It breaks the promise on a group's answers, and `listaccounts`' "what its confirmed records have paid".

## Cause

The total changed only with a record's state or rung. A member that fires a justice after it has confirmed cannot tell its fee. The log's copy then took the place of that one and kept its state, and so its total.

The case had come to pass without a cure. By reading, that is because its gateway now [brings the log](../without-a-leader.md) to a member that is cut off, ahead of the blocks. The test has no gateway.

## Fix

The total is set whenever a settled record is reconciled.

## Cost

None.
