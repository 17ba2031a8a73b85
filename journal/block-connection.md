# Connecting a block

## The problem

A relay has 30 µs of CPU for each transaction and 450 MiB in all, and a rescue must not wait behind a
block. A block of 166,000 transactions has to be validated, written to a disk that may be slow or
full, and taken out of the pool, while the pool keeps asking about coins.

## The shape

**The tip moves first, and the disk follows.** Validation is a job that reads the coins and writes
nothing. The main loop then appends one *step* to a short list, and a second job saves the list. A
step is only the block and an index of its txids and spends, at about 30 bytes a transaction, so no
coin is copied. A lookup asks the unsaved steps, newest first, and then the store.

We considered the other order, writing first and publishing a snapshot. It needs a store with
snapshots, puts a sync on every block's path, and stops the node at an old tip when the disk is full.
As it is, the steps hide every key that a commit touches, so the store needs no isolation. On a full
disk the node goes on for 192 MiB or 256 blocks, then waits, and tries the write every 2 s. A client's
block or `invalidateblock` is still answered only after the write has been tried.

**There is no undo data.** The store keeps spent outputs and flags them, so disconnecting a block is
the same step read the other way.

**Only witnesses are taken on the pool's word.** The pool also knows that most of a block's inputs
exist, and what they pay. By the profile, trusting it would have saved up to half of validation. We
did not, because then one bug in the pool would make every node accept the same invalid block. Caching
the store's reads (a08ffdb) later took most of that gain without the risk.

**A coin that cannot be read stops the node.** A view cannot say "unknown", and "missing" would be a
wrong refusal.

A model test replays the chain from genesis after every step, while jobs run and finish in random
order among forks, restarts and a failing disk. We broke the lookup through the steps in three ways,
and it failed by the ninth seed each time.

## What it costs

    cargo bench -p ferro-bench --bench blocks -- --blocks 3 --seed 2      # and 3, and 4

Real CPU time in µs for each transaction of the third block (166,000, out of about 290,000 pooled).
The two versions took turns, on a shared machine with a load average of 30 to 55.

| Stage | Where | At first (36a74fa) | Now (1565218) |
|---|---|--:|--:|
| List the pool, handle messages | main loop | 0.09–0.20 | 0.12–0.27 |
| Match short ids, check pages | job | 0.94–1.26 | 0.55–1.13 |
| Validate | job | 3.39–4.29 | 1.23–2.04 |
| Update the pool | main loop | 2.30–3.44 | 0.63–1.01 |
| Save | job | 3.53–3.86 | 2.02–2.08 |
| Free the transactions | job | 0.51–0.57 | 0.32–0.55 |
| Serve the short ids to one peer | job | 0.36–0.51 | 0.05–0.08 |

We had expected hashing to dominate. Both merkle trees together are under half a microsecond. The
time went to waiting for memory, since a block's transactions lie scattered over the heap, and to
reading the same coin from the disk three times. Three changes account for the table: touching 32
transactions before working on any (9521fcd), the store's cache, and the pool's sweep (ef3353b). The
first by itself took validation from 2.98–3.69 to 2.43–2.99 and serving from 0.37–0.41 to 0.04–0.06,
and did nothing measurable for saving.

## What is left

The benchmark leaves out the saved packages and gossip, which also follow each block on the main
loop. We timed them in real nodes with a temporary patch that turned the batched touching on for
every other block (the 30 s run in `block-relay.md`; three relays, seven blocks, µs a transaction):

| | Without | With |
|---|--:|--:|
| Saved packages (depends on how many the node has) | 0.37–1.55 | 0.26–0.95 |
| Gossip and the others that watch the pool | 0.34–0.49 | 0.20–0.37 |

With the pool's 0.27–0.48, a relay's main loop stops for 0.8 to 1.6 µs a transaction, which would be
130 to 260 ms for an ample block. That is one uninterrupted turn, and a rescue that arrives then waits
for it. On the crowded machine of the earlier run, the longest turns were 0.35 to 0.77 s. All but the
pool's part has since been [cut into slices](tip-change.md).

A reorganization holds all its blocks in memory, so that it can be one move. Up to 1 GiB of them is
allowed, which covers six ample blocks and their replacements and is far over a relay's budget while
it lasts. A larger one goes in stages, through tips with less work. We have not measured either with
ample blocks.
