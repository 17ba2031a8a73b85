# trickled-uploads-hold-up-a-large-rescue

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `a_large_package_is_read_while_others_of_its_size_trickle_in`

## Known issue

**A client with the password can hold up a rescue whose request is over 128 KiB, at a node or a gateway.** It takes 32 or more requests of up to 2 MiB that each send a byte every few seconds or end in a long poll, or two of 32 MiB against a ladder of over 2 MiB. Smaller requests never wait for those, so send a rescue outside a batch, and give the password only to clients that you trust.

## Cause

Large requests [share room by size](long-uploads-hold-up-a-rescue.md), and each keeps its share until it is answered. Only one that has sent nothing for five seconds makes way.

No cure has been built. A least speed would drop a rescue on a slow link too, and the client could queue further uploads in front of it.
