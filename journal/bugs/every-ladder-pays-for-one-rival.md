# every-ladder-pays-for-one-rival

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent attempt to break the fixes for ladders
- **Cases:** `one_ladder_pays_for_the_rival_of_a_shared_parent`
- **Tests:** none

## Known issue

If several of a relay's ladders share a parent, each pays the whole price of that parent's rival, although one would do.

## How it showed

Three ladders spend three outputs of one parent, and the builder gets a rival of that for 12,000 sat. They pay 90,000 sat in all. The same ladders at the builder pay 36,000. 5c6418f6 has this too.

## Cause

By reading, each ladder is raised by its own refusal, and all those come before the first climb has removed the rival. No cure has been tried. A ladder could wait a round trip when another has just climbed for the same conflicts.
