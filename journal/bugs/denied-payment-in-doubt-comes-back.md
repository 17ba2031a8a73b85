# denied-payment-in-doubt-comes-back

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of failing disks and kills, after reading the order of a lone node's writes
- **Cases:** `payment_in_doubt_stays_away_once_it_was_denied`
- **Tests:** `a_call_in_doubt_is_not_denied_while_a_kill_could_bring_it_back`

## How it showed

A submission's sync failed, and so did its undoing, so it got -20. The disk worked again. The wallet called `abandonpackage`, in order to pay another way, and got -5, as it did for the status. After a kill and a start the payment was `pooled`, and the builder got it. It was the same over a minute later, when `ferro status` said `ok` again.

Error -5 is to mean that there is no such record, and never that the node cannot tell.

## Cause

The node kept no memory of a write in doubt, and an abandonment of an unknown txid writes nothing. The commit stayed on the disk until the next commit or a clean stop erased it. An arming in doubt did the same.

## Fix

After a call in doubt the node tries a write each second, which erases that commit. Until one succeeds, the status and the abandonment of that call's txids are -20 for its account.

An earlier cure refused every unknown txid. That was too wide: the node's model failed in 42 of 400 histories.

## Cost

Those answers are -20 for up to a second after the disk has recovered.
