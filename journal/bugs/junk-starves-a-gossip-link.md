# junk-starves-a-gossip-link

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `strangers_whose_checks_are_long_do_not_throttle_an_inbound_link`, `second_copies_among_slow_verdicts_do_not_throttle_the_link`

## Known issue

An attacker who keeps a node's signature checks busy, and sends a few hundred payments a second that outbid yours, can hold yours on one gossip link for over 30 s. It must do so on every path to the builders. Leave the courier on, which takes a payment after 8 s, or use `submitpackage`.

## Cause

A link that is given less than it offers is asked for its best offers first, so a cheap one waits for as long as the junk lasts. The link is given little in two ways: strangers take most of the checks, or second copies among slow verdicts shrink its quota of requests.
