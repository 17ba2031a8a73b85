# JSON-RPC: an envelope of our own, and what a call costs

**The problem.** Wallets should use the clients they already have. A trial before any of this was
written showed that `jsonrpsee` refuses the requests of LDK, python-bitcoinlib and npm's client,
because none of them says `"jsonrpc": "2.0"`. So the envelope is ours, on axum and hyper. No
`jsonrpsee` version was built here.

## Decisions

- **Arguments stay JSON text** until a method asks for one. That keeps amounts exact: `1e-05`, which is
  how Python writes 1,000 sat, is read digit by digit, and amounts are written from integers. The
  genesis coins add up to more than 2⁵³ sat, so a float would not always do.
- **One table** drives dispatch, `help`, `docs/rpc.md` and `ferro rpc`. The command needs it because a
  txid such as `12e3…` can be a valid JSON number.
- **A method returns a plan**, not a future: a read, a submission, or a task. That lets a batch put
  neighbouring reads in one trip to the main loop and neighbouring submissions in one sync, while a
  change of kind is a barrier that keeps the batch's order.
- **Events are one bounded log with a position for each client**, not a queue for each. The main loop
  never waits, and resuming is the same code as following. Ids count up from the start time, so an id
  from an earlier run is recognized and answered with `missed`.
- **Metrics use the `prometheus` crate**, where the plan named `prometheus-client`. That one writes
  OpenMetrics, and the specification asks for Prometheus text. `promtool check metrics` (2.42) passed
  the page in one trial; no test runs it.

## What a call costs

`cargo bench -p ferro --bench rpc`: one real node with 1,000,000 transactions pooled, and one client
that waits for each reply. CPU time in µs, as the range over three runs. The machine was shared, with a
load of 20 to 80 on 32 cores, and the same row often differed twofold between runs.

| Call | Alone: RPC thread | main loop | 500 to a batch: RPC thread | main loop |
|---|---|---|---|---|
| `uptime` (never reaches the main loop) | 33–37 | 0.1–0.2 | 0.7–1.2 | 0.0 |
| `getbestblockhash` | 65–71 | 26 | 0.8–1.4 | 0.2–0.3 |
| `getmempoolentry` | 35–76 | 16–31 | 2.7–5.0 | 1.3–2.6 |
| `gettxspendingprevout`, 20 outputs | 91–96 | 47–60 | 8.9–10.5 | 10–24 |
| `submitpackage`, 1.3 transactions | 127–150 | 113–140 | 8.7–10.7 | 20–29 |

The saved store's thread is not counted. Our own code is the right-hand columns; the rest is waking
threads from sleep, with cold caches. `strace` showed seven system calls for a lone read: one read, one
write, three waits and two wake-ups. So there was nothing
left to remove short of serving HTTP on the main loop, which would let any large request stall the pool.
That was not tried. A client that submits thousands a second should batch, and the reference says so.

## What real clients broke

Nothing, which was a surprise. Their needs had been listed beforehand, and the members that `corepc`
insists on were read from its types before the methods were written. That is why `getpeerinfo` carries
sixteen members that mean nothing here. At the first run, `corepc-regtest-client` parsed every Core method
that we serve, with its `into_model` conversions, and BDK's emitter followed a reorganization and an
eviction (`crates/ferro/tests/it/clients.rs`). python-bitcoinlib and npm's `bitcoin-core` were each tried
once, on about 15 and 5 calls, and are not in the tests.

Nothing was compared with a running Bitcoin Core. Error codes and messages that its help does not
publish are from memory and from what these clients look for.
