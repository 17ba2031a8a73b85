# idle-streams-delay-every-accounts-events

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `idle_streams_do_not_hold_back_an_accounts_events`
- **Tests:** none

## Known issue

Thousands of idle `/events` streams can make every account's events over ten seconds late.

## How it showed

2,000 accounts each hold `/events` open, and have nothing to hear. After a block with 120,000 of account 0's payments, another account's rescue has its first event 9 s after the reply. With one stream it comes at once. At 3,000 payments a second, events were 11 to 14 s late after each block, and took 35 s to catch up. The streams kept a core busy all the time. After the second block 1,378 of them got `missed`, with no event of their own. The manual says that accounts share recent events, but not that the cost is streams times events.

## Cause

By reading: Each stream walks the whole shared log, and locks it and clones each event before its filter looks (rpc/src/events.rs). All take turns at one turnstile. Keep the ids of each account's events, and wake only its streams.

## Left to try

No cure has been built. The idea under Cause is untried.
