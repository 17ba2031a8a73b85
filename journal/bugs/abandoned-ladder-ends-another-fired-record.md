# abandoned-ladder-ends-another-fired-record

- **State:** open
- **Rank:** 2
- **Kind:** lost data, wrong answer
- **Found by:** the independent test of the interfaces
- **Cases:** `abandoning_a_firing_ladder_ends_no_other_record`
- **Tests:** none

## Known issue

In a group, abandoning an armed ladder just as it fires can end a separately armed copy of its first rung, which then stays `armed` even after it confirms.

## Conditions

The promises are that an acknowledged record is offered until it confirms, and that statuses are true. Arm a justice with `armpackage`, and then a ladder that has it as its first rung. In one batch, submit their parent and abandon the ladder by its second rung. In about half of the tries the package is `ended` too, as `abandoned`, and all three members call it `armed`. It takes no fault. If the abandonment comes 0.6 s later, the package goes on.

## Cause

`apply` in `crates/saved/src/watch/entry.rs` names an abandoned row by its first rung. `end_late_firings` in `crates/saved/src/disarming.rs` then ends the first parked record that holds that txid, which may have come from another row. That row is marked as fired, so it does not fire again.
