# What a member does without a leader

## The problem

A member that has lost its leader is either the sole survivor or cut off, and its links look the same in both cases. Two bugs pulled in opposite directions.

- It waited, and [a rival of 2,500 sat confirmed](bugs/leaderless-ladder-loses-to-a-cheap-rival.md) against a ladder that reached 1,024,000.
- It acted at the deadline, and [paid 1,024,000 sat for a ladder that had been abandoned](bugs/cut-off-member-pays-an-abandoned-ladder.md).

Waiting can lose the coin, and climbing costs a fee that the wallet has signed. So the member acts, and is told as much as can reach it. A gateway usually reaches both sides.

## Bringing it the endings

| Option | Why not |
|---|---|
| Park an abandonment at every member, like a package | It is in doubt. A member that got it and missed the ladder's resubmission would miss the deadline, and adoption goes newest first, so it could end the resubmission. |
| Forward each committed call, with its index | It misses calls through another gateway or at the leader, and those from before the gateway's start. It also needs a second way to apply each kind of call. |
| Have builders pass on the leader's signed note | It changes the wire. [The word of an ending](bugs/word-of-an-ending-goes-astray.md) worked so, and had three bugs of its own. |
| **Forward the committed entries** | Chosen. They are every call in its order, and the member applies them as it would from a leader. |

The gateway asks the member with the most commits for the next 256 KiB, and gives them to the one without a leader, every 50 ms. It keeps nothing. Nobody acknowledges those entries, so they commit nothing, and they never cross a resumption.
The log holds every account's rungs, and its entries are not judged again. So this takes the operator's password, which the guide's gateway has.

## Outbidding a rival

After 10 s without a leader, and 2 s after the refusal, a member shows the rung that most builders quote for a rival. Blocks that pass it over still raise nothing, since they cannot take the coin.

The first design stopped there, and held back only for a parked bump. But the majority logs a bump within 100 ms, so nothing is parked, and a member that is cut off would outbid its own wallet.
So it yields to a rival that is signed in whole by a key whose coin a rung spends, which is [the old test](bugs/cut-off-node-outbids-its-wallet.md) for the wallet's own.

That alone was wrong too. The case that showed the bug has just such a rival, as has any ladder whose key is shared. What tells the two apart is whether a call can have been missed.
A gateway knows that none was if it has seen the group at work, most members now have closed ports or no leader, and this one has the last commit that it saw. It says so four times a second, and only then is such a rival outbid.
A member that is merely silent may be committing beyond a cut, so it does not count.

A rival that the member's pool has not seen is outbid after 5 s. A bump would have replaced the rung there by then.

## What it costs

| A member without a leader, and | Before | Now |
|---|---|---|
| A stranger's rival | It can confirm | Outbid by its quote, within 10 s |
| A ladder that ended, if a gateway reaches both sides | The top rung at the deadline | Nothing |
| The same without that gateway, and no rival or one with the wallet's key | The top rung at the deadline | The same |
| The same, and a stranger's rival, or a bump that shares only an anchor or a script | The top rung at the deadline | Also the rung that outbids it |

The last row gives back part of [an old fix](bugs/cut-off-node-climbs-ended-ladders.md). A cut that answers with resets, and leaves a gateway on the member's side, puts a bump with the wallet's key in that row too.
