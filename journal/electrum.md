# The Electrum server

## The problem

No Lightning software that was tried could defend a channel on default blocks. [ldk-node](bugs/ldk-node-stops-at-a-large-block.md), cheated in a block of 180,000 transactions, never saw it.

| Interface | What a trial showed |
|---|---|
| Whole blocks, over JSON-RPC | ldk-node, teos and `bitcoincore-rpc` all fail. The limit is in their code. |
| Esplora | LDK works up to 16,666 transactions in a block, and fails at 16,667, because it checks a merkle block. |
| **Electrum**, through a rough adapter | ldk-node and the Electrum wallet each punished the cheat in the next block. |
| An existing Electrum server | electrs exits at a block of 10.5 MB, and numbers transactions in 32 bits, which is 17 days. The others cannot take genesis coins. |

So ferro has its own. [The index](electrum-index.md) has a page of its own.

## Whole, or an error

A server that polls blocks and the pool apart has a moment in which a transaction is in neither. `getpoolchanges` gives the pool's changes and the tip from one turn of the node's main loop.
The server keeps those changes aside until it has that tip, and then shows both at once.

**That was wrong at first.** A pool moves with its tip in one step, but logs what that did in slices, over half a second for a full block. Meanwhile a history had a transaction both confirmed and pooled, which fails LDK's sync.
The model never pooled enough to need a second slice, and the benchmark checked only a history's start. A profile showed it: subscribers were told twice for each block. A result now says whether it `is_settled`, and
`a_history_stays_whole_while_a_large_block_comes_and_goes` fails without that.

The node keeps a log of txids, only while somebody reads it. Listing the pool takes 12 MB each time. The pool's own survey would copy all of it again after every block.

A view is good for 5 s. Making each request wait for a round that began after it would be exact, but it would cost every history a call to the node, and a second while a block is indexed.
Only a sender's own reads wait in that way, after a broadcast. A notification cannot carry an error, so a subscriber whose news cannot be given is disconnected.

## Strangers

A fixed cap on connections or memory lets whoever comes first shut out a justice. So nobody is refused, and the address that holds the most loses some. Each kind of work has its own lane, in which an address may queue for only a few places.
A broadcast is sent on by the loop that reads the socket, since ldk-node's share a connection with its wallet's long scans.

We timed a broadcast beside 500 to 10,000 connections that asked for long histories or balances, or sent junk. From another address the slowest took 12 to 60 ms, but for one case that we had taken for harmless.
Beside 10,000 connections that only pinged it took 0.9 s, since each step waited behind all their tasks. Going on to a next request now takes a turn too, which made that 18 ms.

electrum-client writes a whole batch before it reads any of it, so a server that stops reading while it cannot write would deadlock with it. Requests and replies have 16 MiB of queue each.

## Speed

Each row is one run of `ferro bench-electrum`, with its own seed. All but the last were on four cores that the nodes and the clients shared. The machine's load is given because it moved the figures as much as the changes did. Disk is on the index's page.

| After | Load, of 32 cores | Indexed, s | Last wallet told, s | History p99, ms | Proof p99, ms | Ping p99, ms |
|---|--:|--:|--:|--:|--:|--:|
| The first version | 45 | 0.18 to 0.30 | 1.5 to 2.5 | 850 | 876 | |
| A lane for subscribers, and the last block kept in memory | 28 | 0.23 to 0.28 | 1.8 to 2.7 | 7.6 | 7.9 | |
| Subscribers told on the sockets' threads, and the pool tidied later | 70 | 0.27 to 0.37 | 1.6 to 2.0 | 9.6 | 9.2 | 2.6 |
| A settled pool, so one notice for a block; short reads on the request's thread | 125 | 0.27 to 0.45 | 1.3 to 2.0 | 11.9 | 14.3 | 3.5 |
| The pool swept every 2 s, and not in every round | 50 | 0.20 to 0.40 | 1.1 to 2.2 | 5.6 | 8.5 | 2.4 |
| The same again | 109 | 0.25 to 0.44 | 1.6 to 2.2 | 10.4 | 13.3 | 3.1 |
| The same on twelve cores, seed 4704 | 3 to 17 | 0.17 to 0.23 | 0.6 to 0.9 | 0.82 | 1.25 | 0.44 |

One more run, seed 4702, ended with an error: it expected a payment in a later block than the server gave. By the times, its first block came while that round was being
paid, which the benchmark did not allow for. It now asks the node where each payment has confirmed.

The first tail was requests waiting behind 10,000 subscribers in one lane. A narrow lane of their own cured that, and made the subscribers slower, since each still went to another thread and back.
A subscription keeps the hash of its confirmed history so far, and is told up to which block its script was quiet. So its new status needs only the last block's rows.

The load had paid four scripts. Now each payee and each change has its own, and a quarter of the payees are regulars of Zipf popularity. They are hashes of the first coin spent, and not draws, so every seed keeps its sizes, fees and schedule.
Two seeds of the hostile simulation gave the same rescue times with and without them, and the same CPU to 0.2%.

## What is left

- The two p99 goals are met only on a quiet machine. On an overloaded one even a ping misses 2 ms. Of the server's own waits, the longest is the view's lock, which a full block holds for 0.1 to 0.4 s
  while it takes its transactions out of the pool. Marking them beforehand, in slices, would shorten that. Proofs and headers do not need that lock at all.
- A block is hashed, sorted and written on one thread. Hashing its pages on others would take about a third off.
- Clients behind one NAT, or [a proxy that does not name them](electrum-operating.md), share an address, and so its turns. Beside 5,000 connections of junk from its own address, a broadcast took 0.3 to 0.6 s.
- After all those floods in a row the process had peaked at 1.6 GiB, with 1 GiB allowed to clients. We did not find out how much of the rest was freed memory that the allocator kept.
- A package that the node has saved but cannot pool is in no history until it confirms.
- One run of the ldk-node tests hung as it dropped a stopped node. A thread of electrum-client 0.24 was asleep, with the server's reply unread in its socket, just after a broadcast had shared that connection.
  The tests no longer drop their nodes. We have not shown whether a broadcast's overtaking makes that race likelier.
