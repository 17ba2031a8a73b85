# gateway-misses-its-own-writes

- **State:** open
- **Rank:** 1
- **Kind:** wrong answer
- **Cases:** `a_batch_at_a_gateway_reads_its_own_writes`, `a_batch_at_a_gateway_reads_after_its_long_poll`
- **Tests:** none

## Known issue

Even within one batch.
