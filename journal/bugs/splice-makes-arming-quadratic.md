# splice-makes-arming-quadratic

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on Core Lightning's plugin
- **Cases:** `penalties_of_a_splice_do_not_hold_up_a_close`
- **Tests:** `a_splices_penalties_are_kept_apart_from_their_channel_even_from_an_earlier_file`

## How it showed

Each penalty of a pending splice makes every later one of that channel dearer, for the channel's life. After 12,000, arming 2,000 more took 18 s against 5. A queue of 16,000, from 4,000 payments while ferro was down, took 65 to 69 s, and meanwhile another channel's force-close waited 5 to 7 s for the plugin's file. Penalties and closes are late.

## Cause

`cln/src/arming.rs` kept these txids as a list in the channel's one row, which it parsed and wrote again for each penalty, up to 1,000 times in one write. The case can pass by the machine's speed, so only the code showed that the cause was still there.

## Fix

They have a table of their own. The first start moves the lists of an earlier file there.

## Cost

d8508d99 cannot read a channel's row after that.
