# Whose refused parent it is

## The problem

A wallet that sends one transaction at a time has its parent refused for fee, and the node remembers that parent for the child. There were two such memories: the strangers', and one for all accounts. A model of accounts found three ways to use another's:

- [Publish what another was refused](bugs/account-publishes-anothers-refused-transaction.md), and has revoked since.
- [Have another's child refused](bugs/remembered-twin-makes-anothers-child-too-large.md), with a heavy twin of a pooled parent.
- [Have a forgery count as proven](bugs/refused-child-proves-a-forged-parent.md), by sending a free child of its pooled twin.

[Accounts](accounts.md) had listed this memory as shared, and guessed that it could only delay a call.

## Decided

**Each owner has its own memory**, of up to 8 MiB. Strangers are one owner, so for them a second rule is needed: **a remembered witness never leaves a child worse off than no memory would.**

| Option for the bound | Why not, or why |
|---|---|
| 8 MiB for each account, and no total | 2,000 accounts could take 16 GB for nothing. |
| One total, oldest first | One account's flood parts every other's parent from its child. |
| The total divided by the number of accounts | A node has no list of accounts, and a herd at one of 2,000 would get 32 kB. |
| **64 MiB for all named accounts, and the fullest makes room** | It takes nine busy accounts to fill, and then each keeps an equal share. Account 0 and the strangers stand outside it. |

The plan for the second rule was never to pair a parent that is pooled or saved. Reading the callers showed two faults in that. A child that is paired goes by courier, so it would have lost the courier whenever the partner had pooled the commitment in between. And a saved commitment that a rival has replaced must be paired, or its wallet cannot outbid that rival one transaction at a time. So the parent is still paired, and only its witness is the node's own.

That witness comes only from what the call could spend anyway. To take it from any record would let a caller publish another's unshown rung, by guessing the rest of it.

None of these was measured. The tables became B-trees, since a sharded one for each account would cost memory when nearly empty.

## What is left

A stranger can publish what another stranger was refused, for ten minutes. The node cannot tell them apart.
