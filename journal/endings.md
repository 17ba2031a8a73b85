# Rescues slowed down once records began to end

## The problem

We ran the [hour's soak](runs/faults.md#an-hour-at-peak) to look at memory. It also gave the rescue times of each
five minutes, and the p99 of those that met no block went from 0.02–0.06 s to 0.3–0.5 s. We nearly put that down to other
work on the machine, which had begun at just that time. But a second run, started 25 minutes later, turned at its own
25th minute too.

That is when the first records are 24 blocks deep. **The main benchmark has four blocks, so it had never seen a record
end**, though a real node spends its whole life that way.

Records are deleted 512 to a write, so that submissions can go between. That was right until we put
[a log](saved-log.md) in front of the table. A deletion takes 12 bytes there, so the log gathered 20,000 of them, and the
table then took all over in one commit, with every submission waiting. They came in the block's order, which is by
feerate, so each commit also rewrote pages all over that minute's part of the file.

## What changed

The log hands over after 256 deletions, and they are made in order of key, so neighbours go together (32049f9). We did not
time the two apart. To spread them over the minute was dropped on paper: a quiet node's log would still gather them all.

This saves about 84,000 transactions at one relay, and adds the block that ends their records under load:

    ferro net up --dir D --nodes 2 --builders 1 --block-interval 0 &
    ferro load --dir D --seconds 14 --rate 6000 --burst-rate 0 --no-history --mine-at-end --seed S
    ferro rpc --dir D generatetoaddress $((24 - $(ferro rpc --dir D getblockcount))) ADDRESS
    (sleep 3; ferro rpc --dir D generatetoaddress 1 ADDRESS) &
    ferro load --dir D --seconds 12 --rate 1000 --burst-rate 0 --no-history --mine-at-end --seed 1S

Real nodes, old and new side by side on four cores each of a busy machine, changing places between seeds:

| Seeds 2, 3, 4 | Before | After |
|---|---|---|
| Rescue p99, s | 0.427, 0.244, 0.413 | 0.030, 0.110, 0.028 |
| The slowest rescue, s | 0.508, 0.285, 0.523 | 0.045, 0.165, 0.033 |
| p99 of any acknowledgement, s | 0.524, 0.271, 0.511 | 0.044, 0.122, 0.039 |
| The relay's CPU, µs/tx | 338, 388, 313 | 377, 252, 357 |

In a new soak (`lab/tools/soak FERRO DIR 35 --rate 2300`, once), that p99 was 0.031 and 0.029 s in the two loads after
minute 25, where it had been 0.29 and 0.32. The slowest rescue took 0.32 s, where it had taken 0.97.

The cost is more commits of the table, which the last row is too noisy to show. And a full disk is met sooner, since the
log's spare room no longer absorbs deletions.
