# nothing-crosses-between-two-feeds

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** [directed cases against the feed](../runs/feed-and-retries.md)
- **Cases:** `payments_cross_from_one_builders_feed_to_anothers`, `builders_packages_cross_from_its_feed_to_anothers`
- **Tests:** none

## Known issue

If two builders cannot reach each other, and only relays join them, a transaction can take 40 s or more to reach the one that its wallet cannot dial. Keep the builders linked, or set `gossip.feed = false` on the relays between them.

## How it showed

Four honest, idle relays form a line between two builders, and neither half can dial the other half's builder. Blocks cross. Of 16 payments at the first relay, 4, 10 and 14 took over 10 s to the far builder in three runs. So did all 16 packages that were submitted at the near builder, each time. With `gossip.feed = false` none was late, and none with f7429a71.

It also shows where no builder publishes an address. With three builders, of which one was cut off, the near builders' own packages were late if the cut-off side's relays had only inbound links to the rest, and took 5 s otherwise.

## Cause

By the code, and by which pools held a late payment: each half follows its own builder, so the two relays that meet both say that they need no offers. That takes it for granted that every builder has what any has. Audits go only to inbound peers. What an audit brings is passed down the feed, and is offered to no fed relay on the way up. Only a pool sync is left.

## What would fix it

A relay could offer to a neighbour whose feed has another root, for as long as audits or syncs find what that root lacks. That was not tried.
