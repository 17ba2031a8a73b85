# Random histories, on the five rules for ladders

**The question.** Do the [rules for ladders](../one-rule-for-ladders.md), repeats and armed deadlines hold on real processes, under load and faults?

[`history_model.py`](../../tests/outside/histories/history_model.py) runs nine nodes and a gateway, with six wallets and their rivals. It kills, pauses, cuts and splits them, takes their disks and restores their backups. A checker then judges the record by the documents. It was two scripts, of which the wide one had all of the other, so the narrow one is now `wide=0`. The wide one's checker serves both.

The rules were taken from the specification, and the checks were written before the ladders' code was read.

## What the checker has learned

Each change is a commit of its own, after the unchanged copy.

| Rule | Stricter | No longer demanded |
|---|---|---|
| 1. A ladder is its rungs and their ancestors | A side member's feerate explains no climb. Its rival switches off no check of climbs or deadlines. | That a rung never outbids such a rival |
| 2. A ladder has a goal | Once every node of a ladder has its goal for good, no higher rung appears. A goal that pays the price allows only the first rung. | A climb, or a rung by the deadline, once parents that may be the goal are confirmed |
| 3. One view | A top rung is excused only by a block that is near the deadline of its own chain. | |
| 4. A repeat is no new wish | A record stays owed after a repeat of an older call. | That such a repeat ends it |
| 5. One rival, one climb | No more of a node's ladders pay for their parent's rivals than there are rivals. | |

The workload gained `rung_is_goal` on 40% of ladders and, if it is wide, side members and three ladders on one parent. All that came before the first run.

| False alarm | What the checker knows now |
|---|---|
| Earlier runs | A child that was saved apart waits for its beaten parent. |
| Earlier runs | A ladder waits behind another's rung that only builders hold, if their refusal names it. |
| Earlier runs | One builder's quote beyond halfway is ignored. |
| 920008 | A rung that outbids a side member's rival must replace the pooled rung too. |
| 910012 | If no parent was missing, the count starts at the end of a lock. The deadline was 21, and not 20. |
| 920012 | Two blocks were made 3 and 4 s after they were asked for, and so came after a rival, and not before it. |
| 940007 | A ladder climbed in the middle of an audit, after the builders' pools had been read. |
| 940001, and earlier runs | The price rose and fell between two readings. The builders' pools show it. |
| 910018 | A version 3 sibling is a rival too. |

These changes have a cost. The checker still fails the climbs to the top of 920008 and 920009, but no longer that of 920005, which had been only one rung over what it allowed. One commit's message says otherwise. Its allowance for a rival is generous, and should be narrowed.

Three false alarms of earlier runs were not taught. Their records are gone, and an excuse written from a one-line description could be too wide:

- A full relay accepts by the going price, and need not pool. The checker knows that only by the status of a call's first member.
- A call in doubt can end another call in doubt.
- Upper rungs can lose their coin, and a rung that is sent by hand has its own status.

## What it found

| Bug | Seeds |
|---|---|
| [One rival of a side member sends a ladder to its top](../bugs/cheap-rival-of-a-side-member-tops-a-ladder.md) | 920005, 920008, 920009 |
| [A resting ladder shows a dead rung](../bugs/resting-ladder-shows-a-dead-rung.md) | 920005, 920006 |

**A control.** f7429a71 ran seed 930001, with `rung_is_goal=0 rounds=1 spell=70 only=ladder,side,shared,repeat,bump,redate,chain,arm,cheat faults=cut fault_gap=20 wallets=3`. It overpaid on 20 ladders, and broke rule 5 for 8 rivals of 25. It did not trip the new checks of rules 2 to 4, so nothing here proves that those can fail.

## The runs

They used debug builds, six or seven at once on four cores of a busy machine, with their data in memory. So they say nothing of speed or of power cuts. "Cut" marks the options for deadlines that the script's help gives. A seed fixes a run's choices, but not its timing.

There were 46 runs, with 74,347 calls and 1,414 faults. None lost a record, had an unsound pool or missed a spend. "Fixed" is 3b9501f5 with the two fixes above. A run that passed was judged by the checker of that moment, and every later change only excuses more.

| Seed | Workload | Program | Calls | Faults | Blocks | Result |
|---|---|---|--:|--:|--:|---|
| 910001 | Narrow | e44976c6 | 1,892 | 39 | 53 | Passed |
| 910002 | Narrow, cut | e44976c6 | 1,026 | 25 | 78 | Passed |
| 910003 | Narrow | e44976c6 | 1,933 | 36 | 68 | Passed |
| 910004 | Narrow | e44976c6 | 1,848 | 33 | 65 | Passed |
| 910005 | Narrow | e44976c6 | 1,830 | 24 | 67 | Passed |
| 910006 | Narrow | e44976c6 | 1,822 | 37 | 63 | Passed |
| 910007 | Narrow, cut | e44976c6 | 996 | 29 | 70 | Passed |
| 910008 | Narrow | e44976c6 | 1,699 | 40 | 56 | Passed |
| 910009 | Narrow | e44976c6 | 1,944 | 34 | 58 | Passed |
| 910010 | Narrow | e44976c6 | 1,741 | 32 | 70 | Passed |
| 910011 | Narrow | e44976c6 | 1,764 | 30 | 59 | Passed |
| 910012 | Narrow, cut | e44976c6 | 1,031 | 34 | 73 | A false alarm |
| 910013 | Narrow | e44976c6 | 1,741 | 32 | 48 | Passed |
| 910014 | Narrow | e44976c6 | 1,564 | 33 | 53 | Passed |
| 910015 | Narrow | e44976c6 | 1,724 | 37 | 56 | Passed |
| 910016 | Narrow | e44976c6 | 1,813 | 26 | 61 | Passed |
| 910017 | Narrow, cut | e44976c6 | 951 | 25 | 69 | Passed |
| 910018 | Narrow | Fixed | 1,810 | 29 | 59 | A false alarm |
| 910019 | Narrow | Fixed | 1,849 | 31 | 55 | Passed |
| 910020 | Narrow | Fixed | 1,818 | 27 | 54 | Left open, 3 |
| 920001 | Wide | e44976c6 | 1,938 | 32 | 61 | Passed |
| 920002 | Wide, cut | e44976c6 | 1,246 | 23 | 74 | Passed |
| 920003 | Wide | e44976c6 | 1,969 | 23 | 62 | Passed |
| 920004 | Wide | e44976c6 | 1,921 | 45 | 59 | Passed |
| 920005 | Wide | e44976c6 | 2,012 | 24 | 61 | Both bugs |
| 920006 | Wide | e44976c6 | 1,950 | 25 | 64 | The dead rung |
| 920007 | Wide, cut | e44976c6 | 1,196 | 27 | 73 | Passed |
| 920008 | Wide | e44976c6 | 1,825 | 34 | 60 | The side member's rival, and a false alarm |
| 920009 | Wide | e44976c6 | 1,945 | 21 | 66 | The side member's rival |
| 920010 | Wide | e44976c6 | 1,511 | 31 | 57 | Passed |
| 920011 | Wide | e44976c6 | 1,964 | 30 | 64 | Passed |
| 920012 | Wide, cut | e44976c6 | 1,098 | 23 | 67 | A false alarm |
| 920013 | Wide | e44976c6 | 1,844 | 42 | 50 | Passed |
| 940001 | Wide | Fixed | 1,476 | 36 | 52 | A false alarm |
| 940002 | Wide, cut | Fixed | 1,000 | 25 | 54 | Passed, but stopped at 700 s after three audits of five |
| 940003 | Wide | Fixed | 1,483 | 22 | 49 | Passed |
| 940004 | Wide | Fixed | 1,437 | 36 | 50 | Left open, 2 |
| 940005 | Wide | Fixed | 1,462 | 35 | 55 | Passed |
| 940006 | Wide | Fixed | 1,526 | 25 | 56 | Passed |
| 940007 | Wide | Fixed | 1,465 | 31 | 58 | Left open, 3 and 4, and a false alarm |
| 940008 | Wide | Fixed | 1,672 | 30 | 59 | Passed |
| 940009 | Wide, cut | Fixed | 1,164 | 28 | 55 | Passed, but stopped at 700 s after three audits of five |
| 940010 | Wide | Fixed | 1,661 | 36 | 52 | Left open, 1 |
| 940011 | Wide | Fixed | 1,712 | 33 | 56 | Passed |
| 940012 | Wide | Fixed | 1,493 | 32 | 56 | Passed |
| 940013 | Wide | Fixed | 1,581 | 32 | 51 | Passed |

The audits of the two stopped runs each asked for over 15,000 quotes, one at a time, and one audit took 300 s or more.

## What those runs left open

| Observation | What it was |
|---|---|
| 1. A deadline from one branch meets the height of another | [A bug](../bugs/split-brings-an-armed-deadline-forward.md), now fixed |
| 2. A member that is catching up shows a dead rung | [A bug](../bugs/member-shows-a-dead-rung.md), now fixed |
| 3. A slow call is told as `superseded`, and then as `saved` | No loss. The node is unchanged, and the manual now says so. |
| 4. A ladder climbed two rungs only when the leader changed | Not found again. Its record is gone. |

**The third** came again in seed 950009. Two calls in doubt were rivals, and the leader adopted the later one first. A follower then dropped its copy of the earlier one as void, and told of that. But the leader knew that neither had been acknowledged, and adopted its own copy. So `superseded` was true only of the follower's copy, and `saved` came 0.1 s later. To tell nothing would leave `waiting` as the last word on a call that is void everywhere. A fourth `reason` would be news to programs that know three.

**The fourth** would be a loss if a leader could leave a ladder under the price. So the checker now demands, at each audit, that no ladder without rivals is left there. That held in 1,577 statuses of the next 40 runs. In 14 earlier runs, no group's ladder climbed without a block, a call, a relative or a rise of the price just before. By design, a new leader climbs for a rival that only its own pool has, which may be what was seen.

## With the stricter checker

[The looser checks](../reviewing-the-checks.md#the-review-from-f7429a71-on) were tightened first. The runs were six to nine at once on six cores of a busy machine. Of the new program's seeds, those that end in 2 or 7 have the options for deadlines.

| Program | Narrow seeds | Wide seeds | Failed a check |
|---|---|---|---|
| 5d1e863f, before the fixes | 950001 to 950010 | 960001 to 960010 | 950008, 950009 and 960003 |
| With the first fixes | 970001 to 970020 | 980001 to 980020 | 970004, 980001, 980007 and 980020 |
| f52d02f6, with the others and the one stamp | 970021 to 970040 | 980021 to 980040 | 980029, 980031, 980034 and 980035 |

| Seed | Traced to |
|---|---|
| 950008 | The first observation. And a false alarm: a void call shared its parent with an acknowledged one. |
| 950009 | The third observation. The checker now allows `superseded` at a group for a call without a verdict that another call bears on. |
| 960003 | The second observation |
| 980001 | [A bug](../bugs/rival-of-one-member-hides-another.md), now fixed |
| 970004 | A false alarm. The price rose from 1.5 to 11 sat/vB just before a block, between two readings. The checker now reads it from that block too. |
| 980007 | A false alarm. The cheat was pooled at the arming, beside a fee coin and with no `funding`, so the count began with the firing. |
| 980020 | A false alarm. Only two rungs of a bump double-spent the old rung, which therefore went on. |
| 980031 | [A bug](../bugs/bump-of-a-conflicted-record-spares-its-remainder.md), now fixed |
| 980029 | A false alarm that was not taught. A full relay allowed three transactions by its saving price, and did not pool them. Two were remainders, whose status has no refusal. The third was of a ladder whose top rung every builder held. |
| 980034 | [A bug](../bugs/refusal-of-an-old-rung-raises-the-new-one.md), now fixed |
| 980035 | A real breach, and probably [this bug](../bugs/members-pick-different-payers.md) |

The checker still fails the records that had bugs. So the goal of 20 clean seeds is met for the narrow workload, and not for the wide one.

## Forty more seeds

Narrow seeds 731001 to 731020 and wide seeds 732001 to 732020 ran four at once on three cores of a busy machine, with their data in memory. Those up to 16 used a release build of e2247589. Those from 17 on used a debug build with the two fixes below. The checker was not changed.

All 20 narrow seeds passed, and 15 of the wide. So the goal of 20 clean seeds is still not met for the wide workload.

| Seed | Traced to |
|---|---|
| 732005 | [A bug](../bugs/bump-leaves-a-parent-to-a-conflicted-record.md), now fixed. It lost a parent. |
| 732007 | [A form that a fix had left](../bugs/split-brings-an-armed-deadline-forward.md#cost), now fixed. A justice paid its top rung early. |
| 732008 | The false alarm of 980029. A ladder waited under a full relay's floor while every builder held it. The checker asks for its first member's status, and three ladders shared that. |
| 732012, 732020 | A false alarm that was not taught. The gateway's status came from a member that was cut off before the last climb, and said `may_be_stale`, as the specification allows. |

The tests of both fixes fail without them.
