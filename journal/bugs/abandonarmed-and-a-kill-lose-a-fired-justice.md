# abandonarmed-and-a-kill-lose-a-fired-justice

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's test of failing disks and kills, after reading the order of a lone node's writes
- **Cases:** `fired_justice_of_a_herd_outlasts_abandonarmed_and_a_kill`, `fired_justice_outlasts_abandonarmed_a_failed_write_and_a_kill`
- **Tests:** `a_firing_is_told_once_it_is_durable`, `a_firing_is_told_at_once_if_the_node_cannot_make_it_durable`, `a_disarming_writes_the_firing_that_a_failed_write_has_left`, `a_disarming_after_a_start_leaves_a_justice_that_has_yet_to_fire_again`

## How it showed

One block had 8,000 cheats. A wallet saw its justice `pooled`, and cleared the channel's other states with `abandonarmed`, which succeeded. The node was killed and started, on a sound disk. The justice was then -5, and nobody offered it. With two seconds before the kill it stayed. One justice is enough if the write after its firing fails, since that is tried again only a second later.

`abandonarmed` is to leave what has fired, and it is to be safe to kill a node at any moment.

## Cause

A fired record is written in the background, 512 keys at a time (`save_and_offer` in `crates/saved/src/calls/firing.rs`), and its row stands in for it until then. `abandonarmed` deletes that row in a write that goes at once (`remove` in `crates/saved/src/watch/draft.rs`). `Watcher::leaving` has a group log such firings first, but `log_firings` does nothing at a lone node.

## Fix

[A firing is told once it is durable](../firings.md). If a failing disk has had it told sooner, the write that removes its row also holds its record. After a restart, a disarming first fires the channel's justices whose cheats the node has.

## Cost

A status or an event that follows a firing waits for one write, or behind a herd's, for up to 5 s. The builders wait for nothing. What no node can know is in [the decision](../firings.md#what-is-left).
