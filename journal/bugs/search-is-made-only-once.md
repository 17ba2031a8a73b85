# search-is-made-only-once

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent attempt to break the fixes of delivery
- **Cases:** `rescue_off_the_routes_returns_to_a_builder_that_restarts`, `rescue_off_the_routes_is_searched_for_after_its_own_node_restarts`, `privacy_of_payments_does_not_keep_a_rescue_from_being_searched_for`
- **Tests:** none

## Known issue

A node with no courier, whose outbound peers lead to no builder, makes only one search for a package, and none after a restart. Keep the courier on.

## How it showed

These are forms of [junk off the routes](junk-starves-a-link-off-the-routes.md). A full relay held gossip back. The rescue was not delivered in 25 s after the builder or its own node restarted, or with `when_gossip_fails = false`.

## Cause

By reading, the sender searches only while a record is new. It also applies the payments' privacy setting to packages. No cure has been tried.
