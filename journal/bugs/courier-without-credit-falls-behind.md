# courier-without-credit-falls-behind

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `a_busy_courier_that_is_read_slowly_gets_a_rescue_through`

## Known issue

A builder that is flooded and short of CPU reads only about two messages a second from a courier that has brought it no fees, as is so of every courier after the builder restarts. A node that sends more falls ever further behind, so its receipts are late, and its packages reach that builder only by gossip. If `holding` stays low for ten seconds, submit through a quieter node as well.

## Cause

Up to 1,024 offers wait in the link, in the order in which they were sent. Credit goes only to whoever brings a package first, and a builder forgets it at a restart.

## Tried

Nothing was built. A window that shrinks when answers are late would keep the best
parcel in front, but answers are also late while a builder's intake is besieged, and there it would hold rescues back. That needs the hostile benchmark to judge it.
