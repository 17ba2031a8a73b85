# Overflow checks and line tables in release builds

Tests and fuzzers ran with overflow checks, and operators ran without. So a fee or a size that wrapped would have been a
crash in a test and a silent wrong answer in production. And a backtrace from production had no line numbers.
We decided beforehand to turn each on if it cost under 2%.

Three release builds of one commit were compared (output and commands: `070efa2:results/release-checks.txt`). The machine has no
hardware counters, so instructions were counted by cachegrind, on the simulator, which runs the production node. CPU time is from
real nodes inside one network at 3,500 transactions a second, with each build taking each seat.

| | Neither | Overflow checks in our crates | Line tables |
|---|---|---|---|
| Instructions, `peak` (simulated) | 27.17 G | +0.38% | +0.03% |
| Instructions, `bumps` (simulated) | 32.94 G | +0.72% | 0.00% |
| Instructions, `reorg` (simulated) | 43.81 G | +0.47% | −0.03% |
| A real relay, µs of CPU for each transaction | 42.4 | 42.3 | 43.4 |
| A real builder | 43.1 | 43.9 | 43.9 |
| The program's file | 23 MB | 23 MB | 122 MB |

Line tables do not change the code, so their column shows the noise of the real runs: about 2%. Those runs therefore only rule out a large
cost. Cachegrind hides the processor's SHA instructions, which inflates its totals and flatters the percentages somewhat.

**Both are on.** Dependencies keep their own arithmetic unchecked, as their authors expect.

The price of overflow checks is not speed. A release build aborts on a panic, so an overflow that a peer can cause would now stop the node
where it used to wrap. We accept that because a stopped node costs time and a wrapped fee could cost a right answer. The fuzzers have always
had the checks on, so they look for exactly this.
