# Stamps, abandonments and one write for a bump

*Since replaced by [entries](entries.md). Stamps still order imports.*

## The problem

Several nodes are to hold the same packages, and to be repaired by copying what one lacks. With the records as they
were, that loses packages and brings ended ones back. "Later" meant "arrived later", a repeat wrote nothing, and an
abandonment deleted the only evidence that it had happened. We wanted a node's records to depend on *which* changes it
has had, and not on their order.

## What a record is

Every call that is acknowledged writes one new record under the next serial, a repeat too. That costs a repeat a sync,
and makes it fail on a failing disk, where it used to succeed. It also removed a class of bugs: the old shortcut for
"this is saved already" had acknowledged a ladder's higher rung without a write, and a package whose deletion was in doubt.

**A bump is one write.** It used to be two: save the new record, admit it, delete the old, reply. A crash between them
left both, which is harmless on one node and would keep two nodes unequal for ever. We considered applying the rule for
superseding again to every record at a start, and dropped it on paper, because that is a search for each of a million
records. Instead the new record lists the serials that it ends. They are deleted in the background, and a start that
still finds one deletes it. An abandonment lists what it marks in the same way.

**Superseding does not ask the pool.** It used to go by what the admission had evicted, which is how one client's
package ended another's record, and which differs from node to node. Now it is a function of the two records and the chain.
We first meant to store every transaction's fee, so that it would not need the chain either. But ancestors that a
reorganization adds, and records of the old format, come without fees. So fees are worked out, and a record that the chain has
settled takes no part, since its coins are gone. The cost is small: a superseded record that is copied back after its bump
has confirmed is saved as `conflicted`, and ends with it. That was a mistake, and [settled records now take part](superseding.md).

## An abandonment is a record of its own

A flag on the abandoned record is not enough. The record may not have arrived yet, and a repeat or a bump deletes it, flag
and all, while another record with the same txid may still be on its way. So there are both. The flag keeps the record idle,
and the record stays because it may have superseded others. The abandonment stops latecomers.

It must end some day, and not by the clock. So it carries the abandoned transaction, if that was known, and follows the
chain like any record. We nearly missed that a txid which confirmed long ago would then end its abandonment at once, so
it counts from no earlier than the tip at which it was made. What never confirms and is never conflicted stays for good.

A node can tell that a coin is spent, but not since when. A record that was imported after its conflict would start its
144 blocks afresh, and two nodes would hand it back and forth for ever. So an export carries the conflict's block.

## Comparing nodes

| | |
|---|---|
| Changes since a cursor | Not built. Serials would do for the cursor, but it must be void after a disk is rolled back, and a node cannot know that it was. |
| Digests kept up to date | Not built. At 3,000 changes a second every bucket always differs by what is on its way. |
| **Digests of what is older than a stamp, made on request** | Chosen. It walks the catalog, and has no state that could be wrong. |

Listing walks the catalog too, once for each page, and keeps the best. An index in that order would cost every submission
something for a rare reader. Only the choosing is on the main loop: a worker thread reads the records themselves.
[The watchtower](runs/watchtower.md) has the times.
