# The linearizer

## The problem

The specification defines chunks as those of the *optimal* order, split as finely as ties allow, and
floors, replacements and quotes all depend on them. So an approximation gives wrong answers, and the
input is chosen by strangers. Most calls have two to five transactions and must fit inside an
admission of about 2 µs. The goal for the worst clusters was a mean of 50 µs from cold, and 250 µs at
the slowest.

## The method

| Method | Why, or why not |
|---|---|
| Search over ancestor-closed sets | Exponential; Bitcoin Core's developers published a worst case of 31 ms on ordinary traffic. Ours is only the tests' brute force. |
| Parametric minimum cut | The only one with a polynomial bound, but it has nothing to show if stopped early and cannot start from the old order. A plain version is the tests' second oracle; we did not time it. |
| Spanning forest (chosen) | A valid order after every step, never worse than the old one, and a proof at the end. No known bound on its steps, hence a budget and a secret seed. |

It differs from the published description in three ways.

- **No cached totals for each edge.** One walk of a tree recomputes them when a cut is wanted. Picking
  the best cut reads every edge anyway, and a merge then touches no edge but its own. The cached form
  was not built, so this is a choice for less state, not a measured win.
- **The finest split needs no search.** The published step retries random cuts around a pivot. But a
  finished tree is a flow of subsidy from children to parents, and the finest chunks are the strongly
  connected components of "is my parent, or subsidizes me". That is a few bitset sweeps, always ends,
  and runs only when some edge ties exactly.
- **The queue of chunks is a bitset** with a rotating cursor.

## What was tried

    FERRO_SEED=2 cargo bench -p ferro-linearize      # and 3, and 4

Real times, on a shared AMD EPYC with four runs at once, the variants taking turns. Each run solves
24,000 new graphs of 64 transactions (six hard shapes, four kinds of fee). A graph's time is the least
of three passes, which hides interruptions by other programs but not slow graphs. The ranges are over
the three seeds. Times moved by up to 25% with the machine's load; operations do not.

| Variant | Mean µs | Slowest µs | Mean ops | Most ops |
|---|--:|--:|--:|--:|
| First version (c5d62a5) | 28.6–33.5 | 166–204 | 2,220 | 13,203 |
| A: its tree walk as one flat loop | 24.5–26.3 | 122–130 | 2,220 | 11,728 |
| A, merging by the first edge, not a random one | 41.2–43.6 | 437–448 | 3,900 | 42,804 |
| A, merging by a uniformly random edge | 17.4–21.9 | 68–88 | 1,870 | 8,460 |
| A, starting cold by feerate rather than by index | 22.6–23.5 | 96–103 | 1,640 | 9,110 |
| **B: both of the last two (kept)** | **17.3–22.1** | **55–76** | **1,410** | **5,626** |
| B, every cut at random | 20.8–27.1 | 106–166 | 1,710 | 11,258 |
| B, no cut at random | 20.1–20.5 | 60–78 | 1,340 | 6,544 |

The variants below A were edits of a line or two in `forest.rs` or `linearizer.rs`, and were not committed.

- **Wrong guess:** the first version drew a set's member by rotating it at random and taking the first
  bit, with a comment that the bias was harmless. It cost 19% more operations on average and about 40%
  more at worst. Randomness here is not only a defence: without it the slowest graph misses the goal.
- Never cutting at random saves 5% of the operations on these graphs. The random cut after three
  fruitless ones stays, because graphs are known on which the best cut alone goes in a circle.
- Our first try at "every cut at random" set the threshold to zero, which made only a tree's *first*
  cut random. Its numbers were thrown away.

An attacker who does not know the seed gets little. The benchmark breeds graphs for 3,000 generations
to cost the most operations, then times the worst under 1,000 other seeds: mean 31–47 µs, slowest
70 µs, at most 7,959 operations. That is a search, not a bound.

## Small clusters

A chain has one order, so it is only chunked. That covers every pair. With that shortcut and without
it (variant A): a pair takes 0.06 against 0.09–0.15 µs, a chain of 64 takes 1.3 against 5.3 µs. Mixed
shapes of 3, 4 and 5 take 0.09–0.14, 0.14–0.21 and 0.24–0.34 µs, reading the clock included. We had
planned a separate brute-force path for those, and dropped it unbuilt: there is too little to save.

## How we know that it is right

    cargo test -p ferro-linearize        # FERRO_EFFORT=10 runs ten times as many; it passed too

The chunks, as sets, equal brute force on 120,000 graphs of up to 10 transactions and minimum cuts on
4,000 of up to 64, with ties, negative fees and fees up to 2⁵⁷. At budgets from zero up the diagram is
never worse than it started, and the optimal order is the same from any seed and any start.

## A limit

Only the order survives between calls. A search that ran out of budget starts its proof again, so
repeating one small budget may never finish. Callers must raise it.
