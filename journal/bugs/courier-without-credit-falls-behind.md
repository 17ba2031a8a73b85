# courier-without-credit-falls-behind

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** none
- **Tests:** `a_busy_courier_that_is_read_slowly_gets_a_rescue_through`, `a_busy_courier_that_is_read_slowly_keeps_up`, `a_rescue_does_not_wait_behind_a_burst_that_is_read_slowly`, `a_besieged_intake_that_reads_promptly_does_not_hold_rescues_back`, `a_link_that_is_late_but_not_slow_holds_no_rescue_back`, `rescues_reach_a_slow_builder_that_has_restarted`

## How it showed

A builder that was flooded and short of CPU read about two messages a second from a courier that had brought it no fees, as is so of every courier after the builder restarts.
A node that sent more fell ever further behind, so its receipts were late, and its packages reached that builder only by gossip.

## Cause

Up to 1,024 offers waited in the link, in the order in which they were sent. Nearly all were of packages that gossip had brought meanwhile, so they earned no credit either.

## Fix

The backlog now waits [at the sender](../../crates/delivery/src/courier/route.rs), where the best go first. On a link that is read slowly, new parcels leave sixteen to a message, as checks.
Only those that the builder lacks are offered, and those earn credit. A burst that left before the link was known to be slow is given up for a new link.

A besieged intake or a full line also makes receipts late, and holding rescues back only harms there. So a link counts as slow only once two requests that left together are answered apart, and a late link is sent two checks to find that out.

At first any request that lay unread for a second closed the window, and a prompt answer or a burst of answers opened it. A model review found that where all messages are late alike, it closed again at once, and each rescue waited for a check's round trip first.
[Three times as many packages were late](../runs/checking.md#builders-that-are-seconds-late) as without the fix. Keeping it open for 15 s after a burst helped only busy nodes: with 5 s of lag a quiet one's rescue took 14 s.

A narrow window also outlasted a builder's return to revision 0, which knows no checks. New parcels then waited for the rounds. They are now offered until the builder shows that it knows checks.

Two simpler forms failed the test of keeping up. With a narrow window alone, the rounds took most of the builder's reads. With one check at a time beside the offers, 20 reads a second carried only 50 packages.

All this was shown in virtual time. [Real floods on three cores](../runs/checking.md#other-runs-of-that-code) did not slow a builder enough to show the bug.

## Cost

- An answer that is half a second late costs two more small messages, and a slow link is noticed a few seconds after it falls behind.
- On a link that has been slow, a rescue that comes with others can take one round trip more, until prompt answers have opened the window.
- Two reads a second carry about 16 receipts a second. A node that sends more than that serves its best packages first.
- A builder of revision 0 knows no checks, and is treated as before.
