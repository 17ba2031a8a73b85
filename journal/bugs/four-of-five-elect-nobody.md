# four-of-five-elect-nobody

- **State:** fixed
- **Rank:** 3
- **Kind:** crash or hang
- **Found by:** the independent test of groups under faults
- **Cases:** `four_members_of_five_elect_a_leader`
- **Tests:** `four_of_five_elect_a_leader_although_the_longest_log_has_died_again`

## How it showed

Five members restarted together. The one with the longest log answered the others, and died again before the election. The other four elected nobody.

## Cause

They had taken its last entry as their floor. A floor fell only by the answers of all the others, and the dead member's old answer was among those.

## Fix

A floor also falls to the best log of a majority that is heard now. Those answers would have ended the recovery by themselves, and one of them has every commit in which this member took part.

## Cost

None.
