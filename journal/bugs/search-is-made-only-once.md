# search-is-made-only-once

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent attempt to break the fixes of delivery
- **Cases:** `rescue_off_the_routes_returns_to_a_builder_that_restarts`, `rescue_off_the_routes_is_searched_for_after_its_own_node_restarts`, `privacy_of_payments_does_not_keep_a_rescue_from_being_searched_for`
- **Tests:** `a_search_brings_a_package_back_to_a_builder_that_restarts`, `a_package_is_searched_for_after_its_node_restarts`, `a_search_that_is_lost_is_made_again`, `a_package_is_searched_for_whatever_the_privacy_of_payments`

## How it showed

These are forms of [junk off the routes](junk-starves-a-link-off-the-routes.md). A full relay held gossip back. The rescue was not delivered in 25 s after the builder or its own node restarted, or with `when_gossip_fails = false`.

## Cause

The sender searched once, and only while a record was new. It also applied the payments' privacy setting to packages.

## Fix

A parcel is searched for whenever most builders owe an answer that no route brings. That is repeated every ten seconds, which also renews its receipts. [Searches](../searches.md#repeats) has the budgets. The privacy setting now holds back only payments.

## Cost

By reasoning, a node off the routes makes each relay without a courier send up to 1 KiB a second more. That renews about one small package each ten seconds, so with more of them some receipts still expire. A repeat waits until ten seconds after the last search, since carriers drop an earlier one as an echo.
