# health-and-alerts-stay-silent

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the model review of 33d1d67
- **Cases:** `healthy_with_no_link_that_brings_blocks`, `alert_fires_when_no_builder_can_be_reached`, `health_is_not_ok_while_every_package_is_refused_for_the_quota`, `stale_tip_is_noticed_after_a_block_from_the_future`
- **Tests:** `a_full_quota_is_not_healthy_until_a_block_frees_it`, `an_alert_fires_when_no_builder_at_all_can_be_reached`, `a_couriers_link_is_no_peer_since_it_brings_no_blocks`, `a_tip_from_the_future_grows_stale_like_any_other`, `alerts_fire_for_a_node_that_is_dead_or_cannot_catch_up`, `alerts_fire_for_packages_that_are_in_danger`, `alerts_fire_for_a_disk_that_takes_nothing`, `a_gateways_alerts_fire_as_its_nodes_go_wrong`

## How it showed

`/health` was `ok` with no link that brings blocks, while every rescue was refused for the quota, and 25 intervals after a block whose time was an
hour ahead. `FerroBuildersUnreachable` fired with links to one builder of three, but not with links to none.

## Cause

Each check went by a sign of the trouble, and the alerts had only met made-up series. Any link counted as a peer. The alert wanted requests to have
been sent. A tip's age was its header's alone.

## Fix

Only gossip links count. The node says when a record of 4 KiB would not fit, how many links its courier wants, and how long it has had its tip.
`FerroCannotSave` also follows the same state as `/health`, so it sees a failing disk that gives error -20. The tests cause the trouble of every alert on a real
node or gateway, and give its metrics to `promtool`.

## Cost

The alerts need three new series, so they do not work with older nodes.
