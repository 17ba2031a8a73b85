# shed-payments-wait-for-a-pass-of-the-pool

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** `ferro throughput --ecdsa`, far over the node's capacity
- **Cases:** none
- **Tests:** `a_missed_payment_does_not_wait_for_a_list_of_all_that_the_node_holds`

## How it showed

After two heavy overloads, a node accepted nothing for five to eight seconds. `ferro throughput --ecdsa --rate 100000 --seconds 8` showed it again at 070efa2, on three shared cores, with `/metrics` read each second:

| Second | Accepted | Offers listed | CPU, s |
|--:|--:|--:|--:|
| 11 | 24,153 | 231,424 | 2.1 |
| 12 | 6,184 | 382,976 | 0.6 |
| 13 | 0 | 409,600 | 0.1 |
| 14 | 11,364 | 389,120 | 1.1 |
| 15 | 23,200 | 307,200 | 2.1 |
| 35 to 44 | about 13,000 | about 98,000 | 1.1 |

## Cause

A node that sheds offers syncs that peer's pool again, from the top. The node holds the top already, since it sheds the cheapest. Each of its eight links lists the same 233,000 transactions, at five pages of 2,048
every 200 ms, and the queue runs dry before they reach what it lacks. A faster node holds more by then, and so waits longer.

Once a link has spent its 200 extra pages, it lists about 12,000 offers a second. That is the last row: all the links list the same ones, and the node works at half of its capacity.

In the test, a payment behind 160,000 dearer ones takes 13 s.

## Fix

A node now sends a [sketch](../sketches.md) of what it holds, and is offered only what that lacks. A pass over 160,000 held payments takes six or seven requests.
