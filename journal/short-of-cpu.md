# A node that is short of CPU must not blame its peers

*Since replaced by [slow gossip](slow-gossip.md).*

All figures are real, one run each, on virtual machines of 8 cores with 41 or 48 nodes on each. Their
speed changes from minute to minute, so only large differences mean anything. The commands are those of
[docs/scale.md](runs/scale.md), with `--builder-weight 8 --no-courier-every 5`.

## How we knew

Earlier runs on many machines lasted three minutes and used the courier, which hides gossip. The first
that lasted five and also timed gossip alone (calm (`070efa2:results/scale/356-calm-before.txt`),
storm (`070efa2:results/scale/356-storm-before.txt`)) showed a collapse. Rescues by gossip began at a median
of 0.25 s. After the first full block they took over 1 s, and **they stayed there when the machines
had idle time again**. In the storm, 44 packages were late. One relay had timed out 412,000 requests
and downloaded 343,000 transactions twice, of 1,044,000.

A block reaches all the nodes of a machine at once, and for some seconds each gets a sixth of a core.
Answers then lie unread in its sockets. The node took that for its peers' lateness:

1. It asked a second peer, and had twice as much to read.
2. It benched every peer, for up to 40 s. A benched peer's offers go through a heap and are looked up
   again later, from cold. Offers, which normally cost little, took up to a fifth of the machine.
3. The express path used only reliable peers, so the routes to the builders vanished.

[The entry on overload](overload.md) had noted such timeouts, and left them unexplained.

## What we tried

The storm, without the loss of power. Times are seconds, for the mass exit by gossip alone.

| 356 nodes on 8 machines | Seconds run | p50 | p99 | Late, of all classes | Bytes per byte |
|---|--:|--:|--:|--:|--:|
| Before, and here one machine did lose power | 300 | 2.42 | 8.2 | 44 | 1.89 |
| **Grace, and slow routes as a last resort** (dc335be) | 180 | 0.49 | 3.7 | 1 | 1.62 |
| The same with `job_niceness=0` for 10 | 180 | 0.75 | 4.3 | 9 | 1.60 |

| 178 nodes on 4 machines, `job_niceness=5` | Seconds run | p50 | p99 | Late | Bytes per byte |
|---|--:|--:|--:|--:|--:|
| Grace, at 4ec9585 | 180 | 0.26 | 3.3 | 3 | 1.62 |
| The same with `gossip.tick_ms=200` and `gather_ms=100` | 180 | 0.21 | 2.3 | 0 | 1.46 |
| No reorganization from here on. **Queued offers looked up in batches** (a0a0393) | 130 | 0.16 | 0.82 | 0 | 1.49 |
| With more grace, no strikes and wide windows (a567f0e) | 130 | 0.16 | 0.81 | 1 | 1.53 |
| With a tick that stretches by itself (194a12c) | 130 | 0.18 | 0.81 | 0 | 1.43 |

In the third row one machine joined 8 s late. The last three rows were one program with switches, and
the two commits that lost are those changes written out. They fell where the tree did not compile
for another reason, so apply their few lines to a later commit.

**Grace** gives every peer eight times our own tick's lateness, up to 2 s, on top of its patience. We
did not use the peers' answering times, though they say more: seven hostile peers of eight could then
buy themselves any delay. A peer cannot make our timer late, except by work that it is charged for.

**We guessed wrong about the heap.** Since it was so costly, we let a starved node ask for everything at
once. The queue only moved into the sockets, where nothing can overtake. Ordinary payments went from
4.5 to 8.1 s at p99, and on the slowest machine some 170,000 requests came back as "gone", against
10,000, because a block had taken them meanwhile. So the heap stays, and its lookups now overlap.

**A longer tick** saves a tenth of the CPU here, in packets and wake-ups. Stretching it automatically
gave no gain that we could tell from the noise, and every block would trigger it on a node with cores
of its own. It stays a setting for crowded hosts.

## What is left

A machine that needs more than its eight cores still falls behind, by up to 100 s on blocks, and a
payment that starts there by gossip can take over ten seconds. The courier's packages do not.
