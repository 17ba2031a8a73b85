# A roll call before each climb

A gateway parks a slow call at every member, and each sends it to the builders. So a leader can meet its own wallet's bump as a rival, by gossip or in a builder's refusal, before it has the call. Its ladder then [outbid that bump](bugs/leaders-ladder-outbids-a-followers-parked-bump.md), in about half of all tries with members 100 ms apart.

## Options

Only the last was built. The others were ruled out by reasoning.

| Option | Why not |
|---|---|
| Followers hold a parked bump back | A rescue must wait for no leader. |
| Members show no logged rung while they have a bump parked | The leader would still show it, and the bump would be refused against it. |
| Wait only if the rival has the shape of a bump | A builder's refusal names only a txid. |
| Always wait a fixed time | It must suit the slowest group, and every climb would pay it. |
| Ask the members | Chosen. |

A member parks a call before it sends it. So when the leader meets the rival, some member already has the call, and one round trip to each is enough to find it. A member answers only once it has sent its parked calls, on the same link. A majority would not do, since the call may be at one member only.

A silent member cannot be waited for without end. It gets 600 ms, which is what a new leader already allowed for parked bumps. That rule is now a part of this one.

## What is left

- A bump that only a cut-off member has, and whose call takes over 600 ms to reach the leader, is outbid. It is then never acknowledged.
- A builder's refusal raises the leader's least rung at once. If the rival turns out to be another ladder of the same wallet, which does not end this one, that rung may still be shown. This was read, and not tested.
