# key-files-from-the-install-hide-a-loss

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on restores and damage
- **Cases:** `key_files_that_were_copied_at_the_install_show_a_later_loss`
- **Tests:** `the_files_from_before_any_call_show_a_loss_and_no_restore_makes_that_good`

## How it showed

An operator copies `node.key` and `node.key.*` once the node runs, as operating.md asks. The disk is later replaced, and those files are put back. `/health` is 200, and an acknowledged payment is -5. A copy from after the first payment gives 503 and -28. It breaks "so is a lone node whose whole data directory was emptied".

## Cause

`had-records` was made only at the first write.

## Fix

[The witness](../witness.md) that replaces it is written at the first start.

## Cost

A node that has never saved anything needs one `markcomplete` after a wipe too.
