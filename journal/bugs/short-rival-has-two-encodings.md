# short-rival-has-two-encodings

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the fuzzer
- **Cases:** none
- **Tests:** `no_content_makes_one_kind_read_as_another`

## How it showed

The fuzzer's `wire` target found a message that was not written again as it had been read. No harm to a node was seen.

## Cause

LongRival, which is for 63 transactions or more, was read at any length.

## Fix

A shorter one is refused. No node has ever sent one.

## Cost

None.
