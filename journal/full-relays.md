# A full relay answers as one with room

## The problem

A relay whose pool is full of junk still saves and delivers its wallets' packages. So the builders hold transactions that its own pool lacks. Two separate pieces of code guessed which: one to price replacements, and one to choose what readers see. Each guessed by feerates, and an independent test found five bugs in the guesses. In the worst, [a stranger's pin that no pool held](bugs/replaced-waiting-record-still-pins.md) refused a rescue.

## The rule

The builders hold what the relay has acknowledged, in that order, unless most of them say otherwise.

- **To price a replacement**, [a small pool](../crates/saved/src/outside/roomy.rs) replays every waiting record that spends and conflicts connect to the package. Its own rules settle which have replaced each other.
- **Readers** see the latest spender of a coin, since that had to pay for the earlier ones. So it is with the children of an unconfirmed version 3 transaction.
- **A record that most builders refuse** is left out of that pool, and ranks last for readers. One that half of the answering builders refuse ranks just before it.
- **One that they refuse for a rival** is hidden, although the relay lacks that rival.
- **Only builders that are still heard count**, and only [answers that have not expired](bugs/dead-builders-last-answer-still-counts.md).
- **A stranger's or another account's record that they have yet to answer for** counts only against a package that spends all its coins. Otherwise each of a stream of doomed pins would count for a round trip. It does [replace other records](bugs/unanswered-withdrawal-leaves-a-pin-standing.md), and another stranger's call [waits for the answer](bugs/full-relay-forgets-an-unanswered-payment.md).

A second pool that is kept all the time was not built. It would hold every waiting record in memory, and 900,000 must stay on disk.

## The model

[`a_full_relay_answers_as_a_pool_with_room`](../crates/node/tests/it/delivery/full_relays.rs) makes 25 random calls at a full relay. It compares each verdict, each quote and the set of visible transactions with those of the relay's builder. On the code before these fixes, 9 of seeds 0 to 19 failed: seven on a quote, and two on what was shown. With them, seeds 0 to 199 pass. `FULL_RELAY_SEEDS` sets the count.

It has no ladders, version 3 transactions, blocks or restarts.

## What is left

The builders answer for a whole record. If they refuse only its child, a replacement of its parent is quoted too low, and the wallet gets the true quote from `builder-refused`. So does a wallet whose rival is only at the builders.
