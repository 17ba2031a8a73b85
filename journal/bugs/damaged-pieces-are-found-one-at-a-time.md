# damaged-pieces-are-found-one-at-a-time

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** a model's trial on real processes
- **Cases:** `relay_with_many_damaged_pieces_follows_a_reorganization`
- **Tests:** `relay_with_many_damaged_pieces_follows_a_reorganization`

## How it showed

A node needed a snapshot, and many of the pieces that it had were damaged. A snapshot of 2 MB took 42 and 75 s. One of 27 MB was not loaded after 90 s. Twice, with only a few damaged pieces, a relay did nothing for a minute between two tries.

## Cause

A survey only listed the names of pieces. Loading stopped at the first bad one, deleted it, and began again two seconds later. So the time grew with the square of the size.

## Fix

Work that meets a bad piece now hashes all the others, so one survey finds every gap.

With that alone the case still failed. The node mended all its snapshots before it adopted one, and no peer has the layers of an undone branch, so it waited for that download to stall. It now mends only the snapshot that it needs.

## Cost

Each such failure reads the whole snapshot once, off the main loop. A node whose disk was full as it began to fetch still rests for 30 s before it tries again.
