# One receipt for a payment

**The problem.** Forty builders signed for every payment, and each answer crossed the loop of the builder that it had entered by. [A saturated builder's profile](short-builders.md#the-failure-on-one-machine) gave payments, questions and answers passed back 143 ms of its main thread's 307. The source checked forty signatures, for receipts that mostly nobody read.

**The rule.** Among more than eight builders, a payment that nobody watches gets one builder's *summary* and four witnesses. At any doubt, and for any wallet that looks, it becomes an ordinary parcel.

1. The entry gives it to its fellows in a batch, every 100 ms. Each answers the batch with a bitmap, unsigned, in the packet of its own next batch.
2. The entry signs that it holds the payment, and names the fellows that have taken it. It does so when all have answered, or after 0.4 s, and adds to that after 1 s and 3 s.
3. The source draws four of those, and asks them through its carrier. Three must hold it, and none deny it.
4. Builders that are not named are silent, and get the retries that they always got.

## The options

All but the chosen ones were only reasoned.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| What finds a cut, a slow fellow or a refusal at one? | The fellows' bitmaps, which an honest entry sums up exactly | A sample alone | With 21 builders cut from 19, three witnesses are all on the entry's side once in eight times. |
| | | The peers that heartbeats name | They come up to 8 s late, and only after a link has timed out. |
| What finds a lying entry? | Witnesses that the source draws afterwards | Witnesses that the request names | The entry would give it to just those. |
| | | Eleven receipts, of which one must be honest | That keeps 28% of the answers, and proves no more than that one honest builder has it. |
| | | The fellows' signatures over each batch, passed to the source | It needs no luck, but takes 6 kB and 40 checks for each payment, and says nothing of later losses. |
| | | A fixed panel for each source | Its renewals are cheaper, but a panel that is all hostile would know that it is. |
| How many? | Three of four | Three of three | If one answer in twenty is late, one payment in seven would ask all builders, against one in seventy. |
| What follows a denial, or silence? | All builders are asked, and retries wait 1.5 s more, but never past 4.5 s | A retry at once | That shows the payment to every outbound peer, and hurries gossip. One hostile witness could bring it about. |
| Who watches for a later loss? | The entry and the witnesses. A builder whose heartbeats show a restart or a higher floor is asked, and all are after ten minutes. | A watch at each fellow | That is the state and the renewals that were to go. |
| What does a status show? | Only signed receipts. The first waits up to 1.5 s for them, and the node then gets all for 15 s. That was ten minutes, until a review found that one stock-taking would turn summaries off at most relays. | Counting the summary | A liar could then show a wallet forty holders. |
| What is summed up? | Only what has just added to the entry's pool | Replays too | A batch leaves no watch, so each of forty builders would pass a replay on once. |

**What rests on luck.** With ten hostile builders that all lie, a hostile entry's four witnesses are all its friends once in 650 times. If the carrier is hostile too and drops the honest denial, three of four are once in 30 times. An entry can also give a payment to most builders and name all. Such a payment is left to gossip: the source's neighbours find it by their audits, and builders offer each other all that they pool.

## What it gained

`ferro sim census` among 200 nodes and 40 builders at 200 tx/s, with seed 9211, had no late payment. The slowest took 5.0 s past censors that now also lie, against 7.4 s, and 4.8 s across a cut, against 6.2 s.

## What it costs

- A payment's first status takes up to 1.5 s.
- A client that opens a stream gets the `delivered` of earlier payments then, and not from the log.
- A gateway always has a stream open, so a group's payments get every receipt. So do a builder's own.
- Retries, small networks and older nodes still need the old way, so little could be deleted.
