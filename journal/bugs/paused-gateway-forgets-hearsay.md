# paused-gateway-forgets-hearsay

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model review of the fixes
- **Cases:** none
- **Tests:** `a_bump_ends_a_package_whose_gateway_and_leader_have_died`

This is a part of [unseen-package-stays-open](unseen-package-stays-open.md), which stays open.

## How it showed

It was found by reading, and shown in virtual time. A gateway is paused for a minute while a node is down. A bump that has waited in its socket then names no other writer, so it does not end a package that only that
node has. Later calls name [only the latest 16](hearsay-is-forgotten.md).

## Cause

A gateway stops naming a writer once its nodes have been whole for a minute. It took a minute in which it had seen no gap for that, although it had not looked.

## Fix

Only time up to its last look counts, and a second without one is a gap.

## Cost

After a stall of a second, records name the other writers for a minute, as after a start.
