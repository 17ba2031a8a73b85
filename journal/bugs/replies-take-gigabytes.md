# replies-take-gigabytes

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** the model review of 33d1d67
- **Cases:** `a_batch_of_reads_stops_at_512_mib`, `a_batch_at_a_gateway_stops_at_512_mib`, `one_call_does_not_take_gigabytes`
- **Tests:** `a_batch_stops_at_512_mib_at_a_node_and_at_a_gateway`, `an_answer_a_reply_and_all_replies_together_each_have_a_bound`, `a_slow_reader_is_served_and_one_that_stops_is_dropped`, `a_client_that_stops_half_way_loses_its_room`

## How it showed

A batch of 200 `getblock`s gave 1,525 MiB, and a gateway had no limit at all. One `gettxspendingprevout` of 0.4 MB gave 1,736 MiB. A client
that stopped reading, or stopped half way through a small request, kept its place and its memory.

## Cause

The limit was checked only between trips of 256 reads, and only by the node. Nothing bounded one answer, or all replies together. Only heads
and large bodies had a timeout.

## Fix

The bounds are in the text that both servers write to: 512 MiB for an answer, the same before any further call of a batch is run, and 2 GiB for
all replies of over 1 MiB together, those that a gateway reads from its nodes included. A small answer is always written, so no change is made
and then not reported. Every read of a body and every write times out.

## Cost

While that memory is taken, a call with a large answer gets error -1 and must be tried again. A gateway reads blocks and other large answers
one at a time. A listener that takes nothing for five minutes is dropped.
