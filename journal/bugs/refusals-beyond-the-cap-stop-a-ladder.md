# refusals-beyond-the-cap-stop-a-ladder

- **State:** open
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the independent test of delivery
- **Cases:** `ladder_hears_refusals_among_many_refused_packages`
- **Tests:** none

## Known issue

Among many pinned packages, a pinned ladder never climbs.

## How it showed

- **Steps:** A full relay saves 4,200 packages that 16 builders refuse. Submit a ladder whose first rung is pinned at the builders.
- **Expected:** It climbs to its fifth rung at once, as it does before those packages.
- **Got:** It stays on its first rung, which no builder holds. Its status says `holding` 0, and `refusing` is empty. So the wallet sees no quote either.

## Cause

`crates/delivery/src/sender/hearing.rs:167` drops every new refusal once 65,536 are kept. The oldest keep their places, whatever their deadlines. A ladder goes only by the refusals that are kept. Lines are those of 5c6418f6.
