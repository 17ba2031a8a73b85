# child-is-judged-without-its-uncles

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the hostile benchmark's check of answers
- **Cases:** none
- **Tests:** `the_siblings_that_pay_for_a_kept_out_parent_count_when_one_of_them_is_spent`, `a_line_of_change_can_go_on_from_a_kept_out_fan`, `a_ladder_on_a_kept_out_fan_pays_only_for_itself`, `siblings_under_the_going_price_do_not_hold_back_a_child_that_pays_for_its_ancestors`

## How it showed

Two runs of `ferro bench --hostile --builders 4` each had one payment refused with `min relay fee not met`, although it spent what the same node had acknowledged.
Their histories were not kept. The cause was found by reading, and a test then gave the same refusal.

## Cause

A parent that pays nothing can have several children that share its cost. If junk keeps that package out of a relay's pool, it is saved all the same, and later calls may spend it.
But such a call was judged with only its ancestors: the whole parent, and one child's share. It was refused, with a quote for the other shares, although the builders held them all and would have taken it.

It takes a pool whose floor is far above a low going price, which is why only the hostile benchmark met it. The workload was right.

## Fix

A package that lacks fee with its ancestors is judged once more, with the rest of the kept-out packages that hold them. The quote is the lower of the two, and a status and a ladder's rungs go by the same.
To always include them would let a cheap sibling hold back a child that pays for its ancestors by itself.

## Cost

A second verdict, and up to four reads of the disk, for a call that spends a kept-out package.
