# rush-under-attack-makes-payments-late

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the hostile benchmark, alternated with 33d1d67
- **Cases:** none
- **Tests:** `a_burst_reaches_the_other_builders_in_time_whichever_one_stalls`, `most_of_a_burst_gets_past_any_one_builder_that_stalls`

## How it showed

While builders were flooded and short of CPU, a rush of full blocks or a reorganization made 1% to 4% of the timed payments in `ferro bench --hostile` take over ten seconds.
In [runs alternated with 33d1d67](../runs/cost-of-the-fixes.md), that had 0, 0 and 1 late, and the latest build had 8, 6 and 0, of about 800. No rescue was late in any. At 4703fcf it was 16, 0 and 0 against 16, 16 and 35, and two rescues by `sendrawtransaction` were late in the last. On the final code it was 0, 0 and 0 against 6, 0 and 10, and no rescue.

## Cause

We traced every offer, request and verdict in four runs at full size. A slow payment is on offer to every builder within a second or so, and waits in their queues of offers. The blocks, the bursts and the attacks together
leave a builder less CPU than the traffic needs, for ten seconds or more. Half of all payments are timed, so the cheapest of those come last. In a flood a relay puts all of its own payments first, so the
order among those of a busy relay ignores what they pay. Builders hardly shed gossip in those runs, but one did in a later run.

The courier should then bring such a payment, but only so many may go to a builder that gossip has a direct way to.

Exactly 16 were late in three runs, which suggested one group of payments. Those histories were not kept, but [a traced run](../runs/cost-of-the-fixes.md#which-payments-are-late) had 16 again, and they were no group.
They were the timed sample of about a thousand late payments, nearly all from the busiest relays and late at one builder. The benchmark timed them rightly.

## Tried

Three causes were removed, and the count fell from between 13 and 35: [slow neighbours taken for forks](slow-neighbour-is-taken-for-a-fork.md), [turns that cheap payments took](cheap-payments-take-the-courier-s-turns.md),
and [bursts in the rescues' way](rescue-waits-behind-a-burst-of-payments.md). The build's profile was renewed at the same time, so their shares are not known.

The trace found two more, which are fixed: [offers of what a builder had confirmed](confirmed-parcels-are-offered-again.md), and [blocks of large transactions](large-transactions-hold-up-a-block.md).

A payment now goes only to the builders that have not shown it, and the rest are asked. The offers that this saves were then given to those builders: if one of eight lacked them, 32 went in a second and 2,048 at once, where 4 and 256 do.
That passed the open test, but only with its bound loosened from payments to offers, which a model review found less strict: it is there to spare the builder that is overloaded. It also [turned away ties](equal-payments-get-no-kept-turns.md). So the budget and the bound are as they were.

Nor had the larger budget been a cure. These runs are on 32 cores that had other work at a lower priority. The last three had the new budget, the cure for confirmed parcels, and only the first try for large transactions.

| Build | Late: rescues, ordinary | Ordinary over 5 s | Calls with no answer | By courier in the reorganization: p50, p99, s | The gates |
|---|---|--:|--:|---|---|
| With the old budget | 0, 0 of 897 | 7 | 1,919 | 0.46, 1.77 | passed |
| Mended | **6**, 0 of 1,094 | 35 | 948 | 0.35, never | **failed** |
| Again | 0, 0 of 762 | 1 | 0 | 0.53, 1.57 | passed |
| Again | **40, 7** of 1,040 | 42 | 1,055 | 0.41, 9.73 | **failed** |

In both failures some relays answered -28, and all but two of the late rescues were sent during the reorganization. The full fix for large transactions is meant for that, and came after these runs.

Shedding is new since 33d1d67, and it held the slowest builder of one run to 400 requests a second. So we built a node that does not shed if it is a builder. In its [one run](../runs/cost-of-the-fixes.md#which-payments-are-late) 16 were late, against 21,
and the branches were not ready in time for the reorganization. The slowest builder then asked for 1,800 to 3,800 a second, and still fell behind. That is no cure, and it was not kept.

## Since carriers

The above is of gossip. Payments now go through carriers, and have [a class of work of their own](../one-loop.md). In six short runs, 9, 0, 0, 0, 0 and 20 of about 450 were late.
The flooded builder then has less CPU than the traffic needs, and reads what the others pass on in order, whatever it pays.

[Another trace](../late-payments.md) found that builders read each other's payments in the rescues' class of work. With that and six smaller causes mended, one whole run of two had 5 of 707 late. After one more fix, three runs had none, which is too few to call it cured.

The slowest that were traced had waited twice: at the flooded builder, by which all of their node's payments entered, and again at the others.

## Fix

A new test shows the ten seconds with whole nodes. A relay sends 5,000 payments in two seconds, one of four builders stalls, and gossip brings the builders nothing. It counts what the other three lack after ten seconds.

| Change | Late, as each builder stalls in turn |
|---|---|
| None | 0, 1,268, 0, 0 |
| [A burst is spread](../../crates/delivery/src/neighbours.rs): beyond 512 payments a second, each 128 enter by the next builder | 0, 388, 0, 420 |
| And [questions go first](../../crates/delivery/src/sender/carried.rs) if most builders have not answered for their payment | 0, 329, 74, 320 |
| And over 16 of those go to each builder separately, unless the builders are slow | 0, 0, 0, 0 |

We had expected the first to be enough, and then blamed the questions about the stalled builder alone, which used up the node's 2,000 a second. But questions too enter by one builder, and could enter by the stalled one. The last change was not tried without the second.

The benchmark had stopped showing the bug at will before this, so it cannot prove the fix. A builder that lacks the CPU for the payments themselves is still late: that is the limit [node-too-slow-for-its-own-work](node-too-slow-for-its-own-work.md).

## Cost

By reasoning, a builder that stalls now delays a part of every large burst by some seconds, and not all of a few. The node then takes another carrier, which is one more chance for a spy. Nothing changes below 512 payments a second but those questions.
