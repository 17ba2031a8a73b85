# bump-misses-a-package-in-doubt

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_call_is_the_latest_after_the_clock_was_set_back`, `whatever_the_clocks_say_nothing_acknowledged_is_lost_and_nothing_ended_comes_back`, `a_bump_ends_a_package_whose_gateway_and_leader_have_died`

## How it showed

A package stayed open beside its acknowledged bump, in 7 of [12 runs](../runs/hearsay.md) of `ferro faults --gateway`. Nearly always it had got -20 or no answer, and was on one
node or still on its way. The bump came through the other gateway, and was acknowledged by nodes that lacked it.

## Cause

A call [ends only what it has seen](clock-ends-an-acknowledged-package.md), and it learned of another writer's calls only from the records that it met.

## Fix

A writer that has given a tick has begun all its calls up to that one, so whoever has heard of the tick is later than those. No clock comes into that.
Each gateway trades the last ticks that it knows with each node 25 times a second, and once before it serves. A node adds its own, and those
of the calls that reach it, since their gateway may be killed. A call has seen what its writer has heard of. A submission's -20 is held until 0.2 s after it was sent, so that
the wallet's next call cannot outrun the news.

Such a call is no longer refused for what it has not seen, which is how it used to get above a fast clock's stamp. So a node now refuses it once for a lower stamp alone.

Counting on from a tick that was heard, by the time that has passed since, would need no news at all. It was rejected, because a machine that is suspended does not count that time.

## Cost

One new method, and 25 small calls a second from each gateway to each node. A record takes 17 bytes more for each other writer that has made a call in the last minute, and for earlier ones too while a node
is down or the gateway has just started, up to 16. A call that comes to such a node directly names the last 16 that the node has heard of, however old. [Both can now name more](hearsay-is-forgotten.md). Nodes and gateways of earlier versions pass on nothing. [A corner](unseen-package-stays-open.md) is left.
