# A rival comes back along the express path

*Since replaced by [carriers](carriers.md).*

## The problem

Under `ferro bench --hostile`, up to 4 ladders in 80 at a node without a courier lost to a pin that only the builders held. It was the only way left
in which a rescue was lost. In a run that lost four, the one that we looked at was submitted as a full block was reaching its node, and no builder ever
held any rung of it. That fits the earlier guess: the block raises the ladder to a rung with a better feerate than the pin and less total fee.

The block is incidental. Whenever a package and a pin each keep the other out, each stops spreading where it meets the other, and the wallet's node
hears nothing. An attacker need not wait for a block: he makes a pin with a lower feerate than the first rung. With a courier the builders' refusals
raise the ladder. Without one it rose a rung for each block, and the first block could confirm the pin.

## The options

We built only the last.

| Option | Why not |
|---|---|
| Climb when the node is offered a rival that it refuses | The two may meet several links away, and then no neighbour has the rival. |
| Send a shortfall back along the route | Any relay on the route could name any price. |
| Carry the loser on to the builders, and bring back a signed refusal | Relays would carry what they refuse for a conflict, which is free relay, and builders would sign for strangers. |
| **Send the rival itself back** | |

A node that refuses an express package for a conflict answers with that conflict's cluster. Each node remembers where a package came from and where it
went (`gossip/trails.rs`), and passes the answer back without judging it. Each next hop may answer once, so a liar spoils only its own branch, and a
wallet's node judges at most eight answers for a rung. That node verifies the signatures, puts the rival in an empty pool, and climbs to the cheapest rung
that this pool takes (`saved/rivals.rs`). So the replacement rules are not written a second time.

A relay that cannot double-spend the package cannot raise the ladder. One that can may show a valid rival that no builder holds. But it could already send
one to the wallet's pool, and the ladder would outbid it there.

The answer is written as a push whose last member is repeated, because a node of e160449 ends a link over a kind of message that it does not know.

## What we measured

`cargo test -p ferro-node --test it rivals` has a line of four nodes, with a pin at one end and a ladder at the other. Three full runs with the cure lost
none of 240 ladders without a courier. The run before them, on the same kind of machine, lost 4 of 80. The slowest took 1.7 to 3.9 s, for the reason in
[the tail of the benchmark](hostile-tail.md).

## What is left

- No answer comes if the link's allowance for pushes is used up, if the rival is over about 100 kB or 62 transactions, or if the package was offered and
  not pushed to a node that had already refused it. The ladder then climbs at the next block, as before.
- A package that is not a ladder gets the rival too, and its wallet is not told.
