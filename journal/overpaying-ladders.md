# The four ladders that overpaid

**The problem.** From seed 0, the [model of saved packages](saved-model.md) reported in 4 of 100,000 histories that a ladder had paid a rung too many.
Two had been read, and two had not. Its report named only the first seed, and now lists them. All of this is on virtual time.

    FERRO_STEPS=10000000 cargo test -p ferro-node --test it one_node_keeps_its_promises

## One was the node's fault

In seed 18836 a builder restarted. Its ladder had a look when the pool held a large chunk, but not yet the small and better one that normally keeps the
large one out of the template. So a pool with *less* in it had no room for the rung, and the ladder climbed. A moment later the old rung would have done.

| | |
|---|---|
| No climb while any record waits for its look | A watchtower's records take many seconds, and peers refill the pool too. |
| No climb while the builder [waits for its peers](waiting-builders.md) | That can last eight seconds, and a builder with no peers does not wait at all. |
| **For one second from its first look, a builder's template is no reason to leave the rung that it shows** | Chosen. Rivals, blocks and the deadline still raise it at once. |

## Three were the model's

Seeds 23632, 24297 and 82299 are one story. The ladder had replaced another package. A stranger then displaced the ladder's child, so the pool
restored that earlier victim, as rule 10 says. The next rung had to pay for the stranger and the victim together, and the cheapest that could was chosen.
Every builder restores the victim too, so the cheaper rung would have been refused there.

The victim came and went within one input, and the model sees the pool only between inputs. It now also tries the rung against each saved package that
conflicts with it, but only if the pool's own counter shows a restoration in that step (11587b4). A victim that nobody saved is still unknown to it, and would still be reported.

## A fifth, which was new

These changes moved the timing of the histories, and seed 89943 then failed in another way. A ladder's top rung was conflicted. The next did not fit the relay's pool,
but beat the going price, so it was shown to the builders. The price rose, and nothing woke the ladder. It went on showing a rung that nobody took, although its pool would have taken the
first. Only rungs above the ladder's least had set an alarm for a rising price. Now any rung that relies on the price does (eba48b7).
The slow pass over all ladders would have hidden this within seconds, and the model turns that pass off in most histories.

Both faults of the node have an example test. After them, at eba48b7, the command above reported nothing (`070efa2:results/known-failures/model.txt`). By 33d1d67 it had found [another bug](bugs/ladder-shows-no-rung.md).

## A sixth, from the model of copies

Once idle courier links were pinged less often (9b8c1fa), they outlived a long pause, and 68 of 2,500 histories of copies climbed too far. The woken node heard a builder's refusal before
any peer had shown it the block that it had missed. It climbed, and then counted that older block against the new rung. The old links had hidden this by dying together.

A node is now *out of touch* while no linked peer has shown it a tip. If it climbs then, the blocks of the next ten seconds count from the rung that it left, as they do after a copy's rung.
That left one history in 5,000, where the only live link led to a node that had been paused too. So a node is also out of touch for two seconds after a pause. Now 15,000 histories pass.
The price is that a really new block in those ten seconds may cost such a ladder no rung. Its deadline still does.

    FERRO_STEPS=240000 cargo test -p ferro-node --test it copies_of_a_ladder
