# What a group's log holds

[One log](one-log.md) says how entries are ordered. This is about what is in them, and how calls become entries.

## The problem

Members must end with the same records, although their pools and chains differ. A lone node must keep its clean `storage-failed`, which rests on
taking a write back, and a leader cannot take back an entry. And a rescue must not wait for an election.

## Decisions

| Question | Chosen | Instead of |
|---|---|---|
| What is an entry? | Effects: records to save, and serials to end, climb or expire. | The call, judged by each member. Their pools differ, so their verdicts would. |
| How does an entry name a record? | By a serial made from the index of the entry that saved it. Applying twice then does nothing, and a refill is a range of keys. | By txid and id, which needs a read of the disk for each. The index is in the serial's low bits: with it in the high bits the store's index would take a page for each record. |
| When does the leader pool a package? | As it proposes it. The next call is judged against it, so a batch is exact and needs no retraction. | After the commit, as a lone node does. Then every call of a batch would wait for the commit of the one before, or be judged against a pool that lacks it. |
| How does it judge against entries that are not committed? | A call waits for earlier ones with which it shares a txid, a coin or a record to end. | A second copy of the catalog that is ahead of the first. |
| How does a member's disk stay in step? | Each background write takes all that is due, with the applied index. | A synced write for each entry, beside the log's own. |
| How do records from before the group get in? | They are parked, and adopted like any parked call. Being cut short loses nothing. | The first leader's records as a first snapshot, with a second way for the others'. |
| Who tells a member that its parked record is void? | Nobody. The ruling depends only on logged records, so the member reaches it too. | Answers from the leader, which can be lost. |

The cost of pooling early is that a peer can hear of a package whose entry is then lost. Its client gets -20, as it would have anyway.
The old record is not looked at meanwhile, or the leader would tell its listeners that their own bump had displaced it.

A refusal waits until a majority confirms the leader. A parked call never waits in the same line as its first try, which may be stuck in the log.

Ended records and abandonments are forgotten by each member alone. They are never offered, so no answer depends on when.

## What went wrong

- The simulator found that a bump could be adopted from parking beside the record that it outbids, if that was logged after the bump's `after`. Its router's
  retry then succeeded as a repeat, and both stayed open. The leader now leaves such a call to its router for 1.5 s, and a retry that comes later is in doubt.
- Records from before the group ended nothing at first. If one node had missed a bump, its old record was adopted first and stayed open beside the bump.
  Among such records the stamps now decide.
- A parked record went without an event, although its member had told of its displacement. It now tells `ended`, and still not `saved`.

## A lone node, and imports

Once the old gateway had gone, a lone node took the leader's rule, with one more than a record's serial as its index. A start never goes below the store's position, so indices rise over restarts.
Marks, writers, digests, holds and the word through builders went, and a catalog entry shrank from 88 bytes to 72.

An import has no index. What should order it?

| Option | Verdict |
|---|---|
| Keep a version vector for imports alone | Exact, and it is the mechanism that was to go. |
| An import ends only other imports | No clock matters. But a directory that was put back from an old copy would keep what a newer backup has abandoned. |
| **Stamps** | Chosen. A call rises above the related records that its node has, so within one store's history they are exact whatever its clock does. |

Between unrelated stores they are as good as the clocks. Only an ending without a dearer replacement can lose anything, so one that is over ten minutes ahead spares the records that are not. Records of 070efa2 keep their
vectors, as a second condition. An ended record is imported too, idle: the rule for superseding is not transitive, so without it the order of imports mattered.

Random histories found one order that still matters. An old live copy that meets a lone child before the bump which carried its parent leaves that parent as a remainder. It takes two backups, and ends nothing.

Two wrong answers of the group were found meanwhile, [a bump that took half effect](bugs/bump-in-doubt-takes-half-effect.md) and [a ladder that outbid its parked bump](bugs/ladder-outbids-its-parked-bump.md). The first cure removed the wait of 1.5 s above.

## What is left

- Each member hands each package to the builders, as each node behind the old gateway did. Nothing on this path has been tuned.
