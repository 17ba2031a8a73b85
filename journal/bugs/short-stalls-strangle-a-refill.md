# short-stalls-strangle-a-refill

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the promise check, as B3 and B4 in `builders`
- **Tests:** `short_stalls_hardly_slow_a_refill`, `an_empty_pool_is_refilled_across_the_world_in_seconds`

## Conditions

Two builders restarted beside pools of 40,000 transactions, with a world's latency, and took in about 4,500 a second. So deliveries were up to 3.3 s late.

## Cause

One tick that was 100 ms late cut every window to 128 requests. With five peers and round trips of 0.2 s, that is 3,200 a second. The run did not record its ticks, so this is inferred from its rate, and from a test that shows the same.
Also, the next page of a pool sync was asked for only once the last had been fetched.

## Fix

| Virtual seconds to fetch 40,000 from three peers, 120 ms away | No stalls | Two short ones a second |
|---|--:|--:|
| Before | 3.0 | over 30 |
| A stall narrows the windows by the square of its length, from their full width | 3.0 | 5.2 |
| And a page is asked for while the last is being fetched | 2.4 | 3.2 |
