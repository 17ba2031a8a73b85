# Going by the builders' prices

**The problem.** A node took its own pool for a picture of the builders'. An attacker who gives one transaction to the
builders and its rivals to the relays makes that picture false, for nothing: the rivals fill every relay and are
never mined. A wallet's node then refused a rescue that outbid the block, six blocks out of six.

## The builders' word

Each builder reports its floor and the least feerate that gets 500 vbytes into both its pool and its next block.
A node takes the lower median. A wallet's package that only this pool's floor or cap refuses is judged again
against that price, by the same code with another outlook, so the quote stays exact. The pool's model checks both ways.

- **Reports are pushed, not polled.** No reply may wait for one, and a wallet's first rescue is when it is needed.
  A builder sends at most 2,000 a second, so 12,000 couriers hear of a change within 6 s, and a small network at once.
- **Old nodes end a link over an unknown message.** So the subscription is written as an `Ask` for the txid of all
  zeros, which an old builder answers harmlessly, and only subscribers are sent the new kind.
- **A report lapses by the receiver's count of blocks,** and not by a height that the builder claims.
- **A block's price is found during validation,** where the fees are at hand, off the main loop. Chunks are counted in
  bands 3% wide and only one band is sorted. It is kept with the header, so a restart knows the last three.

## Without the courier

There were two ideas, and we kept both, because they cure different things. Blocks until the rescue confirmed, on real
processes with pools of 75,000,000 vbytes (`cargo test --test it full_split -- --ignored --nocapture`):

| | Junk renewed before each block | Junk pinned out of full blocks |
|---|---|---|
| By courier | 1 | 1 |
| The express path, through floors that refuse it | 1 | 1 |
| Announcements alone, with relays dropping what blocks pass over | 3 | 3 |

**Express is what saves the rescue.** Dropping needs two builders' blocks, so junk that is renewed is never old enough.
The waiting package then gets through only by winning a race with the next flood, and the 3 above is no bound.
**Dropping is what saves everyone else.** Pinned junk costs nothing and never expires, so without it one attack would
end ordinary gossip for good. With dropping off as well, the rescue misses its deadline (`ferro scenarios split-pinned-gossip`).

The danger of dropping is that an honest package which has not reached the builders looks just like junk. So:

- Nothing goes unless the pool was refusing what those blocks took, and then only until two blocks' worth is free.
- It takes blocks of two different builders, the first made at least 3 s after the chunk arrived.
- A chunk must have outbid enough of each block to fit, since a large one may simply have been skipped.
- Only members that were there in time are counted. Otherwise 100 vbytes of new child would renew 100,000 of junk.
- A saved package stays, with its ancestors.
- What was dropped bars its *coins*, since a new txid is free. A spender gets in by paying as if it replaced the junk,
  or into room that nobody wants, or after twelve blocks. The courier and the express path ignore the bar.

We considered evicting such chunks first instead of dropping them. That needs a second order in the index, and makes
every quote depend on it. We did not build it.

## Free relay

Junk that a mined or pinned rival cancels cannot be priced, because its fee is never paid. Two things follow: a
bound must be a rate, and the feerate that junk names must not decide who waits. So a node offers its neighbours at most
4 MiB/s of chunks over 2 KiB and 20 MiB/s of lighter ones, in two lanes that are each shared equally by bytes. It counts
whatever is offered, so replacements that skip the test for "evicted at once" need no rule of their own.

One lane of 8 MiB/s would have been a tighter bound. But a core admits 20 MB/s of payments, and junk of a rescue's
own size could then have delayed rescues by gossip at under half the rate that it takes to use up the CPU.

`FERRO_FLOOD_S=12 cargo test --test it free_relay -- --nocapture`, on a busy machine, one run each:

| | Delays | The attacker's node took | Another relay got | Its CPU | Payments: median, longest |
|---|---|---|---|---|---|
| e160449 | world | 29 MB/s | 3.6 MB/s | 1.5% | 0.44 s, **82 s** |
| New gossip, unpaced (d1a0adb) | world | 22 MB/s | 5.5 MB/s | 2.1% | 0.40 s, 0.42 s |
| Paced | world | 30 MB/s | 1.2 MB/s | 1.1% | 0.43 s, 0.51 s |
| New gossip, unpaced (d1a0adb) | none | 33 MB/s | 33 MB/s | 8.2% | 0.10 s, 0.12 s |
| Paced | none | 40 MB/s | 8.7 MB/s | 4.2% | 0.10 s, 0.11 s |

Before the flood the median was 0.40 s with delays and 0.10 s without. We had expected the pacer to protect payments.
The new request windows already did, and they also bound a long link. What the pacer adds is a bound on short ones.
The 8.7 MB/s includes its burst of 16 MiB, and what pool sync fetches past it.

## Parent and child apart

ldk-node 0.7 sends a commitment and its child in two calls. The node remembers what `sendrawtransaction` refused for fee
alone, and adds it to a later call that spends it, before the saved packages see the call. The parent stays remembered
after it is accepted, so a second, dearer child goes by courier too. The price is that a payment which was refused once
makes its child go by courier for ten minutes, which shows the builders where it came from.
