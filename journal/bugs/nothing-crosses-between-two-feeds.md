# nothing-crosses-between-two-feeds

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** [directed cases against the feed](../runs/feed-and-retries.md)
- **Cases:** `payments_cross_from_one_builders_feed_to_anothers`, `builders_packages_cross_from_its_feed_to_anothers`
- **Tests:** `packages_cross_between_the_feeds_of_builders_that_only_relays_join`

## How it showed

Four honest, idle relays form a line between two builders, and neither half can dial the other half's builder. Blocks cross. Of 16 payments at the first relay, 4, 10 and 14 took over 10 s to the far builder in three runs. So did all 16 packages that were submitted at the near builder, each time. With `gossip.feed = false` none was late, and none with f7429a71.

It also shows where no builder publishes an address. With three builders, of which one was cut off, the near builders' own packages were late if the cut-off side's relays had only inbound links to the rest, and took 5 s otherwise.

## Cause

By the code, and by which pools held a late payment: each half follows its own builder, so the two relays that meet both say that they need no offers. That takes it for granted that every builder has what any has. Audits went only to inbound peers. What an audit brought was passed down the feed, and was offered to no fed relay on the way up. Only a pool sync was left.

## Fix

Audits go to every peer that has a feed, and what they find is offered on like anything else from outside it. A builder whose courier hears no other builder signs no stamps, so its relays take offers.

## Cost

A relay looks up twice as many names. Where each side of a cut has several builders, a package takes 3 to 6 s for each border between feeds that it must cross.
