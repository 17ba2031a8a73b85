# Salvage without an operator

## The problem

[The first salvage](incomplete-store.md) left five cases, which its own page and that of the [heartbeats](heartbeats.md) listed. In each, a node stopped saving, would not start, or answered from an old disk.

## Damage under a running node

It refused every write until a restart. That rule dated from when a start refused a damaged store, so that a later write would have been acknowledged in vain.

| Option | Result |
|---|---|
| Restart by itself, and let the start salvage | The least code. But it throws away the only good copy of a pooled record, which is in memory, and a builder's pool with it. |
| The store drops what it cannot read, and tells the node | A crash before the node has written a lost note again leaves a sound log, in which an ended record looks live. |
| **The store names the lost keys, and keeps their file until the node has written or deleted each** | A crash at any point leaves either the damage, which the start salvages, or a mended log. |

Only the third was built. It is the cleaner's old way out of a damaged file: a failed read now makes cleaning go on until it has passed that place. The node writes again what it has in memory,
forgets the rest, and marks itself incomplete. That mark doubts no ladder, since the node has not forgotten what ended. A group's member restarts instead, because a start is what asks for a refill.

A read error is no proof of loss. A record is given up only after five minutes, and only between two commits that the disk has synced and given back.
A copy that is written over the files still stops all saving: somebody else is writing there.

## A file that gives nothing back

The start used to exit, since the disk might only be away. It now does so only if no file at all can be read, when there is nothing to offer anyway.
Otherwise it salvages the rest, and each later start tries that file again until the mark is cleared. The new log begins 64 GiB beyond the unread file's start, since serials come from positions.

## A damaged store of e160449

redb gives up at the first bad page. But every record there has its own checksum, so the salvage reads each leaf of the file directly, in 35 lines.
Walking the tree would leave out freed pages, but would lose all that lies under a bad branch or header. So a lately deleted record can come back, as after any salvage.

## The id

The file with the id is rewritten at every commit, and a new id made the node's own backups look foreign. A second file now has the id alone. Inside `saved` it would have travelled with
an old copy into a new directory, whose backup could then have replaced the good one.

## A sole builder's old disk

A builder that names nobody, and has dialled nobody, was ready at once. Its relays' word counts for nothing, since they picked it. But they bring its own signed headers, so it only has to wait for them.

| Wait | Against |
|---|---|
| Until each former peer is back | Any stranger could keep it from starting. |
| At every start | A builder that is really alone pays for nothing. |
| **If the disk has ever seen a peer: 12 s, or 2 s once a peer shows the same, recent tip** | Relays that are cut off for longer are not heard. That is [a limit](../docs/limits.md#outages). |

A relay redials every second at first, and every ten after 200 failures.

## What is left

- Nothing deletes the `.damaged` files.
- A node does not take an `.unread` file back, or leave a store that it had no room to salvage, until it is restarted.
- A record that is written again from memory lost its confirmed ancestors, which only the disk had. That is [fixed](bugs/rewrite-drops-confirmed-ancestors.md).
