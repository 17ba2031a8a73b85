# late-call-with-another-fee-coin-takes-effect

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of groups under faults
- **Cases:** `late_ladder_does_not_displace_a_later_payment`, `late_payment_does_not_raise_a_later_ladder`
- **Tests:** `a_late_call_is_void_if_a_later_one_spends_its_coin_with_another_fee_coin`

## How it showed

A ladder got -20. Its wallet spent the same coin with another fee coin, for 50,000 sat, and that succeeded. The first request then arrived, and replaced the payment with a rung of 64,000 sat. A late payment made a later ladder pay 128,000 sat in the same way.

## Cause

A later record made a call void only if one of the two superseded the other. With different fee coins neither does.

## Fix

A late or parked call is void if it double-spends a live record of any later call. A gateway whose client is still waiting sends it again, as the newest.

## Cost

Of two such rivals that were both parked, only the first to be adopted is kept. Both had got -20. A late call that conflicts only with a later record's ancestor, or is its version 3 sibling, is still judged as new.
