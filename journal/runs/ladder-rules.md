# Directed tests of the ladders' new rules

A model that had written none of them tried to break [the ladders' rules](../one-rule-for-ladders.md), the default fee cap, the strangers' quota and batches, at 293303b6. It used plain calls and ordinary faults, on real processes of a debug build.

About 55 stories each ran on up to five networks with one builder: a lone relay, a full relay, a group of three behind a gateway, and those with a full builder, or behind a full relay that hides the builder's pool. The transactions were commitments with two keyed anchors or a P2A output, HTLC claims with relative and absolute locks, and sweeps. Only the stories that found something were kept, in `goal_cases.py`.

## Found

| Bug | In f7429a71 |
|---|---|
| [The floor hides the rival of a commitment that pays its way](../bugs/floor-hides-the-rival-of-a-rich-commitment.md) | No |
| [A batch of ladders pays twice for one rival](../bugs/batch-of-ladders-pays-twice-for-one-rival.md) | Yes, up to eight times |
| [A returning rival of a side member takes a ladder to its top](../bugs/returning-rival-of-a-side-member-tops-a-ladder.md) | Yes |
| [A restore leaves a resent ladder its late goal](../bugs/restore-leaves-a-resent-ladder-its-late-goal.md) | It has no goals |

Three of the four need two things at once that the rules' own cases try apart, such as a floor and a rival.

## Held

| Rule | What was tried |
|---|---|
| A confirmed goal raises nothing | Past the deadline: a kill, a pause, an emptied `chain/`, a catch-up at a round trip of 0.8 s, pruning, a snapshot that skips the commitment, each member replaced in turn, and a restore to empty nodes. Also a parked call, a repeat, an arming, a bumped or conflicted side member, and a reorganization that moves the commitment. |
| An undone goal climbs again | Reorganizations of up to 11 blocks, before and after a restart or a restore, near the deadline and far from it. Two commitments under one rung. |
| A goal that pays its way | A full builder, a rise of the price, a poor parent, a pinned fee coin, a restart, no leader, and a partner who pays for the commitment and then withdraws. |
| Side members | Cheap, locked, and unlocked after the goal had confirmed, with the rung pinned. |
| One climb for one rival | Four ladders: saved before the rival, armed, and with the leader killed. |
| Deadlines | An armed HTLC transaction with a lock and a P2A anchor. Going back to a ladder whose bump was abandoned. |
| The fee cap | A quote of 3,000,000 sat for a pin that only the builder has pooled. Forgotten change in a call, a bump, a paired child, a batch, a stranger's broadcast and a group without a leader. A child of a parent of 90,000 vbytes. Repeats after a restart and a reorganization. |
| The strangers' quota | Beyond it: a parent and its child sent apart, a repeat, a bump, a cheap rival of a wallet's payment, and room after a block. |
| Batches | Sixty ladders, with the leader killed 30 ms after they were sent. |

## As the rules say, and yet dear

- An anchor's ladder that is sent again **without** its parent, which the node already has, is a new ladder whose goal is the rung. It went to 160,000 sat after the commitment had confirmed.
- A superseded ladder that is sent again waits behind its bump, but its own deadline takes it to its top, over that bump.

## Not tried

Several builders, load, and a refusal for the price of a return while the goal pays its way. By reading, that one is taken for a floor, so only blocks would raise the ladder.
