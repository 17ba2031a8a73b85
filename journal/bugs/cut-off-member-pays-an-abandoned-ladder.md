# cut-off-member-pays-an-abandoned-ladder

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on groups
- **Cases:** `cut_off_member_pays_no_ended_ladder`
- **Tests:** `a_member_that_is_cut_off_follows_the_commits_that_a_router_brings`, `a_member_that_is_cut_off_applies_what_a_router_brings_even_if_it_led_or_has_restarted`, `a_router_beside_random_cuts_and_restarts_loses_no_commit`, `a_member_that_is_cut_off_pays_no_abandoned_ladder`

## How it showed

One member cannot reach the other two, and all three hear the builder. A ladder is abandoned at 1,000 sat, with `committed` true. Near its deadline the builder gets its rung of 1,024,000 sat. It breaks the promises on ended records and a group's answers. replication.md admits it, and the project's `cut_off_member_pays_no_ended_ladder` fails with no page or mark.

## Cause

The member could not tell itself from a sole survivor. The gateway reached both sides, and passed nothing between them.

## Fix

Any gateway [brings a member without a leader the entries](../without-a-leader.md) that another has committed. So it has abandonments, bumps and resubmissions in their order, whoever made them.

## Cost

Two more methods, for which the gateway needs the members' `rpc.auth`. A member that no such gateway reaches still pays, as does one that has fallen over 64 MiB behind or that the group was resumed without.
With no news it has the same messages as a sole survivor, which must meet the deadline. The abandonment's reply names it.
