# upgraded-followers-join-an-old-leaders-records

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of an upgrade from d8508d99
- **Cases:** `members_agree_on_a_repeat_that_an_old_leader_has_logged`
- **Tests:** `a_child_that_comes_again_without_its_remembered_parent_is_a_repeat`

## How it showed

Both followers are upgraded. A wallet sends a ladder without its pooled parent, sends it again with that, and abandons the parent. The leader has the ladder, and the followers answer -5. That lasts after the leader's upgrade, so the gateway's answer depends on who leads.
The wallet then abandons the ladder at 1,000 sat, which succeeds. Three blocks later the builder holds its rung of 1,024,000 sat. A package's members differ likewise. If the calls come before the upgrade, all agree and nothing is paid. It breaks the promises that an abandoned record is not offered, and that an upgrade in turn loses no call.

## Cause

Read, and the control agrees. The old leader logs two records. An upgraded member finds the copies of an entry by `is_same` in `saved/src/wish.rs`, and so puts the second in the place of the first. Entries end records by the leader's serials, so no later leader names the one that only the old member has kept.
A new leader lists the narrower copy in the entry's `ends`. To join records of the log only then was not tried.

## Fix

A member joins an open record of the log with an entry's wider one only if the leader has listed it as ended. So all members do what their leader did, whatever its release. The case needs d8508d99, so CI only checks that a new leader's members still join.

## Cost

Under a leader of d8508d99 such a repeat leaves two records, as it did.
