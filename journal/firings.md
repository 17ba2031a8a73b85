# When a firing is told

## The problem

A wallet sees its justice `pooled`, and calls `abandonarmed` to clear the channel's other states. That call leaves what has fired. But a fired record is written in the background, and until then only its row stands for it, which the call removes. So [a kill](bugs/abandonarmed-and-a-kill-lose-a-fired-justice.md) or [an election](bugs/new-leader-disarms-a-fired-justice.md) lost the justice. The window was a herd's sixteen writes for 8,000 cheats, a second after a failed write, and 250 ms at a leader.

## The options

| Option | Why not alone |
|---|---|
| Write before sending | A justice must go out on a failed disk, and from a sole survivor |
| Say `armed` until the record is durable | On a failed disk a wallet would hear nothing of a justice that the builders hold |
| Have the disarming write or log the firings first | A new leader, or a new run with an empty pool, does not know of them |
| Keep the fired row, with a stamp above the tombstone's | The row would then be later than a bump of its record, and undo that |
| Keep every firing that a member has parked | A member that was cut off would bring back what it fired long after the call |

None of these was built. Each fails by the case beside it.

## The choice

**The network gets a firing at once, and a client once it is durable**, as with a ladder's climb (`held_firings.rs`). Durable means written at a lone node, and committed in a group. A leader proposes a firing as soon as a client asks after it. If the record is abandoned before it was told, listeners hear only of its end.

A node that cannot do that tells at once: its disk is failing, or it has no leader and has written the firing itself. So does any node after 5 s. For those, **a disarming leaves what has fired** (`watch/leaving.rs`):

- It first fires the channel's justices whose parents are here, even at a node that is not ready. It hurries no close, since the call may be meant to stop that.
- A lone node writes the fired records with the removal of their rows. A leader logs them first.
- A returning member's justice stands if its stamp is below the tombstone's. Only clocks can order two sides of a partition. A slow clock keeps a justice that was already sent, which costs its fee. A close is still ended whenever it fired.

## What is left

A node that can store nothing, and is then killed, starts exactly as one that never saw the cheat. If it is told to disarm before it has the cheat again, it does so. Likewise a group cannot keep what only a sole survivor had, if that never returns, or if its clock is ahead by more than the time between the firing and the call. There the call fails with the names of the members that have not applied it. A wallet that has seen `may_be_stale` or a failing disk should leave the other states to end by themselves.
