# woken-relay-reads-after-two-seconds

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the check of promises, whose judge was then given an excuse
- **Cases:** none
- **Tests:** `a_woken_relay_with_nobody_to_ask_saves_at_once_and_holds_its_reads`

## How it showed

A relay woke while its links were down. Two seconds later it answered from its old tip.

## Cause

One limit ended the doubt both for saving, which must not wait, and for reads, which can.

## Fix

A relay's reads wait for a builder's answer for the whole 10 s. The judge's excuse now covers only a builder, which goes on alone as each side of a partition does.

## Cost

Up to 8 s more of -28 for reads at such a relay.
