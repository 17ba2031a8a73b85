# one-disk-counts-as-two

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data, wrong answer
- **Found by:** the model review of 33d1d67
- **Cases:** `one_node_under_two_names_is_not_two_copies`, `a_node_of_another_network_is_not_read`
- **Tests:** `a_node_of_another_group_or_of_none_counts_as_down`

## How it showed

With one node listed as both `localhost` and `127.0.0.1`, `copies = 2` was acknowledged from one disk. With one node of three on another
network, reads came from that node's longer chain. Health was `ok` both times.

## Cause

The gateway compared the addresses as text, and never asked who answered.

## Fix

Every reply names the node's network, key and run in `Ferro-Node`. A second address of one key counts as down, and so does a node
that is not on the network which most nodes name. With a tie, all do. A reply from any other process than the one that the monitor
knows counts for nothing. An address keeps its claim on a key while it is down: otherwise its twin could take over in the middle of a
call, and be counted again.

## Cost

Nodes must be upgraded before their gateway, which takes an older node to be down. A gateway must be restarted if a key moves to
another address in its list. A node of another network that [answers alone](gateway-believes-a-lone-stranger.md) is a bug of its own.
