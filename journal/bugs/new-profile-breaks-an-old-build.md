# new-profile-breaks-an-old-build

- **State:** fixed
- **Rank:** 3
- **Kind:** crash or hang
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `cargo_is_told_which_profile_guides_the_build`

## How it showed

After `tools/record-profile`, `cargo build --release` failed in a checkout that had been built before: "failed to prepare thin LTO module … 'ProfileSummary': IDs have conflicting values".
Anybody who updated such a checkout to a commit with a new [profile](../profile-guided.md) would have met the same.

## Cause

Cargo watches the files that our own crates were built from, but not those of a registry's crates. So those kept the old profile, and the linker refuses to mix two.

## Fix

`.cargo/config.toml` passes a flag that does nothing but name the profile's hash, and a change of flags rebuilds everything. The tool rewrites it, and the test fails if it is stale.

## Cost

A new profile also rebuilds the tests' dependencies, once. `RUSTFLAGS` in the environment replaces the flag, and then `target/release` must be deleted by hand.
