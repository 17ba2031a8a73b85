# starved-relay-makes-payments-late

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `nodes_that_cannot_keep_up_with_the_traffic_deliver_payments_in_time`, `a_node_that_is_short_of_cpu_sheds_gossip_and_sooner_if_its_tip_is_late`, `blocks_cease_to_give_way_once_the_tip_is_late`, `blocks_do_not_give_way_at_a_node_whose_ticks_run_late`

## How it showed

A relay with a twentieth of a core fell behind the chain at peak and never caught up ([full-size.md](../full-size.md#what-a-starved-relay-does)). In a simulated network whose nodes could each judge half of the traffic,
310 of 1,100 packages were late.

## Cause

Gossip always had a backlog, and took all the time that there was. Calls and the pieces of blocks waited behind it. The thread that validates blocks gave way to everything, so it had a tenth of
the little CPU that was left. And a payment got its full 8 s of gossip, although the node itself then took seconds to send it by courier.

## Fix

- Each tick that is 100 ms late halves the requests that every peer may have open, and a later one cuts them more. That goes down to two, and ends eager relay. The best offers still go first, so gossip never stops. It doubles again with each round trip once ticks have been on time for a second or so.
- Once the tip has trailed for 30 s, ticks that are 25 ms late do the same, and blocks are validated at full priority. So they are while ticks run 40 ms late.
- A payment's wait for gossip is shorter by sixteen times the lateness of recent ticks, and by 4 s at most.
- A courier's [narrow window](courier-without-credit-falls-behind.md) also opens when eight answers come together. A starved builder answers late but reads everything, and the narrow window made a fifth of the packages late.

No package is then late in that simulation. With five other seeds, one payment of 5,500 took 10.6 s, so there is little margin when the builders too can judge only half. The simulator now also holds calls after a stall, as the daemon always did. [The runs](../runs/cost-of-the-fixes.md#a-starved-relay) have a real relay.

Halving without stopping the quota's growth did nothing on a real relay. Only halving, however late the tick, was undone by each round trip. Calling a tip late after 5 s throttled gossip on a crowded machine in every rush of blocks, and made 18 and more of 40 rescues by gossip late.

## Cost

A starved node's pool lacks the cheaper traffic, which it then fetches with the block, and it passes less on. Its payments show their source to the builders sooner. Where many nodes share few cores, blocks at full priority may make gossip later.
What no shedding cures is [node-too-slow-for-its-own-work](node-too-slow-for-its-own-work.md).
