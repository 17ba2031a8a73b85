# armed-deadline-recedes

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent review of the design
- **Cases:** `unconfirmed_fee_coin_does_not_put_off_an_armed_deadline`, `a_groups_deadlines_wait_for_neither_a_fee_coin_nor_a_full_disk`
- **Tests:** `an_unconfirmed_fee_coin_does_not_put_the_deadline_off`, `unconfirmed_fee_coin_does_not_put_off_an_armed_deadline`

## How it showed

A ladder with an unconfirmed fee coin was armed after its cheat had confirmed. At its deadline it showed 7,000 sat, and its top rung was 40,000.

## Cause

The deadline was counted again at every block from the youngest parent, and an unconfirmed one counted as being in the next block.

## Fix

The start is chosen once, at the firing, and is stored in the record. If one of the parents spends the `funding` outpoint, only that one counts. Otherwise the count starts when the first of them confirms, and no earlier than the youngest stood at the firing. That also covers a fee coin whose parent was itself missing at the arming.

The deadline still waits while the only parent that counts is unconfirmed, since the cheater's delay has not begun.

## Cost

Without `funding`, the node cannot tell a pooled cheat with a confirmed fee coin from the reverse. It counts from the firing, so a cheat that lingers can make the ladder reach its top early.
