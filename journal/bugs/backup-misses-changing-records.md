# backup-misses-changing-records

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the model review of 33d1d67
- **Cases:** `backup_has_every_channel_while_wallets_bump`, `backup_has_every_package_while_wallets_repeat_them`
- **Tests:** `a_backup_has_a_package_for_each_channel_that_is_bumped_meanwhile`

## How it showed

A channel that was bumped or repeated during a backup had no package in it, and the command succeeded.

## Cause

The backup listed ids and then read them. A bump deleted the listed record, and its successor had not been listed. A repeat moved a record on disk between the walk and the read.

## Fix

A superseded record [now stays](replaced-package-comes-back.md), and is written as it was. A record that the node counted and did not give is asked for again.
If one is really gone, after many bumps or with its blocks, the backup lists again and takes what is new.

## Cost

A backup holds superseded records too. It is no snapshot: a channel may be in it as it was at the start.
