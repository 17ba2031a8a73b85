# one-old-greeting-stops-slots-and-accounts

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on groups
- **Cases:** `stopped_old_member_holds_back_no_timed_close`
- **Tests:** none

## Known issue

One greeting from a member of an old release stops timed closes and accounts until it returns upgraded.

## How it showed

An upgraded group's member is replaced from an image that still has f7429a71. The operator notices after 3 s, and stops it. The two others go on, but a timed close for height 5 is still `armed` 20 s after block 9, and every account's package is `storage-failed`. That lasts until the member returns upgraded. `/health` is 200, `listatrisk` is empty, and the status says only that a member is down and that no other may restart. A close that is late can cost an HTLC. It breaks the promise on majorities, "A group goes on while a majority is up", and the promise on firing.

## Cause

group/src/sessions.rs sets `is_earlier_release`, and nothing clears it when the link goes. saved/src/watch/request.rs then also refuses the leader's own release of a due slot. Once the log has had a slot or an account, the old member is stuck anyway, so never go back to the old format. At least let releases pass, and name the cause in `/health`. The cause is read, and the close fired as soon as the member came back new.

## Left to try

No cure has been built. The idea under Cause is untried.
