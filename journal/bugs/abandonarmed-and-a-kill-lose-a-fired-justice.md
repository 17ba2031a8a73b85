# abandonarmed-and-a-kill-lose-a-fired-justice

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's test of failing disks and kills, after reading the order of a lone node's writes
- **Cases:** `fired_justice_of_a_herd_outlasts_abandonarmed_and_a_kill`, `fired_justice_outlasts_abandonarmed_a_failed_write_and_a_kill`
- **Tests:** none

## Known issue

A lone node that is killed just after `abandonarmed` can lose a justice of that channel which had already fired. Leave the other states to end by themselves.

## How it showed

One block had 8,000 cheats. A wallet saw its justice `pooled`, and cleared the channel's other states with `abandonarmed`, which succeeded. The node was killed and started, on a sound disk. The justice was then -5, and nobody offered it. With two seconds before the kill it stayed. One justice is enough if the write after its firing fails, since that is tried again only a second later.

`abandonarmed` is to leave what has fired, and it is to be safe to kill a node at any moment.

## Cause

A fired record is written in the background, 512 keys at a time (`save_and_offer` in `crates/saved/src/calls/firing.rs`), and its row stands in for it until then. `abandonarmed` deletes that row in a write that goes at once (`remove` in `crates/saved/src/watch/draft.rs`). `Watcher::leaving` has a group log such firings first, but `log_firings` does nothing at a lone node.
