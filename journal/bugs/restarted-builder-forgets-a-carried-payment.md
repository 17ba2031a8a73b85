# restarted-builder-forgets-a-carried-payment

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a review of a check that had been widened
- **Cases:** `builder_that_restarts_at_once_builds_with_what_it_was_carried`, `restarted_builder_has_its_peers_pools_before_it_makes_a_block`
- **Tests:** `a_restarted_builder_gives_senders_time_to_dial_again`

## How it showed

A builder restarted before gossip had spread a payment that it had been carried. Its first block was empty, although the wallet's node was back within 1.5 s.

## Cause

It waited only for the peers that it dials, or that were back already. The second case hid that, since it waited until the relay had the payments too. It no longer does.

## Fix

After a start it always waits 2 s, so that senders can dial again. A network with no block is new, and does not wait.

## Cost

The first block after a start comes up to 2 s later.
