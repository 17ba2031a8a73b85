# lost-notice-waits-for-a-dead-link

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model review of the fixes
- **Cases:** none
- **Tests:** `a_loss_is_mended_in_time_although_its_notice_is_lost_with_the_link`

## How it showed

A model review suspected it. If a courier's link died without a word, and the builder then lost a package, a node on an island sent it again only after 18 s.

## Cause

Only a new parcel had a silent link replaced. Unanswered checks waited the 15 s after which a link is given up.

## Fix

Five seconds of silence about a check, beyond any wait that the builder asked for, now also start a dial. The old link is kept until the new one is up.

## Cost

A builder that stalls for over five seconds gets one more handshake from each node that has parcels.
