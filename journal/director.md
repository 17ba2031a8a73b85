# A director that waits for nobody

[The run of 12,000](run-of-12000.md) was easier than planned, and its director's figures said little about the nodes. Each fault had the same form: **the lab waited for, or worked in step with, whatever was slowest.**
None of these cures has met 12,000 nodes yet.

## The stall

Forty posts each report a round every 10 ms. For each round the director walked every open rescue under one lock, and woke the task of each that the round had covered, which then compared 40 spans with each other.
A late rescue stays open for 35 s, so 45 a second keep about 1,500 open.

Forty scripted posts reproduced it. Eleven lacked every rescue, and each sent 21 rounds in which nothing changed, which is 0.21 s of news. Every round covered every rescue, as a slow builder's do.
These are single runs of the test build, on four busy cores.

| Open rescues | Elapsed; CPU, s |
|--:|--:|
| 300 | 0.24; 0.22 |
| 1,500 | 2.9; 4.6 |
| 20,000 | 64; 112 |

So it fell behind for good at a few hundred, and its own lateness then kept more open.

The repeats had a purpose. An arrival is a moment at which 95% held a rescue *at once*, so each builder must be seen to hold it still, after the last one got it.

| Option | |
|---|---|
| A lock for each post, or more threads | Not tried: the cost would still grow with lateness |
| A post repeats an answer after 1, 2, 4, ... rounds | Not built. The proof of an arrival would lag by as long again, and a block in between hides a confirmed rescue for one poll, which would add to its time |
| **A rescue hears only of changes, and looks up the last rounds itself once 95% hold it** | Chosen. A round costs one store, and the times still come from the posts' own polls |

A change carries the last poll that gave the old answer, which is all that a cycled rescue needs. The same code serves the benchmark on one machine.
`rounds_that_change_nothing_wake_no_rescue_however_many_are_open` counts what 20,000 rescues are told. All of it, with 800,000 first answers and 98 such rounds from each post, takes about 4 s of CPU, where 21 rounds took 112. A post still looks at each open rescue in each round, and its builder is asked as much as before.

## Other waits

| What waited | Now |
|---|---|
| The herd's count at every builder came when its last timed close had arrived or been given up: after 35 s in place of 10 | It comes after ten seconds |
| That count ran in one task, and one builder that did not answer ended it without a trace | A task for each builder. One that does not answer lacks everything, and is named |
| The rescues after the reorganization waited for all earlier ones, up to 57 s, and then for two builders without a limit | For 22 s at most, and for the reorganizer and the quickest other |
| The attacks began after the fill's last polls, the funding and a call to one builder: 4 s late | None of them can hold up the start |
| The director's own blocks were asked of one builder, however far behind | The quickest is asked after 5 s |

Two remain. The reorganization waits up to 15 s for relays to acknowledge the rescues that it will bury, which must come before their rivals. And blocks are read one at a time, from the first builder to show them, so a slow one can leave the director's height low. That only shortens deadlines.

## The reorganization

Builder 7 made the old branch and builder 0 the new, whatever their state. Now the builders race: the first to answer ten pairs of calls at the best height makes the old branch, and the first other to do so on that branch makes the new.
The 124 double spends go in one call, where each took its own. The blocks are the same. The merge excuses the step back of the builder that the director names, in place of builder 0's.

The reorganizer is not counted for the reorganization's rescues. That used to leave out a slow builder, and now leaves out a quick one.
In the first small run the closing block came on the old branch, so the seventh only drew level, and nobody switched for 22 s. The reorganizer now adds a block at once in that case.
A builder that stalls after it has won is not replaced, since a second step back would need a second excuse.

## The fill

**"The emptiest relay held nothing" was probably the lab's error.** A poll that failed or took 5 s counted as 0%, and the phase took 49 s of its 45, which fits a last poll that ran out. That relay's true figure is not in the records.
The rest is read from the code:

- One relay that was slow or silent held back the builders' share for half of the time, 22 s.
- Each builder had a fixed fortieth to hand in, and a broken link was not noticed. Two slow builders leave every pool 95% full, which is what we saw.
- The funding went to one builder after another, without a limit. A slow one held up all the rest, which may explain 33 rescues that were refused for missing inputs.

Now the builders take from one heap as fast as they answer, and what one sits on for 2 s is offered to another. The builders' share starts when nine relays in ten are full. A node's figure is its last answer, and 0% if it gave none.
A host of 52 must still take 4 GB in those 45 s, which no change to the lab can help.

## The leader's power

The faults are ordered beforehand, for fixed hosts, and a group changes its leader whenever a member has had a block for two seconds longer than the leader.

| Option | |
|---|---|
| Read the leader from the log, and order the cut then | The last run: the lead moved in the two seconds between |
| `claimlead` at a fixed member | Not enough by itself: a leader heeds it only from a member that is as good a judge, and hands back to a better one |
| Each member's host kills its own if it leads | That loses no unsynced writes |
| **`claimlead`, and pause the host at a moment when its member leads** | Chosen. To its peers a paused member is one without power, and the cut that follows drops the unsynced writes |

If that member cannot get the lead within 18 s, its power is cut all the same, and the report misses that goal. The judge now has the moment at which a leader was first seen, where it had the second before.

## Two trials on one machine

Both played `large-trial` on a machine with a load average of 100 to 230, and **both storms starved**, so they try the apparatus and say nothing of the nodes.
In the second, a relay's main thread had run for 4 s and waited 181 s for a core, and a builder's 53 and 220.

| | The old director, on four cores | The new, on six |
|---|--:|--:|
| The fill, s | 33 | 8 |
| From the reorganization's time to its deciding block, s | 49 | 39 |
| From then until rescues went on, s | 57 | 22 |
| The director's longest stall, s | Not measured | 0.8 |
| The fixed member | | Led, and was paused 0.3 s after its time |

Of those 39 s, up to 25 were the waits for starved relays. **So the reorganization is on time past slow builders only if relays answer.**
