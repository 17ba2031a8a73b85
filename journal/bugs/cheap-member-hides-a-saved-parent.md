# cheap-member-hides-a-saved-parent

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on armed records
- **Cases:** `saved_parent_can_be_spent_although_its_remainder_has_a_cheap_member`
- **Tests:** `saved_parent_can_be_spent_although_its_remainder_has_a_cheap_member`

## How it showed

A package has a parent of 800 sat, a middle member of 5 sat, and a child that pays for both. A block conflicts the child, so the other two go on as a remainder. The relay is full and keeps the parent out, while the builder holds it. A new child of the parent, of 30,000 sat, gets `bad-txns-inputs-missingorspent`. Without the cheap member it is accepted. It breaks the promise on waiting records: later calls can spend what only this pool's floor keeps out.

## Cause

The remainder as a whole is refused for the minimum feerate, so it does not count as kept out. `needs_child` then asks only whether the spent transaction itself is under that minimum (saved/src/status.rs). That is by reading, and the control agrees. One cure: judge the parent with its own ancestors, apart from the record's other members. f7429a71 does it too.

## Fix

[The rule for parents](../present-parents.md) lets a call bring any saved parent that is valid, whatever keeps the rest of its record out.

## Cost

See that page.
