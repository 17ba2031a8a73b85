# empty-requests-slow-a-snapshot

- **State:** open
- **Rank:** 2
- **Kind:** security
- **Found by:** a model's trial on real processes
- **Cases:** none
- **Tests:** `requests_for_missing_pieces_do_not_slow_a_snapshot`

## Known issue

Strangers that fill a relay's inbound links can slow the snapshot that it serves from 96 MiB/s to 1, by sending 25 kB/s. Give a node that needs one a peer that strangers cannot reach.

## Conditions

95 strangers kept asking the only source for pieces that do not exist. A new node then took 12 s to start from a snapshot of about 10 MB, in place of 2.5. Rescues through that relay were not slowed.

## Cause

Every answer counts as a whole piece against the allowance, even if it is empty, and all links take equal turns. Counting real bytes would make the attacker receive what it takes, but strangers would still share the turns.
