# One loop, and receipts that stand

## The problem

With [carriers](carriers.md), `ferro bench --hostile` failed its gates, and [receipts lagged](bugs/receipts-lag-through-carriers.md). We guessed that builders' passing on queued behind gossip.
A throwaway build logged each hop of sampled parcels, and each second's messages and turns, in one run of 48 nodes on a crowded machine. It showed other causes.

| At each builder, even one that nobody attacked | A second |
|---|--:|
| Urgent requests, of which about 20 were rescues. The rest were bump loops and junk, which carriers copied to all | 1,500 to 3,100 |
| Messages of questions, from renewals and from payments that gossip had overtaken | 600 to 5,100 |
| Share of a core that its main thread got | 0.2 to 0.6 |

## Decisions

The options were reasoned, and only the chosen ones were built.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| What keeps a signed receipt true? | Each statement names the last one that had a loss | A question for each parcel in each round | That grows with the open payments. |
| | | A digest of what is held | A busy node's would never match, with parcels under way. |
| | | Repeating recent losses | Full pools would send each loss four times, to spare a rare lapse. |
| Whose losses? | A random number's, which changes when it has no parcel | A way back's | Each new carrier would void all receipts. |
| How does a node learn that a refused parcel got in? | The builder gives a hint | Asking again, ever more slowly | The refusal would be shown for too long. |
| What overtakes a link that is read slowly? | The loop's next step, which is a check | Probes, with queues of their own | The test for slowness went too at first. Without a second link, four tests then missed their limits. |
| What is junk to a carrier? | What comes unpaid by a link that has sent 32 KiB unpaid | All that comes by a busy link | A busy wallet's node counted as junk too. |
| Which payments are urgent? | Those of version 3, and those that spend by a script | All of a quiet node's | With 12,000 nodes, nearly all are quiet. |
| Who has a second link? | A node that has sent a package | Every courier | 9,600 pairs do not fit 20,000 open files. |
