# Saved packages: the order of a submission, and how one comes back

This is the first design. The order of a submission is as it was, and [the rest was rebuilt](saved-convergence.md).

## Disk first, pool second

`storage-failed` must change nothing. Admitting first and undoing on failure cannot promise that: the
admission may have replaced or evicted others, and gossip may have announced it. So a submission is a
dry run, a synced write, and then the real admission. That judges each package twice, though
signatures are checked only once. If the pool has changed its mind in between, the record is deleted
before the refusal is sent.

Calls in flight must still behave as if in order. We considered holding back only those that the dry
run refuses, which needs no bookkeeping, and dropped it on paper: either a later conflict overtakes the
one held back, or every refusal stalls the whole queue for a sync. Instead each call claims its txids
and outpoints, and waits only for earlier calls that it touches (`line.rs`).

## States are not stored

A stored state is wrong after a reorganization that happened while the node was down, and after the
chain data is wiped. So a record is written once, and its state is worked out from the chain. A coin
that is missing counts as a conflict only if the chain has the transaction that made it. Otherwise the
chain may simply be behind, and the record waits.

Two things cannot be worked out again, and go in a small note beside the record: the height of a
conflict, and ancestors that a reorganization made unconfirmed.
That left one wrong answer. If the chain data is wiped *and* an ancestor that was confirmed when the
package was saved is reorganized away meanwhile, the node never sees that ancestor. If its conflict is in
the chain, no peer brings it either, and the node said `waiting` for ever where `conflicted` is right. To
guess would end, 24 blocks later, a package whose parent was only slow to arrive. So a submission now reads
its ancestors of the last six blocks and saves them with the record (`lineage.rs`). Their outpoints alone
would take less room, but whole transactions need no new state, and can be broadcast again where there
is no conflict. They stay on the disk unless a start finds the chain without them.

## Waking by obstacle

Offering every waiting record after each block is simple, but it is too slow for replacement cycling,
and a watchtower has 700,000 of them. A refusal depends only on the clusters that the package touches,
the floor and the tip, so a refused record is parked under those. After four refusals in a row it gets
a turn every 100 ms at most, which is what makes a rival's bump loop cheap.

The danger in this design is an obstacle that we did not think of. So the model test asks, after every
step of a random history, whether the pool would accept any waiting package. It found three mistakes:

| Seed | What we had missed |
|---|---|
| 27 | A *new* rival can help. A package that a full pool would evict at once becomes a replacement, and replacements use the headroom. We had thought of this case and dismissed it. |
| 726 | After a restart or a reorganization, a record that was not judged yet looked open, and could be superseded although it was conflicted. |
| 2328 | A reorganization can return the *parent* of a watched transaction. That changes the diagram, and touched nothing that was watched. |

Seed 207 was the test's own mistake: it expected a resubmitted package to be there after a bump in the
same batch had ended it. A model review confirmed that, and found the replacement too lax: it would also
have passed a package that was acknowledged *after* the bump, and never saved. It now asks what was
saved at the moment of each reply (1,500 histories). A third reading extended that from the replies
that needed no write to all of them (1,000 histories). Before that, 6,000 histories of 300 steps passed. They do not include
ladders, which have only scenario tests.

    FERRO_SEEDS=6000 cargo test -p ferro-node random_histories        # at e160449

## Readings of the specification

Where it could be read two ways, we took the one that keeps a record.

- A package's "outside coins" are those of what was submitted, without saved ancestors. So replacing
  a parent does not end the record of its child: that waits, and then is conflicted.
- A later package also "replaces" a record that is already out of the pool, if they share an input.
- `getpackagestatus` and `abandonpackage` go by submitted txids, and by the newest record only.
- When the pool holds a twin with another witness, it accepts the package without looking at the
  submitted witness. We save the submitted one only if it is lighter and valid. Otherwise resubmitting
  a package with a broken witness would have replaced a good record with a useless one.

The figures for scale are in `journal/runs/watchtower.md`. Profiles of saving and of restarting were flat: the
largest items in a restart were SHA-256 (18%) and filling hash tables (10%).
