# Release builds are guided by a recorded profile

## The problem

A relay [runs on cold caches](cold-caches.md), and its profile is flat. In a real network of 20 nodes (`perf record`, at edc33df) our own code was
62% of a relay's CPU, and its largest function 2.3%. No change to one function can gain much. A compiler that knows which
branches are taken changes all of them, so that a turn touches fewer lines of code.

## What it gave

Real processes, side by side in one network, on a shared machine with a load of 20 to 100. The figures are µs of the whole process for each
transaction. **Compare only within a row.** The raw output (`070efa2:results/cost-per-transaction/profile-guided.txt`) has each command, which is like this:

    lab/tools/compare-nodes --seconds 25 --seed 39 --net "--nodes 22 --builders 6 --block-interval 20 --block-vbytes 20000000" WITHOUT WITH

| The same source, without and with a profile | A relay | A builder |
|---|--:|--:|
| Recorded in 20 s of calm traffic (edc33df) | 30.3 → 28.3 | 44.1 → 41.1 |
| With attacks, reorganizations and full pools as well | 38.1 → 33.5 | 51.1 → 45.6 |
| The same, with the calm run counted five times (chosen) | 35.2 → 32.6 | 47.5 → 42.2 |
| *e160449, against the last* | 38.6 → 31.6 | 51.8 → 40.8 |

That is 7 to 12% off a relay and 7 to 11% off a builder. We had hoped for 15. These runs cannot tell the two later profiles apart. We chose the
second because in the first, the floods' tight loops had pushed the code of a wallet's call to the edge of what the compiler counts as hot.
One run of the third row had a p99 of 2.9 s for rescues, with both builds in it, while other benchmarks had priority on the machine.

The training runs are the project's own benchmarks, with other seeds and sizes. So traffic of another shape may gain less.
No code is special to them: a branch that they never take is only compiled for size.

Fat LTO, with cold blocks split out of their functions and LLVM's newer block placement, gave a relay 28.4 against 28.6. Its three builders
did better (37.5 against 43.8), but one run of three seats is weak evidence. It needs unstable options and a far longer build, so we left it.

## Training on fed relays

Most of a large network is relays that [a feed](feed.md) brings nearly everything. A node that counts is several times slower, and a starved one returns to offers. So the calm runs now go one at a time, one of them has 18 relays, and the tool fails if the feed's code has hardly run.

An earlier profile was recorded on five cores of a busy machine. Two runs failed a gate there, though their histories broke no promise. The group's run ended early with error -20 three times in three, with 300,000 packages beside another run and with 120,000 alone. A release build passed it once. We think that a counting leader is too slow to commit in time, but have not traced it. It had what the last two of those runs did until then.

The present one is of ca491d90, on an idle machine, where every run passed. It adds a run with twelve builders, since only more than eight give summaries. What it gains was not measured.

The one before was of 2e63ae81, on four cores of a busy machine. It adds two runs of fed relays, one with full pools and one with real signatures. **What it gains over the last was not measured.**
Two runs failed, and neither history broke a promise. The herd was late when we ran it again on counting nodes, with a p99 of 11.8 s against a release build's 9.98 on those cores.
The run with `--pins` had no contest, since those stop 16 s before a block and its blocks were 10 s apart. They are now 20 s apart, which this profile lacks.

## Making a user get it

| Option | |
|---|---|
| A tool that trains and builds | Whoever types `cargo build --release` would get nothing. |
| `rustflags` in `.cargo/config.toml` | Cargo runs rustc in each dependency's own directory, so a relative path is not found. |
| A [wrapper](../.cargo/rustc-with-profile) in front of rustc, and a profile in the repository | Chosen. The profile is 1.9 MB, and about 0.4 MB in git. |

A profile knows functions by their symbols, and cargo salts those with every feature and dependency. One new line in `Cargo.lock` would
silently void much of it, and the operator's build would need a profile of its own. So the wrapper puts the package's name and version in place
of that salt. The last three rows above were recorded without the lab and built with it.

- A function whose branches have changed, or that is new, is compiled as before. So the gain fades as the source moves on, and nothing breaks.
  [`tools/record-profile`](../tools/record-profile) renews it, in a build and five minutes. It also names the new file in `.cargo/config.toml`, [so that everything is rebuilt](bugs/new-profile-breaks-an-old-build.md).
- Another version of rustc names every function differently, and so gains nothing. We built `ferro-pool` with 1.100.1, to see that it still builds.
- `RUSTC_WRAPPER` in the environment, as for sccache, takes the wrapper's place. So does building from outside the checkout.
- A `target/release` from before the wrapper keeps its old dependencies. Delete it once.
- The comparisons in `lab/baselines/` are built without it, since the other side has none.

The program's code grows by a ninth, and a build takes about as much CPU as before (13 to 14 minutes in all).
