# deleted-ledger-needs-a-restart

- **State:** open
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** a model's trial on real processes
- **Cases:** `running_relay_replaces_a_deleted_ledger`
- **Tests:** none

## Known issue

If `chain/ledger` or `chain/log` is deleted while a node runs, it stores no more blocks, and can stop following the chain. Restart it if `/health` says that blocks cannot be written although the disk has room.

## Conditions

It happens to builders and to relays, pruning or not. Packages are still saved and delivered, and a restart mends it. In a random trial, a pruning relay logged a missing file in `chain` for the 90 s that it was given, and stayed behind the tip.

## Cause

Each commit opens those files anew. A missing one counts as a failing disk and not as damage, so the commit is tried again every two seconds. Adopting a snapshot opens them too, and fails in the same way.
