# unseen-bystander-raises-a-ladder

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the property of ladders that meet
- **Cases:** none
- **Tests:** `a_bystander_that_never_reaches_the_node_starts_no_fight`, `a_bystander_that_reaches_the_builder_first_starts_no_fight`

## Known issue

A ladder can outbid another of your ladders if a builder has a third transaction in their cluster that your node still lacks 5 s later.

## How it showed

A builder refuses a waiting ladder, and names the other ladder's rung and a txid that the node does not know. The ladder outbids both. It is what [bystander-makes-ladders-fight](bystander-makes-ladders-fight.md) left.

## Cause

That txid may be a theft or a pin, which must be outbid, or a bystander. A refusal does not say which.

## Tried

- **Waiting 5 s for gossip to bring it** (`crates/saved/src/ladder/doubts.rs`). This is kept. Before, the climb came at once, and so could the next. But routine gossip can take 8 s for a hop, and after a reorganization a builder may hold a sibling that no other pool will take. It still showed in 1 history of 5,000, apart from those siblings. A true rival that is named beside another ladder is now outbid 5 s later.
- **Waiting longer, or for good.** Not built. A thief could then hide behind another ladder.
- **Having the builder say why each conflict must go.** Not built. This would end it, but needs a message that nodes of 5c6418f6 cannot read.

The first test above is expected to fail.
