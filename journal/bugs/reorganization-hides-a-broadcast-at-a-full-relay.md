# reorganization-hides-a-broadcast-at-a-full-relay

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the independent test of full relays
- **Cases:** `history_keeps_its_broadcasts_while_a_large_block_is_undone`
- **Tests:** `an_index_is_told_to_wait_until_the_records_of_an_undone_block_are_shown`

## How it showed

A block of 120,000 saved payments was undone at a full relay. For over two seconds a sender's history had as few as 2 of its 12 broadcasts.

## Cause

An index waited at most a second for records to be judged by a new tip, and not at all if none was waiting. A record is not shown until it has been reopened.

## Fix

After a reorganization an index waits until the records are open again. The case takes too long for CI.

## Cost

Histories are those of the old tip for that time, and error -28 if it exceeds 5 s.
