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

**A builder's main thread gained about a tenth, where scripted peers had promised 30%.** The runs below do not even prove that tenth. They are `lab/tools/saturated-builder --seconds 15 1 1 --shares 1 1` with seeds 921 to 923, built without LTO, on a machine with a load of 40 to 80.

| | Without summaries | With |
|---|--:|--:|
| Carriers' messages a second, between bursts | 10,100 | 7,200 |
| kB of answers sent a second | 1,440 | 970 |
| `need`, of one program whose peers do or do not know summaries | 0.38, 0.40, 0.42 | 0.34, 0.36, **0.50** |
| `need`, of the commit before and of this one, which was compiled incrementally | 0.42, 0.31, 0.38 | **0.46, 0.34, 0.40** |

The last row probably shows the compiler's settings, and the 0.50 a slow spell of the machine. Neither was shown.

**The trial that promised 30% had dropped the questions too.** It left 1,800 carriers' messages. The rig still asks the storm's 3,000 questions a second, of which 100 are for all builders and bring 2,000 answers to pass back, and adds the witnesses' 300. We could not show which of those vanish. The witnesses of a source's open payments cover most builders, and each of those is renewed as before.

`ferro sim census` ran among 200 nodes and 40 builders at 200 tx/s, with seed 9211, once for each.

| | Before | After |
|---|--:|--:|
| Calm: kB of answers that a builder receives; sends | 23; 45 | 4; 9 |
| Calm: kB of questions that it receives | 4 | 3 |
| The slowest payment past `censors`, which now also sign false summaries, s | 7.4 | 5.0 |
| The same across a `cut` | 6.2 | 4.8 |
| Late with `some-short`, of 2,544 | 52 | 52 |

Those 52 were [payments at the short builders](bugs/payments-are-late-at-a-short-builder.md).

## What is left

In a profile of the rig with summaries, delivery is 28% of the main thread's time outside the kernel, gossip 18%, and judging 11%. Half of delivery's part is carriers' requests, which are now mostly questions, and signing is 6%.

Two small cuts followed. Answers are signed in lots of 64 and not 16, which adds 32 bytes to each. Askers and subscribers are found by hash, where their trees took 2.7%. Neither was timed by itself.

- **Renewals.** A summed-up payment could be renewed at its entry and in turn at a few witnesses. A carrier that swallows notices would then hide a loss for longer.
- **A package's 3.3 copies** are what gets it past a slow link or a hostile carrier, so none was cut. They are decoded before delivery sees them.

## What it costs

- A payment's first status takes up to 1.5 s.
- A client that opens a stream gets the `delivered` of earlier payments then, and not from the log.
- A gateway always has a stream open, so a group's payments get every receipt. So do a builder's own.
- Retries, small networks and older nodes still need the old way, so little could be deleted.
