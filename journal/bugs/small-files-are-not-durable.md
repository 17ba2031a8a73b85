# small-files-are-not-durable

- **State:** open
- **Rank:** 2
- **Kind:** lost data, crash or hang
- **Cases:** `key_file_survives_a_kill_or_enospc_at_the_first_start`, `key_file_whose_id_was_printed_survives_a_power_cut`, `ban_survives_a_power_cut`, `data_directory_survives_a_kill_and_then_a_power_cut`
- **Tests:** none

## Known issue

The key, the bans and the directory's own name.
