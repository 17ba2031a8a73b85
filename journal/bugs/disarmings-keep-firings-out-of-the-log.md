# disarmings-keep-firings-out-of-the-log

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** reading the adoption of firings, and a test of three members
- **Cases:** none
- **Tests:** `a_stream_of_disarmings_keeps_no_other_firing_out_of_the_log`

## How it showed

While a wallet called `abandonarmed` for one channel every 20 ms, another channel's justice fired and stayed parked for as long as the calls went on. It was offered, but a parked ladder climbs only for its deadline. It was not shown on real processes.

## Cause

The leader dropped every firing from a member that had yet to write the latest disarming. In a stream of them, that is always true of every member.

## Fix

Such a member's firing is dropped only if its row has gone.

## Cost

One read of a row for each firing that such a member hands in. Not measured.
