# Metering links: time by class, one bound on memory, and places for strangers

**The problem.** Three attacks from outside worked at e160449, and none sent a single package.

| Attack | e160449 | e1c510a |
|---|---|---|
| One link streams empty Noise records | a turn of 1.2 s (3 to 13 s on another machine) | 0.01 s |
| 15,000 courier links each leave a large record unfinished | the builder grows by 2,971 MiB | it peaks at 191 MiB |
| 4,096 RPC connections never finish a request | no wallet is served | rescues take 0.01 s |

Those scripts are not in this repository. The causes were one cause: we counted what we could see,
which was messages and the lanes' buffers, and shared by link, which an attacker has most of.

## Records are ours now

`libp2p-noise` loops over empty records inside one read, and keeps two buffers as large as the largest
record. Wrapping it could have limited the loop, but its memory could only have been guessed. So we
call `snow` ourselves (`noise.rs`, `channel.rs`), with the same bytes on the wire. A turn is one read
of bounded size, records are opened in a buffer that all links share, and a link owns memory only for
what is unfinished. A handshake message may have 512 bytes, and nothing is computed until it is whole.

Forbidding empty records was the obvious patch. Records of one byte would have done the same harm.

## Time is measured, and shared by class

Every turn of a link is timed, with what the node then does about the message, and the
[classes](../docs/security.md#floods) have fixed shares. Nothing estimates a cost, so a new way to
make bytes expensive needs no new defence. The wall clock would charge a link for being preempted, and
the CPU clock is a system call, so long readings of the first are corrected by the second.

How to order the strangers took four tries. The first two were only reasoned about.

1. **Round robin**, as before. A round is 15,000 turns, and the attacker chooses their length.
2. **Start-time fair queueing.** Links that were idle all tie at the front, so 15,000 of them can
   queue ahead of a wallet as often as they like.
3. **Least recent usage first** (9cc936b). Good for newcomers, but a wallet's node that asked one
   question a second waited **5.0 s**: a fair share among 15,000 is about 50 µs a second, and it had used that.
   Being fair to identities is not enough even when done exactly.
4. **That, and classes that an attacker cannot join for nothing** (d05866e). A link that had nothing
   waiting and says something short has a share apart from those with a backlog, and fees buy a courier
   time in another. The same wait fell to 16 ms.

Newcomers have a class of their own because fresh links have used nothing: mixed with the others, a
stream of them would starve every old link.

For handshakes we first took the newest, so that a wallet would not wait behind a lined-up crowd. One
dial in a hundred was then buried until its timeout, **5.1 s**. Now the newest and the oldest go by
turns. That makes the slower half slower than a plain queue was (`decoding` and `churn` below).

## Places

Evicting a courier, a handshake or a buffer used to walk all links, at the attacker's command, and the
courier that went was the idlest, which under a flood is the honest one. `Crowds` picks in logarithmic
time, and never among the newest quarter. The RPC port uses it too, for connections without a password.
The tick over all links, flushing, and serving blocks from memory now work in slices.

## Measured

Real nodes on a busy machine, one run each; raw output (`070efa2:results/link-floods.txt`). The attacker has
15,000 links or as many as it can reopen, up to 100 MB/s, and the wallets' own address.

    ferro net up --dir net --nodes 3 --builders 1 --block-interval 0 &
    cargo run --release -p ferro-daemon --example link_flood -- net/network.toml ATTACK --seconds 8

Each cell is e160449, then e1c510a. A new link's time runs from its dial to the builder's answer.

| `ATTACK` | Growth, MiB | New link, p50 ms | New link, longest | Kept link, longest | Longest turn in CPU time, ms |
|---|---|---|---|---|---|
| `pings` | 382, 82 | 3, 3 | 98, 14 | 108, 32 | 8.3 |
| `asks` | 450, 74 | 130, 2 | 364, 10 | 385, 9 | 5.6 |
| `deaf` | 424, 79 | 114, 2 | 247, 11 | 245, 7 | 7.0 |
| `offers` | 476, 95 | 3, 7 | 257, 12 | 259, 16 | 9.1 |
| `halves` | 570, 189 | 265, 4 | 483, 146 | 76, 5 | 7.2 |
| `decoding` | 14, 6 | 75, 5 | 110, 199 | 110, 7 | 4.3 |
| `churn` | 4, 0 | 69, 6 | 92, 279 | 70, 3 | 2.6 |
| `handshakes` | 40, 10 | 1,005, under 1 | 1,085, **370** | 1,087, 276 | 5.7 |

A kept link's longest includes its first dial. Under `handshakes`, at 5,300 a second, one dial in twenty
was displaced and tried again. Turns aim at 2 ms of reading; with the machine more loaded still, two
earlier runs had one turn of 10.4 ms and two of up to 14.6. We did not find the cause of those.

Every run had one or more turns of 30 ms on the clock and almost none of CPU. Linux waits for an RCU grace
period when a process's table of descriptors grows, as we understand it; a builder now grows the table at
its start, and those turns are gone.

**Calm CPU** is the same within the noise: 35.2, 38.1 and 38.5 µs a transaction before, and 35.2, 38.1 and
39.3 after, with both run at the same time. A first comparison showed 5% more, three times out of three.
That program had been built together with an example, which turned on tokio's `test-util`.

## Not built

- **Handshakes on threads of their own** would raise the rate at which dials begin to fail, by as many
  cores as one cares to give an attacker. It would not tell a wallet from a flood at its address.
- **A puzzle in the first message**, or a ticket from an earlier link, would. Both change the wire.
