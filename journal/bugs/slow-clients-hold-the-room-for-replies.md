# slow-clients-hold-the-room-for-replies

- **State:** fixed
- **Rank:** 3
- **Kind:** crash or hang
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_client_that_holds_up_its_reply_makes_way_once_another_finds_no_room`

## How it showed

By reading. Four clients that stop reading replies of 512 MiB hold all [the memory for large replies](replies-take-gigabytes.md) for five minutes, and for as long as they like if they read a little.
Meanwhile nobody gets an answer of over 1 MiB: no large block, no backup, and no page of a refill.

## Cause

Only a write that made no progress at all was given up, and only after five minutes, whoever was waiting.

## Fix

When a reply finds no room, each client that has been behind with its own for five seconds is dropped. The call that met the shortage still gets error -1, and finds room when it is tried again.

## Cost

While 2 GiB of replies are under way, an honest client on a slow link can be dropped too, and so can a listener to `/events` that is behind. A client with the password that keeps asking for such replies can still crowd others.
