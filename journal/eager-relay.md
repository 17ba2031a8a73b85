# Eager relay: push where an offer is never declined

## The problem

In `ferro sim one-honest-peer` the honest links form a tree, whose delay alone is over 3 s at 1,000 nodes. Each hop took a tick,
an offer, a request and a delivery, so rescues took over 10 s and broke promise 3. All figures here are simulated.

## What we considered

| Way | Why, or why not |
|---|---|
| Replace outbound peers that never deliver | Every new link is hostile too. |
| Ask several peers at once | The withholders are found out within two seconds. After that nobody waits for them. |
| Push everywhere, or along a tree | [Tried before](relay-design.md). It costs calm traffic bytes or time. |
| Push rescues to every link | It does nothing for `sendrawtransaction`, and multiplies a mass exit by sixteen. |
| **The receiver invites a link whose offers it nearly always needs** | Chosen. There an offer saves nothing, and elsewhere nothing changes. |

An invitation is for so many bytes and follows the request window, so junk cannot queue up in a link, and a node that is behind goes back to offers.
It is written as an offer that older nodes ignore. The simulator's hostile links swallow the new message as they do the others.

## Results

    ferro sim one-honest-peer --nodes 1000 --seconds 14 --tx-per-s 179 --courier on|off --seed 1

| | Courier | Longest path, s | Rescue p99, s | Slowest of any, s | Late of 436 |
|---|---|--:|--:|--:|--:|
| b0271ac | on | 3.08 | 9.13 | 10.00 | 1 |
| | off | 3.12 | 10.57 | 11.42 | 24 |
| First version (8ebebaa), on the same graphs | on | 3.08 | 2.99 | 3.91 | 0 |
| | off | 3.12 | 3.78 | 5.43 | 0 |
| Last version (1874eac) | on | 3.67 | 4.50 | 5.22 | 0 |
| | off | 3.53 | 4.31 | 4.39 | 0 |
| The same, seed 5 | off | 2.45 | 2.94 | 3.48 | 0 |

Changes to discovery drew other graphs for the last rows, with longer paths. The aim of 4 s is missed where the path alone takes 3.5 s.
A relay's simulated CPU in this scenario rose from 25 to 33 µs a transaction, since batches are smaller. `peak` at 24 nodes did not change at all.
In `withhold` at 200 nodes, downloads of each body rose from 1.02 to 1.06.
The output is in `070efa2:results/crowds`.

`one-honest-relay` leaves the couriers and the links between builders alone. With `--nodes 200 --courier off --seed 7` its rescue p99 fell from 2.20 to 1.40 s, and its
slowest payment from 2.42 to 2.04 s. With `--nodes 12000 --courier on --seed 1` nothing was late, and the median payment took 1.7 s. The slowest took 8.5 s, which is the time
of an [island](islands.md), and 846 nodes were on one. The run does not time the others apart, so it **cannot be compared** with the 3.8 to 6.5 s of e160449, which left islands out.

**One run of `tools/storms` then failed:** `one-honest-relay` at 1,000 nodes with no courier and seed 1. The new graph has eight nodes with no honest path to any builder. A payment from
one of them, node 886, never arrives, and nor does one rescue. No protocol could deliver from there. We changed neither the scenario nor the list of expected failures.
Later changes [drew another graph](reviewing-the-checks.md#traced-and-left-as-they-are), with no island.

## What failed, and our wrong guesses

- **Waiting until most outbound peers had failed** before trusting a link with no record gave a p99 of 3.86 and 4.49 s. The slow rescues were those of the first seconds.
  Now it is enough that more have failed than have delivered.
- **Forgetting all doubts at once** in that state raised downloads in `hostile` at 24 nodes from 1.20 to 1.54. They now fade slowly.
- One package took 9 s. We guessed that its children paid only together, made those travel as one, and it still took 9 s. A trace showed the cause.
  A transaction that was once refused is offered *again* by every later node, and we had kept those out of eager relay.

## What is left

A node goes by its links' records. If the hostile links relay everything promptly except the rescue, nobody invites anybody, and the old times return.
That attacker must also hold the couriers and the links between builders. The path's delay grows with the square root of the size, so at 12,000 nodes
we expect it alone to pass ten seconds.

A withholder that knows a payment beforehand still costs 0.6 s at a hop. Until its answer is late it looks like an honest peer across the world, so
the only cure is to download twice.
