# silent-sockets-freeze-the-tip

- **State:** open
- **Rank:** 2
- **Kind:** security, wrong answer
- **Cases:** `silent_sockets_do_not_freeze_a_relay_with_1024_files`
- **Tests:** none

## Known issue

Under a hard limit of 1,024 files.
