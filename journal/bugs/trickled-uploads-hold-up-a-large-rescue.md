# trickled-uploads-hold-up-a-large-rescue

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a developer or a reviewer of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_large_package_is_read_behind_a_long_line_of_trickles`, `a_large_package_is_read_while_others_of_its_size_trickle_in`, `a_long_poll_gives_up_its_room_and_work_does_not`, `a_crowd_of_slow_uploads_that_keep_coming_back_all_get_through`

## Known issue

**A client with the password can delay a rescue whose request is over 128 KiB, at a node or a gateway, by putting a long line of slow uploads in front of it.** The rescue waits five seconds for each 16 requests of 2 MiB in that line, and a ladder of over 2 MiB waits as long for each of 32 MiB. Smaller requests never wait for those, so send a rescue outside a batch, and give the password only to clients that you trust.

## How it showed

32 requests that each sent a byte every few seconds, or ended in a long poll, kept such a rescue out for ever.

## Cause

Large requests [share room by size](long-uploads-hold-up-a-rescue.md), and each kept its share until it was answered. Only one that had sent nothing for five seconds made way.

## Tried

Uploads and long polls now make way by [the rule for connections](busy-connections-keep-a-rescue-out.md), so the line always moves. Behind 32 trickles the rescue is read within five seconds. Behind 1,000 it takes 305 s.

The older half of the room is left alone, since slow links would otherwise drop each other for ever. That halves the speed of a line of uploads that have stalled outright. An upload in the newer half that takes over five seconds gets status 408 if another is waiting.

A trickle looks like a rescue on a slow link until it has had room and time. A shorter turn would move the line faster, and drop those rescues.
