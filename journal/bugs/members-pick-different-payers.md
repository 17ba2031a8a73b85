# members-pick-different-payers

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the tracing of seed 980035 of [the random histories](../runs/histories.md)
- **Tests:** `members_that_have_picked_different_payers_pay_for_one_rival_once`, `ladders_that_have_long_had_no_leader_pay_for_one_rival_once`

## How it showed

Two ladders on one parent were in doubt at two members, and a rival replaced the parent. A leader came 1.1 s later. Both ladders then climbed to rung 8, which was 162,000 sat where 92,000 would have done.

Each climb came one roll call after its ladder was adopted, so both were asked for at once, and well inside the 3 s that the second should wait.

## Cause

Each member picks a rival's payer by itself: the first ladder that meets it there. A follower gives the leader a second to act, but that runs out while there is no leader. Its request for a climb names no rival, so the new leader logs it beside its own payer's.

The test shows that with two members that hear the refusals in different orders. The record does not say which member asked for which climb, so this cause is not proved of that run. One member alone paid once in each of 32 orders of rival, refusals, block and election. A later climb of one ladder to rung 9, as the third member woke, was not traced.

Reading found a second cause. The three seconds for which a ladder waits for another's payment also ran out while there was no leader, although no climb could take effect. After that, one member alone asked for every ladder.

## Fix

**Only the leader picks a rival's payer.** A member that a builder asks to climb over a rival sends the leader a *plea*, which names the rivals. The leader grants it unless another ladder is paying for one of them. The three seconds start once there is a leader.

Naming the rivals was not enough by itself. A builder's request raised the ladder's least rung for good, so a refused plea would have come back as a plain request once the rival had gone. So a plea is worked out on a copy of the ladder, and binds it to nothing. The leader's own ladders plead too, so one that is deposed leaves no request behind.

## Cost

A climb over a rival takes a second dry run at each member. As at a lone node, a ladder whose rival the payer does not clear is up to 3 s late. While a member is of f7429a71, which cannot read a plea, the group asks as that release did.
