# cut-off-node-answers-from-its-old-tip

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_node_that_is_cut_off_gives_no_stale_answer`, `a_relay_behind_a_cut_says_so_within_15_s_and_stops_its_reads_after_a_minute`, `a_relay_that_is_cut_off_saves_what_it_can_judge_and_refuses_nothing_for_its_tip`, `no_record_ends_by_depth_until_most_builders_have_its_blocks`

## How it showed

A running node that is cut off, or that wakes and reaches no ready node for 10 s (2 s if no answer is outstanding), goes on answering from the tip that it has, and may save a package whose coin has since been spent. `/health` says that it has no peers, or that its tip is stale. Choose nodes by their health, or use a gateway.

## Cause

It cannot tell that from a network in which no block has been made. The specification requires each side of a partition to go on saving packages and making blocks.
It gives a woken node 10 s, and one with no answer outstanding does not wait that long, since its wallets' calls are held for only 3 s.

## Tried

Staying unready after a pause until a ready peer answered. A cut-off relay then refused every rescue after a stall of 3 s, and a paused network with one dead builder never came back.

## Why no fix seemed possible

Take a ready node whose links fall silent. In one history the others have crashed, and its tip is the newest. It must go on saving rescues, and a builder making blocks, or one dead machine would stop the other
(`node_that_is_cut_off_saves_again_after_a_hiccup`). In the other history they are running behind a cut, and have made a block. Nothing reaches the node in either, so it acts alike in both. To refuse in both is to give up
the first for as long as the cut lasts, and the specification lets each side of a partition go on. A woken node that reaches nobody is in the same two histories.

## Fix

The two histories do look alike, but in both the node knows that it has heard no builder. So it says that, and after a minute gives no reads, while it goes on saving.
See [heartbeats](../heartbeats.md).
