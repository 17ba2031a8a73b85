# clock-orders-two-armings

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** an independent test of the real programs
- **Cases:** `status_describes_the_later_of_two_armings_whatever_the_clock`
- **Tests:** `an_arming_follows_another_of_the_same_transaction_whatever_the_clock`, `status_describes_the_later_of_two_armings_whatever_the_clock`

## How it showed

Two armings shared a transaction, and the clock was set back between them. Its status described the earlier.

## Cause

An arming rose above records, its own copy and tombstones, and above no other row.

## Fix

It also rises above the rows that have one of its transactions. Rows that share only a coin neither end nor hide each other, and are left alone.

## Cost

By reasoning, up to 16 more reads for an arming, while some row is ahead of the clock.
