# floor-hides-the-rival-of-a-rich-commitment

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the [directed test of the ladders' new rules](../runs/ladder-rules.md)
- **Cases:** `a_commitment_that_pays_its_way_outbids_a_rival_at_a_full_builder`, `a_commitment_that_outbids_its_rival_alone_needs_no_rung_at_a_full_builder`
- **Tests:** `a_refusal_for_the_floor_that_names_a_rival_raises_a_ladder_whose_commitment_pays_its_way`, `a_commitment_that_outbids_its_rival_alone_needs_no_rung_at_a_full_builder`

## How it showed

A commitment pays 25,000 sat, which is twice the going price, and its anchor's ladder starts at 500. The builder's pool is full, and has the partner's commitment of 28,000. A full relay keeps that from the wallet's node. The builder quotes 19,568 sat, yet after 12 s the ladder has not climbed, and the commitment is not delivered. It took the next block to raise it. f7429a71 pays at once, so no release has this.

## Cause

A ladder [ignores refusals for the floor](ladder-pays-for-a-commitment-that-needs-no-help.md) while its goal pays its own way. But a pool checks the floor before the conflicts. So the cheap rung gave the reason, and hid that the commitment was outbid too.

## Fix

Such a refusal is ignored only if it names no rival.

That alone would overpay for a commitment that beats its rival by itself: the builder refuses the whole package, and then takes the commitment as a piece. So a builder no longer names conflicts in a refusal for the floor once its pieces have replaced them all.

## Cost

A txid does not say which coin a rival spends. So a rival of the rung alone raises this ladder too, as it does where the builders have room.
