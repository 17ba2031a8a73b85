# `ferro status`

## The problem

An operator had to put `/health`, `getgroupinfo`, `getblockchaininfo` and `/metrics` of three nodes together, and two of those refuse while a node catches up. Nothing told of the disk.

## Decisions

| Question | Chosen | What else was considered |
|---|---|---|
| Who gathers the figures? | The server, in one method, `getstatus`. A gateway asks its members. The command and the dashboard only lay it out. | The command, from the nodes in a gateway's file. It would then show its own reach and not the gateway's, and need the nodes' passwords. |
| A member's lag | Against the furthest member, as the leader knows both. | The difference between two members' answers. They are up to 50 ms apart, which is 150 changes at peak. The committed index: under load the page then said that even the leader lacked seven changes. |
| Days of disk | The free space, over what the last 144 blocks added: their bytes unless the node prunes, and 90 bytes of coins for a transaction. That is [16 MB for a full block](few-blocks.md), and a snapshot adds 13. | The directory's size over time. It has no answer after a start, and a wild one while the node catches up or compacts. |
| The exit status | 0 only for `ok`, and `--wait` waits for that. A rolling restart is then a loop of four lines. | |

## The guide's test

It feeds the page's code blocks to one `bash`, and sets only the four addresses. Four wallets send ladders and payments through the gateway meanwhile. Between any two steps twenty rescues must reach both builders,
so some do while a machine is gone. At the end each member must know every record, and every rescue must be confirmed within ten blocks of three seconds.

## Libraries in place of our own code

| Library | Outcome |
|---|---|
| `tracing-appender` | It replaces the log's queue. At an exit with a full queue it prints to standard output, which may be the same stalled pipe, so its guard is dropped on another thread. |
| `prometheus`'s process collector | Not taken. It counts CPU in whole seconds, and the dashboard, a benchmark and a test take differences of less. It has no peak of memory either. |
| `eventsource-stream` | Not taken. It parses a line again for each piece that arrives. In pieces of 16 KiB, an event of 800 kB took 37 ms against our 2.2, and one of 8 MB 2.3 s against 32 ms. 15,000 small ones took 59 ms against 50. |
| `backon` | It paces `ferro status --wait`, and the client's wait for a renewal. The gateway's loops wait for a change of leader and not for a time, so they stay. |
| `tower`'s limits | Not taken, and not tried. They make a newcomer wait or fail. Ours make a stalled holder give way, which is what the tests of slow uploads ask for. |
| One crate for hex | `hex` is gone. `faster-hex` stays, and so does the one that `bitcoin` brings with it. |

The gateway no longer imports the daemon, but has not shrunk: it has 2,780 lines with its tests, against a goal of 1,500. Parking, the choice of a tip and the merging of events make up most of it, and each keeps a promise.
