# rival-of-one-member-hides-another

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** seed 980001 of [the random histories](../runs/histories.md)
- **Tests:** `a_member_under_the_floor_can_be_spent_although_a_rival_has_replaced_another`

## How it showed

A saved package has two branches. A rival replaces one, and a full pool then evicts the other. A payment from that other branch is refused for a missing input, although only the floor keeps its parent out.

## Cause

A call may spend a member of a record whose refusal is for the floor. A record has one refusal, and this one's was for the rival.

## Fix

A member can also be spent if neither it nor an ancestor has a pooled rival, and another member has.

## Cost

None is known. Until a child pays for it, `getrawtransaction` still does not show that member.
