# restore-revives-a-state-from-before-its-slot

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on repeated calls
- **Cases:** `state_that_was_given_its_slot_later_stays_ended_in_a_restore`
- **Tests:** none

## Known issue

A restore can revive a revoked state that was backed up before it was given its slot.

## How it showed

A timed close, state 41, is armed under f7429a71 and backed up. After the upgrade the wallet gives it a slot, as the changelog asks, and then arms 42, which ends it. An unrelated record is damaged. The wallet arms 42 again, as lightning.md asks, and the operator restores the backup, without `--merge`. Both states are now `armed`, and revoked state 41 confirms, which forfeits the channel. No clock is wrong, and the node had lost nothing of that slot. It breaks the promises on removals and slots, "they are refused from then on, in a restore too".

## Cause

saved/src/watch/draft.rs ends a lower state with only the slot's mark, and holds that mark only against rows that name the slot. Leave a tombstone for the txids of a row that was first armed without its slot, or let a mark name what it has ended. An import could also be refused by the rule for two timed spends. A stand-in's merge also leaves the node's unslotted copy armed beside 42, which was seen once. The cause is read, and the control isolates it.

## Left to try

No cure has been built. The idea under Cause is untried.
