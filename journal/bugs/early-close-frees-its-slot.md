# early-close-frees-its-slot

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** an independent attempt to break [the cure for bumps](bump-of-a-fired-state-frees-its-slot.md)
- **Cases:** `next_state_is_refused_after_the_old_one_was_submitted_early`
- **Tests:** none

## Known issue

If you submit a slot's commitment yourself before it fires, a higher `sequence` is still acknowledged. Revoke no state that you have submitted.

## How it showed

A commitment is armed with a timed child. Its wallet closes early, with a child that has no lock. The next sequence then succeeds, while the node offers the old commitment. After the firing, the same calls end in a refusal.

The wallet has published that state itself, so this harms only one whose parts rely on the answer to stay in step.

## Cause

The submission supersedes the armed row, and only a fired record carries the slot. So `fault_in_slot` finds nothing that leads to the commitment.
