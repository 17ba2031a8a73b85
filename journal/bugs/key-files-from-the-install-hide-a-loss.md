# key-files-from-the-install-hide-a-loss

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on restores and damage
- **Cases:** `key_files_that_were_copied_at_the_install_show_a_later_loss`
- **Tests:** none

## Known issue

Key files that were copied before the first payment hide a later loss of the disk.

## How it showed

An operator copies `node.key` and `node.key.*` once the node runs, as operating.md asks. The disk is later replaced, and those files are put back. `/health` is 200, and an acknowledged payment is -5. A copy from after the first payment gives 503 and -28. It breaks "so is a lone node whose whole data directory was emptied".

## Cause

`had-records` is made only at the first write (daemon/src/storage/identity.rs). That is by reading. Write it at the first start. A node that has never saved anything then needs one `markcomplete` after a wipe.

## Left to try

No cure has been built. The idea under Cause is untried.
