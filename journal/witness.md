# A witness beside the key accuses, and never vouches

**Put back any older data directories and keep the keys' files: the node or group is then incomplete. Nothing but the operator, or a member's refill, takes that back.** [The file](../crates/daemon/src/storage/store_witness.rs) has the id of the store or group, a [run](runs-of-a-store.md) and a position.

## The problem

Four bugs had one cause: what showed a loss was lost with it, or was cleared by something that could not know.

| Bug | Why |
|---|---|
| [An old data directory passed for complete](bugs/old-data-directory-passes-for-complete.md), and fired a revoked state | The position was inside the directory that it guarded. |
| [An emptied group passed for new](bugs/emptied-group-passes-for-new.md) | Members deleted `had-records`, since they ask each other. |
| [Key files from the install hid a loss](bugs/key-files-from-the-install-hide-a-loss.md) | `had-records` came with the first write. |
| [Last night's backup made a node complete](bugs/restore-of-an-older-backup-says-complete.md) | The restore called `markcomplete`. |

## The options

Those marked *model* were tried in an exhaustive model of one channel, with 2.4 million states of up to ten steps. The rest were weighed by reading.

| Option | Verdict |
|---|---|
| Compare the [ceiling](one-stamp.md) with the store's highest stamp | Stamps are also spent on refused calls and on records that are gone, so a sound store is often below it. |
| A bare position (model) | A node starts on an empty directory, and the witness falls. Last night's copy is then higher, passes, and fires a revoked state. A witness that never falls accuses every restart after a loss. |
| A run and a position | Chosen. The directory must include both, as it must for a backup to be skipped. |
| Write it before the store (model) | A power cut in between accuses a sound store, and holds every close. |
| Sync it with each call | A second sync, perhaps on a slower disk. It is written after the store and before the reply, and synced only at a start and when a mark changes. |
| Let a backup at exactly that position clear the mark (model) | One nightly job copies the backup and the key's files. After the loss of the disk they match, and a day's calls are denied. |
| Tell a copied file from the original by its inode, so that a wiped node which never saved stays well | That vouches. An image of the machine from the install has the original. |

## In a group

**A log is not complete before it has answered every witness that is known.** A member with an old or empty disk is normal, so [it judges](../crates/group/src/member/witnessing.rs) only once it has caught up, by the log's runs. If it accuses, it says that it has records which the log lacks, and that makes every member's reads unsure.

At first that was all, and [a leader fired a revoked state](bugs/lagging-leader-fires-before-the-accusation.md) 70 ms before the others had judged. These were weighed by reading:

| Option | Verdict |
|---|---|
| A member says that it has such records from its start until it has judged | That word outlasts its member. One that died while catching up would stop every close and read of a sound group, and so would a long refill. |
| A member confirms no lead until it has judged | It catches up by such a confirmation. |
| The leader waits until a majority has judged | A witness is written after the store, so after a kill only one may know of the last call. |
| **Each member tells the others what its witness has seen** | Chosen. It goes ahead of the greeting, so a leader has it from every member that it has heard, and answers it from its own runs at once. |

Only the member itself accuses, since it may be about to hand in what is lacking. If it goes silent first, the leader does that for it, after a majority has confirmed its lead. Otherwise the closes would wait with no mark for the operator to clear.

The accusation is kept in the witness, and not in `store`. A member that starts with that mark throws its records away and waits for a refill, and here nobody could give one. Once the closes are held, the witness follows the log again, so [a restart holds no more](bugs/accused-members-restart-holds-closes-again.md).

### A resumed group

It doubts itself until the member that it left out has answered, so at first only that member judged. But [an empty node can answer in its place](bugs/resumed-group-ignores-its-witness.md). To accuse at once would hold every close, and need the operator, even where the missing member brings everything back. So a witness stays open until then. A member that hands in says where its log ended, and by Raft's rule a log that ends no earlier in the same era has the witness's entry.

### Losses that were given up

[Old key files accused a group that had recovered](bugs/key-files-from-before-a-recovery-accuse-a-sound-group.md). Weighed by reading:

| The group notes | Verdict |
|---|---|
| The id of the lost group | Old disks keep their id, and a second recovery forgets the first. |
| The runs that a restore brought | The key's files may be later than the backup. |
| A count of losses, which goes on from the witness's | A group with one loss behind it would answer for any group that had none. |
| **That count, and the group in which it began** | Chosen. `markcomplete` raises it, after the closes are held. |

## Wrong guesses

- The first version compared the witness with the runs as the start had left them. Every start of an incomplete store voids those, so by reading a plain restart would have marked it anew. It now goes by the file as it was found.
- The witness names the last run that `runs` has *on disk*. On a full disk the present run is never written, and the next start would not know it.
- A refilled member accused a sound group. Its state had caught up by a snapshot before its log had, and the runs are the log's. An existing test of refills showed it, and the simulator's members now have witnesses too.

## What is left

- A machine that is rolled back whole, key files included, shows nothing.
- A member's reply waits for no witness, which another thread writes as soon as an entry is applied. A kill of every member within that instant hides the last call.
- A power cut can leave the witness as far behind as the page cache was. A copy from within that time passes.
- A witness that cannot be opened for writing says only that there was a store. It would otherwise accuse at each start, for good, after one loss.
- A member that restarts forgets the others' witnesses until it hears them again. Alone, it then fires a close without a slot.
- A member that has missed more than 128 runs of its group takes a log as long as its own for sound. So does one whose group has [forgotten its runs](runs-of-a-store.md#groups).
- If the member that brought a resumed group its lost commits restarts before an open witness has heard that, the witness accuses needlessly.
