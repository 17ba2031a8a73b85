# courier-without-credit-falls-behind

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `a_busy_courier_that_is_read_slowly_gets_a_rescue_through`, `a_busy_courier_that_is_read_slowly_keeps_up`, `a_rescue_does_not_wait_behind_a_burst_that_is_read_slowly`, `a_besieged_intake_that_reads_promptly_does_not_hold_rescues_back`

## How it showed

A builder that was flooded and short of CPU read about two messages a second from a courier that had brought it no fees, as is so of every courier after the builder restarts.
A node that sent more fell ever further behind, so its receipts were late, and its packages reached that builder only by gossip.

## Cause

Up to 1,024 offers waited in the link, in the order in which they were sent. Nearly all were of packages that gossip had brought meanwhile, so they earned no credit either.

## Fix

The backlog now waits [at the sender](../../crates/relay/src/courier/backlog.rs), where the best go first. Once a request has lain unread for a second, new parcels leave sixteen to a message, as checks.
Only those that the builder lacks are offered, and those earn credit. A burst that left before the link was known to be slow is given up for a new link.

A besieged intake also makes receipts late, and holding rescues back would only harm there. But it answers a check as soon as it reads it, which shows that all before it was read, and opens the window again.

At first only a prompt answer opened it. A builder that is short of CPU answers a second late but reads all that has come, and in the simulator a fifth of its packages were then late. A burst of answers now opens it too.

Two simpler forms failed the test of keeping up. With a narrow window alone, the rounds took most of the builder's reads. With one check at a time beside the offers, 20 reads a second carried only 50 packages.

All this was shown in virtual time. [Real floods on three cores](../runs/checking.md#other-runs-of-that-code) did not slow a builder enough to show the bug.

## Cost

- On a link that has been late, a rescue that comes with others can take one round trip more, until prompt answers have opened the window.
- Two reads a second carry about 16 receipts a second. A node that sends more than that serves its best packages first.
- A builder of revision 0 knows no checks, and is treated as before.
