# distant-members-split-the-vote

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a rehearsal of the large run
- **Cases:** none
- **Tests:** `two_distant_survivors_do_not_go_on_splitting_the_vote`

## How it showed

A group on several continents had no leader for up to ten seconds after its leader lost power. Packages were parked, and reached the builders in time, but no call was acknowledged.
Some rescues that were sent as a parent and then a child took 8.7 to 10.7 s. The program of 639adf65 has this bug.

## Cause

Election timeouts differ by 80 ms at most, which is less than a message takes between continents. So both survivors stood before either heard of the other. Each granted the other's pre-vote, and then voted for itself, term after term.
The first guess was the gateway's queue, which has a limit of ten seconds. But the members themselves had named no leader for that long.

## Fix

A member that is asking for pre-votes gives up that try when a rival with a longer log, or else a higher id, asks too. It only withdraws, so Raft's safety is untouched.

Seconds until a new leader judges, in the group's simulator, with three members and 200 seeds for each row:

| The survivors' round trip | Before, median and p99 | After |
|--:|--:|--:|
| 10 ms | 0.33, 0.89 | 0.17, 0.50 |
| 100 ms | 1.5, 5.8 | 0.46, 0.77 |
| 200 ms | 4.5, 11 | 0.91, 1.0 |
| 265 ms | 5.3, 15 | 1.1, 3.9 |
| 340 ms | 5.7, 23 | 3.8, 5.8 |

A round trip near the election timeout of 300 ms still takes several terms, until [the timeouts double](slow-members-elect-for-ever.md).
