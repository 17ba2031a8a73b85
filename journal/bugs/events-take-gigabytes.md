# events-take-gigabytes

- **State:** open
- **Rank:** 1
- **Kind:** crash or hang, security
- **Cases:** `listeners_do_not_multiply_a_strangers_transaction`, `a_strangers_transactions_do_not_fill_a_gateways_memory`
- **Tests:** none

## Known issue

One stranger's transaction takes 3.8 GiB of a node, and fills a gateway.
