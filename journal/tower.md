# Simulating a watchtower's group

The scenario `group` had only submissions and abandonments, and judged only the replies. Most of the group's bugs were elsewhere: in armings, watches and remainders, in requests that came late, and in rungs that reached the builders although every reply was right. `ferro sim tower` adds those. It is a scenario of its own, so that the seeds of `group` keep their meaning.

## What it adds

| | |
|---|---|
| Calls | Armed packages and ladders, `abandonarmed`, watches, and packages whose child loses a coin. Blocks confirm the cheats and conflicts during the storm. |
| Faults | A router's requests are held for up to 2.5 s. Some or all of a member's reads fail. Its links to the others carry 0.16 to 8 Mbit/s. |
| The order | All those calls are in [the search](linearizability.md). A call that got -20 may end no record that a later call had acknowledged. |
| What is shown | Each transaction at the builder is judged by the first pool that it entered. That must not follow an abandonment which every member had applied, nor any ending if that member has only just started. |
| Afterwards | Every pool is emptied, and the builder must get just the listed records. A sole survivor must fire the last arming. In one seed of seven, 40 large firings over slow links must hold up no call. |

## That it can fail

Each of these fixes was undone in turn, in today's code. The scenario was not run on 5c6418f6.

| Undone | First failing seed | What it said |
|---|--:|---|
| A late removal is void | 1 | No order explains the answers |
| A sole survivor fires unapplied armings | 1 | It has not fired |
| A parked remainder ends with its record | 4 | No order explains the answers |
| An entry is given again after a failed read | 4 | The members differ |
| Notes have a window | 7 | Many firings have held up the group |
| A member that starts shows nothing | 13 | It showed a record that had ended |

## What it found

Seeds 1 to 160 found [a refill that revived a disarmed record](bugs/refilled-member-revives-a-disarmed-record.md) (10), [an `abandonarmed` that acted twice](bugs/abandonarmed-ends-a-later-arming.md) (54), and a search that did not end (120). Seeds 100000 to 100422 found [a firing that stayed parked](bugs/later-arming-stays-parked.md), twice.

Seeds 200000 to 200274 found [a late batch that undid a later call](bugs/late-batch-abandons-a-later-submission.md) (200188).

Later runs had these failures. Each seed draws three or five members, and takes 1.8 s in a debug build.

| Seeds | Whose fault | What happened |
|---|---|---|
| 300018, 300003 | The group's | [An arming and a firing passed an abandonment](bugs/arming-in-doubt-lands-out-of-order.md). |
| 300048, 400160 | The group's | [A leader filled a link with one append](bugs/leader-floods-a-member-with-one-append.md). |
| 200220, and probably 400768 | The judge's | Armings in doubt still waited at a distant leader when the last listings were taken. The judge now wants every request answered first. |
| 500008 and seven more | The judge's | That new rule took a host that had restarted twice while frozen for one run. |
| 500292 | The judge's | A member was 11 blocks behind a builder that made 16 a second. It now gets time after the last. |
| 502173 | The judge's | A reorganization had pooled a channel's conflict, which rightly refused its record. |

About 1,370 seeds from 500000, 501000 and 502000 ran after the fixes, and only those of the last three rows failed. The goal was 5,000.

## Calls in doubt left the search

Each was an open call, and multiplied the orders to try. The model now keeps them itself, and lets each land between any two steps. That also decides seed 3203706 of `group`, which used to run out of steps. The first form of this took over ten minutes on seed 120. So the model forgets calls that are void, its budget counts states, and the tower leaves a channel alone after four doubts.

## The Raft library's documents

The glue was read against the crate's guide and the contract of `RawNode`, and no new mismatch was found. It departs from them in three places, on purpose. Answers to heartbeats do not wait for the disk, since they promise nothing about it. A snapshot that failed is reported as finished, which makes Raft ask the member. And the state may be ahead of the stored commit index, since Raft is never told the state's index.

## What is left

- The routers are a copy of the gateway's rules, and not the gateway. Nothing calls `resumegroup`.
- A member that is behind and has run for 1.5 s may show anything. The judge does not ask whether it heard one that knew better.
- The fault test of real processes has the stricter model, and none of the new calls.
