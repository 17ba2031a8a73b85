# Accounts

**Each record, row and event has an owner, and one rule says whose records a call may see and end. Only the server that checks passwords has the list.**

## The problem

A provider had one wallet password. Any customer who held it could disarm any channel, and all shared one quota.

## The options

| Option | Verdict |
|---|---|
| A store for each account | No. Ten thousand stores would each sync, and each need its own place in a group's log. |
| The list in the group's log | No. It needs calls to edit it, and puts passwords into backups. |
| A file at every node | No. Members whose files differ would judge a call differently. |
| A file where clients connect, and each call brings its account's id and quotas | Chosen. A gateway sends them in `Ferro-Account`, which needs the operator's password. |

## Smaller decisions

- **Strangers and the wallet became two values of the same type.** One exception is left: the wallet reaches the strangers' records, since they cannot abandon their own.
- **The operator writes the ids.** A name can then change, and a gateway stores nothing.
- **Another account's ladder is a rival**, since it may be the counterparty. It is not outbid if both only pay for the same parents.
- **A refused file's reason goes only to the log**, since it may quote a password.
- **An account's stream of events ends with its password.**

## Figures

These are from development builds, on two cores of a crowded machine.

- With 10,000 accounts that each saved one payment, a lone node took 198 µs of CPU for a save, against 194 µs under one password. Those are the medians of four rounds each. Both made 2,460 saves a second, which was the client's limit.
- While one account had filled its quotas and flooded a gateway, another's justice reached the builder 75 to 230 ms after the cheat's block was asked for.

## A wrong guess

Making another account's ladder a fellow was not enough. A first call outbids any fellow that it double-spends, since it is taken for a bump. Now only the account's own ladders count for that.

## What is left

- The operator cannot end a named account's record, but by that account's password.
- CPU and the log of events are shared. [All that is stored has an owner](charges.md).
- `fees_sat` covers only the records that are still kept.
- The ledger's audit and the model know no named accounts.
