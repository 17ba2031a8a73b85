# The feed, retries and herds, from outside

Real processes on four cores of a machine with six times more work than cores. The program was an optimized build of 65ca5c73's code. The runs were made apart from its writing.

| Run | Result |
|---|---|
| Relays in a line between two builders that cannot reach each other | [Late by 35 s and more](../bugs/nothing-crosses-between-two-feeds.md), where f7429a71 took under a second |
| `promise_check.py`, `mixed`, seed 9201 | One [reason out of order](../bugs/first-refusal-skips-the-minimum.md), as in f7429a71 |
