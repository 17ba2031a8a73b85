# denied-payment-in-doubt-comes-back

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of failing disks and kills, after reading the order of a lone node's writes
- **Cases:** `payment_in_doubt_stays_away_once_it_was_denied`
- **Tests:** none

## Known issue

After a lone node's -20, the status and `abandonpackage` say -5, although a kill can still bring the package back. Save something else there before you rely on that answer.

## How it showed

A submission's sync failed, and so did its undoing, so it got -20. The disk worked again. The wallet called `abandonpackage`, in order to pay another way, and got -5, as it did for the status. After a kill and a start the payment was `pooled`, and the builder got it. It was the same over a minute later, when `ferro status` said `ok` again.

Error -5 is to mean that there is no such record, and never that the node cannot tell.

## Cause

The node keeps no memory of a write in doubt, and an abandonment of an unknown txid writes nothing. The commit stays on the disk until the next commit or a clean stop erases it (`erase_torn` in `crates/store/src/saved/log.rs`). The idle check, `try_disk`, only writes the note, and then counts the disk as sound.

## Left to try

One cure was built and passed the case. After a call in doubt the node tried a write each second, which erases that commit, and until one succeeded it answered -20 for every unknown txid. That is too wide: the node's model expects a status for its other txids, and failed in 42 of 400 histories. Keep the write, refuse only the txids of that call, and have the model demand it.
