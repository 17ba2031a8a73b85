# deleted-ledger-needs-a-restart

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** a model's trial on real processes
- **Cases:** `running_relay_replaces_a_deleted_ledger`
- **Tests:** `a_ledger_or_log_that_is_deleted_under_an_open_store_is_put_back`, `running_relay_replaces_a_deleted_ledger`

## How it showed

After `chain/ledger` or `chain/log` was deleted, a running node stored no more blocks. In a random trial, a pruning relay logged a missing file for the 90 s that it was given, and stayed behind the tip.

## Cause

Each commit opens those files anew. A missing one counted as a failing disk, so the commit was tried again every two seconds.

## Fix

The node still has the deleted file open. It copies that back to its name, and restarts itself. Calling it damage would have been less code, but the blocks' files point into the ledger, and a sole builder would lose the only chain. A file that is only moved aside is still waited for.

## Cost

The copy needs room for a second ledger until the restart. Without that room the store counts as damaged, and the chain is fetched again.
