# link-thread-reorders-a-lane

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on nodes under load
- **Cases:** `a_busy_node_answers_block_requests_in_order`
- **Tests:** none

## Known issue

A busy node can take answers about a block out of order, and ban an honest builder for ten minutes.

## How it showed

A busy node, whose links have their own thread, takes a proven link's messages about blocks out of order. It answers block requests in the wrong order: 10 rounds of 10. When it fetches a block, it matches honest answers to the wrong requests, ends the link for "forged block contents", and bans that builder for ten minutes. A saturated builder with 39 honest fellows made 16 to 41 bans in two or three minutes. It breaks docs/wire.md's "Each request gets one response, in order", and that only a wrong response ends a link.

## Cause

`Task::Any` pops every lane (transport/src/schedule.rs, link.rs `pop`), also on a link that is read ahead, whose `Task::Blocks` pops the same lanes. `Mailbox::push` queues the two apart, and the scheduler empties them at different rates. Proven: with one task for each lane the case passes, and there were no bans in any run with it, nor in any without the thread. f7429a71 has the same lines (read; the case cannot speak its wire). A link that changes class while messages wait may still be reordered (read).

## Left to try

No cure has been built. The idea under Cause is untried.
