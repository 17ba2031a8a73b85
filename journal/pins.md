# What each pin costs

**The problem.** A test that a rescue confirms proves little if blocks have room: everything
confirms, the pin included. And a scenario can pass because its attack was never a real one.

**What we did.** Each scenario keeps blocks full at a going rate, reads what both sides paid from the
blocks, and runs again with the defence off, where it must fail. Templates skip what does not fit, so
the backlog has small payments too, or a cheap rescue could slip into the gap at the end of a block.
All figures are from `ferro scenarios` on real processes; `docs/security.md` has the table.

**What it showed.** With pins at 19 sat/vB and a usual bid of 25:

| Pin | The defender pays |
|---|---|
| A full cluster, an inflated witness, a slower replacement | nothing extra |
| 150 separate conflicts | 1.3 times |
| The largest version 3 child | 2.9 times, or 4 with a ladder that doubles |
| That, on a commitment full of HTLCs | 27.5 times |
| A claim tied to a slow version 3 ancestor | 41 times |
| The largest version 2 child | 250 times |

The dearest pin under version 3 is not the stuffed commitment but the tied claim, since the claim
that it is compared with is so small. In every row the attacker paid nothing: its transactions were
replaced or never mined. Exact quotes turn a missed deadline into a known price, and do not deter.
Cycling is different: each round cost the attacker a little more than the victim's own fee (14,949 sat
for three rounds against 4,450), and bought nothing.

**What went wrong on the way.**

- `pool-flushing` once confirmed in block 3 instead of 2. A script that repeated it showed 80
  transactions restored at one node and still unknown to its neighbours four seconds later. They had
  been announced just after a block, against the floors that the neighbours had reported before it,
  and so were left to the slow sweep. That was a bug in gossip, and was fixed there.
- In two runs of three, the same scenario with its defence *off* confirmed in block 6. The script had
  waited for the flood at three of the six nodes; we think that a bystander kept the rescue and a
  sweep brought it back. It now waits for all six, and has not done so since.
- When the courier was added, two scenarios stopped failing with `saved.restore` off: the courier
  carries a saved package to the builders by itself. "Off" now turns off both. Without the second run
  we would not have known that the switch had stopped meaning what it said.

**Not done.** Four scenarios have no off switch. Giving them one means building a txid-keyed refusal
cache, a shared orphan pool, a shared offer queue or replacement by feerate, only to leave it unused.

## Attacks on relay

| Scenario | The attacker | The defence |
|---|---|---|
| `free-relay` | Bumps a transaction with a large witness by one sat at a time | A replacement pays for every byte. |
| `replace-by-feerate` | Alternates a large slow transaction with a small fast one | A replacement must raise the total fee. |
| `reject-cache` | Shows every node spoiled or partial copies of the rescue | Refusals are remembered by witness, and never against a parent. |
| `withholding` | Offers the rescue first, and never sends it | A late request moves on to another peer. |
| `orphan-jamming` | Sends each node 40,000 transactions without parents | Parents travel with their child, and each peer has its own quota. |
| `queue-overflow` | Offers each node 400,000 transactions that do not exist | Each peer's offers queue apart. |
