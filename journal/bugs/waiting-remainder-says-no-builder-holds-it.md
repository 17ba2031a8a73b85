# waiting-remainder-says-no-builder-holds-it

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent check of a record against the promises
- **Cases:** `a_remainder_that_waits_for_its_parent_counts_the_builders_that_hold_it`
- **Tests:** `a_remainder_that_waits_for_its_parent_does_not_say_that_the_builders_are_asked`

## How it showed

- **Steps:** Save [P, C] at a relay. Bump P there, while the builder gets another child of P. The builder refuses the bump, and keeps P and C.
- **Expected:** C's status has `holding` 1, or `asked` false.
- **Got:** `asked` true, `holding` 0 and nobody refusing, for as long as it was watched. The wallet takes C for held by nobody, though the builder has it. In one record all three builders held it.

## Cause

A status drops the receipts of a remainder that waits for a beaten parent (`crates/saved/src/status.rs:170`). `asked` does not know of that (`crates/node/src/builders.rs:33`). Lines are those of 5c6418f6.

## Fix

An open record's `asked` is true only while a parcel has all of it. That also covers a record of which a member cannot be sent, and one that waits on disk for its turn.

Asking the builders about the remainder was rejected. Each that lacks it would be sent it, and would refuse it for the parent that this node must not offer.

## Cost

The wallet does not learn which builders still hold such a remainder.
