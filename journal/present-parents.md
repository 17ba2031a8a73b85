# When an armed record's parent is present

## The problem

A justice may have to pay for a parent that this pool has evicted. But a claim that goes out too soon shows its preimage, and may outbid the commitment that would have confirmed.
The node guessed which was which from the state of the record that held the parent. Four bugs came of that:

| The guess | What it got wrong |
|---|---|
| A record beside a rival is only kept out. | [The parent was locked for 1,000 blocks](bugs/locked-parent-fires-anothers-armed-claim.md), and the rival was its sibling's. |
| A record under the floor was not replaced. | [The pool had a rival all the same](bugs/armed-claim-fires-beside-its-parents-rival.md). |
| A remainder needs a child if the spent member is under the minimum. | [Another member was](bugs/cheap-member-hides-a-saved-parent.md). |
| Only a saved parent can come back. | [A pooled one was evicted](bugs/justice-sleeps-once-its-pooled-fee-coin-is-evicted.md), and nobody had it. |

## The rule

The node asks about the parent itself, with its unconfirmed ancestors. It is present if it is known to be valid on this tip, meets no pooled rival, and a dry run finds that it lacks only fee.

A call needs less, since the pool judges it afterwards. It may bring any saved parent that is valid, and also one under the floor that has beaten a rival at the builders which this pool still holds. So that one test of a record's state stays, for calls and reads.

## Options for a parent that is only pooled

| Option | Outcome |
|---|---|
| Refuse the arming | A justice would go unarmed for a parent that nearly always confirms. |
| Save the parent as a payment | It is a second write before the reply, and payments are the first that a quota refuses. Rejected on paper. |
| Keep it in the row | Chosen at first, since the format stayed. It now has a row of its own, in the same write. |

The row keeps no transaction that spends its `funding`, which is the partner's to send. Nor does it keep a parent that its own wallet has saved, or an abandonment would not end that.

Our first version lost the kept parent at a repeat: the pool no longer had it, so the repeat awaited it, and the row slept.

The first version also [charged a full quota for the copies](bugs/kept-ancestors-refuse-a-slots-next-state.md), which refused honest states. They were then left out where room was short, and [such a record slept](bugs/arming-without-room-for-its-ancestors-sleeps.md).

## One copy for all of an owner's rows

The options were weighed by their arithmetic, for 100 channels whose fee coins come from one payout of 31 kB, at an armed quota of 1 MB.

| Option | Outcome |
|---|---|
| Keep the copies in the rows, in a room of their own | They take 3.1 MB, and a room of one quota keeps 32. |
| A row for each parent, with its whole family | If each fee coin is a child of the payout, that is 3.1 MB again. |
| Copy an ancestor when the pool evicts it | A restart empties the pool. |
| Share rows in the store, and write the copies out in each exported record | No new kind of line, but an account could make a backup 250 times its quota. |
| A row for each transaction, which others borrow by its txid | Chosen: 31 kB. It travels in logs, refills and backups as any row does. |

The row goes when its count of borrowers falls to 0, or at six confirmations. An imported one waits ten minutes for its borrowers. Since the rows are shared, a record must not take from them its channel's close, or what it awaited before they had it.

No room is without end, so a record that is due but for a parent which it did not await is listed as `missing-ancestor`. That pages nobody, since any account could bring it about.

## Cost

By reasoning, one dry run for each absent parent when a row is checked, and one read of each kept ancestor for each block.
A parent that has fired, is under the floor and has signatures that no job has verified yet is missing until the next block.
A fee coin's parent that was not in this node's pool at the arming must still be pooled or saved when the record fires.
