# read-error-aborts-the-node

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** the model review of 33d1d67
- **Cases:** `bad_sector_in_the_chain_costs_only_time`, `one_failed_read_of_the_chain_does_not_kill_the_node`, `one_failed_open_during_a_reorganization_does_not_kill_the_node`, `block_file_that_goes_missing_does_not_freeze_the_tip`
- **Tests:** `a_read_that_fails_once_is_tried_again`, `coins_that_cannot_be_read_are_given_up_only_if_that_outlasts_a_restart`, `an_undone_block_can_be_read_without_its_file`, `a_reorganization_gets_a_lost_block_from_a_peer_that_has_left_it`, `a_lost_body_that_nobody_sends_does_not_hold_the_tip_for_ever`

## How it showed

One failed read aborted the node, and a bad sector under a saved package's coin did so at every start. So did one failed open during a reorganization. A block's file that went missing held the tip on the losing branch for ever.

## Cause

The chain's view cannot say "unknown", so it stops on any error, and only a bad checksum made the next start begin again. Undone blocks opened their files anew for each read. A missing block was tried again without end.

## Fix

A read is tried four times. If coins still cannot be read, the node stops and leaves a mark. The next start reads through the coins: it keeps the chain if the disk was only away, and fetches it again if not. To call the error damage at once would let a short outage cost a builder its chain.

An unreadable or missing block is fetched again, like a damaged one. If a move needs it, every peer is asked, and after five tries the node starts over. An undone block keeps its file open.

## Cost

A read that keeps failing holds its thread for 0.1 s. Coins that stay unreadable still [end the process](damaged-chain-ends-the-process.md), since any answer would be a guess.
