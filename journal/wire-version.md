# The last upgrade that a network makes together

**Problem.** Version 2 refused any other version, and banned a peer for ten minutes for an unknown kind or one extra byte. So every new message needed 12,000 operators to upgrade at once. Heartbeats were worse: relays pass them on under a builder's signature, so no link can negotiate their form.

**Decision.** The version rose once, to 3.

- The greeting names *features*, and a new message goes only to a peer that has named its feature. Unknown bits, and bytes after the greeting's last field, are ignored.
- A heartbeat may carry up to 256 bytes of later fields. A node checks the signature over them, and passes them on unread.
- A group's links keep version 2, under a number of their own. So old and new members keep one log while they are upgraded in turn.

## Where the features go

| Option | Result |
|---|---|
| After the greeting's last field | Version 2 cannot decode that, and bans the sender. |
| A message after the greeting | The other parts would hear of a peer before they know its features. |
| A new Noise prologue | No bans, but neither log can say why, and a group's old and new members could not talk. |
| **The high byte of the old `u16` version** | Version 2 reads another version, and says goodbye. |

That byte has room for eight features. Later ones go after the last field, which version 3 skips.

## What was checked

`tests/outside/cases/upgrades/test_releases.py` runs f7429a71 beside the new program, so it needs `FERRO_LAST` and is not in CI. Old and new refuse each other in both directions with no ban, and link once both are new. A group whose builder was upgraded first, and then its members one by one, failed none of the calls that a wallet made every 50 ms, and the builder got them all.

**Cost.** Between the builders' upgrade and its own, a node is cut off. It saves what it is given, but delivers none of it.
