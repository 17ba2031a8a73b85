# Electrum 1.7

Version 1.7 lets a wallet follow one output, which is all that a Lightning channel needs. We went by the protocol's own document, as of July 2026. No client that we could run speaks it yet, so only our own tests do.

## Finding an output's spender

| Option | Verdict |
|---|---|
| A row in [the index](electrum-index.md) for each input | Every block would pay for it, and every index would have to be built again. |
| The node's watched outpoints | They are a wallet's durable records. Strangers must not make those. |
| The node's `gettxspendingprevout` | It knows the pool, but only the last 144 blocks, and reads those whole. |
| **The history of the output's script** | The protocol has the client name that script. Its history has the funder and the spender with their heights, at one moment, and its subscribers are already told of each change. |

What remains is to tell which transaction of the history is the spender. Usually the history has only the funder, and the node is not asked at all. But anyone can pay the script, so fetching every later transaction comes last:

1. The spender that the client was last told of, if it is still in the history.
2. The node's word that the output is unspent, or its spender in the pool.
3. The later transactions, oldest first, 16 at a time.

If the node names a spender that the view lacks, the view is too old. The server then waits for a newer one and searches it. Answering "unspent" would be wrong while a spender is being replaced.

## The rest

- A reorganization can put a transaction in another block at the same height, which changes no status. Subscribers must hear of it, so each remembers the tip of its last answer, and is told again if that was undone.
- `testmempoolaccept` must take unrelated transactions, and the node judges one package at a time. So the server sorts them into families.
- The old methods stay open to every version, as before.

## What is left

- Each change to a script has its whole history read again for each followed output. A status costs only what is new.
- A genesis coin has no funder, so it is an error.
- The server pads no reply unasked, although the document recommends that against traffic analysis.
