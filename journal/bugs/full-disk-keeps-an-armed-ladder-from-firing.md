# full-disk-keeps-an-armed-ladder-from-firing

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of storage and monitors
- **Cases:** `armed_ladder_meets_its_deadline_on_a_full_disk`
- **Tests:** `an_armed_ladder_fires_and_meets_its_deadline_while_the_disk_holds_the_tip_back`

## How it showed

- **Steps:** Arm a ladder with `blocks` 4. Fill the disk. Make eight full blocks. Confirm the cheat in a block, without relaying it. Make two more blocks.
- **Expected:** The builder has the top rung, as with a sound disk.
- **Got:** It has no rung after 15 s. The node is at block 8 of 12, and stays there. It does say 503.

## Cause

The tip stops once 192 MiB wait for the disk (`crates/chain/src/state/saving.rs:14`, `:95`). `handle_held_back` (`crates/saved/src/lib.rs:262`) moves only ordinary ladders by the headers. The watcher reads only connected blocks. So the fix of `full-disk-keeps-a-ladder-from-its-deadline` does not cover armed records. Lines are those of 5c6418f6.

## Fix

While the disk holds the tip back, the node still fetches each later block, reads it once, and keeps only the parents that armed records await (`crates/chain/src/state/skimming.rs`). Firing, locks and deadlines go by those parents and by the headers. The parent is sent as an ancestor, which the builders skip.

## Cost

One more body in memory, and those blocks are fetched again once the disk works. Neither was measured. They are not validated, so a builder that signs an invalid block with the awaited parent can make such a node fire early.
