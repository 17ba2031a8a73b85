# Carrying what has confirmed

## The problem

A builder on another branch needs transactions that our chain has confirmed. Only the courier took those. So a payment that was sent again [showed its source](bugs/resending-shows-a-payments-source.md), and a node without a courier forgot a package the moment that it confirmed.

A carrier passes on only witnesses that it knows to be valid, or the builders would ban it. It checks them against unspent coins, and a confirmed transaction's coins are spent. So it dropped them all.

## The options

None was measured.

| Option | Why not |
|---|---|
| Do not send payments again if the courier is forbidden | Builders that have lost a block would never get them. With the default settings the source would still show. |
| Pass the sender's bytes on unchecked | Anyone could get a relay banned with a confirmed txid and a forged witness. |
| Read more of the other branch's blocks | It does not help when the builders cannot get the block. |
| **Pass on the chain's own copy** | This was chosen. |

## The design

The sender treats a settled parcel like an open one, with the same ways, waits and budgets. It only adds the set of builders that have given their last answer, and forgets the parcel when all have, or after five minutes.

A payment that confirms in the usual way is still forgotten at once, unless it had needed the courier. Under overload many payments confirm before their receipts come, and keeping those would add questions when the builders can least afford them.

A carrier [reads each confirmed transaction](../crates/delivery/src/carrier.rs) from its block. The link that brought it pays for the read from its allowance of wasted work, and one parcel may wait 20 ms for the disk. A builder does the same for a parcel that is meant only for the others, within its 64 KiB a second of unpaid relay.

## What is left

A carrier that has pruned the block drops the parcel, and so does one of 5c6418f6. So does one on whose chain the parcel has a conflict. The courier helps then, and a builder [reads a ruled-out block](bugs/old-carrier-strands-resent-payments.md) for itself.
