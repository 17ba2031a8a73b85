# relay-refuses-rescues-once-its-link-is-back

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on nodes under load
- **Cases:** `a_relay_that_catches_up_takes_rescues_as_it_did_in_the_cut`
- **Tests:** `woken_relay_saves_a_rescue_while_it_awaits_the_builders`, `a_relay_that_is_behind_or_has_woken_saves_and_sends_and_refuses_nothing_for_its_tip`, `a_relay_that_is_behind_climbs_by_the_builders_height`, `only_the_first_of_a_row_of_pauses_holds_rescues_back`

## How it showed

A relay takes every rescue while it is cut off. When the link returns, at 8 Mbit/s, and it learns of six blocks with 240,000 payments, it refuses every rescue with -28 for 20 to 22 s, until it has the last block. Its couriers work meanwhile, and it knows more than it did in the cut. With the same payments in two blocks it refuses none. After a pause of 1.5 s on such a link it refused for 5 to 8 s. Its ladders stop too: at 4 Mbit/s, a top rung that was due at the deadline − 2 reached the builder 60 s late, a whole block, against 4 s from a relay that lacked the same blocks and stayed ready (one run each). This is the lead of the run of 12,000, and the specification allows it. It defeats the promises on the ten seconds and climbing just after a partition, when closes are likeliest.

## Cause

One condition, readiness, decided whether a node gives reads and whether it saves and climbs. A node lost it at three blocks behind, or at a pause of a second, and got it back only with the best block. A starved relay's own long turns look like pauses. f7429a71 refuses too (23 s).

## Fix

**A relay that has started saves, arms, abandons, sends and climbs on whichever tip it has**, as one that is cut off always did. A refusal that a newer block could lift is -28. Such calls also pass the reads that the main loop holds back for an unready node.
After a pause it waits one second for the builders' word, which is enough for a healthy node, and further pauses do not add to that. Each tip that it acts on is one that it would have had without the delay, so nothing fires that would not have.

A builder still refuses, and so does a relay in its start or between the tips of a deep reorganization. Reads, statuses, dry runs and restores still wait.

**A package that spends a coin which only a missing block has stays -28**, unless the call includes the parent or the pool has it. The node can check neither its signature nor its fee. Acknowledging it would break the promise that nothing invalid or unpaid is acknowledged. Sending it and answering -28 would break the one that a refusal changes nothing, and the wallet might pay twice.

## Cost

A relay that is catching up may acknowledge a package whose coin a missing block has spent. The record is then conflicted. It also offers records that have confirmed in those blocks. That climbing for them would cost no fee was [a wrong guess](woken-relay-raises-a-ladder-for-nothing.md).

Its case passed in one run with an optimized build.
