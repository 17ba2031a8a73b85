# one-report-sets-the-price

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer, security
- **Found by:** the model review of 33d1d67
- **Cases:** `one_builders_price_stands_alone_after_two_blocks_at_once`, `reports_are_forgotten_after_two_blocks_at_once`, `a_restart_sends_a_ladder_up_before_the_builders_have_reported`, `one_builder_of_five_sets_the_going_price`
- **Tests:** `two_blocks_at_once_do_not_leave_the_price_to_one_builder`, `a_restarted_ladder_waits_for_the_builders_price`, `a_missing_report_is_no_vote`, `one_builders_blocks_do_not_set_the_price_of_a_ladder_without_a_courier`, `a_ladder_pays_what_it_must_among_liars_and_faults`

## How it showed

After two blocks in one step a relay had lost most of its price reports. With none left it went by old blocks, and with one left by that builder. After a restart it did the same before any report had come. Ladders went to their top rungs.

## Cause

A report aged by the blocks that the relay connected, though builders usually report before it moves, and do not report again until something changes. The median was then taken of however many were left.

## Fix

A report holds while its link is up, and lapses at the second block after that. The price is what more than half of the published builders ask at the least, and never one builder's if there are two. While a node with a courier lacks that quorum, no price raises a ladder.

Ageing by one for each move of the tip was not enough, since a node catches up in several moves. A wait of a few seconds after a start would only have moved the fault to slower builders.

A model review found that without a courier, one builder could still send a ladder to its top, by filling two of three blocks with payments to itself. A ladder now needs a second builder's block to reach that price too.

## Cost

Without a courier, a ladder follows a real rise in price a block late if one builder has made both dear blocks. While half of the builders are out of a courier's reach, its ladders climb for blocks, refusals and deadlines alone. With some builders dead, the price is a little under the median of the living. A hung builder's report stays until its link times out.
