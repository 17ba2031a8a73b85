# The courier, its receipts, and ladders

## What it gains

Real processes with world delays, on a machine that other work kept at a load of 17 to 32. The three
rows were run in turn, for seeds 1, 2 and 3.

    ferro bench --nodes 12 --builders 4 --block-interval 8 --rate 500 --seed S

| Further flags | Rescue p99, s | Longest, s | A builder's CPU for each transaction, µs | Its bytes for each byte |
|---|---|---|---|---|
| none: links are warm | 0.151, 0.152, 0.143 | 0.159, 0.164, 0.155 | 173, 189, 186 | 1.23, 1.24, 1.24 |
| `--set courier.warm_from_start=false --set courier.warm_s=0` | 0.181, 0.187, 0.176 | 0.426, 0.320, 0.270 | 193, 198, 169 | 1.23, 1.25, 1.24 |
| `--courier off` | 0.192, 0.184, 0.189 | 0.197, 0.208, 0.242 | 184, 185, 182 | 1.23, 1.24, 1.24 |

On twelve honest nodes, gossip is never more than a few hops from a builder, and the courier saves only
40 ms. It is there for the networks where gossip is cut, and for the receipts. Its cost to a builder is
lost in the noise here, where rescues are about a fifteenth of the transactions. Gossip runs in all
three rows, so the cold row does not show a cold dial by itself. We have not explained why its longest
times are worse than with no courier at all.

Links are warm by default, for a day after the start or a wallet's last call. The price is one idle
connection at every builder for each such node. `sendrawtransaction` keeps open links open, but never
dials: a dial at that moment would tell the builders where the payment came from.

## Keeping receipts true without work for each package

Asking every builder about every package after each block is 36 million questions a minute for a
watchtower, and still leaves a receipt stale for up to a minute. Notices from the builder alone would
need it to remember without limit for strangers. We use both, each bounded: the door watches up to
250,000 txids, and the sender asks about 512 packages for each block, in turn. A receipt is one bit in
a bitmap for each builder, so a lost link voids them all by dropping the bitmap.

Every queue to a builder holds the best 4,096. What falls off is found again by a walk over the
packages that have no receipt, so a dead builder costs nothing for each package.

A notice could be turned against us: a rival's bump loop would have us send the package once every
round trip, to 40 builders. So repeats go in rounds 400 ms apart, under a budget that is lower than
what a door tolerates. In the unit test, 1,000 bumps in two seconds cause six offers at most.

## The door under overload

Serving strictly by feerate fails against packages that really pay well and are always refused, which
cost their sender nothing. Serving senders strictly in turn makes a rescue wait behind every sender of
junk. The door alternates. The feerate comes from the coins, not from the message; the signatures are
not checked until the package's turn, so a forged one wins a single turn and loses its link. This has
unit tests, and has not been measured under a real flood.

## Ladders

Each rung is an ordinary record, and all but one are spare. That gave ladders confirmation, conflicts,
reorganizations and restarts with almost no code of their own, at the price of storing the parents once
for each rung.

Climbing spends the user's money, so builders' refusals are weighed with care:

- More than a twentieth of the builders must ask for a rung, and the ladder goes only as far as it takes
  for 95% to hold it. Of 40 builders, two liars can do nothing. We first asked for at least two. That
  left a pin at one of three builders unanswered, and a ladder on one of two builders' own node could
  never climb. The price was that among fewer than 20 builders, one liar could call up the top rung.
- So what no second builder confirms now counts only up to halfway to the top, for each block. No rule
  can do away with the liar's gain, because a pin that only one builder holds looks the same, and a
  builder can make a real one. The others were weighed on paper. A pause between rungs lets him reach the
  top within one block all the same. One rung for each block is safer for the purse, but does not answer
  in its block a pin like that of `partition-ladder`, which takes two of three. Of ten rungs that double, a
  liar can now call for 32 times the first fee, not 512. A true pin in the upper half waits for a second
  builder or for the next blocks, each of which raises the ladder and the reach, and for the deadline at worst.
- Our first version went to the top rung when even that did not meet the quotes. Then an attacker could
  pin with a huge fee, withdraw the pin, and leave the user paying the most. Such quotes are now ignored.
