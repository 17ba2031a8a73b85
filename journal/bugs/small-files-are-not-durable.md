# small-files-are-not-durable

- **State:** fixed
- **Rank:** 2
- **Kind:** lost data, crash or hang
- **Found by:** the model review of 33d1d67
- **Cases:** `key_file_survives_a_kill_or_enospc_at_the_first_start`, `key_file_whose_id_was_printed_survives_a_power_cut`, `ban_survives_a_power_cut`, `data_directory_survives_a_kill_and_then_a_power_cut`
- **Tests:** `a_file_is_created_only_once_and_leaves_no_draft`, `key_file_survives_a_kill_or_enospc_at_the_first_start`, `key_file_whose_id_was_printed_survives_a_power_cut`, `ban_survives_a_power_cut`, `data_directory_survives_a_kill_and_then_a_power_cut`

## How it showed

A kill or a full disk at the first start left an empty key file, and no later start succeeded. A power cut could take a key whose id had been printed, an acknowledged ban, or the data directory itself.

## Cause

The key was written in place, the bans were never synced, and a directory's name was synced only by the start that made it.

## Fix

One function writes a draft, syncs it, gives it its name and syncs the directory. The key, the bans and the contacts all use it. Each start syncs the names of the data directory and its parents.

Only the cases can cut the power, so they are the tests of the syncs.

## Cost

Two syncs for each ban, and a few at each start.
