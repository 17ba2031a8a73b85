# waiting-record-is-replaced-for-nothing

- **State:** fixed
- **Rank:** 1
- **Kind:** security, broken promise
- **Found by:** the independent test of connectors
- **Cases:** `bumps_of_a_waiting_record_pay_for_their_relay`
- **Tests:** `a_rival_of_a_kept_out_record_gets_the_verdict_of_a_pool_with_room`, `a_ladder_starts_on_a_rung_that_replaces_a_kept_out_record`

## How it showed

- **Steps:** Through the Electrum server, broadcast a transaction of 90 kB. Then broadcast 99 others of that size, which spend the same coin and each pay one sat more.
- **Expected:** `insufficient fee` with a quote, as with room in the pool.
- **Got:** All 99 are acknowledged, written, and sent by courier: 9 MB to each builder, for 99 sat. The builder refuses them all. An honest wallet is hurt too. Its bump of one sat is acknowledged, and supersedes the record of the transaction that the builder holds (-5). The node now offers only what the builder refuses.

## Cause

Only the pool judged replacements, and the record was not in it. A lone node checked nothing more, and a group asked for one sat.

## Fix

A package that conflicts with saved records which the pool lacks is judged a second time, by a small pool that is made for the call. That holds those records and the pooled clusters around them. So the rule of replacement stays in one place, with its diagram, its version 3 siblings and its exact quote. A ladder starts on the first rung that passes both pools.

A record counts if this pool or the builders would take it now. One under the going price does not, since the builders have evicted it too. The same code replaces the special case for records that are not yet pooled after a start.

Comparing fees by hand was considered and not built: it would have been a second copy of the rule, without the diagram.

## Cost

A call that meets such records reads up to 256 of them or 4 MiB, and is judged twice. Other calls pay a lookup in the index for each coin, and only while some record is out of the pool. Neither was measured.
