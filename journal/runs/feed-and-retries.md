# The feed, retries and herds, from outside

Real processes on four cores of a machine with three to eight times more work than cores. The program was an optimized build of 65ca5c73's code, and the runs were made apart from its writing. They found two bugs.

- [Nothing crossed between two feeds](../bugs/nothing-crosses-between-two-feeds.md), where f7429a71 took under a second.
- [A reason came out of order](../bugs/first-refusal-skips-the-minimum.md) just after a start, as in f7429a71.

## The promise check

    python3 tests/outside/promises/promise_check.py --profile mixed --seed 9201

Seeds 9201 to 9208 ran `mixed`, `gossip`, `scarce`, `group`, `watching`, `island`, `floors` and `timer`, in that order: 156 faults and 149,785 acknowledged calls. Six held, and two exited with 1.

| Run | What failed | Why |
|---|---|---|
| `mixed` | One reason of 353 | The second bug |
| `group` | Three statuses below the top rung, in a member's first 2 s at that height | [A known wait](../bugs/leaderless-group-waits-at-its-deadline.md), or a follower's. In the one that was traced, the builders had the top rung 16 ms after the block, and that member showed it after 0.34 s. |

## Random deliveries

    python3 tests/outside/models/delivery_model.py --seeds 9101 9112

Of 48 histories, 45 passed.

- `courier_off` 9103 had [incomplete refusals](../bugs/carried-refusals-stay-incomplete.md), twice in two runs. f7429a71 passed its one run.
- `ordinary` 9101 and `island` 9111 said `no-climb`. Every builder held the rung, and refused only a side member, for which no ladder may climb. **The judge does not know that rule**, and was left as it is. f7429a71's run of the first did not get through its set-up.

## Directed runs

These used throwaway scripts, and found nothing.

| What | Result |
|---|---|
| Twelve builders, so that a retry enters by one, and seven relays up to four hops deep. 28 rounds, of which 24 had kills, pauses, cuts or 30% loss at up to all builders. Ten had a herd of 1,200. | All 25,967 acknowledged calls reached every pool, and sampled receipts were true. The longest wait was 3.2 s, counted from the healing if either end had failed, half of the builders had, or the source had no courier. |
| Four of those rounds with eight nodes of an earlier build that has neither the feed nor the new cipher | The same |
| Ten builders, and 800 rescues or ladders that a reorganization revives, with and without a courier. Their relay was also killed or paused, or half were abandoned. | At every builder within 1.4 s. No ladder climbed, and nothing abandoned came back. |
| Those rescues pinned, and then freed by a block | Every refusal was told within 4.4 s, and all were back within 0.4 s. |
| Early offers of a beaten parent's child, an ended ladder and an armed record: 14 cases | Nothing ended reached the builder's pool, and the armed record waited. |
| Eight relays in a line without couriers, and bursts of 1,500 | At the builder 0.3 s after the last reply |

## With the fix for two feeds

This was a build of the fix before it was committed. None of 96 calls was late in the cases' layout, where 76 had been. Eight other layouts with one builder cut off took under a second. Five more rounds among twelve builders and seeds 9113 to 9116 of the deliveries passed. The promise check was not repeated.

**With two builders on one side and two or three on the other, crossing is still slow**: up to 4.8 s for a payment and 6.1 s for a builder's own package, over six relays. f7429a71 took 1.2 s at most.

Not tried: more than 400 tx/s besides those bursts, real signatures, hostile upstreams, narrow links and wrong clocks.
