# refusals-beyond-the-cap-stop-a-ladder

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the independent test of delivery
- **Cases:** `ladder_hears_refusals_among_many_refused_packages`
- **Tests:** `a_quote_is_kept_however_many_other_parcels_are_refused`, `without_room_a_refusal_keeps_its_reason_and_its_quote`

## How it showed

Sixteen builders refused 4,200 packages of a full relay. A ladder that was then pinned at all of them stayed on its first rung, and its status listed no refusal.

## Cause

The sender dropped every new refusal once it had 65,536, and a ladder goes only by those that are kept.

## Fix

[No refusal is dropped](../../crates/delivery/src/refusals.rs), of a package or of a payment. Builders that say the same of a parcel share one copy.
The bound is now 64 MiB for texts and lists of conflicts, of which payments get half. Beyond it a refusal keeps its reason, its quote and its first eight conflicts.

## Cost

By reasoning, each refusal takes 32 bytes outside that bound, and each distinct one up to 320 more. So the number of parcels bounds them.
