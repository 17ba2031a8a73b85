# Packages that their bumps had not seen

    ferro faults --gateway --nodes 4 --builders 1 --block-interval 0 --rate 0 --silence-ms 1500 --seed S

Seeds 1 to 11 and 7144, two at a time on two busy cores, before and after [gateways passed on the writers' ticks](../bugs/bump-misses-a-package-in-doubt.md).

| Commit | Passed | Failed |
|---|---|---|
| 999a5e3 | 4, 7, 8, 11, 7144 | 1, 2, 3, 5, 6, 9, 10 |
| 3647f7c, before its last rebase | all twelve | |

Every failure was a package that a call through the other gateway had not seen.

| Seeds | The package | The call that should have ended it |
|---|---|---|
| 1, 10 | got -20 with no copy known, and turned up later | a bump, 1.3 and 0.16 s after the -20 |
| 2, 3, 9 | got -20, and was on one node | a bump, 0.08 to 1.2 s after the -20 |
| 5, 6 | got no answer, because its gateway was killed | a bump, 0.09 to 0.2 s later |
| 6 | was acknowledged 17 s before | an abandonment that got -20, and counted a node which had just been emptied |

At 93a0d19, seeds 1 to 6 passed with `--wide` too, and so did seed 1 of the promise check's profile `gateway`. Twenty packages were each given directly to two nodes behind a gateway, and at once
[abandoned at the second](../bugs/abandonment-at-one-node-is-undone.md). All came back at 999a5e3, and none at 93a0d19.

A model review put one node of 999a5e3 beside two of 6c6210d, behind a gateway of each version, and made twenty bumps that crossed between the gateways. Every bump ended its package, and the digests agreed.
Both models in `saved/tests/writers.rs` passed 20,000 seeds there. With ticks that were passed on three too high, the one with hearsay first failed at seed 519.
