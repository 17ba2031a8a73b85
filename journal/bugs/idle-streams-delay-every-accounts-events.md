# idle-streams-delay-every-accounts-events

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `idle_streams_do_not_hold_back_an_accounts_events`
- **Tests:** `an_account_is_woken_by_its_own_events_and_misses_only_those`

## How it showed

2,000 accounts each hold `/events` open, and have nothing to hear. After a block with 120,000 of account 0's payments, another account's rescue has its first event 9 s after the reply. With one stream it comes at once. At 3,000 payments a second, events were 11 to 14 s late after each block, and took 35 s to catch up. The streams kept a core busy all the time. After the second block 1,378 of them got `missed`, with no event of their own. The manual says that accounts share recent events, but not that the cost is streams times events.

## Cause

Every event woke every stream. Each walked the whole shared log, and cloned each event before its filter looked.

## Fix

The log keeps the ids of each account's events, and wakes only that account's streams. A stream is told `missed` only if one of its own has left the log.

## Cost

Eight bytes for each event. The idle stream of a removed account may stay open until its next keep-alive, and is told nothing.
