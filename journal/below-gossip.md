# What a transaction costs below gossip

**Problem.** [The feed](feed.md) removes the third of a relay's work that was bookkeeping. In its prototype's profile the rest was 10.6 µs for each transaction: admission and coins, decoding and hashing, the links, and the block. The floor is about 2.5.

## Links

A record was at most 16 KiB, sealed with ChaCha20-Poly1305, and written by a system call of its own. The pretended delay of lab networks read 8 KiB at a time.

- **Records are sealed with AES-GCM if both hosts have its instructions.** The last two messages of the handshake agree on that, under encryption. A node that says nothing gets ChaCha20-Poly1305, so the members of a group need no handshake of their own, and a host without those instructions never runs AES in software.
- **They are sealed and opened in place**, with `ring` and the keys of Noise's split. `snow` copied each once more in each direction.
- **One write takes four records of 14 KiB.** The prototype had one record of 56 KiB. Its reader could use none of that until all had come, which on a slow path would hold up the urgent bytes at its front. Once a socket has refused bytes, it gets one record at a time until it has caught up.

## Lone transactions

Most transactions have no pooled relative or rival. They were staged, split, solved and attached like any package. They now leave that way once their coins are found, and are stored at once if the same functions find their fee, their room and their witnesses good. Anything else goes on by the general way, which words every refusal. Version 3 always does, so that its rules stay in one place.

The pool's random model compares every admission with a dry run, which always takes the general way.

## Filters after a restart

A run of the coins' index had a filter only if this process had written it. A thread now makes them again after a start, from at most about 100 MB of runs. Storing them would have changed the format, and making them before the start would have held it up on a slow disk.
