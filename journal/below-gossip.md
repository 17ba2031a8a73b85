# What a transaction costs below gossip

**Problem.** [The feed](feed.md) removes the third of a relay's work that was bookkeeping. In its prototype's profile the rest was 10.6 µs for each transaction: admission and coins, decoding and hashing, the links, and the block. The floor is about 2.5.

## Links

A record was at most 16 KiB, sealed with ChaCha20-Poly1305, and written by a system call of its own. The pretended delay of lab networks read 8 KiB at a time.

- **Records are sealed with AES-GCM if both hosts have its instructions.** The last two messages of the handshake agree on that, under encryption. A node that says nothing gets ChaCha20-Poly1305, so the members of a group need no handshake of their own, and a host without those instructions never runs AES in software.
- **They are sealed and opened in place**, with `ring` and the keys of Noise's split. `snow` copied each once more in each direction.
- **One write takes four records of 14 KiB.** The prototype had one record of 56 KiB. Its reader could use none of that until all had come, which on a slow path would hold up the urgent bytes at its front. Once a socket has refused bytes, it gets one record at a time until it has caught up.

    lab/tools/dense-relays --dense 5-7 --rest 8-9 --relays 9 BEFORE AFTER

Both programs had the feed, and neither had LTO or a compiler profile. The machine had five times more work than cores, so the traffic fell short of 3,000 a second in the first two runs. Compare only within a row.

| A relay, before and after | tx/s | µs for each | Segments a second | Peak MiB |
|---|--:|--:|--:|--:|
| These changes, and the short way below | 1,096; 1,397 | 21.5; 19.3 | 52; 28 | 113; 135 |
| The same again | 1,687; 1,610 | 22.6; 20.9 | 72; 30 | 141; 162 |
| With round buffers, and the feed's later windows; seven relays | 2,269; 2,278 | 20.7; 17.8 | 88; 30 | 172; 175 |

The links were not timed without the short way, which is about 0.6 µs of each gain. The fewer segments are theirs.

**Larger reads first cost 21 MiB.** They made buffers of every size up to 128 KiB, and we think that the allocator kept pages for each. Since room over 16 KiB is a power of two, that cost is gone.

## Lone transactions

Most transactions have no pooled relative or rival. They were staged, split, solved and attached like any package. They now leave that way once their coins are found, and are stored at once if the same functions find their fee, their room and their witnesses good. Anything else goes on by the general way, which words every refusal. Version 3 always does, so that its rules stay in one place.

The pool's random model compares every admission with a dry run, which always takes the general way.

    cargo bench -p ferro-bench --bench blocks -- --blocks 3 --seed 5      # and 6, and 7

One program had a switch for each change, and six copies shared one core, as relays do. They had thin LTO and no compiler profile.

| CPU to admit a minute's 210,000 transactions, ms | Seed 5 | 6 | 7 |
|---|--:|--:|--:|
| With staged reads, and no short way | 1,338 | 1,386 | 1,374 |
| With both | 1,228 | 1,248 | 1,235 |
| **With the short way alone** | **1,230** | **1,251** | **1,264** |

The short way gains a tenth of admission, which is 0.6 µs.

## Staged reads of coins, which we did not keep

The commit "Look up a batch's coins in stages" takes 24 packages through their cache misses together: the pool's tables, their parents, the store's cache, and its recent pointers. The next commit reverts it, since it gained 0 to 2% above. The lookups took a fifth less, and the asking cost as much.

We had expected the prototype's 0.8 µs. That came from its mapped ledger, and so from saving 0.37 system calls for each transaction. We keep those calls. A failed read of a mapping kills the process, and catching that needs unsafe code. Keeping the newest pages in memory would cost 15 MB for each block, and save at most 0.4 µs.

Two more guesses were wrong, and were not committed:

- **Searching a page of the chunk index by every sixteenth key,** so as to fetch less of it, lost 2%.
- **Spelling out the rounds of the merkle tree's vector code** gained nothing. Its rotations already fill the one port that can do them.

When every core's sibling is busy, a relay is bound by its instructions more than by its waits. Of admission's 5.8 µs, simulated signatures and key hashes are 1.2, coins 1.0, the general way 0.8, the chunk index 0.6, and the rules of a transaction by itself 0.5.

## A block in one walk, which we did not build

In the same benchmark a block of 165,000 costs a relay 370 ms, of which 200 come before its switch.

| Stage | ms | What it is mostly |
|---|--:|---|
| List the pool, match short ids, check pages | 75 | SipHash, and the tree of wtxids |
| Validate | 91 | The block's index, and the tree of txids |
| Prepare the pool, and switch | 36 | Clusters that lose some members |
| Save | 137 | Copying, checksums, SipHash, sorting and the kernel |
| Tidy, and free | 30 | |

Each walk already asks for its memory ahead, and no function has over a tenth of the whole. [Joining three of them](block-cost.md#what-we-tried-and-dropped) had gained nothing. The model's single walk is cheap because its pool is a log, in which every input was resolved on arrival. So it cannot land before that pool does, which is a rewrite of the pool and the store together.

By arithmetic, 52 relays on eight cores all have a block after 1.3 s, and have saved it after 2.4 s.

## Filters after a restart

A run of the coins' index had a filter only if this process had written it. A thread now makes them again after a start, from at most about 100 MB of runs. Storing them would have changed the format, and making them before the start would have held it up on a slow disk.

## Beside f7429a71

    lab/tools/dense-relays --dense 5-6 --rest 7-9 --relays 9 --seed 11 F7429A71 NEW      # and 12, and 13

Both are release builds. The new one has the feed and all of the above that was kept, and a slightly older compiler profile. The machine had five times more work than cores.

| A relay: f7429a71; new | µs for each transaction | Share of the CPU | Segments a second | Peak MiB |
|---|--:|--:|--:|--:|
| Seed 11 | 17.8; 12.4 | 0.73 | 165; 64 | 227; 242 |
| 12 | 17.7; 12.1 | 0.69 | 162; 47 | 232; 230 |
| 13 | 18.8; 13.1 | 0.67 | 153; 45 | 233; 240 |
| `--relays 7 --storm --exits 250`, seed 14 | 24.7; 30.7 | 0.79 | 134; 45 | 212; 199 |

**The goals of 0.55, and of 0.7 in the storm, are missed, and memory did not fall.** The storm's row is not a fair comparison: its builders took 3,668 and 2,322 transactions a second, which was not traced. With nine relays each has only four peers that it dials, so offers cost f7429a71 less than in a network of the usual shape.
