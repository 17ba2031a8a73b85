# wide-pin-takes-a-ladder-to-the-top

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of delivery
- **Cases:** `idle_builders_quote_for_a_wide_pin`, `a_wide_pin_raises_no_ladder_of_a_group`
- **Tests:** `a_wide_pin_is_outbid_by_the_cheapest_rung_that_can_or_not_at_all`, `a_refusal_with_no_quote_raises_no_ladder`

## How it showed

A ladder of ten rungs spends 20 coins, and each coin gets a rival with 19 descendants. The pin costs 12,545,455 sat, against a top rung of 200,000. The builders' refusals had no quote, and the ladder was on its top rung within a second, still refused. Six chains of 41 did the same without a courier.

## Cause

A quote was found by bisection, and each of some 30 probes compares whole diagrams. A builder gave up after 30,000 operations. The ladder read the missing quote as one sat, and climbed at each refusal.

## Fix

A refusal with no quote raises no ladder. By itself that would leave a ladder under a wide pin that it could outbid, so builders now quote those too.

The search starts from what the broken rule asks for (`crates/pool/src/admission/quote.rs`). For the diagram that is worked out in one pass, as the fee at which the payer's chunk reaches every corner of the old one. The pool's own check then confirms the guess and one sat less, so the quote is still exact. An idle builder allows it twice the work of the verdict, on top of the old 30,000 operations. A crowded one allows the work of one verdict.

Sending a lower bound in place of the quote was not tried: a quote is promised to be exact.

## Cost

By reasoning, the longest turn that a courier can cause is up to three times as long: about 9 ms for 6,400 conflicts. It is charged to that courier as waste.

A ladder that gets no quote climbs only for its own pool, for blocks and for its deadline. That happens at an overloaded builder, under a wide pin at a builder of 5c6418f6, and if one of its parents is no ancestor of its rungs.
