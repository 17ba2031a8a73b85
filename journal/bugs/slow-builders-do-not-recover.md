# slow-builders-do-not-recover

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the run of 4,624 nodes
- **Cases:** `a_builder_with_twice_the_network_that_it_needs_recovers_from_a_pause`
- **Tests:** `a_slow_builder_needs_little_more_time_than_its_signatures`

## Known issue

Among thousands of nodes under attack, a few overloaded builders can stay behind while others follow, until a quarter of all packages take over ten seconds. Give each builder a machine and a network link of its own.

## Conditions

In [that run](../large-run.md) two builders shared each machine, and its network filled. The test shows only the first half, and by a slow CPU: with 14 s of signatures to check, two builders of twelve are not done in 40 s.

## Cause

It is not traced. A slow builder is sent further copies, which probably cost it more than the first. The spread to other builders has not been reproduced: with two of twelve slow, or cut off from carriers, the others' carried messages grew by less than a quarter.
