# heavy-twin-replaces-a-remembered-parent

- **State:** fixed
- **Rank:** 1
- **Kind:** security
- **Found by:** the independent test of connectors
- **Cases:** `a_strangers_heavy_twin_does_not_take_the_place_of_a_remembered_parent`
- **Tests:** `the_lighter_of_two_refused_twins_is_remembered`, `a_forged_parent_takes_the_place_of_no_valid_one`, `a_flood_of_free_parents_parts_no_parent_from_its_child`, `a_strangers_heavy_twin_does_not_take_the_place_of_a_remembered_parent`

## How it showed

- **Steps:** The victim broadcasts a parent of 123 vB with no fee. The stranger broadcasts the same txid with 30 kB more of witness. The victim broadcasts its child, which brings the two to 18 sat/vB.
- **Expected:** It is saved.
- **Got:** `min relay fee not met`: "a chunk pays 5000 sat for 7774 vbytes".

## Cause

The node kept the latest witness of each refused txid, and all strangers share that memory. `rememberparent` checked nothing, so it could also plant an invalid witness. And the oldest went first, so 22 large transactions pushed out every other.

## Fix

The node keeps the lightest valid witness. `rememberparent` verifies its transaction, and drops an invalid one. If a member lacks its coins, or has too much to verify, it keeps the transaction as unproven, and any proven twin takes its place.

When the memory is full, the transaction goes whose size times its age is greatest, with age counted in arrivals. Transactions that are unproven, that spend a remembered one, or that are the fifth on one coin push out only each other once they hold half of the memory.

Dropping the largest first was considered and not built. Memory that had once been filled with small transactions would then refuse every large commitment for ten minutes.

Bounded memory cannot outlast every flood. By arithmetic, a small parent is still lost if about 12,000 other refusals fall between it and its child, and those need thousands of real coins, or else gigabytes.

## Cost

Each member of a group now verifies a refused parent's signatures when it is told of it. This was not measured.
