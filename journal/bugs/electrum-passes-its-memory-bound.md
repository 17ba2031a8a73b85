# electrum-passes-its-memory-bound

- **State:** fixed
- **Rank:** 3
- **Kind:** security
- **Found by:** floods of the Electrum server
- **Cases:** none
- **Tests:** `all_wallets_share_one_copy_of_the_genesis_coins`

## How it showed

With 1 GiB allowed to clients, floods took the server to 1.6 GiB. 150 connections that queued batches with eight named arguments for each call took it to 1,925 MiB.

## Cause

A queued call was charged 256 bytes besides its text, however many arguments it had. Long results were also copied several times before they were charged.

## Fix

Each argument is charged too, and [long results are not copied](../long-histories.md). The test covers only the second part, and the flood of batches was not run again.

## Cost

A connection's queue holds fewer calls. The bound is on what clients hold, so the process still takes somewhat more.
