# carrier-drops-children-of-a-confirmed-member

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent attempt to break the fixes of delivery
- **Cases:** `carrier_takes_two_children_of_a_confirmed_member`
- **Tests:** `a_parcel_of_any_length_arrives_keeps_its_receipts_and_returns_after_a_restart`, `a_parcel_that_has_outgrown_a_package_is_carried_for_its_pieces`, `carried_children_of_a_confirmed_member_pay_for_each_other`, `carried_children_get_their_refusals_although_a_twin_of_their_parent_has_confirmed`

## How it showed

A node without a courier, behind a full relay, submitted a confirmed parent with two children. The package was acknowledged, and at no builder after 20 s, in 8 runs of 8. 5c6418f6 has that too.

## Cause

A carrier passed on only what was one package. A parcel need not be: it can fall into parts, or grow beyond 64 transactions in a reorganization. It was also carried without its *joints*, the confirmed members that connect the rest. So two children could not pay for each other's conflicts.

## Fix

A carrier passes on whatever a builder would judge. It submits each connected part, and proves the witnesses of a part of any size. A carried parcel has the same transactions as the courier's.

A carrier replaces a joint by its own chain's copy. If that has another witness, the sender cannot tell that an answer is about its parcel. So every third retry goes without the joints.

## Cost

A carrier reads each joint from its block, at the sender's expense. One turn may now look up the coins of 512 KiB of transactions, where it was 101,000 vbytes. The messages are unchanged, and a carrier of 5c6418f6 strips the joints. Nothing was measured.
