# large-transactions-hold-up-a-block

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a trace of the hostile benchmark
- **Cases:** none
- **Tests:** `a_few_hundred_large_transactions_that_a_pool_lacks_come_in_few_round_trips`

## How it showed

In a small hostile benchmark, builders took 7 to 11 s to fetch the 400 to 800 transactions that they lacked of one block. A builder that is behind with gossip can get a payment that others have confirmed
only with its block, so such a wait makes payments late.

## Cause

A request names 128 transactions, and an answer ends at 48 KiB, which was seven of those. The rest were asked for again in the same way. So four requests were open where the window allows 23.

## Fix

Once an answer has been cut short, what is missing is spread over the whole window.

## Cost

None that we know of. A peer that cuts an answer short on purpose makes the requests shorter, but all that is missing then still fits one window.
