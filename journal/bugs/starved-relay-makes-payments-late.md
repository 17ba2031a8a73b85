# starved-relay-makes-payments-late

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** none
- **Tests:** `nodes_that_cannot_keep_up_with_the_traffic_deliver_payments_in_time`, `starved_nodes_deliver_in_time_with_other_seeds`, `a_node_that_is_behind_keeps_its_intake_short_and_downloads_little_twice`, `blocks_cease_to_give_way_once_the_tip_is_late`

## How it showed

A relay with a twentieth of a core fell behind the chain at peak and never caught up ([full-size.md](../full-size.md#what-a-starved-relay-does)). In a simulated network whose nodes could each judge half of the traffic,
310 of 1,100 packages were late.

## Cause

Gossip always had a backlog, and took all the time that there was. Calls and the pieces of blocks waited behind it. The thread that validates blocks gave way to everything, so it had a tenth of
the little CPU that was left. And a payment got its full 8 s of gossip, although the node itself then took seconds to send it by courier.

## Fix

- Each tick that is 100 ms late halves the requests that every peer may have open, and a later one cuts them more. That goes down to two, and ends eager relay. The best offers still go first, so gossip never stops. It grows again once ticks have been on time for a second or so.
- Once the tip has trailed for 30 s, ticks that are 25 ms late do the same, and blocks are validated at full priority.
- A payment's wait for gossip is shorter by sixteen times the lateness of recent ticks, and by 4 s at most.
- A courier's [narrow window](courier-without-credit-falls-behind.md) is kept for links that are read slowly. A starved builder answers late but reads everything, and the narrow window made a fifth of the packages late.

That passed the test's seed, but 6 of 24 seeds had late payments, of up to 14.4 s. There were three causes.

- Shedding puts the ticks back on time, so a payment that was saved between two late spells got its full 8 s. Lateness is now remembered, and halves in twenty seconds.
- A courier closed its window whenever answers were late, even those that lay unread at its own node.
- Empty answers cost nothing, and opened a quota so far that one delivery stalled the node for over a second. After a late tick a quota now grows by a quarter a tick at most.

No package is then late with any of 56 seeds. The slowest of a run takes 7.6 s in the median, and 8.8 s at worst. The simulator now also holds calls after a stall, as the daemon always did. [The runs](../runs/cost-of-the-fixes.md#a-starved-relay) have a real relay.

Halving without stopping the quota's growth did nothing on a real relay. Only halving, however late the tick, was undone by each round trip. Calling a tip late after 5 s throttled gossip on a crowded machine in every rush of blocks, and made 18 and more of 40 rescues by gossip late.

Validating at full priority as soon as ticks ran 40 ms late kept a starved relay's tip closer, but was undone. On a crowded machine it took the CPU from every main loop in each rush of blocks, which made the ticks later still, and the hostile benchmark failed its gates.

## Cost

A starved node's pool lacks the cheaper traffic, which it then fetches with the block, and it passes less on. Its payments show their source to the builders sooner.
A job for a block that starts at low priority stays there, so such a relay's tip can trail for over 45 s unless it has `job_niceness = 0`.
[Starved builders](starved-builders-make-payments-late.md) remain, and what no shedding cures is [node-too-slow-for-its-own-work](node-too-slow-for-its-own-work.md).

## Since then

The margin was thin. With heartbeats on the links the test's seed fell differently, and five payments took up to 10.9 s. Over 30 seeds the slowest payment of a run took 8.2 s in the median,
with them and without, and 10.9 and 9.9 s at worst. So the wait for gossip is now shorter by 24 times the lateness, and by 6 s at most. That makes 6.8 s in the median, and 8.8 s at worst.
