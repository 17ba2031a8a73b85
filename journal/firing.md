# Firing an armed record

## The problem

An armed record must become an ordinary one with no leader, no free quota and no wait for a disk. Its signatures could not be checked when it was armed. And one block can fire 15,000.

## Decisions

| Question | Chosen | Why |
|---|---|---|
| How is it saved? | It is offered at once and written in the background. A member parks it. | Its row stays until the record is committed, so a crash only fires it again. |
| What does it end? | Nothing. | It may be invalid, and would then have ended a valid package. |
| What ends it? | A later bump. An abandonment removes the row first. | Going by the arming's index, an abandonment at the same moment could leave a row that said `armed` and never fired. |
| A ladder's deadline | Worked out at each look, from where its parents are. | A stored one is wrong after a reorganization. |
| How do a lone node's rows join a group? | They stay in their slots, and the log's are counted from behind them. | Moving 5,000,000 would hold 2 GB in memory, and they could not fire meanwhile. |

## Measured

Seconds until two builders hold the justice for 15,000 cheats in one block, from `ferro bench-watch --channels 100000 --blocks 1` with 50,000 to 200,000 armed. Each pair ran alternately, as a release build without
link-time optimization. Five nodes, a gateway and the load shared three cores of a machine at a load of about 150, so the times are noisy.

| Change | Traffic | Without | With |
|---|---|---|---|
| Adoption waits 0.5 s at the leader, and 4 s at followers | 10 tx/s | 2.1, 2.1, 3.2, 2.4 | 2.7, 2.2, 3.0, 1.8 |
| 256 firings a turn, not 64 | 3,000 tx/s | 3.2, 6.4, 2.9 | 2.4, 3.6, 4.7 |
| 256 records' signatures in flight, not 32 | 3,000 tx/s, with the benchmark changed to sign by ECDSA | 5.5, 7.3, 6.5 | 4.2, 4.6, 5.4 |

Our first guess was that three members' copies swamp the leader. Putting those off gained nothing, so the commit "Try putting off the adoption of fired records" was reverted. A member's main thread spends 60 to 130 µs on each cheat, adoption included.

## What is left

- The goal of 3 s is [not met with 40 builders and real signatures](watching.md#starts-restores-and-forty-builders).
- A removal that only a resumed group's lost entries had is lost, so that row is armed or watched again.
