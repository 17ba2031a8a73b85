# honest-nodes-swell-a-flood

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the model review of eased checks
- **Cases:** none
- **Tests:** `a_builder_passes_on_little_of_a_crowd_s_questions_and_all_of_a_quiet_stranger_s`, `junk_is_not_carried_to_a_builder_that_lags`, `couriers_whose_large_offers_are_all_refused_are_read_slowly`

## How it showed

`ferro sim hostile` failed when `carrier-junk` and `lane-flood` joined it. They were moved to `hostile-junk`, and the failure was put down to [a physical limit](flood-fills-a-builder-s-downlink.md). But a part of that flood was honest nodes' doing.

## Cause

We counted the bytes at the flooded builder, by sender and kind. Its network takes 12.5 MB/s.

- Builders charged for passing on questions by the CPU that it takes. The others sent this one 2 MB/s of a crowd's questions, and each version of a bump loop.
- Carriers brought it junk although they knew that it lagged.
- It forgave each class of courier 40 MB/s of refused offers. So it read a crowd's next volley as soon as it had refused the last.

## Fix

[Unpaid bytes have an allowance](../../crates/delivery/src/endpoint/excess.rs) for all links together. Once that is spent, a link keeps 2 KiB a second of its own.
Beyond both, a stranger's unpaid request is answered but not passed on, and a courier's refused offer pauses its link far longer. Junk enters by a builder that does not lag, if there is one.

| Run, seed 1 | Late before | Late after |
|---|--:|--:|
| `hostile` at 24 nodes, as it was | 0 | 0, and the slowest took 4.3 s |
| With `carrier-junk` | not run | 0 of 524, and 5.9 s |
| With `lane-flood` too | 254 of 524 | 218 |
| With `lane-flood` alone, and attackers who ask for no carrying | not run | 41 |
| The limit's test, at 17 Mbit/s and without `carrier-junk` | 193 of 619 | 104 |
| The same, with attackers who ask for no carrying | not run | 5 |

Only the second row and the 104 have the whole fix. The other runs bounded questions, and not yet a bump loop's versions.

So `carrier-junk` is part of `hostile` again, and so of the limit's test, which now has 255 late. `lane-flood` cannot be: the attackers then send that builder 24 MB/s or more themselves.

**Carrying still adds to a flood that fills the line.** In the limit's test the other nodes now bring the builder about 0.1 MB/s, beside the attackers' 3.5, after a first burst of about 1.5 MB.
That lengthens its queue by over a second, just where it nears ten, which is why the count differs so much. At first we bounded only the questions, and that test still had 166 late.

## Cost

By reasoning, and only during such a flood. A courier that has over 16 KiB refused waits for a new link or a carrier, which takes about a second. A busy carrier without credit gets some receipts later. A bump loop's versions reach the other builders by gossip.
