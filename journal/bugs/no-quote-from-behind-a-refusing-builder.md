# no-quote-from-behind-a-refusing-builder

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the promise check, as S27, and a random history of delivery
- **Cases:** `builder_behind_a_refusing_one_gives_no_quote`
- **Tests:** `builder_behind_a_refusing_one_gives_no_quote`

## Conditions

If carriers bring a package to only one builder, and that one refuses it, `refusing` lacks the other builders or keeps their older answers.
Neither the node nor its carriers have a courier, so each request reaches one builder, which is to pass it on. That one holds a conflict. The others then give no quote. One that had refused for a missing
parent, while it was a block behind, kept that reason in the status for as long as it was watched, with its true age.

## Cause

A builder passes on only what its pool holds, so that junk is not multiplied. Of anything else it only asks the others whether they have it, and "no" is not a newer refusal.

## Fix

A builder also passes on a parcel that it refuses for a conflict, or an urgent one that pays too little. Nobody has paid for those, so they have a budget of 64 KiB a second. Beyond that the others are only asked, as before.
