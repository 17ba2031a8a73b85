# emptied-directory-passes-for-a-new-node

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the independent review of what the documents admit
- **Cases:** `emptied_directory_does_not_pass_for_a_new_node`
- **Tests:** `emptied_directory_does_not_pass_for_a_new_node`

## How it showed

A lone relay acknowledged a package, and started again with an empty data directory, as after a disk that failed to mount. `/health` was 200, and the package was unknown.

## Cause

Every sign that a store had existed was inside the data directory.

## Fix

**What a directory cannot know of its own loss is noted beside the key.** Before its first write is acknowledged, a lone node puts its store's id there. An empty directory then counts as a missing store, and takes the node's own backup. A member asks the others, as before.

An explicit flag for the first start would also cover a lost key. But every command that follows the released manual would stop working, and the flag would stay in unit files, as [`--new-network` did](new-network-flag-forks.md). A node that loses the key's folder too is a new node in every way that it can see. One that cannot write there logs a warning.

## Cost

One more synced file, once in a node's life. Whoever empties a directory on purpose must delete that file, or call `markcomplete`.
