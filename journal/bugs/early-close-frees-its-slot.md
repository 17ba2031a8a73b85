# early-close-frees-its-slot

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** an independent attempt to break [the cure for bumps](bump-of-a-fired-state-frees-its-slot.md)
- **Cases:** `next_state_is_refused_after_the_old_one_was_submitted_early`
- **Tests:** `the_next_state_is_refused_once_its_wallet_has_submitted_the_old_one`

## How it showed

A commitment is armed with a timed child. Its wallet closes early, with a child that has no lock. The next sequence then succeeds, while the node offers the old commitment. After the firing, the same calls end in a refusal.

The wallet has published that state itself, so this harms only one whose parts rely on the answer to stay in step.

## Cause

The submission supersedes the armed row, and only a fired record carries the slot. So `fault_in_slot` finds nothing that leads to the commitment.

With another fee coin, or with the commitment alone, the row stayed. But it was not due, so that freed the slot too.

## Fix

A submission [keeps the slot](../../crates/saved/src/calls/bequest.rs) of an armed row whose state it shows, as a fired record does. And a row that stays refuses the next state while a record offers its own. The state is the transaction that spends the `funding`, or any if none was named. So a payment that only funds the child takes no slot, if the `funding` is named. If it is not, and the package has a parent that is saved here, the next state is refused although none is public.

## Cost

While anything is armed, a submission looks for its txids and coins in the rows' index, and reads at most 64 rows.
