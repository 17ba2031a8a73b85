# The transport: libp2p's Noise, without the swarm or the multiplexer

**The problem.** Before any of this was written, a trial put the transport at about 11 µs of the 30
that a transaction may cost, most of it wake-ups and system calls. A cold courier link is also on a
rescue's path, so every round trip before the first message is rescue time: up to 338 ms each.

Noise's records were later taken over from the library: see [metering links](metering-links.md).

## No swarm, no negotiation

libp2p's `Swarm` runs a task for each connection and passes every message through a channel to the
task that owns the behaviour. It also negotiates the security protocol, the multiplexer and each
stream's protocol by name. We have one protocol, and a state machine that already decides whom to
dial. So we call `libp2p-noise` directly on a tokio socket and poll all links from the main loop, with
one waker for each link. This was reasoned, not measured: no swarm version was built here.

From a dial, the first message arrives after 2.5 round trips: one for TCP, and one and a half for
Noise, whose last message travels with ours. `tests/it/links.rs` checks that `--latency world` charges
all of them. The price is that a stock libp2p node cannot connect, since it would start by negotiating.

## yamux, then two lanes of our own

A link needs two lanes, so that a block's contents never hold up a package. The first version used two
yamux streams (commit f40c654). The second (82dbecc) puts a two-byte header on each segment, and
sends lane 0 first.

`cargo run --release -p ferro-transport --example link_cost -- ARGS --seed N`, real sockets on
loopback, the two builds run alternately, seeds 1 to 3. The machine was shared and busy, so the figures
are CPU time, and noisy.

| ARGS | | yamux | own lanes |
|---|---|---|---|
| none (16 links, 500 messages/s) | µs to read and write a message | 29.9, 35.4, 28.3 | 22.0, 28.5, 29.2 |
| `--rate 50000 --messages 200000` | the same | 8.6, 8.7, 10.4 | 8.1, 7.7, 8.3 |
| `--links 4000 --rate 10000 --messages 40000` | the same | 25.1, 25.1, 34.2 | 22.2, 21.0, 25.9 |
| | KiB a link, idle | 14.4 | 10.7 |
| | KiB a link, after ten messages | 24.7 | 22.1 |

Our lanes won eight runs of nine, by about 15%. We had expected more. Under `strace -c` a message is
one `epoll_wait`, one `recvfrom` and one `sendto`, and those are most of the cost whatever sits above.

What settled it was control, as much as speed:

- yamux has no priorities: it takes frames from its streams in turn. With our own segments an urgent
  message waits for at most 16 KiB of bulk, plus the 64 KiB that the kernel may hold unsent.
- yamux goes on reading a paused link until the stream's window is full, into buffers that we cannot
  count. Now a paused link is simply not read, and every buffered byte is charged to its link.
- A node that turns a peer away sends contacts and hangs up. The yamux version lost such last words
  in `last_words_arrive_before_the_hang_up`. That may well have been our glue and not yamux; it was
  replaced before we found out.

A segment's header is also 2 bytes where yamux's is 12.

## Where the delay of `--latency world` is added

It has to sit below Noise, or handshakes would be free, and there the accepting end does not yet know
who is calling. So the dialler delays both directions, and a node's region is a function of its id:
nobody needs a table of who is where, and attackers get the same delays. The launcher draws keys until
the regions are evenly filled. The cost is one extra timer wake-up for each message, which is charged
to the node and makes CPU figures under `world` higher than a really distant network's would be.
