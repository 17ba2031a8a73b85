# trickled-uploads-hold-up-a-large-rescue

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_large_package_is_read_behind_a_long_line_of_trickles`, `a_package_on_a_slow_link_keeps_its_room_in_a_long_line`, `a_large_package_is_read_while_others_of_its_size_trickle_in`, `a_long_poll_gives_up_its_room_and_work_does_not`, `a_crowd_of_slow_uploads_that_keep_coming_back_all_get_through`

## How it showed

32 requests that each sent a byte every few seconds, or ended in a long poll, kept such a rescue out for ever.

## Cause

Large requests [share room by size](long-uploads-hold-up-a-rescue.md), and each kept its share until it was answered. Only one that had sent nothing for five seconds made way.

## Tried

Uploads and long polls now make way by [the rule for connections](busy-connections-keep-a-rescue-out.md), so the line always moves. Behind 32 trickles the rescue is read within five seconds. Behind 1,000 it takes 305 s.

The older half of the room is left alone, since slow links would otherwise drop each other for ever. That halves the speed of a line of uploads that have stalled outright. An upload in the newer half that takes over five seconds gets status 408 if another is waiting.

Two more cures were built, and measured in virtual time with a rescue of 0.8 MiB behind 1,000 uploads. One lets a request that waits in the line go on reading into 64 MiB more, charged by the bytes that have come. The other cuts the turn from 5 s to 0.15 s.

| Ahead of the rescue | As it is | Reading in the line | Short turn |
|---|--:|--:|--:|
| Trickles | 304 s | 0 s | 8 s |
| The same, behind 70 that send nearly 2 MiB at once and then trickle | 324 s | 324 s | 9 s |
| Only such uploads | 304 s | 304 s | 8 s |
| Trickles, and more behind it, if its own link carries 1 MB/s | 305 s | 0.8 s | dropped |

Neither was kept. The first passes this bug's test, but 70 uploads undo it, and it takes more memory. The second turns a late rescue into one that never gets through.

The first was later put in with 32 MiB, since it cures mere trickles, and then undone. A black-box check of that fix found that it took memory outside every budget.
900 connections each announced 2 MiB and sent 0.3 or 1.5 MB of it. A node grew by 559 to 815 MiB in a second, against 96 to 105 MiB without the change. The 4,096 connections allowed would take about 3 GiB, which was not run.
Each waiter read its first 128 KiB free, and one more chunk of up to about 400 KiB before it was charged. The HTTP server's read buffer grew as much. That is worse than a late rescue.

## Fix

The short turn failed only because it also dropped uploads that were moving. Now each 32 KiB renews an upload's place, within its five seconds. The time that it has for those is the turn divided by the
rounds that the line needs, and at least 0.25 s. A short line changes nothing. Behind 1,000 trickles a rescue waits under 20 s, and one on a link of 200 KiB/s keeps its room. It takes no more memory.

## Cost

In a line of hundreds, an upload that stalls for a quarter of a second gets 408, and must be sent again. Uploads that keep sending 128 KiB/s are real traffic, and still have their five seconds each. No rule can do better:

Let each of 1,000 connections with the wallet's password send all but the last byte of a large package, and let one of them be a real rescue whose last packet is late. The server has had the same from all of them, in an order that the sender chooses.
Whatever it does not read, it cannot tell from the rest. Whatever it has read, it must keep or drop.

- To keep them all takes 2 MiB for each of 4,096 connections, which is 8 GiB. On a disk, that is the room that rescues are saved in.
- With 64 MiB it holds 32 at a time. To get through 1,000 within 10 s it must drop each after a third of a second, and through 4,096 after 0.08 s. One lost packet takes longer, so it drops real rescues.

So bounded memory, a slow link and a short wait cannot all be had. Only a client with the password can force the choice, and that client can also abandon the package.
