# Carriers

## The problem

Without a courier, or by `sendrawtransaction`, promise 3 rested on gossip, express, a monitor of the builders' summaries, and a turn to the courier after 8 s.
[On 12,000 nodes](full-size.md) that took 11 s and more, and a dozen open bugs were gaps between those mechanisms. None of them told a node what the builders held.

## What was decided

Any node carries a neighbour's parcel, builders sign their answers, and the node that saved the parcel tries one way after another until they have.
[ARCHITECTURE.md](../ARCHITECTURE.md#delivery) has the parts. The options below were reasoned, and only the chosen ones were built.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Who retries? | Only the source. A request holds its way back. | Every holder, or a table of trails | A stranger can fill or flush whatever a carrier keeps, and retries at each hop multiply. |
| What makes a receipt new? | The builder's own time, which its heartbeats give | A nonce in each request | A notice of a loss answers no request. |
| What does a refusal name? | The witnesses too | The txids alone | A carrier could spoil a witness, and pass the refusal off as an answer. |
| What if a carrier's allowance is spent? | One copy, to one builder | A queue, or a window that refusals shrink | A builder passes on only what it accepts, so junk is not multiplied, and nothing waits. |
| What does a builder pass on of a parcel that it had, or refuses? | A question | The parcel, or nothing | A replay would cost 39 copies. With nothing, a payment that gossip overtook would get one receipt. |
| Whom does a payment's last resort go to? | The silent builders | All | Builders that have just died would otherwise have every node show its payments to the living. |
| Does the courier's own link get signatures? | No | One kind of receipt | The link proves who answered, and checking 40 signatures takes 2 ms. |
| Which link leads to a carrier? | The gossip link | Eight more for each node | It doubles a relay's sockets. |

## What failed

**An assured allowance for each link.** Each link first had 32 KiB/s of its own, so that no crowd could take a rescue's share. But 100 links at each of eight carriers then filled a builder's 100 Mbit/s, and `ferro sim junk --nodes 24` had nine rescues late, by courier too.
Now all links share one allowance, and a link must leave eight times what it has lately used.
