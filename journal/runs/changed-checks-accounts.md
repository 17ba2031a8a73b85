# Changed checks: accounts, the plugin, small numbers and a builder's own package

This is a model's review of the changes since d8508d99. It wrote none of them. It read the Rust tests and did not run them.

| Check | What changed | Verdict |
|---|---|---|
| `a_strangers_doomed_pins_take_no_other_strangers_claim_from_the_builders` (a8f9b69f) | It failed, and its timing was changed. Ten pins came over 30 s with no answer from the builders, and now come in half a second. | **Looser.** The first form was right: [real processes fail in that way](../bugs/unanswered-pins-take-a-strangers-claim-from-the-builders.md), with no fault. The new form is worth keeping beside it. |
| `an_accounts_repeats_leave_room_for_anothers_arming`, `an_accounts_bumps_leave_room_for_anothers_rescue` | A padded call may be refused for its account's own quota. | As strict. The other account's verdict is the same. Both were run: they fail on d8508d99 and pass now. |
| `a_reader_gets_every_event_or_is_told_of_the_gap` | Each event has its id, and an account's viewer is asked too. | Stricter. |
| `every_other_refusal_is_passed_on` | The refused rival is a payment, where it was a commitment. A new test has three rivals of a commitment. | As strict, by a changed rule. No test has the partner's current commitment under a dear pin, where the old answer served better. |
| `one_of_many_builders_skips_every_other_round_while_the_rival_in_a_refusal_stands` | It allows 80 offers in 20 s, where it allowed 16. | Looser on traffic, by a changed rule: the old bound was the bug. The withdrawal must still be answered, and a new test covers the cure. |
| `each_fellow_is_offered_a_loser_once_more_although_one_is_slow_to_answer` | At most 32 offers in 4.4 s, where it was exactly 16 in 10 s. | Looser. It would pass with no second offer, against its name, and no longer looks at later rounds beside a slow fellow. |
| `only_a_new_call_may_not_end_in_a_small_number` | Only a new call is refused. | As strict, by a changed rule. It asserts the same reason, and that it is policy. |
| `a_header_never_gains_any_access_or_any_account_s_records` | A wallet that asks for `read-only` gets a role of its own, and no header may widen a view. | Stricter. |
| The pool's `QUOTED` options, in its examples and its model | `is_saved: false` became `is_new_call: false`, which means the opposite. | By the changed rule, they now judge as gossip does. One example covers the refusal. |
| `saved`'s test helpers, and `searches.rs` | Visibility, and a new field. | No change. |

`record_of_the_last_release_that_ends_in_a_small_number_is_offered` proves nothing with f7429a71 as the last release, which already refuses its spend. It needs 5c6418f6.
