# oversized-transaction-shuts-out-a-relay

- **State:** open
- **Rank:** 2
- **Kind:** security, broken promise
- **Found by:** a model's test with a scripted builder that signs false outlines
- **Cases:** `relay_is_not_shut_out_for_a_builders_oversized_transaction`
- **Tests:** none

## Known issue

A builder can have an honest relay shut out by its peers for ten minutes, with one invalid block. A peer that has the relay in `peers.addnode` takes it back.

## How it showed

[The wire format](../../docs/wire.md#blocks) says that "no peer is blamed for an invalid block that a builder signed". A script with one builder's key gave a relay two blocks. The first was slow to validate, and the second had a transaction of 500,000 bytes after one of 40,000.

The relay announced both, and answered its peers with a message of over 512 KiB. All of them ended their links and shut it out, the builders too. 45 s after the next block it still had no peers and the old tip, with `may_be_stale`. With 390,000 bytes the block was as invalid, and the relay kept its peers.

## Cause

The limit of 400,000 bytes is checked only when a block is validated. `Body::add` in `sync/src/blocks/download.rs` takes any transaction that fits a message. `sync/src/blocks/serving.rs` then adds it to an answer that may have 48 KiB already, and nothing checks a message's length when it is sent.
The receiver takes that for a malformed message. The script's own answers fitted, because it ended them at other places.
