# Slow gossip

## The problem

Gossip was built to carry promise 3 alone. Since [carriers](carriers.md) it only has to fill pools, but it was as quick, as costly and as large as before.
On hosts with 51 relays and 8 cores, each relay sent about 100 TCP segments a second on each gossip link, at 20 µs apiece with the tunnel.

A link that is told at every tick has ten announcements, ten requests and ten deliveries a second, each way. The offers in them are cheap: eight bytes and one lookup. So the floor is set by the count of messages.

## Decisions

Only the chosen ways were built.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| How is it slowed? | Links take turns, two at each tick | A longer tick for all | The messages are as few, but a transaction still leaves at once by some link. Offers of it are also spread out, so few wait for a request. |
| Who is offered what? | Every link, all that it is not known to have | A tree of pushes, or sketches in place of offers | Eight offers cost an estimated 0.5 µs. A tree needs repair under attack, and a sketch walks more than that. |
| When does it hurry? | While a node's receipts are overdue, its courier hears no builder, or most of its outbound peers withhold | A flag that travels with a package | A relay that hears a builder carries a neighbour's package there in one hop. Anyone could set a flag, and ten a second would hurry the whole network. |
| How does an offer wait for another peer? | In a list of its own peer, which is read again at each tick | A table of waiters with timers | Few wait, and the bound is the same. |
| What keeps a backlog out of the intake? | The window, which narrows while verdicts are slow | A quota, pressure and shedding | The scheduler decides how fast verdicts come. |
| What keeps a slow node from asking twice? | Waits count ticks, and only one in four while it is behind | A grace by the lateness of ticks | A tick that does not run counts nothing. |
| How is a rescue told from junk? | It is not | Ranks, shortlists, and a line for relatives | Carriers have allowances of their own. |

Pool sync is now the scheduler's class of repair. While one page's offers are being fetched, only one link is asked for another at each tick.

## What was given up

Where carriers fail too, junk that outbids a rescue holds it in gossip more easily. Junk of its size at two relays held it for 18 s in gossip's own test, where ranks had kept that under 1.5 s.
Those attacks are now [tested between whole nodes](../crates/node/tests/it/floods.rs) that have no courier.

## What failed

- **One signal for the window, from the request to the verdict.** A node at half of the speed that it needed downloaded 14% twice, since its windows shrank too slowly.
- **Narrowing for any verdict slower than 0.1 s.** Bursts of long checks then throttled a distant link for good, while the intake was half idle. A verdict may now take as long as a round trip.
- **Widening for each quick verdict.** The best are judged first, so they outvoted the slow ones, and a rescue waited behind a full window. One slow verdict now narrows it for a while.
- **Leaving all shedding to the scheduler.** On a hundredth of a core one delivery took 3 s, and payments were late. So a late tick still narrows every window.
- **Pool sync took junk past the announcer's rate:** 46 MB crossed a link where 34 may. What waits for that rate is no longer listed.
- **A push that raced a request** wasted the other peer's copy, and counted against nobody. A tenth of all bodies came twice among four nodes.
  Counting every such race against the pusher made `one-honest-peer` take 7.2 s in place of 2.8, since the requests were to withholders.
