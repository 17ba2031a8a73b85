# repeat-without-its-remembered-parent-is-a-new-call

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's test of d8508d99, on repeated calls
- **Cases:** `a_child_that_is_sent_again_without_its_remembered_parent_is_a_repeat`, `a_ladder_that_is_sent_again_without_its_remembered_parent_gets_its_new_deadline`, `resent_ladder_ends_no_bump_although_its_parent_was_remembered`
- **Tests:** `a_child_that_comes_again_without_its_remembered_parent_is_a_repeat`, `a_repeat_that_adds_a_parent_takes_its_records_place_in_a_restore_too`, `a_batch_of_one_wish_leaves_one_record_with_all_its_members`, `a_repeat_changes_only_what_it_says_anew`

## How it showed

A wallet sends a parent, which is refused for its fee, and then its child with a label and a deadline. It arms a timed fallback for the child's coin. The node restarts, and the wallet sends the same child again, as Lightning nodes do. The armed fallback is then gone (-5), and the child's status has no label and no deadline. Without the restart all three stay. A ladder that is sent again like that with a later deadline shows the new one, 100, but pays its top rung of 256,000 sat at height 2 for the old one. By reading, the end of the ten minutes does the same as the restart. It is `repeated-payment-ends-an-armed-sweep` again, and breaks "a repeat does no harm", "ends only what its first call could have ended" and "leaves one record, with the later deadline".

## Cause

A record was known by all its members, and a remembered parent became one. So whether a call was a repeat depended on what the node happened to remember, or the wallet to list. f7429a71 loses the armed fallback too.

## Fix

[A submission is known by its childless transactions, or its rungs](../wishes.md), and its record has the members of all its calls.

## Cost

Two more looks in the index for each call. Abandoning a parent now ends a child that any call has sent with it. No format changes.
