# Advice in a builder's refusal

**The problem.** A ladder climbs by its builders' refusals, which name conflicts by txid and quote only a package with one childless member. So it could not tell [a bystander](bugs/unseen-bystander-raises-a-ladder.md) from a theft, and had no price for [a rival of a side member](bugs/rival-of-a-side-member-stops-a-ladder.md). The builder knows both.

## The options

| Way | Against |
|---|---|
| Wait for gossip to bring the unknown conflict | Built first. It still failed 1 history of 5,000, besides those that the property excused. |
| Fetch the conflict from the builder | A new message, a round trip, and up to 128 large transactions for each refusal |
| A new field in the refusal | A node of 5c6418f6 ends a link for it, and signed refusals cross such carriers. |
| Put the rung's price in `shortfall_sat` | A wallet could not tell which of its children that is for. |
| **A few numbers at the end of the refusal's text** | Chosen. Older nodes pass the text on, and show the numbers in `detail`, whose wording was never fixed. |

## What is said

The builder sorts its conflicts, so that two ranges say which are no double-spends and which have children among the others. One count of bystanders would be shorter, but a bystander's child would then look like a pin on the other ladder's rung.

A builder can lie about this, as it can about a quote. The limits on one builder's word are unchanged.

## The property

[The property of ladders that meet](../crates/node/tests/it/ladders/crowds/mod.rs) let any rival excuse any ladder's climb. It now looks at every pool after each turn, and works out by the specification what stands in each ladder's way there.

Seeds 0 to 4,999 pass, on lone nodes and groups. Without the advice, seed 3027 fails. Seeds 21 and 1127 failed at first by the fault of the property, which missed a rival that a node pools and outbids within one turn.
