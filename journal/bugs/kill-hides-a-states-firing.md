# kill-hides-a-states-firing

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data, wrong answer
- **Found by:** a model's test of failing disks and kills, after reading the order of a lone node's writes
- **Cases:** `next_state_is_refused_after_a_kill_hides_the_old_ones_firing`
- **Tests:** `a_state_waits_for_its_mark_if_no_start_could_tell_that_it_has_fired`, `a_lone_node_marks_a_slot_before_it_fires_and_fires_even_if_it_cannot`

## How it showed

State 1 waited for its funding, which then entered the pool. The state fired, and the builder held it, while the node's write was slow. The node was killed and started, and state 2 was acknowledged at once. State 1 was then -5. If the write had ended before the kill, state 2 got -8.

A higher sequence is to be refused once a lower one was found due.

## Cause

A lone node showed a state before it had written that. The next arming then asked whether the old state was due by the present pool, which is empty after a start.

## Fix

A lone node [marks the slot](../slots.md#a-slot-that-has-shown-a-state-is-closed-for-good) before it shows a state. If the disk has not taken that after half a second, the state fires only if all its parents have confirmed, since any start then finds it due.

## Cost

One sync before a lone node's timed close. On a failed disk, a close with an unconfirmed parent waits for that parent's block.
