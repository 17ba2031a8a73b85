# junk-starves-a-gossip-link

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** none
- **Tests:** `junk_that_outbids_a_rescue_before_a_busy_builder_does_not_hold_it`, `second_copies_among_slow_verdicts_do_not_throttle_the_link`, `second_copies_of_offers_that_have_waited_do_not_hold_a_rescue`

## How it showed

A few hundred payments a second that outbid a rescue held it on one gossip link for over 30 s, once the link had been throttled. A hundred strangers who keep a
node's signature checks busy leave an inbound link about 50 payments a second. Twins among slow verdicts shrink a link's quota of requests to about as many.

## Cause

A link that is given less than it offers is asked for its best offers first, so a cheap one waits for as long as the junk lasts. The sender could tell the two apart
by the ways that they came. But it ranked its offers only in a flood, and 300 a second is none.

## Fix

However a link came to be slow, its receiver now says that it is behind. The sender answers with its shortlist: what has
lately come by a quiet way, ranked. The word goes back along the routes to the builders, so junk that joined the rescue earlier is told from it too. In the intake, one turn in four
passes over a link's pushes, which no quota limits. The tests take 0.7 to 3 s.

What failed, or was given up:

- A second copy shrinks the quota only if its offer had waited for another peer. That stays, but it was no cure: strangers who make each offer wait held the rescue for over 30 s again.
- Giving every other request to the oldest offer does not bound the wait, since the backlog grows by 250 offers a second.
- Ranking every offer at all times would show every neighbour which payments are a node's own.

Two corners remain. Strangers at the node before can [imitate the rescue](imitation-holds-a-rescue-in-gossip.md), and a path that is
[no route](junk-starves-a-link-off-the-routes.md) gets only part of this.

## Cost

Two more messages, which older nodes ignore or are never sent. Any peer can now ask which of the last seconds' payments came by a quiet way, which used to need a flood.
At first that [gave a wallet's payments away](shortlist-shows-a-payment-s-source.md). A node that is overloaded gives up to 80 requests a second on each link to the shortlist, whatever they pay.

## Since then

Shortlists and ranks [are gone](../slow-gossip.md). Carriers take a rescue past the junk.
