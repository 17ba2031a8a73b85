# unseen-package-stays-open

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a developer or a reviewer of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_bump_ends_a_package_that_nobody_could_tell_it_of`

## Known issue

A package or ladder can stay open beside its bump or abandonment, and so be offered again or climb, if no word of its submission reached the node or gateway that took the later call in time. That takes a copy brought from a node or backup that no gateway had linked to it, two direct calls to different nodes within 0.2 s, or a submission whose gateway and nodes all died or were cut off before they had told one that kept running. Word is also lost if all who had it are killed within a second or lose their disks, or once 128 other runs of gateways or nodes have made calls while its node is down. Restore a backup before you bump; afterwards, repeat the bump or the abandonment.

## Cause

A call [ends only what it has seen](clock-ends-an-acknowledged-package.md) or [heard of](bump-misses-a-package-in-doubt.md). News takes time, needs a path, and reaches the disk up to a second later.

## What no fix can cure

Let P be on node A, and its bump Q on the others, with no message from A's side to Q's before Q is answered. Either P came first, and should end. Or Q came first, and then the wallet
sent P again and had it acknowledged by A, which had heard nothing of Q: P must live. That acknowledgement was a direct one, or its second copy was on a disk that has since been swapped.
Every process has had the same messages in both histories, and with one clock set wrong it has read the same times. So any rule that ends P in the first loses it in the second.

Q could wait for word from everybody. But a node that is dead looks like one that is slow, and a rescue must not wait for either. Any bound on the wait leaves the same two histories.
Keeping P costs at most the fees that its wallet signed for, and losing it can cost the channel. So P is kept.

## Tried

The argument leaves out news that had arrived and was forgotten. Nodes now [write it down, and calls name up to 128 writers](hearsay-is-forgotten.md). That narrows both gaps, and closes neither.
News that is not on a disk yet is as good as not sent, and a rescue must not wait for that. A record's size needs some bound.

`ferro faults --gateway` reports this bug on a line of its own.

## Left to try

News goes only through gateways. A node that is cut off from all of them may still reach the builders, or the other nodes, and the argument does not cover that. It could send its marks there, encrypted, as it
sends [word of an ending](word-of-an-ending-goes-astray.md). That has not been built. It would cure only the calls that such a node has taken, and would cost a message to the builders for each.
