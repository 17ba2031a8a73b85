# bump-with-the-parent-fires-an-armed-ladder

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** an independent reading of the line of calls
- **Cases:** `package_with_the_parent_and_a_bump_fires_no_armed_ladder`, `parked_package_with_the_parent_and_a_bump_is_not_outbid_by_the_armed_ladder`
- **Tests:** `an_armed_ladder_does_not_outbid_a_bump_that_brings_its_parent`, `an_armed_package_does_not_outbid_the_ladder_that_ends_it_and_brings_its_parent`

## How it showed

In a group, one package had an armed ladder's parent and a bump of 3,000 sat. The ladder fired and outbid it: with 1,024,000 sat if its deadline was one block away, and with 4,000 if there was no leader.

## Cause

A member pools a package when it proposes or parks it. The parent woke the armed row, which heeded only committed records. A follower could also get the parent by gossip ahead of the entry, and a ladder that had just fired did not wait for the leader before it met its deadline.

## Fix

An armed ladder does not fire while a call that its member has proposed or parked would end it (`Calls::is_ending`). It is checked again eight times a second, and fires if that call is dropped.

At first only ladders waited, since a bump pays more than the package that it ends. But the first rung of a ladder need not, and `batch_model.py group 121 1` had the ended package replace it. So a package waits for a ladder too.

A follower cannot know of such a call. It still fires at once, on the lowest rung, which any plain bump pays more than. For the top rung it waits for its leader, as it does with a logged ladder.

Waiting for every call in the line was tried, and cured only the case with a leader. It would also let a hung disk hold up a lone node's justice.

## Cost

If the leader is alive and does not act, a follower shows a fresh firing's top rung up to 2 s later. While a bump is parked, the armed ladder that it ends does not meet its deadline.

[Another form](follower-fires-over-a-bump-that-gossip-brings-first.md) was fixed later.
