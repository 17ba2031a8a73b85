# Islands: asking the builders without naming the payment

*Since replaced by [carriers](carriers.md).*

## The problem

With one honest outbound peer each, a few nodes can have no honest path to a builder. Promise 3 still covers
their `sendrawtransaction`. Such a node must notice and use its courier, while a connected node must not
show the builders which payments are its own.

The hard case is a neighbour that relays everything *to* the node, claims a good route, fetches its payments and
drops them. Nothing that arrives by gossip differs from what a connected node sees.

## What we considered

| Way | Why not |
|---|---|
| Go by routes, blocks or incoming traffic | The attacker supplies them all. |
| Send a probe along the route, which a builder answers | The attacker passes probes. A probe that looks like a payment costs a fee. |
| Ask a builder about the payment | That shows where it came from. |
| Ask about all txids that share its first bits | It shows those bits and the time, which is enough when traffic is light. |
| **Builders send everyone the same summary of all that they received** | Chosen. |

A summary takes about two bytes for each transaction, and its salt is drawn afterwards, so nobody can make another
transaction stand in for the victim's. A node reads three builders and goes by two. With one, a liar could hide an island,
or draw out every payment by listing none.

Gossip gets 7.5 s, because the slowest connected payment at 12,000 simulated nodes took 6.5 s. Only the payment that is
missing goes by courier. If one failure sent the later ones at once, pinning one payment would expose them all.

A wrong guess: we excused a node with two builders among its gossip peers from reading summaries. The first simulated
island had such peers, and lost 12 payments. A node is now excused only if it gossips with most of the builders.

## Results

Simulated: `ferro sim islands --nodes 24 --seconds 14 --tx-per-s 40 --seed S`. Every third relay is an island. For
seeds 1 to 3 no payment was late, and the slowest took 8.6 s. With `--courier off` they never arrive.

## What it costs, and what is left

- Six bytes for each transaction, or 1.6% of a relay's traffic, at a node that keeps courier links open.
- A payment that the builders lack for another reason is shown too: one that is pinned elsewhere, or slower than 7.5 s.
- The watch described here ended too easily. [It now lasts until the payment is settled](bugs/payment-is-watched-once.md), and doubt leads to the courier.
