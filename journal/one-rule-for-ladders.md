# One rule for ladders

**The problem.** Of the bugs that were open at f7429a71, ladders had the most. Each earlier fix had added an exception where its bug showed, so a rung was raised in five places: the count of blocks, the deadline, a copy, a builder's refusal and the search of the pool. None knew what the ladder was for. Five bugs came from that:

| Bug | It paid | What would do |
|---|--:|--:|
| [The commitment has confirmed](bugs/ladder-climbs-for-a-confirmed-commitment.md) | 40,000 sat | 500 |
| [The commitment pays enough](bugs/ladder-pays-for-a-commitment-that-needs-no-help.md) | 10,000 | 500 |
| [A side member is cheap](bugs/cheap-side-member-sends-a-ladder-to-the-top.md) | 1,000,000 | 5,000 |
| [A side member is pinned](bugs/blocked-side-member-stops-a-ladder.md) | No rung got in | 4,000 |
| [Three ladders have one rival](bugs/every-ladder-pays-for-one-rival.md) | 90,000 | 36,000 |

## The decision

[`decide`](../crates/saved/src/ladder/rule.rs) takes where a ladder stands, the state of its goal, and the evidence. It returns a rung and a reason. It reads no pool, clock or chain. Blocks and builders' refusals now only leave evidence, and a dry run only describes one rung.

Five rules were to go into it. Two are not about a rung, and are kept where their facts are:

| Rule | Where it is |
|---|---|
| 1. A ladder is its rungs and their ancestors | A rung's `Prospect`. What ends a ladder is for the chain's status. |
| 2. A ladder has a goal | `GoalState`, and the chunk that a `Prospect` is priced by |
| 3. A deadline and its height come from one view | The function gets only `blocks_left`, so it cannot compare two views |
| 4. A repeat is no new wish | Superseding. A repeat is no evidence, so the function never hears of one. |
| 5. One rival pays for one climb | `Prospect::RivalIsPaid`, and the same table for builders' refusals |

Prospects come through a closure. A list would be plainer, but takes 64 dry runs for each review, where most take one.

## The goal of a ladder that an earlier release saved

| Option | If it is wrong |
|---|---|
| Work it out from the record | An anchor's child may also claim an HTLC, which looks like a fee coin. Its wallet was promised a deadline, and had no option to say so. It loses the HTLC. |
| **Keep the rung** | The ladder pays as before, and at most its top rung, which the wallet has signed. |

The second loss is bounded, and the first is not. A record also does not say whether its parents came unconfirmed. For the same reason, a confirmed parent in the call from which a rung takes more than an anchor makes the rung the goal.

A member of f7429a71 stops at an entry that has a goal. The first version missed that a group upgrades one member at a time, and `anchor_ladder_stops_no_member_that_awaits_its_upgrade` showed it. So new ladders also get the rung while a member is known to be that old. One that has never been heard counts as new, or a group with a dead member would overpay unseen. [Restores needed the same](bugs/restore-stops-an-older-member.md).

## The goal of a repeat

The first plan was to work the goal out anew for each call, as a repeat gives a new deadline. But a wallet that restarts sends everything again, and by then the commitment may have confirmed. Its ladder would turn into one that climbs. So a repeat keeps the goal, unless it asks for the rung.

That needs a third stored value. An arming or a copy whose parents had already confirmed has the rung as its goal, but must not pass for a wish when it meets the earlier record.

## Side members

Rule 1 says that a side member does not price a ladder. One promise stands against that: [a rival of a side member is outbid](bugs/rival-of-a-side-member-stops-a-ladder.md) by the cheapest rung that can, and a case has checked it since that bug. The wallet saved that member too, and nothing else can pay for it. So that stays, [though only from the first rung](bugs/returning-rival-of-a-side-member-tops-a-ladder.md). Its feerate, its lock, the floor and a pin beyond every rung no longer count.

| Option | |
|---|---|
| Try a rung only with its ancestors | A side member that pays well for the parent would not help at the first call, so the ladder would overpay. |
| **Try the whole package, and do without the side members if it is refused** | Chosen. It costs a second dry run only then. |
| Save side members as records of their own | A status, an abandonment and a backup would each have to join them again. |

## One rival

| Option | |
|---|---|
| Raise one ladder when several refusals name the same conflicts | It misses a group's leader, where every ladder sees the rival in its own pool until the first climb is committed. |
| **Note each rival that a chosen rung replaces, for 3 s** | Chosen. The pool's refusals and the builders' go by the same table. |

The first payer stays so until its time is over, so two ladders never wait for each other. A ladder waits at most 3 s on one rung for the builders' refusals, however many rivals come.

## The property

A ladder never pays more than the cheapest rung that gets its goal into the next block, unless a block has passed it over or its deadline is near. It never misses a deadline that a rung could meet.

- `a_ladder_pays_only_what_its_goal_needs_and_misses_no_deadline` checks the function for all 6,899,904 cases of three rungs. What it has already sent, and what the builders ask, count as owed.
- `random_ladders_show_just_the_rung_that_their_goal_calls_for` checks the evidence too. It runs 500 histories of prices, blocks, restarts and repeats on a real pool, against plain arithmetic.
