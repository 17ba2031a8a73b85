# slots-use-up-the-reserve-for-bumps

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `armings_in_slots_leave_the_reserve_to_bumps`
- **Tests:** `only_a_state_that_replaces_another_may_use_a_full_disks_reserve`

## How it showed

On a full disk, one account's first armings of 341 new slots succeed, although they end nothing. Then 1 of another wallet's 10 fee bumps is saved, and its abandonment gets -20. Without slots the armings are refused, and all those calls succeed. It breaks the promise on full disks, "at least 256 KiB of wallets' fee bumps and abandonments".

## Cause

Any write with a tombstone counted as an ending, and a slot's mark is one.

## Fix

`Entry::is_ending` counts an arming only if it removes a row, and the tombstone of a watch only if that was watched. A slot's next state still shares the reserve with bumps, since a wallet cannot revoke a state without it.

## Cost

On a full disk a slot's first state is refused, like any new arming.
