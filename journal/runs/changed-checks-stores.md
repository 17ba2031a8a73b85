# Changed checks of merges, damage and firings

This is a model's review, made apart from the changes, of 7130bce1 against d8508d99. The Rust tests were read and not run.

| Check | What changed | Verdict |
|---|---|---|
| `a_merge_leaves_the_last_call_in_true_time_or_is_refused`, and the timeline's unit test | Two random tests against a causal model replace them | Stricter about clocks and lost wishes: no refusal passes. Weaker by design about endings, since a justice or watch that was ended unseen now stays. They have no firing, slot, repeated bump or arming without `funding`, and each of those has a bug, such as [this](../bugs/merge-sends-an-abandoned-timed-payment.md). |
| `a_new_machine_s_calls_follow_a_backup_although_a_clock_was_once_fast` | Deleted | Its rule is gone. But it also cut a merge short at nine places, and the new tests repeat only a whole merge. That is a gap. Six black-box merges that were killed and repeated left the states of a whole one, but listed two or three disputes otherwise. |
| `merge_comes_out_the_same_whenever_and_wherever_it_is_made` | A justice that was disarmed unseen must stay and be listed, and end after the wallet's repeat | As strict about the armed justice, and the second merge must now succeed. The other half follows the new rule, which can cost a fee. |
| `merge_keeps_a_justice_whose_channel_was_disarmed_under_a_fast_clock` | No refusal, and no second arming | Stricter |
| `later_arming_outlasts_a_second_merge…`, `justice_after_a_stand_in` | A refusal no longer passes | Stricter |
| `justice_after_a_settled_merge` | It gains a dispute, and checks the exit status and two ended payments | Stricter, but the justice's second arming no longer decides the outcome |
| `group_and_its_stand_in_keep_the_order_of_their_calls` | One dispute is required, and a first merge always precedes the group's endings | The last assertion is the same. It no longer plays endings that the group makes after its return and before any merge, where a disarmed justice would now stay. |
| The model of armings, `finish` | It clears the mark before it counts the rows | As strict about public states and alarms. It allows idle rows while the mark lasts, and does not ask [what they refuse](../bugs/superseded-row-refuses-an-arming-while-incomplete.md). |
| Three tests in `tests/firing.rs` | They let the firing's write end before they read the events | As strict. The wait is the new rule, and `leaving.rs` tests it. |
| `a_firing_that_cannot_be_read_at_first_still_ends_with_its_row` | The member has the leader's clock | The same assertions. `a_sole_survivor_keeps_only_the_justice…` has the clocks that differ. |
| The rig's `drain_outputs` | It gets the rig's time | No assertion changed |
| The store's tests of damage, failures, salvage, shortages and unstamped logs | New arguments | No assertion changed |
| `places_in` in `disks/test_methods.py` | It parses ticks, and skips only those that fill room | As strict: every value and deletion is still damaged, and now ticks and twins too. Ticks count towards its guard against too few records, which is looser by that. |
