# The request tracker: a deadline that belongs to the offer

*Since replaced by [slow gossip](slow-gossip.md). The bound on an offer's wait still holds.*

## The problem

Nine links and no coins kept a payment from every builder for three blocks. Each prefix had one
*flight*, and other peers' offers waited in reserve until nobody was being asked. A push of a spoiled copy
made its sender "asked", so two peers that took turns kept the flight alive for ever. Heavy junk did
the same another way: a node asked a peer for no more than it could afford to refuse, so an honest peer that
had been fed junk was rationed, and its rescues waited behind the junk.

Both had one cause. What happened to an honest offer depended on state that an attacker could write:
the flight, the orphan that others were asked to complete, the refusal, the budget.

## What we considered

| Way | The longest delay | Why not |
|---|---|---|
| Stop pushes from renewing a flight | unknown | It cures one script. A delivery that is incomplete renews it too. |
| Ask the offerers in turn, outbound first, as Bitcoin Core's tracker does | a timeout for each hostile link | When the only honest offerer is inbound, that is minutes. Along a path of honest outbound links, it always is. |
| Ask more peers at once after each failure (what we had) | about six timeouts, if nothing renews | Up to four seconds at each hop. |
| Ask everyone at once | none | Eight downloads of everything. |
| **Each offer has its own deadline** | one constant | Chosen. |

The deadline is set when an offer first waits for another peer, and nothing moves it. So the bound needs
no argument about what an attacker can do to a flight. The other rules (the turn passes on after a late
answer, nobody waits for a peer with a worse record) only make the usual case quicker and cheaper.

The same rule removed the rest of the shared state. Nothing that one peer sent is judged with what
another sent. A second question brings the peer's whole package, and a refusal is kept only while its
reason can be seen to last. Requests are limited by a window that follows the delay, and never by waste.

## How long

Simulated: `ferro sim SCENARIO --nodes 60 --tx-per-s 300 --seed 1`. Each cell is the p99 of
`sendrawtransaction` in seconds, and the bytes received for each byte.

| | `peak` | `withhold` | `one-honest-peer` | `everything` |
|---|---|---|---|---|
| e160449 | 0.76, 1.42 | 1.11, 1.45 | not timed, 1.31 | 0.77, 1.82 |
| A wait of 0.8 s (d767cf1) | 0.73, 1.43 | 1.07, 1.46 | 1.12, 1.33 | 0.79, 1.93 |
| **0.5 s** | 0.73, 1.43 | 0.96, 1.47 | 1.12, 1.33 | 0.79, 1.94 |

We began with 0.8 s so that a second peer could answer before everyone is asked. It saved under a hundredth
of the bytes, and an attacker with a good record can cause the whole wait at every hop. So 0.5 s stays.
One or two hundredths of the rise in bytes are [the builders' summaries](islands.md). We did not find
what the rest is in `everything`, where downloads for each transaction rose from 1.06 to 1.15.

A property test plays up to a hundred hostile peers against one new inbound peer. They offer twins and collisions,
lie, flood, stall, earn good records and change identities. Another test shows that two peers do reach the bound.

## Attacks that we found while writing it

| Attack | Cure |
|---|---|
| Have a payment refused beforehand, leave, and withdraw the reason | A refusal ends with its conflicts, at a block, when coins become cheaper, or after 8 s. |
| Cover all 65,536 tags of a payment with witnesses that are under the floor | They count as refusals, of which a prefix keeps two. |
| Attach a richer child to a payment, so that only the child is offered, and replace it before it is fetched | The parent is then offered by itself. |
| Make an honest peer offer more than its budget allows | Offers are no longer charged. |
| Fetch one offered payment, and with that credit take a whole slice of other packages | Credit can be negative. |

## What is left

The bound is on other peers' doing. An honest peer can also be fed junk that outbids a rescue and that
only its neighbours refuse, and they cannot tell the two apart before downloading. A window now carries
5 MiB a second on the longest link, and above that rate a node puts its own transactions first.
That shows them to its outbound peers, and protects only the first hop.

Gossip did not become smaller. It had 4,041 lines, a third of them for judging what it received. It has about
4,600 without that, since each part now has its own table of peers, and serving has queues.
`Gossip` itself went from 86 methods to 25.

Calm traffic costs a relay 0.3 to 2.3 µs more for each transaction than at e160449, about 5%, in four real runs on a busy machine
(`lab/tools/compare-nodes OLD NEW --seconds 20 --net "--nodes 12 --builders 2 --block-interval 20 --block-vbytes 20000000"`).
That includes the intake and the metering of links, which came at the same time. The profile is flat.
