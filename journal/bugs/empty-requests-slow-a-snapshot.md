# empty-requests-slow-a-snapshot

- **State:** fixed
- **Rank:** 2
- **Kind:** security
- **Found by:** a model's trial on real processes
- **Cases:** none
- **Tests:** `requests_for_missing_pieces_do_not_slow_a_snapshot`, `requests_for_offers_take_nothing_from_pieces`, `requests_for_short_pieces_use_up_only_their_bytes`, `pieces_that_are_never_read_delay_a_snapshot_by_under_a_minute`

## How it showed

95 strangers kept asking the only source for pieces that do not exist. A new node then took 12 s to start from a snapshot of about 10 MB, in place of 2.5. Rescues through that relay were not slowed.

## Cause

Every answer counted as a whole piece against the allowance, even if it was empty or an offer, and all links took equal turns.

## Fix

A request uses up only what its answer takes: its bytes, and 512 for the search. Offers have an allowance of their own.

That leaves real pieces that are asked for and never read. The transport ends a link that leaves 32 MiB unsent, so one that has been sent 40 MiB is known to receive. Such links get every other turn.

These are times for 480 MiB beside 95 strangers, in the tests' virtual time. Alone it takes 5 s.

| The strangers ask for | Before | Now |
|---|--:|--:|
| Offers | 6.2 s | at most 5 s |
| Missing pieces, or real ones of 32 bytes | over 100 s | under 6 s |
| Whole pieces, unread, on ever new links | over 100 s | under 60 s |

Waiting for a link's queue to empty would not help, since a new link's is always empty. Serving first whoever has had least would favour new links too.

That alone let strangers have 180,000 short pieces a second, which the test of floods refuses. So a link that is sent only short pieces shares the allowance of offers.

## Cost

Beside 95 strangers that ask for whole pieces, a newcomer's first 40 MiB still come at 1 MiB/s: until then nothing tells it from them. If one of them really downloads 48 MiB/s, that rate is halved. Strangers that all really download get equal shares, as honest nodes do.
