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

Four false alarms of earlier runs were not taught. Their records are gone, and an excuse written from a one-line description could be too wide:

- A full relay accepts by the going price, and need not pool. The checker knows that only by the status of a call's first member.
- A call in doubt can end another call in doubt.
- The price can rise and fall between two readings.
- Upper rungs can lose their coin, and a rung that is sent by hand has its own status.

## What it found

| Bug | Seeds |
|---|---|
| [One rival of a side member sends a ladder to its top](../bugs/cheap-rival-of-a-side-member-tops-a-ladder.md) | 920005, 920008, 920009 |
| [A resting ladder shows a dead rung](../bugs/resting-ladder-shows-a-dead-rung.md) | 920005, 920006 |

**A control.** f7429a71 ran seed 930001, with `rung_is_goal=0 rounds=1 spell=70 only=ladder,side,shared,repeat,bump,redate,chain,arm,cheat faults=cut fault_gap=20 wallets=3`. It overpaid on 20 ladders, and broke rule 5 for 8 rivals of 25. It did not trip the new checks of rules 2 to 4, so nothing here proves that those can fail.

## The runs

They used debug builds, six or seven at once on four cores of a busy machine, with their data in memory. So they say nothing of speed or of power cuts. "Cut" marks the options for deadlines that the script's help gives. A seed fixes a run's choices, but not its timing.

## Left open
