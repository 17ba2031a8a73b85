# starved-relay-drops-an-unread-peer

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the trace of a failing test
- **Cases:** none
- **Tests:** `a_starved_node_keeps_an_unread_peer_and_lets_it_hear_pings`, `a_drained_link_is_closed_only_if_it_is_still_silent`, `a_link_is_reported_as_drained_only_once_all_its_messages_are_taken`

## How it showed

`hosts_play_the_hostile_benchmark_between_them` failed now and then on two busy cores, with no `one-peer` rescue at the builders in 15 s. [The runs](../runs/black-box.md#the-hostile-benchmarks-test-on-busy-cores) were traced.
A relay with a few hundredths of a core had closed an honest peer's only honest link as silent. That peer then dialled a withholder.

## Cause

Links are read by [shares of the node's CPU](../../crates/transport/src/schedule.rs), and an inbound link that has brought no fees shares a small one with attackers. The node's ticks have a larger share. So it counted seven ticks of silence while the peer's messages lay unread.

## Fix

**A node's own delay is not its peer's.** When a link is overdue, the node asks the transport to *drain* it, and closes it only once that has found nothing to read. Meanwhile it pings the peer, which would otherwise hang up for want of answers.
This holds for gossip links, couriers' links and links that have yet to greet, whichever thread reads them.

Serving any link that has waited a second would also have worked, but gives free identities more of a starved node's time. The open test demanded such a cure: it was a model of the schedule alone, with an assumed cost, and never closed a link.
The tests that replace it leave a link unread for ten minutes.

## Cost

By reasoning, a dead link lasts until its next turn, which is at once unless the node is overloaded. No message or format has changed.

The link is still read late, after 8 s in that model. That is the limit [node-too-slow-for-its-own-work](node-too-slow-for-its-own-work.md). The fix was not run on starved processes.
