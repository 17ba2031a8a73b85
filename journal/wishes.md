# When two calls are the same wish

## The problem

"A repeat does no harm" was broken in a dozen ways in d8508d99, and about twenty earlier bugs had the word in their names. Reading the causes side by side showed why. Six places compared two calls, each by its own list of fields: a record's id, an arming's test for a repeat, the tests for a late and for a parked call, a merge, and the test for one goal. Three more copied fields from the earlier call, by three other lists. Each new field had reached only some.

The id was the worst. It covers all members, so the same child was another wish if its wallet listed the parent, or if the node [remembered](pairing.md) it. The second record then counted as a first call, [and ended its own bumps](bugs/repeat-without-its-remembered-parent-is-a-new-call.md).

## Decided

`wish.rs` has both halves.

- **A submission's wish is its owner, and its childless members or its rungs.** A txid fixes all its ancestors. The record has the members of all its calls.
- **Its particulars are the label, deadline, slot, goal, funding and courier**, with one function that lays a repeat's over the earlier ones. A call changes something if that gives anything new.

| Option for the members | Outcome |
|---|---|
| Keep a remembered parent as an ancestor | It would have no status, and would not go on if its child is conflicted. It also leaves the wallet that lists a parent only sometimes. |
| Make the id a hash of the wish | Stored remainders name their record by its id. And what a bump leaves of a parent and child has the same wish as the whole, whose place it must not take. |
| A repeat takes the saved record's members | This was the first plan, for armings too. Tried on d8508d99, a wallet arms a child, and later the commitment with that child, which fires. By the plan the second would wait for ever. In the other order, a claim that was meant to wait would publish its commitment. |
| **The union for submissions, and all the txids for armings** | A call first takes the members that it lacks, so its id is the saved one. One that adds a member has a new id, and takes the place of the earlier record, in a restore and in a group's log too. |

Strangers' records still go by all their members, since any stranger could add to another's.

The catalog finds a wish by one byte, which was the last that fitted in an entry's 72. It only spares reads.

**A repeat does not climb over its own bump.** The plan was to judge every repeat on the rung that it last showed. That is done for a superseded ladder. For a wanted one it would have turned a repeat during a rival's pin into a refusal, so that one picks its rung as before, and waits if another ladder is paying.

## What a cap has forgotten

A node keeps only 64 superseded records of a channel. Two answers depended on the others.

[A child learned too late](bugs/member-that-missed-many-bumps-offers-a-beaten-payment.md) that its parent was beaten. Noting that when the bump is applied was rejected: the note is written in the background, so a kill would bring the race back. It is now noted before anything is forgotten, and the disk takes deletions last.

[A forgotten ladder passed for a new one](bugs/resent-ladder-ends-its-bump-after-64.md).

| Option | Outcome |
|---|---|
| Keep eight bytes of each forgotten id | Exact, but a new format, and no bound on a loop of bumps. |
| Once a coin has lost a record, no ladder ends a dearer one | A wallet whose ladders all have the same top is not covered. |
| Take every ladder that 64 others outdo for a repeat | That wallet's honest bumps would end nothing. |
| **It must be acceptable on its first rung, and ends no dearer ladder** | An old ladder's first rung was outbid long ago, and a new bump's seldom is. |

The first version looked only at successors with the same coins, and among 256 that did not outdo it, only if a rival had a dearer top. With two records kept, the random test found a ladder that outbid its own package within 13 histories. It now looks under the coins of its top rung, and every ladder beside 256 superseded records is in doubt.

## The check

`a_repeat_changes_only_what_it_says_anew` plays 200 histories on a lone node and a leader, with restarts, elections, blocks and a tiny quota. It has no model. Each repeat, with any of its parents and options, is held to what a wallet could see just before it.

The node's model met such calls in 7 of 400 histories. It now joins two records where both are certain, and otherwise lets the next listing say.

## What is left

A superseded ladder that the quota for ended records has had forgotten is a new call, so the random test does not repeat those.

After a loss, a call that lists fewer members than a record in the backup stays apart from that record when it is restored.
