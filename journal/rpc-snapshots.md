# Reading the whole pool without holding up a rescue

**The problem.** Each reply must describe one moment, and the pool belongs to the main loop. The first
version copied what a reply needed in one turn, and made the hex and JSON on a worker. We expected about
20 ms for a million txids. It was several times that, because every transaction is a cache miss, and a
verbose listing held the loop for a second.

**How we knew.** `cargo bench -p ferro --bench rpc` fills one real node with 1,000,000 transactions. One
client then repeats a large read while another submits packages one at a time.

## Options

1. **One turn**, as it was (`f4b56bd~1`).
2. **A mirror of the pool** on the RPC thread, fed by the change log. It would cost every node memory
   and work for each transaction, whether or not anybody asks. Not built.
3. **A survey**: copy in slices, and copy again whatever changed meanwhile, as a live migration does.
   The pool's store counts the changes to each stripe of 64 cells, and the slice that leaves no stripe
   behind is the reply's moment. It costs one increment for each change, and 4 bytes for 64
   transactions. Slices double with each lap, so it ends however fast the pool changes. Chosen
   (f4b56bd).

`estimatesmartfee` only walks the order of chunks, so it goes in slices without the second look. It is
the one reply that can span two moments, and the reference says so.

The longest wait of a `submitpackage`, in ms, in three runs of each, taken alternately. Real, on a
machine shared at a load of 13 to 77, and with the system's allocator.

| Beside | One turn | Now |
|---|---|---|
| `getmempoolinfo` (the machine's noise) | 11, 13, 31 | 10, 22, 17 |
| `getrawmempool` | 113, 82, 407 | 39, 49, 48 |
| `getrawmempool true` | 817, 1,149, 1,232 | 66, 213, 223 |
| `getmempoolfeeratediagram` | 57, 65, 65 | 12, 16, 23 |
| `estimatesmartfee 3` | 136, 134, 157 | 2, 7, 12 |
| `getblocktemplate`, 30M vbytes | 104, 138, 124 | 100, 97, 117 |

The median wait was about 1 ms in most rows of both. The exception was the estimate, whose reply is so
small that its walks came back to back: 76 to 107 ms before, and 1 to 4 ms now. One later run with
mimalloc gave 30, 162, 20, 8 and 76 ms for the last five rows.

## Wrong guesses

- After the survey was in, the benchmark still showed 1,321 ms. The fault was the benchmark's: its two
  clients shared a runtime, so parsing a huge reply held up the wallet. The table was taken after that
  was fixed, for both columns.
- We then blamed the rest on freeing the reply's buffer on the RPC thread, and moved that to a worker.
  One run fell from 59 to 15 ms for `getrawmempool`, but the three above did not repeat it, and the
  verbose row did not move. The change stays because it is small, but its gain is not shown.

## What remains

- **An ample template still takes one turn**, and a submission can wait about 100 ms for it. A survey
  would have to copy the whole pool and choose the chunks a second time, in other code, and a template
  that could disagree with the builder's own seemed the worse risk. Such reads take turns, so many
  clients at once do not add up. A scarce template is about a fortieth of the size.
- **A verbose listing still costs others up to 220 ms**, and we have not found where. Its slices are a
  few thousand transactions each, so we suspect the kernel's work on some hundreds of megabytes.
