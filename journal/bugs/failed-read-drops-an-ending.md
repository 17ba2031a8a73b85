# failed-read-drops-an-ending

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** an independent test of the real programs
- **Cases:** `ending_is_told_although_one_read_fails`
- **Tests:** `ending_is_told_although_one_read_fails`

## How it showed

One read failed just as blocks buried a payment. The record went with no `ended` and no `missed`.

## Cause

An event needs its record, and was left out in silence without it.

## Fix

Listeners get `missed` if a failed read costs an `ended`, or a rival's `displaced`. Putting the ending off would not do for a member, which must apply its log.

## Cost

A wallet then asks for all its statuses again.
