# link-thread-reorders-a-lane

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on nodes under load
- **Cases:** `a_busy_node_answers_block_requests_in_order`
- **Tests:** `each_lane_keeps_its_order_and_the_end_comes_last_whatever_classes_a_link_goes_through`, `a_backlog_of_gossip_takes_no_message_about_the_chain_out_of_its_turn`

## How it showed

A busy node, whose links have their own thread, takes a proven link's messages about blocks out of order. It answers block requests in the wrong order: 10 rounds of 10. When it fetches a block, it matches honest answers to the wrong requests, ends the link for "forged block contents", and bans that builder for ten minutes. A saturated builder with 39 honest fellows made 16 to 41 bans in two or three minutes. It breaks docs/wire.md's "Each request gets one response, in order", and that only a wrong response ends a link.

## Cause

Two of a link's tasks took messages from the same lanes, the mailbox had a queue for each task, and the scheduler emptied those at different rates. A link that changed its class while messages waited had the same fault.

## Fix

The mailbox keeps all that waits of one lane in one queue: a message that goes to another takes its lane along. So order no longer depends on tasks or classes. Each lane also has only one task, so a block's messages keep their priority.

## Cost

None was measured. Nodes of d8508d99 still ban honest builders when they are busy.
