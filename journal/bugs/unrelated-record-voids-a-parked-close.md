# unrelated-record-voids-a-parked-close

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on records at the limits
- **Cases:** `every_parked_close_is_adopted_when_the_majority_is_back`
- **Tests:** none

## Known issue

Among tens of thousands of parked calls, a few are never adopted. Repeat each call that got -20.

## How it showed

A group's leader has no majority for a while, and parks 60,000 closes (-20). No two share a coin. When the majority is back, 9 to 13 never reach the log, and the gateway answers -5 for them. Some are dropped, and 4 to 9 stay `parked` at the former leader with no end, while the gateway's `/health` is 200. One call also stayed parked after an outage of 14 s at 3,000 payments a second. It breaks the promise on calls in doubt (a call in doubt is void only if an unknown record bears on it) and the promise on parked calls.

## Cause

By reading, and it fits the rate. In saved/src/calls/survey.rs, `note_contested` takes whatever `double_spenders` (saved/src/catalog/mod.rs) gives for a rival, though that compares 32-bit tags. So saved/src/calls/horizon.rs says `WouldEndLater`, and saved/src/calls/member/parking.rs ends the call as superseded. Each member seeds its index differently. When only the leader has the false match, it drops the call in silence, and the member asks for ever: parking.rs assumes that all rule alike. Read each rival in `note_contested`, and check that it shares a coin. f7429a71 does it too (11 lost, 3 of them parked).

## Left to try

[The cure is built](../hints.md): a rival is read before it voids a call, and a unit test with tags of four bits shows that. The case has yet to confirm it. With the debug build on four cores it parked under 2,000 of its 60,000 closes in time, and so proved nothing. Play it with a release build.
