# refusal-goes-when-the-parent-confirms

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the promise check, as S27 in `scarce`
- **Cases:** `refusal_goes_when_the_parent_confirms`
- **Tests:** `refusal_goes_when_the_parent_confirms`

## Known issue

When part of a package confirms, a silent builder's refusal leaves `refusing` without a newer answer. Go by `holding`, which does not count that builder.

## Conditions

A builder has refused a package, and is then paused or cut off. Another's block confirms a member or an ancestor, so that what the node would send has changed.
