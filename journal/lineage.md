# Each record keeps its own copy of its ancestors

## The problem

A record is saved with its [recently confirmed ancestors](saved-packages.md#states-are-not-stored), for the
day when the chain data is lost during a reorganization. That day is rare, and every submission pays. On a
relay with half of all wallets, `perf record --call-graph dwarf` put 9 to 11% of the process under
`confirmed_tx`, all of it on the main loop. The copies are two fifths of the saved file.

The figures are from real processes on four cores of a shared machine:

    ferro net up --dir D --nodes 3 --builders 1 --block-interval 10 &
    ferro load --dir D --seconds 100 --burst-rate 0 --no-history --mine-at-end --seed S

## Lending: built, and removed

A wallet mostly spends the change of a payment that it saved at the same node, and that record stays for
24 blocks. So it can lend its transaction, and a start that finds the chain without an ancestor can look
among the other records. An abandoned lender left a copy behind. That is 2a1b4cf, removed in fd53c8f.

| Seeds 31, 32, 33, timed alternately | Copies | Lending |
|---|---|---|
| The two relays' CPU, µs/tx | 188, 184, 130 | 169, 166, 108 |
| Their saved files, MiB | 221, 224, 229 | 136, 136, 135 |

We believed that abandonment was the only way for a lender to leave early. The model test passed 1,500
histories. Then a model review wrote eight in which the child said `waiting` for ever, and all eight were right with copies:

- A reorganization undoes the lender, its wallet bumps or abandons it, and the node crashes before the
  child's note is written. These two need no loss of the chain at all.
- Four are other orders of abandoning, confirming, expiring and restarting.
- A transaction that was submitted after it confirmed has a witness that nobody checked, and lent that.
- A lender ends after 24 blocks, and a copy does not.

Four more rules mended seven. The eighth cannot be mended, and a start with a million chained records and
no chain took 50 s in place of 18 (a debug build, once). The model had missed all of this because it never
crashes between two writes, and never changes branch while the chain is lost.

The gain is a tenth of the CPU of a node that does little but save, and we reckon about 2% of an average
relay's. The price is that a record is no longer enough by itself, and every later change would have to keep
four rules that only a crash reveals. We kept the copies.

## What we did instead

A third of the reading was opening the block's file again for each ancestor. The last eight now stay open
(bcb80f8). In three pairs of profiles, run side by side with bursts, `confirmed_tx` went from 10.5, 10.3 and 11.0% of the
process to 8.4, 8.3 and 8.2%.

To read them on another thread was not tried: it would add a wake-up to each call, and those
[cost more](cold-caches.md) than the reading does.
