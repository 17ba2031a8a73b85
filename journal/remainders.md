# A bump ends only what it beats

## The problem

At 070efa2 a bump ended the whole of the record that it double-spent. With default settings and no fault, that lost a sibling, another
channel's commitment, and the child of a parent that was replaced and then confirmed after all. A ladder's top rung ended a package even if it
was never shown. A repeat lost the ancestors that had confirmed since. Five cases in `tests/outside/cases/records/test_bumps.py` show these.

The model had found none of them, because it knew records and not transactions: it was told the same rule as the node.

## Options

| | |
|---|---|
| Keep the old record whole | Not built. It is offered whole, and refused for its beaten child. |
| Mark the beaten members in the record | Not built. Every reader of a record would have to honour the mark: statuses, listings, backups, the courier, ladders, quotas, and the merging of copies. A ladder whose rungs are all beaten would have to become a package in place. |
| **End the record, and save the rest again** | Chosen. |

The rest becomes one *remainder* for each connected family. It is an ordinary record, in the bump's own write or log entry, so a kill leaves both
or neither. The usual bump carries its parent and beats the child, leaves nothing, and reads nothing more than before.

- **A beaten parent is kept, and never offered.** Without it the child's record could not tell when it is conflicted. If it were offered, a ladder
  would go to its top rung at the deadline, and replace the wallet's own later commitment.
- **A parent goes on in the bump only if it is a member there.** As a mere ancestor it would be dropped when the bump is conflicted.
- **A remainder ends nothing.** It has fewer coins than its record had, so it could otherwise supersede what that did not.
- **The chain can end a part too.** Whoever spends a package's anchor must not stop the claim beside it. That was in no case, and follows from the
  rule. It costs this: a parent with no fee, whose child is conflicted, waits until it or a rival confirms, or it is abandoned.

## What went wrong on the way

- Two calls can end different parts of one record and share no coin, so the line let both by. A call now checks its relations again if any remainder was
  made during its write.
- A remainder has its record's mark, and so looked like that record's twin from another node. It would have been abandoned with it.
- The promise check found a remainder whose child had lost the grandchild that paid for it. It was refused whole, and its parent never confirmed. Any
  refused record is now offered in pieces, unless it is a single chunk under the floor. Those are nearly all that wait, and cost no more than before.
- To judge a bump against a record that is not pooled yet, we first offered every waiting rival. A batch then got other answers than its calls one by
  one (seed 220). Only records that have had no look are offered now.

## Strangers

A stranger's record has the role in its identity. So it is never a repeat of a wallet's, and the rule for superseding is false across roles.
Between strangers the rule is the usual one. It needs the same coins, so a counterparty cannot use it to cycle a victim's record out.
Their quota counts confirmed records too, since nothing else bounds what a stranger who pays fees can make a node keep.

## The format

Version 7 ends a body with tagged extensions. The role, the beaten ancestors, the place in a group's log and the old order of calls are
the first. Dropping the last, or adding a kind of record, needs no other version.

## The check

The model takes the node's remainders as it lists them, holds the node to them like any record, and keeps its own list of acknowledged transactions.
With remainders turned off, as at 070efa2, 104 of 400 histories break that rule, the first after 362 steps.

## What it costs

`ferro bench-saved --packages 300000 --seconds 10`, three runs of each in turn, on four cores of a busy machine. The recorded profile was not renewed.

| | 070efa2 | With remainders |
|---|---|---|
| Saved a second, in batches | 26,700, 18,500, 24,100 | 26,700, 23,700, 23,400 |
| CPU for each at 2,000 a second, µs | 320, 230, 227 | 257, 280, 242 |
| Their p99, ms | 12.0, 12.2, 17.5 | 16.1, 10.3, 11.6 |
| From a kill to the first answer, s | 1.48, 1.54, 1.35 | 1.75, 1.66, 1.54 |
| Peak memory, MiB | 540, 540, 546 | 567, 548, 554 |

Saving is within the noise. A start takes an eighth longer, and a record's entry has grown by 8 bytes.
