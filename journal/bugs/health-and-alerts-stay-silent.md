# health-and-alerts-stay-silent

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Cases:** `healthy_with_no_link_that_brings_blocks`, `alert_fires_when_no_builder_can_be_reached`, `health_is_not_ok_while_every_package_is_refused_for_the_quota`, `stale_tip_is_noticed_after_a_block_from_the_future`
- **Tests:** none

## Known issue

With no gossip link, no builder, a full quota, or a stale tip from the future.
