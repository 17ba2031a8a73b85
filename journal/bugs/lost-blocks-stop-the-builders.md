# lost-blocks-stop-the-builders

- **State:** open
- **Rank:** 2
- **Kind:** crash or hang, broken promise
- **Cases:** none
- **Tests:** `builders_that_lose_the_only_whole_chains_come_back_unaided`

## Known issue

If every builder loses its chain and every relay prunes, no node has the early blocks, so the builders answer -28 for ever and nothing confirms. Keep every block on some relays. Otherwise restore a builder's `chain/` from a copy, or call `assumeready` on one, which gives up the old chain.

## Cause

A node catches up only by validating every block, and cannot take a pruned peer's coins. The relays show a tip that the builders can never reach.
At 33d1d67 they gave up after a minute and built on an empty chain, which was [a wrong answer](ready-without-evidence.md).

The `lost-chain` profile of the [promise check](../runs/promises.md) shows it in every run.
