# The promise check gains accounts, slots and herds

**Its first runs lost nothing, and showed no revoked state and no other account's record.** They were of e2247589's release build, on four cores of a machine with a load of 80 to 190.

An account plays the wallets' scripts, so every older check holds it too. A neighbour reads, abandons, copies and outbids its records. Slots have a judge of their own, since the older ones take every arming for owed.

## Every run

There were 28 runs with 551 faults. These 18 held: `mixed`, `timer` and `disks` (9001), `herds` 3, `full-disks+group` 5, `accounts+restores` 6, `accounts+group` 9202, `watching+group` 9206, `group+herds` 9208, `damage` 9327, `strangers` 9331, `cold` 9332, `quota` 9333, `accounts` 9335, `full-disks` 9337, `gateway` 9338, `restores` 9430 and `stacked` 9500.

| Failed run | What it showed | Cause |
|---|---|---|
| `accounts` 1, `accounts+group` 2 | A4, and in the first A3 | The new check's. A `spend` event's `txids` were taken for a record, and a reorganization had taken five closes' funding. |
| `group-of-five` 9001, `accounts+group-of-five` 4 and 9303, `group-of-five+timer` 9305, `tls` 9341 | A low rung in a member's first 2 s | [Known](../bugs/leaderless-group-waits-at-its-deadline.md) |
| `accounts+group-of-five` 4 | W3: a member said `armed` for 9 s | It was out of step, and another had fired in time. The failure now has a name of its own. |
| The same | W1: a pooled spend was not listed | The check's. `gettxspendingprevout` also shows a saved spend that is not pooled yet. It now reads the entry too. |
| `accounts+timer` 9209 | W2: no `undone` | The block was undone within a second, and `confirmed` had not been told either. |
| `group+scarce` 9310 | E2 | [A bug](../bugs/follower-calls-its-own-rung-a-rival.md) |
| `watching+disks` 9311 | R1: a depth was one too high | The check's. A block came and was ruled out within one batch. |
| `tls` 9341 | B3: an outbid ladder stayed out for 12 s | Its group had no leader, and so does not climb. |
| The same | O1 | The check's. `setnetworkactive` took 3 s. |

Three more runs, with 71 faults, were of a debug build with the cures for merges and early closes. `accounts+restores` 9601 and `herds` 9602 held. `accounts+group` 9600 failed only by a member's first 2 s.

## Beside it

- Of 78 random histories of two stores with wrong clocks, two failed. They showed [a loss at the second merge](../bugs/second-merge-drops-a-later-arming.md). With its cure, both held, and so did 49 new ones with more merges.
- The fuzzers had no accounts, labels or slots, and now have a target for them. The `wire` target failed within seconds on a greeting's further bytes, which the format allows.
