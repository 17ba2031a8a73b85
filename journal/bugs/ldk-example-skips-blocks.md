# ldk-example-skips-blocks

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a black-box check of the clients and connectors
- **Cases:** none
- **Tests:** `a_fetch_of_blocks_that_fails_half_way_is_an_error_and_is_taken_up_again`

## How it showed

The ferro node restarted while the Lightning example fetched blocks. `step` succeeded at height 2 of 7, so a cheat in the others went unseen, and the next block made it panic.

## Cause

LDK's poll returns the better tip even if it could not fetch all the blocks, and the example took that for its own.

## Fix

The example keeps no tip. Each poll starts from the last block that LDK has seen, and one that stops short is an error.

## Cost

At first it [lost the header that it started on](ldk-example-sticks-on-an-orphaned-start.md).
