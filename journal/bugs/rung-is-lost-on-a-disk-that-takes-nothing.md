# rung-is-lost-on-a-disk-that-takes-nothing

- **State:** limit
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_ladder_that_climbed_on_a_read_only_disk_stays_up_after_a_restart`, `a_ladder_stays_up_although_its_node_dies_while_the_climb_is_being_written`

## Conditions

This is a [physical limit](../../docs/limits.md). Its test still shows it.

If a ladder climbs past a rival while its node's disk takes no change at all, as when it is read-only or hung, and the node ends before the disk is mended, it comes back on the lower rung. So does a node with a sound disk that dies in the moment between a climb and its write. By then the network and `listpackages` may have seen the higher rung, but a status or an event names it only if the write has failed or has taken over 5 s. It climbs again as soon as it meets the rival or its own higher rung, and it still goes to the top for its deadline. Mend the disk before you restart the node.

## Cause

A climb does not wait for the disk, since the deadline comes first.

## Tried

A disk that is only full [now keeps the rung](rung-is-lost-with-a-full-disk.md).

A status [now waits for the write](status-tells-of-an-unwritten-rung.md).

Holding the climb itself, and its event, until the note is written was built, with a bound of 100 ms and of 5 s. In virtual time a rival outbid the ladder, and the power was cut as soon as a builder had the higher rung.

| One write takes | As it is | Held up to 100 ms | Held up to 5 s |
|---|---|---|---|
| 5 ms | at the builder in 1 ms, lost | 10 ms, kept | 10 ms, kept |
| 50 ms | 1 ms, lost | 100 ms, kept | 100 ms, kept |
| 300 ms | 1 ms, lost | 100 ms, lost | 600 ms, kept |
| 2 s | 1 ms, lost | 100 ms, lost | 4 s, kept |
| for ever | 1 ms, lost | 100 ms, lost | 5 s, lost |
| 300 ms, and the rung came from a copy | lost | lost | lost |

Every held ladder also paid a rung too many, and so waited for two writes. Most likely the builders' refusal of the old rung, which now came first, was taken for one of the new. With that mended, each climb would still wait for one.
It was left out. It breaks the promise that no climb waits for the disk, for every ladder that is outbid. And it saves a rung only if the node dies within that write *and* the rung and its rival then leave every pool, when the lower rung is enough again.

## Why no fix is possible on a disk that takes nothing

Take two histories on such a disk. In one a rival came and the ladder outbid it, and in the other none came. Then the node is killed, and the rival and the higher rung leave every pool. The node starts with the same disk
and hears the same from everyone, yet must show the higher rung in the first history and must not in the second. The only other way is not to climb on such a disk, which breaks the promise to climb when outbid. A disk that is slow looks the same until its write ends, so any bound on the wait leaves such a moment.

The same goes for a sound disk, until the write ends. A rung that a copy or a stranger has sent is in the pool before the node can write anything, and the network has seen it already.
`listpackages` says what the pool holds. It could wait as a status does, but for a bound at most, and the rung would be lost all the same.
