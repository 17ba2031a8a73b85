# starved-relay-drops-an-unread-peer

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the trace of a failing test
- **Cases:** none
- **Tests:** `a_starved_node_reads_a_quiet_inbound_peer_before_it_takes_it_for_silent`

## Known issue

A relay that is under attack with a few hundredths of a core can drop an honest peer, whose packages are then late. Give each node a core of its own, and leave the courier on.

## Conditions

A relay that is under attack and has only a few hundredths of a core can leave an inbound peer unread for seconds, and then close its link as silent. If that peer has no other honest link and no courier, its packages are late: over 15 s was seen. Nothing is lost. Give each node a core of its own, and leave the courier on.

## How it showed

`hosts_play_the_hostile_benchmark_between_them` failed now and then on two busy cores, with no `one-peer` rescue at the builders in 15 s. [The runs](../runs/black-box.md#the-hostile-benchmarks-test-on-busy-cores) were traced.

## Cause

Links are read by [shares of the time](../../crates/transport/src/schedule.rs). While the chosen and the paying links are busy, inbound gossip links that have brought no fees get a twenty-fifth of it between them, and attackers are in that class too.
The share is of the node's CPU, but the seven seconds after which a link counts as silent are on the clock. The node that is dropped then dials another, which can be a withholder.

The test is a model of the schedule, with the share of a core that was measured. The 5 ms that it gives an attacker's turn is assumed.

Gossip's own limit for unanswered requests now stretches with the node's lateness. For silence, no fix was tried. One would serve any link that has waited a second, but that gives free identities more of a starved node's time.
