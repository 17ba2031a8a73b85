# backup-misses-changing-records

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Cases:** `backup_has_every_channel_while_wallets_bump`, `backup_has_every_package_while_wallets_repeat_them`
- **Tests:** none

## Known issue

A package that is bumped or repeated meanwhile is in it in neither form.
