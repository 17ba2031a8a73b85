# electrum-agrees-on-version-1-5

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a check against other programs' public reports
- **Cases:** `electrum_agrees_only_on_a_version_that_exists`
- **Tests:** `electrum_agrees_only_on_a_version_that_exists`

## How it showed

A client that offered 1.4 to 1.5 was told 1.5. The protocol skipped that number.

## Cause

The server's list had it.

## Fix

It is off the list, so that client gets 1.4.3.

## Cost

A client that offers only 1.5 is refused.
