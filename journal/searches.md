# Searches

**The problem.** Promise 3 needs only one honest outbound peer at each node. So a node's honest way to the builders may begin with a link that the other side has dialled. Carriers never used those, and [junk could hold the payment in gossip](bugs/junk-starves-a-link-off-the-routes.md).

## What failed before

These changed a shortlist that gossip then had.

| The change | What it did | Why it was left out |
|---|---|---|
| A node with no route tells strangers its own payments' true rank. | The rescue took 0.5 s, and not over 30. | Any stranger could list the node's payments, and an outbound peer that claimed a route turned the cure off. |
| Only a node with no outbound link does so. | With one outbound link that led nowhere, it was over 30 s again. | It cured little but the test. |
| A node with no route passes the word on to all its peers. | No case was quicker. | Among three such nodes, one word was still going round a minute later. |

Routes over inbound links were not built. A hundred strangers can each claim the best.

## What was chosen

The builders' receipts say whether the routes work, and no peer can forge those. So a node [searches](../crates/delivery/src/sender/searching.rs) when most builders have not signed for a new parcel after two waits, their heartbeats still come, and its courier has no link.
It sends the parcel once by every gossip link. A relay with a courier gives it to one builder. Any other that has pooled it [passes it on](../crates/delivery/src/searches.rs) by all its links, once.

| Question | Chosen | Why |
|---|---|---|
| How is it marked? | As urgent and subscribing, which no other request is | Older nodes end a link for an unknown flag. They carry this one as any rescue. |
| What stops strangers' searches from crowding it out? | Each link earns 2 KiB of copies a second from nothing, and all share 128 KiB more | A new identity gains nothing. A search adds to no link's load, or one could make every honest link look like a source of junk. |
| What if the builders are only overloaded? | 64 searches may go unanswered, and then one in 8 s | Each of a builder's neighbours may bring it a copy. |
| Does a stranger that brought receipts become the carrier? | No | A spy would then see every payment for ten minutes. |

## Repeats

At first a parcel got [only one search](bugs/search-is-made-only-once.md). Questions follow the routes, so nothing else can tell such a node that a builder has lost it. It is now searched for every ten seconds, out of three budgets.

| The search | Its budget | Why |
|---|---|---|
| The first, or the first since a builder started | The 64 above. Only a new rescue may use the last half. | An answer gives it back, so a restart's backlog is soon sent. |
| After one that brought no answer | Half of what a carrier assures the link of | A new rescue must find the other half. |
| To renew receipts | The same, while over half is left | Nothing is lost if it waits. |

A parcel that the routes have delivered is never searched for only to renew its receipts. An overload would otherwise have every node search.

## Costs

These are by reasoning.

- Inbound peers learn the source of a payment that is searched for. `courier.when_gossip_fails = false` keeps it from them, and so keeps the bug at that node's own inbound links.
- Each payment from such a node takes 3 s and a rescue 1.6 s, before the way itself.
- Replays of pooled transactions can make relays without couriers send up to about 330 KiB a second each. That comes out of the 1.5 MiB that a carrier could already send.
- Strangers at two such relays in a row can use up the allowance of the link between them. That is [imitation](bugs/imitation-holds-a-rescue-in-gossip.md), which has no cure.
- A search ends after 15 relays, and at a relay of 5c6418f6 it follows the routes. A relay drops one whose copies would exceed 1 MiB, which is a parcel of 10 kB at a hundred links.
