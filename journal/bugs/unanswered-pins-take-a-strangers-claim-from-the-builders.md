# unanswered-pins-take-a-strangers-claim-from-the-builders

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's review of [a changed test](../runs/changed-checks-accounts.md), and then a test on real processes
- **Cases:** `a_strangers_claim_is_offered_beside_a_burst_of_doomed_pins`
- **Tests:** none

## Known issue

At a full relay that has restarted, one stranger's burst of large doomed broadcasts can keep another's waiting claim from a builder that has lost it. Give your own Lightning nodes a wallet's password, or the Electrum server's private listener.

## How it showed

A stranger's claim waited at a full relay, and the builder held it. Another stranger sent 126 pins, of 40 MB in all, in two seconds. The builder took none. Twelve seconds later the claim's status fell to `asked: false`. The builder was restarted, and did not get the claim within 20 s. Without the pins it had it within a second. The case failed in three runs of five, on busy cores.

If the pins all spend one coin, they come slowly enough to be refused, and the claim stays. A restart of the relay then had the same effect, for at least 45 s.

It breaks the promise that a saved package which beats the going price reaches the builders within ten seconds. It is what [the shared room](dead-records-take-a-waiting-ladder-from-the-builders.md) left of that bug among strangers. d8508d99 does the same.

## Cause

By the code and the timing: `Held::is_doubted` in `saved/src/cache/mod.rs` doubts a stranger's record only while it is new or refused. Large ones take turns on their way to the builders, so most have no answer after their 12 s, and then rank by the fee that they claim. `was_taken` is lost at a restart, and when a record leaves memory.

The first form of `a_strangers_doomed_pins_take_no_other_strangers_claim_from_the_builders` failed for this reason, and a8f9b69f changed its timing.

## What is fixed

A stranger's record is now doubted until some pool has taken it, answered or not. That test has its first timing again, and passes. The case passed in its one run.

## Left to try

After a restart no record counts as taken, so by reading the pins still outrank the claim. The case does not restart the relay yet.
