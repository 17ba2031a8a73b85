# One fee cap

A cap exists to stop a wallet that has forgotten its change. It must never stop a rescue, whose fee is rightly far above the market.

## The problem

The RPC had Bitcoin Core's default, 10,000 sat/vB for each transaction. A child of 151 vbytes could then pay at most 1,510,000 sat, which is too little for [a large commitment](bugs/electrum-keeps-the-fee-cap.md) at 170 sat/vB, or for [a dear pin](bugs/quote-leads-into-the-default-fee-cap.md). So the guide told wallets to turn it off, and the Electrum server did. It then [sent a fee of 0.99 coins](bugs/electrum-sends-any-fee.md). In effect nobody had a cap.

## The options

The sizes are those of the tests. These were worked out, and only the last was built.

| The cap is on | Why not |
|---|---|
| Each transaction | It stops both rescues above. |
| The package's feerate | A pin can cost any amount, and a package of 300 vbytes could pay 3,000,000 sat. |
| The fee beyond the conflicts' fees, over the package's size | A rival of 110 vbytes that pays 3,000,000 sat makes a bump of 510 vbytes pay 13,900,000 to match its feerate. That leaves 21,000 sat/vB unexplained, so the node would refuse its own quote. |
| The fee beyond the least that would be accepted | It needs a search for that least fee, and moves Core's threshold for a plain payment by the floor. |
| **The third, unless half of that fee would be refused** | |

A quote is exact, so half of it is always refused, whichever rule set it. A wallet may even add a margin. The second verdict is needed only for a package that is over the cap.

The cap is 10,000 sat/vB, or 100 times the going price if that is more. The size includes pooled ancestors in the package's chunk, since Electrum clients send a parent and its child apart and cannot lift the cap. A `maxfeerate` that a caller gives keeps Core's meaning. Ladders have no cap, because their rungs are a budget.

## Where it is

The cap used to be a rule of the pool. But a full relay's pool lacks the waiting records that a bump must pay for, and would call that whole fee unexplained. So [it is asked](../crates/saved/src/calls/fee_cap.rs) of the verdict that both that pool and [the pool with room](full-relays.md) have passed. It is asked once: a conflict that leaves during the write must not turn a fee into a mistake.

Halving every member's fee was the first idea. A mistake could then hide behind a child that pays the minimum, since the halved child is refused. So the fee is withheld from the members that pay most.

## What it costs

- A mistake in the child of a large unconfirmed parent passes if it is under 10,000 sat/vB of both.
- A pin that only the builders hold explains nothing at a relay. A bump that pays a builder's quote for it needs a `maxfeerate`, or a ladder, if it is over the cap.
- A package in which another member overpays grossly can get a quote, and then be refused for that member.
