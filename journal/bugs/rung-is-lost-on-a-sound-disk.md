# rung-is-lost-on-a-sound-disk

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent test of storage and monitors
- **Cases:** `rung_that_the_builder_has_outlasts_a_kill`
- **Tests:** `a_rung_that_an_event_has_told_of_outlasts_a_kill_unless_the_disk_hangs`

## Known issue

A kill between a climb and its write brings back the lower rung, until the ladder meets its rival again.

## Conditions

This is a [physical limit](../../docs/limits.md), and [the same one](rung-is-lost-on-a-disk-that-takes-nothing.md#why-no-fix-is-possible-on-a-disk-that-takes-nothing) as on a disk that takes nothing.

A node that is killed between a ladder's climb and its write comes back on the lower rung. No status or event has named the higher one, unless the write took over 5 s.

## Cause

No climb waits for the disk, as the specification promises. The case holds every write, waits until the builder has the higher rung, and kills both nodes. No order of writing and sending can pass that: with the write first, the builder never gets the rung.
Holding the climb [was built and measured](rung-is-lost-on-a-disk-that-takes-nothing.md#tried). A rung is lost for good only if it and its rival then leave every pool, and then the lower rung is enough again.

A note in a mapped file would outlast a kill with no call to the disk. That was not tried. It would not outlast a power cut, and a page fault on a hung disk would stop the main loop.

Naming an empty file for each climb before its write, as a full disk does afterwards, was weighed and not built. It would get past this case, which holds only writes. But a name takes as long as the write, and the real gap is the wait for the sync before it.

## What was fixed

The `climbed` event came before the write. Now it [waits](../../crates/saved/src/held_events.rs) as a status does, and so do that ladder's later events, since each names the rung. `listpackages` still does not wait.

## Cost

By reasoning, a ladder's events after a climb come one sync later, and up to 5 s later on a stalled disk. Other records' events can overtake them. Near the deadline nothing waits.

## Left to try

Only a power cut is a limit. For a kill, the mapped file has not been tried.
