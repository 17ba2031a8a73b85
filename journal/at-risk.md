# What is at risk

**Each reconciliation files its record by what it pays and by when it is due. The price and the tip are marks that move through those two orders.** So a listing costs its page, and a block costs only the records whose deadlines it passes.

## The problem

Forty cheats were confirmed in a spike of fees, and twenty justices were stuck. The metrics counted them, but no call, page or log named one. `ferro status` said "block 13 was missed", and exited with 0. Only ladders had deadlines, no record had a name that its owner would know, and a gateway had no dashboard.

## The options

| Option | Verdict |
|---|---|
| Walk the catalog for each listing, as `listpackages` does | No. That takes about 10 ms among 900,000 records, which would do. But events, metrics and the status need the answer all the time, and a walk knows only the feerate at which a record was saved. |
| A dense array of bids, scanned each second | No. It is quick, but grows with the records and not with what has changed. |
| Ask the pool at each of its changes | No. It would cost every relayed transaction a look-up. |
| An index that reconciliations keep | Chosen. A plain payment is not filed, so it costs nothing. |

A relative can change what a package pays, and wake nothing. So a listing and a warning look at each record again first, and 512 others are looked at each second.

Among 910,000 records, of which 637,000 were at risk, a page of 100 took 1.0 ms over HTTP, and at most 5.5 ms in 50 tries.

## Armed records

The node cannot know what a justice pays: its parent is the revoked state, which it has never seen. So the wallet may say, by `fee_sat`. Without that, a ladder's top rung pays at least the difference between its outputs and the first rung's. Each row then has four bytes in memory. A tree would take four times that, and slow the start of a tower.

## Smaller decisions

- **Only a call with a label or a deadline of the new kind gets the new events.** The released manual never said that there would be more kinds, and a wallet may take the last event for the state. The list, the log and the alerts cover every ladder.
- **A warning waits two seconds**, so that a ladder that is about to climb causes none, and comes at most once for each block.
- **A miss is checked against the chain first.** The block at the deadline may have the record, and its reconciliation be far off.
- **A miss fails `ferro status`, and not `/health`.** A balancer would otherwise take every member away from the wallet that wants to pay more.
- **A repeat keeps its label.** A Lightning node sends its transactions again by itself, and knows of none.
- **So does a bump, with the deadline**, if it keeps one of the record's transactions or spends all its coins. Otherwise a payment from the fee coin would miss a justice's deadline. A claim that swaps its fee coin looks like such a payment by its coins alone. It counts as a bump if it has the same first input and first output script, or spends from the parent that an armed record awaited. The bump of a record that is still armed takes both from the row.
- **The fee is stored**, in about six bytes. The chain forgets the coins' values once they are spent.
- **A member of f7429a71 cannot read either**, so its group drops them. Refusing a rescue for its label would be worse.

## A wrong guess

The first test made two whole blocks in the spike, and waited in vain for a missed deadline. A block of large payments has room beside the last of them, and small justices fit there. So a record can be listed and still confirm.
