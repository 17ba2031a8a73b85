# A dashboard that a busy node does not feel

The page has to draw a million pooled transactions and list 900,000 saved packages, every two seconds,
from a node whose one main thread also carries rescues.

## What it reads

The obvious source is the RPC. But `getmempoolfeeratediagram` gives a point for each chunk, which is
about a thousand for each pixel, and no method lists the saved packages. So the page has four routes
of its own, and takes everything else from `/metrics`.

- **The diagram** walks the index of chunks, 8,192 at a time, and adds them into a few hundred bands.
  The next block gets 128, and later bands widen with depth, because a scarce block is 1% of a full
  pool. It is not of one moment, which the specification promises of every RPC reply. That is why it
  is not an RPC method. On a still pool, a test finds every band on the exact diagram.
- **A page of packages** walks all the records in slices and keeps the newest. An index by age and
  state would answer at once, and would cost every submission something for a rare reader. We did
  not build it, since the walk turned out to take about 10 ms.
- **A panel rests** twenty times as long as its last read took, between 2 and 15 seconds.

Real, with 1,200,000 pooled and 900,000 saved, on a 32-core machine that other work kept at a load of
50 to 85, in a release build without link-time optimization. One client reads without a pause while
another submits. Each cell has three runs, in ms.

    cargo bench -p ferro --bench rpc -- 1200000

| Read | Each read | A submission beside it: median | Longest |
|---|---|---|---|
| `getmempoolinfo`, as a control | 0.2, 0.1, 0.1 | 0.5, 0.5, 0.5 | 12.0, 17.1, 15.8 |
| `getmempoolfeeratediagram` | 1,006, 730, 652 | 1.0, 0.7, 0.4 | 11.5, 18.4, 13.8 |
| `/dashboard/diagram` | 67, 67, 50 | 1.3, 1.5, 0.8 | 7.0, 6.8, 4.1 |
| `/dashboard/packages` | 12, 10, 13 | 0.7, 0.7, 0.5 | 9.9, 16.5, 4.1 |
| `/metrics` | 0.6, 0.6, 0.3 | 1.1, 1.4, 0.6 | 10.2, 16.5, 3.6 |

So the bands are ten times quicker than the exact diagram, and add up to a millisecond to a submission
that meets them. The longest waits are no worse than the control's. Chromium, pointed at the same node,
drew the page in 1.0 s each of three times, and the node used 2% of a core while it was open.

Not measured: that node had no other builders and no waiting packages. Each waiting row costs a dry
run for its quote, which hostile conflicts can push to tens of milliseconds
([pool-performance.md](runs/pool.md)). A page has eight rows, asked for one at a time.

## The page opened a hole

A browser remembers a Basic password, and may send it with a request to that address from any page.
The RPC ignores `Content-Type`, as Core's clients need, so a form on another site could have called
`abandonpackage` or `stop`. We saw this while designing the page, and did not try the attack. Now a
call whose `Origin` is not its `Host` gets 403. The page itself only uses `GET`, so a proxy that
rewrites `Host` does not break it. A builder chooses the words of its refusals, so text only ever
becomes text nodes, and the page's policy forbids inline scripts and outside requests.

## What looking at it changed

The first version was fine on a hand-made cluster. Under the benchmark's traffic:

- A cluster of 41, most of them parents of one child, showed eight boxes and no child. Large clusters are now dots, in several
  columns. Straight edges then made a tree look like eight chains, so those that skip a column bow.
- Seven chunks had two greens that could not be told apart. Chunks now have numbers too.
- A package paying 6 sat/vB was said to lack "only a block", when the next block took 19. It now says so.

## What the alerts can know

An alert on "a package near its deadline" or "few receipts" needs one number, not a series for each
package. The nearest deadline is the first of an ordered set of open ladders. For receipts, an average
would hide one pinned rescue among thousands, and a full count would always be high at a watchtower
whose cheap packages are under every floor. So it counts those held by under half of the builders,
among the 1,024 that pay best. A pinned package below those raises no alert of its own.
