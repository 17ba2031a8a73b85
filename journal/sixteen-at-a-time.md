# Hashing sixteen at a time

**Problem.** We set out to make the pool a log, and profiled a dense relay first. In a release build it took 11 µs for each transaction. The largest single cost was hashing: ids 6.5%, and the keys and proofs of simulated signatures 7%, with 3% more for reading their witnesses three times. A hash is a chain of rounds that each wait for the last, so one at a time leaves most of a core idle.

**Choice.** The [vector code](../crates/chain/src/lanes) of the merkle trees now takes any short messages, sorts them by length, and also does RIPEMD-160. Without AVX-512 the libraries hash as before. Tests compare the two at every length.

- **A message's transactions are decoded together**, as are those of a stored block. A compact transaction can name its parent as "the one before", whose txid is not yet known. So they are hashed in waves, and a long chain costs what it did.
- **The pool is told what comes next**, 24 packages at a time. The verifier hashes their keys and checks their proofs then, and a verdict only compares those hashes with its coins. That can only let a transaction in. Everything else, and every refusal, goes the old way, and the work is metered as before. The pool's model compares each such admission with a dry run.

    cargo bench -p ferro-bench --bench blocks -- --blocks 2 --seed 5

Both programs shared one core of a crowded machine. They had thin LTO and no compiler profile.

| µs for each transaction | Before | After |
|---|--:|--:|
| Expanding and decoding, four runs | 1.33 to 1.45 | 1.00 to 1.13 |
| Checking witnesses, by the profile's shares | 1.25 | 0.65 |

**Writing the rounds out lost.** The compiler keeps them as loops, with more moves and indexing than arithmetic. Written out, and with a table for the padding's rounds, a block's assembly took 31 to 36 ms in place of 40 to 47, and decoding and admission gained 0.04 and 0.07 µs. But the crate's build for its tests had not ended after 15 minutes of CPU. It is the commit "Write out the rounds of the vector hashes", which the next reverts. That also had a block's validation check unknown payments together, which was not timed.

**An earlier trial** of sixteen lanes for ids [had gained 0.1 µs](feed.md), and was dropped. It left out RIPEMD-160, which has no instructions of its own and gains the most. Words are now also brought into their lanes by shuffles, and not one by one.

Real signatures gain nothing by this: a key's hash is a hundredth of their cost.
