# peerless-node-wins-a-read-by-finding

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a black-box check of the clients and connectors
- **Cases:** none
- **Tests:** `a_member_that_lacks_a_rival_neither_judges_nor_is_read`

## How it showed

One of a gateway's nodes had no peers, and a rival displaced a package at the others. `getmempoolentry` still found the package, 20 times of 20, and a read in the same batch missed the rival.
It took `copies = 1`, or two of three with another node down.

## Cause

After "not found" the gateway asks further nodes, and the answer that found the most won. That came before the rule that [a node without peers is read last](near-node-that-refused-answers-first.md).

## Fix

In a read of the pool, a node without peers loses to any on the same tip that has peers and could look everything up.

## Cost

A transaction that only a node without peers has pooled is not found while another node answers.
