# Getting back what lost to a conflict

## The problem

A node refuses a package for a conflict that its neighbours never saw, or drops it for one. Then the
conflict goes. The neighbours offered the package long ago, and have no reason to offer it again.

Three things usually brought it back: the restoration store, the 12 s for which a refused package is
parked, and a sender's announcement that it was restored. An attacker can step around all three, by
waiting 13 s or by using a fifth conflict. What was left was the routine sweep, which shows each link
about a thousand offers in 16 s. In a pool of 400,000, that is no bound at all.

## The options

Only the last was built.

| Way | The attack on it |
|---|---|
| Park for longer, or keep refused packages in the restoration store | Being refused is free, so a flood pushes the victim out. |
| Remember only a loser's id, and fetch it when its conflict leaves | The same flood, only longer. And each bump of a loop is a conflict leaving, so old versions are fetched again. |
| Senders repeat their offers | They cannot know which of their pool a neighbour lacks. |
| Ask about every coin that leaves the pool unspent | A full pool evicts thousands a second, at 36 bytes for each coin and link. |
| **Mark the winner, and ask about its coins when it leaves** | Chosen. |

The mark is one bit in a pool entry's padding. It cannot be flooded out and does not expire. A
transaction gets it by keeping a peer's package out, or by displacing something. A plain bump only
inherits it, so ordinary fee bumping causes no questions.

When a winner leaves, the pool notes its coins and its ancestors', with what it cost to take each. The
ancestors matter because an attacker can withdraw only the child of his rival commitment. Half a second
later, the coins that are cheaper than they were go to every neighbour in one message. A neighbour
answers by announcing the clusters that spend them, or that they come from, which covers a version 3
sibling and a full cluster too. From there it is ordinary gossip, and the next node does the same.

A bump loop never makes a coin cheaper, so it asks nothing. A loop of cycles does, and pays a
replacement for each. It costs a link at most two questions a second, of 18 KiB at the very most.

## Tests

`gossip/tests/vacancies.rs` has four such contests, in pools too crowded for a sweep to help. Each
package is back within 2 s of virtual time, and none is without the question. A fifth test runs 98
bumps over a loser and sees no question.
