# long-directory-arms-no-penalty

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on Core Lightning's plugin
- **Cases:** `penalties_are_armed_whatever_the_length_of_the_directory`
- **Tests:** none

## Known issue

The plugin arms no penalty if the path of `lightning-rpc` has over 107 bytes.

## How it showed

If the full path of `lightning-rpc` has over 107 bytes, lightningd, `lightning-cli` and payments all work, but no penalty is ever armed. A cheat while lightningd is off is not punished. The log and `ferro-status` say "path must be shorter than SUN_LEN". It breaks the promise on penalties.

## Cause

cln/src/lib.rs joins the socket's name to the directory, and cln/src/lightningd.rs connects to that. lightningd binds the relative name, and runs its plugins in that directory. Proven with the real one, at 123 bytes. Connect to `rpc-file` as it is given.

## Left to try

No cure has been built. The idea under Cause is untried.
