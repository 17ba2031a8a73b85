# payment-misses-an-unheard-builder

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_payment_that_gossip_brings_to_three_builders_of_four_reaches_the_fourth`, `every_payment_reaches_a_builder_that_has_no_link_to_the_others_even_if_it_restarts`, `a_payment_under_the_floors_is_not_sent_again_until_they_fall`, `one_silent_builder_of_forty_cannot_draw_a_payment_out_and_two_draw_it_only_to_themselves`, `gossip_between_builders_brings_every_payment_back_to_one_that_restarts_unheard`

## How it showed

A node followed a `sendrawtransaction` at only three builders. If gossip brought it to those and not to others, or not back to one that had restarted, those lacked it until three blocks had left it out.

## Cause

Asking a builder about a payment shows where it came from, so the node reads summaries of everyone's payments instead. Those would cost each builder some 900 Mbit/s if 12,000 nodes read them all.

## Fix

A node now hears from every builder. It reads the summaries of each that has under 128 subscribers, and insists on three.
Each builder also says, in 16 bytes and only when that changes, which builders it has a gossip link to. Nobody can come between two builders on such a link, and gossip must keep promise 3 over it.
So a builder counts as lacking a payment unless it has shown it, or has links to two that have. Its own summaries overrule its links. The payment then goes by courier.
A node that keeps no links warm dials just the builders that its three do not name. Nothing that a node sends for all this depends on its payments.

Whenever a link, a floor or the tip changes, every open payment is judged again, 512 to a turn. That replaces three special cases, two of which went through all payments in one turn.

One builder could draw a payment out by leaving it out of its summaries. Of 30 or more, that now takes two, since promise 3 holds without one. Of fewer it cannot be helped:
an honest builder that gossip has missed sends the same bytes, and may be over 5% of the honest ones.

At first a node counted only the builders that it had links to. So one of 40 could draw every payment out of a node that kept no links warm, by dropping its own gossip links. Such a node now counts the builders that most of its links name.

We did not let nodes ask for the part of a summary that would hold their payment. At peak a part that is cheap enough has a dozen payments a second, and in a quiet network the question alone shows the source.

## Cost

- Two messages of wire revision 2. An older builder is heard only if it is one of the three. Builders beyond the first 128 of the network file are not heard at all.
- A node takes 9 kB a second at peak from each builder that has room, where it took that from three. In a small network of 40 builders that is a third more traffic.
- Of fewer than 30 builders, any one can now draw payments out, and not only one of three.
- While two builders are cut off from the rest, every payment in the network goes by courier and shows its source. Two liars can do the same. [It does not swamp the builders](../runs/checking.md#every-payment-by-courier), but more than doubles their work.
- Where a builder has no room, or did not hold the link when the payment came, the node relies on gossip between builders. A courier steps in beside such a direct link for four payments a second at most.
