# members-pick-different-payers

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the tracing of seed 980035 of [the random histories](../runs/histories.md)
- **Tests:** `members_that_have_picked_different_payers_pay_for_one_rival_once`

## Known issue

If a rival is in the way of several ladders while their group has no leader, more than one of them may pay for it once a leader comes. Only a lower top rung limits that.

## How it showed

Two ladders on one parent were in doubt at two members, and a rival replaced the parent. A leader came 1.1 s later. Both ladders then climbed to rung 8, which was 162,000 sat where 92,000 would have done.

Each climb came one roll call after its ladder was adopted, so both were asked for at once, and well inside the 3 s that the second should wait.

## Cause

Each member picks a rival's payer by itself: the first ladder that meets it there. A follower gives the leader a second to act, but that runs out while there is no leader. Its request for a climb names no rival, so the new leader logs it beside its own payer's.

The test shows that with two members that hear the refusals in different orders. The record does not say which member asked for which climb, so this cause is not proved of that run. One member alone paid once in each of 32 orders of rival, refusals, block and election. A later climb of one ladder to rung 9, as the third member woke, was not traced.

## What would fix it

A follower could start its second again when a leader comes, and keep a builder's request only as a doubt until then. Or a request could name its rivals, which changes the group's messages. Neither was tried. By reading, the first is not enough: a follower whose second runs out again still picks its own payer, if only the builders have the rival.
