# quick-restart-finds-the-plugins-file-locked

- **State:** open
- **Rank:** 3
- **Kind:** crash or hang
- **Found by:** a model's test of d8508d99, on Core Lightning's plugin
- **Cases:** `plugin_starts_while_the_last_one_is_ending`
- **Tests:** none

## Known issue

Core Lightning can fail to start just after it has stopped. Start it again.

## How it showed

A lightningd that is started as soon as the last one has exited dies with "ferro.redb: Database already open. Cannot acquire lock" and "The Bitcoin backend died". With the real one that was 3 restarts of 13, on busy cores. It stays down until it is started again.

## Cause

lightningd does not wait for a plugin that has not subscribed to `shutdown`, and the old one lives 0.12 to 0.31 s longer. cln/src/store.rs tries the lock once. Proven by the control. Try the lock for some seconds, and subscribe.

## Left to try

No cure has been built. The idea under Cause is untried.
