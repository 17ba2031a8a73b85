# kill-hides-a-states-firing

- **State:** open
- **Rank:** 1
- **Kind:** lost data, wrong answer
- **Found by:** a model's test of failing disks and kills, after reading the order of a lone node's writes
- **Cases:** `next_state_is_refused_after_a_kill_hides_the_old_ones_firing`
- **Tests:** none

## Known issue

If a slot's state fires because its parent is pooled, and its lone node is killed before that is written, the next state can be acknowledged just after the start. Arm a close only on a confirmed funding.

## How it showed

State 1 waited for its funding, which then entered the pool. The state fired, and the builder held it, while the node's write was slow. The node was killed and started, and state 2 was acknowledged at once. State 1 was then -5. If the write had ended before the kill, state 2 got -8.

A higher sequence is to be refused once a lower one was found due.

## Cause

A lone node shows a state before it has written that (`Clearance::clears` in `crates/saved/src/watch/clearance.rs`). `fault_in_slot` then asks whether the old state is due by the present pool, which is empty after a start, and calls do not wait for it to refill.
