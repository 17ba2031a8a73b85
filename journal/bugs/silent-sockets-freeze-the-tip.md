# silent-sockets-freeze-the-tip

- **State:** fixed
- **Rank:** 2
- **Kind:** security, wrong answer
- **Found by:** the model review of 33d1d67
- **Cases:** `silent_sockets_do_not_freeze_a_relay_with_1024_files`
- **Tests:** `silent_sockets_leave_a_node_the_files_for_its_disk`

## How it showed

Under a hard limit of 1,024 files, 1,500 silent sockets kept a relay from opening its blocks, and it answered from a losing branch.

## Cause

Only couriers were fitted to the limit. Handshakes could take 3,072 files, and the RPC port's strangers 1,280.

## Fix

All the waiting rooms take their size from the limit, after 900 files for the disk and for the links whose number is fixed. Together they
get a sixth of the rest. Refusing to start under a low limit was simpler, but a node that is down rebroadcasts nothing.

## Cost

The rooms have their old size only from about 25,500 files, and the unit gives 65,536. Under 1,024 each holds 16 callers, so a flood displaces honest
ones sooner, and a builder takes 41 couriers where it took 256. Clients that know the password are not fitted to the limit.
