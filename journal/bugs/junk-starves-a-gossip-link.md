# junk-starves-a-gossip-link

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `strangers_whose_checks_are_long_do_not_throttle_an_inbound_link`, `second_copies_among_slow_verdicts_do_not_throttle_the_link`

## Known issue

An attacker who keeps a node's signature checks busy, and sends a few hundred payments a second that outbid yours, can hold yours on one gossip link for over 30 s. It must do so on every path to the builders. Leave the courier on, which takes a payment after 8 s, or use `submitpackage`.

## Cause

A link that is given less than it offers is asked for its best offers first, so a cheap one waits for as long as the junk lasts. A hundred strangers who keep the checks busy leave an inbound link about 50 payments a second.

## Tried

There was a second way to starve a link: twins among slow verdicts shrank its quota of requests. A second copy now shrinks the quota only if that offer had waited for another peer, since no other copy comes of the node's own slowness. That payment now takes 0.2 s, where it took over 30. An attacker who first makes each offer wait for its own could still shrink the quota, which has not been run.

Two cures for the first way were weighed and not built. Giving every other request to the oldest offer does not bound the wait, since the backlog grows by 250 offers a second. Sharing the checks by the fees that links have brought would starve quiet honest links, and junk that only relays hold stakes any fee for nothing.
