# Fewer bytes: shorten the transactions, not the offers

## The problem

A relay received 1.27 bytes for each byte that it accepted, and the worst 1.39. The goals were 1.2 and 1.3. About 0.2
of that is offers: each link carries one for each transaction, in one direction or the other, and each has eight bytes.

## Options

Only the last was built. The others were turned down on paper.

| Way | Would save | Why not |
|---|--:|---|
| Offer promptly on a few links, and repair over the rest | up to 0.12 | A censor serves everything but the rescue, so no record tells a node which link is its honest one. Every hop of that rescue would wait for a repair. |
| A shorter prefix or tag | 0.025 a byte | The prefix stops being expensive to grind, or two refused witnesses cover a hundredth of all tags. |
| Requests by position, and one byte for feerate and size | 0.04 | Too little, and both ends must remember each announcement. |
| Set reconciliation | | [It was built before](relay-design.md), and saved nothing. |
| **A compact encoding of transactions** | 0.13 | Chosen (3861e6f). |

We had looked only at the overhead, because the transaction seemed a fixed cost. But Bitcoin's encoding spends an eighth
of a payment on a version, a lock time, sequences, output indexes, eight-byte amounts and the opcodes around standard
scripts. [The compact form](../docs/wire.md#compact-transactions) leaves those out, as BIP 337 does for Bitcoin itself, and
lets a child name the parent just before it with one bit. Signatures, their filler, keys and hashes are copied as they are,
and nothing is gained from the genesis txid or the faucet's script being repeated. A test checks the first part.

The form lives below the messages. Each end offers it in its handshake, in a field that older programs skip, and one bit
in a message says that it is used. So gossip knows nothing of it, and old and new nodes still mix. A few bytes can stand
for a whole input, so a message may not expand beyond the limit for plain ones.

## What it gave

| Bytes for each byte: mean (worst) | Before | After |
|---|--:|--:|
| Simulated: `ferro sim peak --nodes 48 --builders 8 --seconds 6 --tx-per-s 3000` | 1.27 | 1.14 (1.33) |
| Real: `ferro bench --nodes 20 --builders 4 --blocks 2 --block-interval 40 --seed 11`, against e160449 | 1.22 (1.32) | 1.10 (1.20) |

Each is one run (the real one: `070efa2:results/cost-per-transaction/bench-20.txt`). The worst relay is the one with the most links,
and in a network of 48 it may still be just over 1.3. Wallets that set a lock time lose four of the bytes saved.
Encoding and expanding are each about 0.8% of a relay's profile, and part of that was copying before.

A message no longer has only one encoding. The fuzz target still demands that of plain messages, and of compact ones
that they survive a round trip in both forms.
