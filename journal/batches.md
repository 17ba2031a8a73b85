# Batches, and the calls that are under way

The manual says that a batch behaves as if its calls were made in order. A batch is also the fast way to save, since neighbours share a sync or a commit. So a call starts before the one in front of it has taken effect, and the line must know which calls bear on each other.

## The problem, and how we knew

The line orders calls that name the same txid or coin. A reading of it found four ways round that, and each had a case that passed with single calls and failed with a batch:

| What the line did not see | Bug |
|---|---|
| An abandonment that is still ending armed rows | [It ended the submission behind it](bugs/batch-abandons-the-submission-behind-it.md) |
| An ancestor that the pool has no room for | [A bumped payment came back](bugs/batch-brings-back-a-bumped-payment.md) |
| A proposal that the pool has no room for | [A short bump was taken](bugs/full-group-takes-a-short-bump.md) |
| An arming that the gateway has not heard of | [The ladder outbid its bump](bugs/batchs-bump-misses-its-own-arming.md) |

## Options

| Option | What it costs | Verdict |
|---|---|---|
| Run a batch's calls one at a time | A sync for each of up to 256 calls that now share one. Calls on different connections would still meet two of the four bugs. | Not built |
| Let a call claim its ancestors' coins when it enters the line | An ancestor may still be in the line then. All children of one parent would take a sync each, pooled or not. | Not built |
| Look again when a call is decided, and only if it rests on something outside the pool | A dry run at a lone node, and a wait for one commit in a group. Nothing for pooled families. | Chosen |

## The test

`tests/outside/models/batch_model.py` writes a story of 14 calls on two channels from a seed. One network gets it call by call, and its twin in batches. The answers and the records must be the same.

The first version compared only the ends, and reported differences that were no bugs. A firing, a climb or a builder's answer comes between two calls whenever it happens to, also if they are sent singly. We considered firing before each call is decided. That would not have been enough, since a group's climb takes a roll call and a commit. So the builder is made deaf, and the twin's batch ends where the first network has acted by itself on the same channel. That alone would hide the races with a firing, where one bug was. So each story is also sent as one batch, in which no answer may be unclear, and the last word on each channel must stand.

A story also ends where one call fires two records, since they fire in the order of their slots, and may be rivals. And both networks wait until no firing is parked, since a leader adopts the newest first.

One answer is left open. An armed record that a bump has ended leaves its table within a quarter of a second, and until then one `abandonpackage` of it succeeds where it would later get -5. Nothing is saved either way.

Two more depend on the machine, and came at a load of 250 on 32 cores. An abandonment whose member takes over 300 ms to apply it gets -20 with `committed: true`, which counts as its success. A node that has not heard the deaf builder for 4 s gives -28 in place of a refusal, which counts as any refusal.

## What it found after the four fixes

| Bug | How |
|---|---|
| [A fresh firing voids its abandonment](bugs/group-does-not-abandon-a-fresh-firing.md) | 6 of the first 60 seeds in a group |
| [Abandonments of armed records](bugs/abandonment-of-an-armed-record-misjudges-its-batch.md) | 3 of the first 60 at a full relay, and seed 1 with room |
| [Parking reorders a slow batch](bugs/parking-reorders-a-slow-batch.md) | Seeds 101, 110 and 119, only on busy cores |
| [A child's record brings back a bumped payment](bugs/childs-record-brings-back-a-bumped-payment.md) | Seed 78 at a full relay, and 1011 in a full group |
| [An arming passes a void one](bugs/arming-passes-a-void-one-in-its-batch.md) | By reading, while the model was written |
| [An armed package outbids the ladder that ends it](bugs/bump-with-the-parent-fires-an-armed-ladder.md) | Seed 121 in a group, and there in the single calls |
| [A bump through another gateway](bugs/bump-through-another-gateway-misses-the-arming.md) | By asking what else leaves `after` behind. It took eight ladders of eight to 1,024,000 sat. |

## Wrong guesses

- We took the fourth bug for one of batches, since single calls did not show it. It was one of stale gateways, and two gateways showed it with single calls.
- We took the -20s on busy cores for another fault of the line. Their `data.nodes` named a conflict from later in the batch, which only parking could have let in. The test's gateway now has a patience of 10 s, so that it judges no time, and a case of its own covers the slow group.
