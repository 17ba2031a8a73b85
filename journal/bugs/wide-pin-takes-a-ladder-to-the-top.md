# wide-pin-takes-a-ladder-to-the-top

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of delivery
- **Cases:** `idle_builders_quote_for_a_wide_pin`
- **Tests:** none

## Known issue

Builders give no quote for a very wide pin, and a ladder then climbs to its top for nothing.

## How it showed

- **Steps:** Submit a ladder of ten rungs that spends 20 coins, with a far deadline. Give each coin a rival with 19 descendants. The first rival alone pays five times the top rung.
- **Expected:** The ladder stays on its first rung, as it does if the rivals have no descendants.
- **Got:** It is on its top rung within a second, and still refused. The builders' refusals have no `shortfall_sat`. The node's own refusal has the quote, 12,545,455 sat, against a top rung of 200,000.

## Cause

A builder gives up a quote after 30,000 operations, even when idle (`crates/relay/src/intake/mod.rs:62`). A ladder reads a missing quote as one sat (`crates/saved/src/ladder/climb.rs:141`), and climbs at each refusal. Lines are those of 5c6418f6.
