# refusal-goes-when-the-parent-confirms

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the promise check, as S27 in `scarce`
- **Cases:** `refusal_goes_when_the_parent_confirms`
- **Tests:** `refusal_goes_when_the_parent_confirms`

## Conditions

When part of a package confirms, a silent builder's refusal leaves `refusing` without a newer answer.
A builder has refused a package, and is then paused or cut off. Another's block confirms a member or an ancestor, so that what the node would send has changed.

## The fix

Those refusals are kept apart until their builders answer again. A status shows them with their age. No ladder climbs on one, since its quote was for other transactions.
