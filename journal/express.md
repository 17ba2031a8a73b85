# Express: never skipped, never charged, and through floors

*Since replaced by [carriers](carriers.md).*

## The problem

Express had four ways to stop: a package over 24 KiB, a used-up allowance for replacements, a relay that
already had the package, and a next hop whose floor was too high. An attacker could arrange each. It also had no limit
on what a relay forwarded, while the next hop charged that relay for whatever it refused. So 22 MB of
junk paused an honest link for over a minute.

## What we chose

- **The sender keeps within what the receiver reads free.** We considered excusing forwarders instead,
  but a receiver cannot tell a forwarder from a source.
- **What cannot be pushed is offered at once.** That costs a round trip, has no limit, and puts the package in
  the receiver's queue, where the best goes first. It replaced the limit on size and three allowances.
- **A node passes a package on once, not only if it is new.** Otherwise giving it to the next relay first ends the express.
- **A bump loop is held to one version a tick by its coins**, not by its sender, who may also be forwarding a rescue.

An express offer is written as an announcement that starts with a mark. A new kind of message would have been
plainer, and we had one at first (7c28000), but an older node ends the link over a kind that it does not know.

## Through floors

Relays can be filled with junk that the builders refuse. Dropping what blocks passed over does not help if the
junk is renewed before each block. So a package that beats the median price of the last three blocks is pushed
whatever the next floor, and a relay that refuses it only for its own floor or cap verifies it and pushes it on.

We first planned a store of such packages, so that they could be offered and fetched like any other. That would have
relayed unpaid junk as fast as a link can carry it. Pushing them within the existing allowance needs no store
and no new bound. Its price is that an attacker at a later hop can use up that allowance. The wallet's own
node keeps a part for itself, sends along eight routes, and tries again after each block.

## Results

Real, on a busy machine, 30 s of each attack with full pools and real signatures:

    ferro bench --hostile --nodes 10 --builders 4 --rate 100 --seconds 30 --only push-clog,flight-jam

| p99, s | A package by gossip alone | `sendrawtransaction` |
|---|--:|--:|
| To a flooded builder | 0.32 | 1.02 |
| To a jammed builder | 0.55 | 0.96 |
| With one honest outbound peer | 0.40 | 1.46 |

The longest turn of a victim's main loop took 8 ms of CPU. This is a thirtieth of peak traffic, and the run
reports that its filling of the pools did not count.
