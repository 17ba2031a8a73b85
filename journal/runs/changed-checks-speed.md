# The changed checks of the director, the merge and summaries

A model's review of the checks that changed after 0ac83ce4, before [the second run of 12,000](../second-run-of-12000.md). It wrote none of them. **All was read, and nothing was run.**
It found no way in which a rescue could now be timed too short, or a lost transaction pass.

## The merge

| Check | What changed | Verdict |
|---|---|---|
| `origin.rs` | A run counts from the lowest first tip that leads to the highest block. | As strict. Deadlines count from where the network began, and `ferro check` judges them again. |
| `merge.rs`, `Undelivered` | Only the excess over the backlog is counted. | It fails the same runs. The figure is now a lower bound, since the backlog may hold other transactions. |
| `await_announced_blocks` | A host whose nodes are all behind has 30 s. | **Looser.** A builder is a host of one node, so one that is behind at the end had no time and now has 30 s. That is the rule of one machine. Each host now logs its wait, and a report should give the longest. |
| `accounts.rs` | A node is asked again for the same 60 s. | Sound. An error that passes no longer fails the run, but a record must still be shown, and `lost` is final. |
| `omit_own_rewind` | The builder that the director names is excused, in place of the first. | As strict: one builder, one step back, the same 30 s. A reorganization that is later than that still fails. |

## [The director](../director.md)

| Check | What changed | Verdict |
|---|---|---|
| The lookout | A rescue hears of changes, and then looks up the last rounds. | As strict about times, which come from the same polls. The 15 s now bound only a builder's first answer, and the poll that confirms it may be 20 s later. So a builder that holds a rescue and then stalls no longer makes it late. |
| `a_post_times_a_builder_that_the_lookout_cannot_hear` | It expects no second sighting. | As strict. The arrival still needs a confirmation, and new tests cover late news and holding in turn. |
| The reorganization's makers | They are the two quickest builders. | The same blocks and double spends. Its rescues now leave out a quick builder, which is stricter. No slow builder is made to step back any more. |
| The wait after it | 22 s at most | Stricter: more rescues are sent. |
| `Miner::mine` | The quickest is asked after 5 s. | **Slightly easier**, for the director's own blocks only. It passes over a builder that is abreast but needs 5 s for twenty calls, whose block was the likeliest to lack a rescue. |
| The fill's figure | It is a node's last answer. | Sound, with the same gate. A node that fills and then falls silent now passes it. |
| The porters | The builders take from one heap. | The same transactions. A slow builder is handed fewer, and must fetch the rest. |
| The herd's count | It comes 10 s after each operator's block. | Stricter, and it still needs every builder. One failed poll costs one operator's calls, and still fails the run. |
| The leader's power | A fixed member claims the lead, and its host is paused before the cut. | The judge is stricter, by an exact time. **The fault is a little easier:** this cut can come 19 s after the others, and a paused host's kernel still writes and acknowledges. |
| `RELAY_NICENESS` | 5, where it was 10 | No judge, and all relays alike. But they give way less to the load's generator, so the two large runs differ in this too. |

## Summaries and short builders

| Check | What changed | Verdict |
|---|---|---|
| `Rig::status` | Among more than eight builders, a status may take 1.5 s. | As strict among eight or fewer, where it must come at once. It first waited in every network, which was weaker than it need be. Among more it follows the documented wait, but allows that for a rescue's status too, which the product does not hold. |
| `Siege::Swallowing` | It also signs false summaries. | Stricter. |
| `traitor.rs` | It passes `Payments` and `Taken`. | As strict, since it carried payments before. No attack on real nodes forges a summary. |
| The throng's summaries | It follows the subject's greeting, and adds the witnesses' questions. | Follows the product. It is the best case, in which no wallet looks and every fellow takes all. |
| The throng's fellows and carriers | They leave a short subject out of small packages. | Follows `left_to_fellows`. The subject gets fewer copies than before, so old and new figures compare only with the same throng. |
| `a_carrier_leaves_a_short_builder_to_its_fellows_…` | A small package that is no contract's is not carried. | It must still be held within 500 ms. **The promise is weaker:** that first copy now rests on gossip, which this test leaves on. |
| `shedding.rs` | Only a narrow builder hears no relay. | As strict for that one, and a new test asserts the opposite of one that lacks time. |
| `a_loop_that_stays_starved_is_mostly_in_the_background` | 2 to 4 s of 60, where it was 6 to 12 | As strict. Both bounds follow the new constant. |
| `lab/tools/short-builders` (read later, by another review) | The load is told of no process, and the tool fails if a node counted as stopped. | Stricter. The load took a squeezed builder for paused, and did not wait for it. Load, squeeze and limits are the same. A death now shows only by failed calls, and the report has no figures for CPU or memory. Earlier runs may have left the squeezed builders out. |

## Groups and merges

A third review read these, and wrote none of them. It ran only the case that is named below. The cure for returning relays only added tests.

| Check | What changed | Verdict |
|---|---|---|
| The node's model, `check_statuses` | A status may be -20 for a txid of a call that is in doubt. | Follows the product, and no other txid may get it. **A little looser:** the model neither demands that answer nor bounds how long it lasts. `a_call_in_doubt_is_not_denied_while_a_kill_could_bring_it_back` does both. |
| The node's model, `leave_open` | The next listing must have a form of an acknowledged wish. | Stricter. It only adds a violation. |
| `no-leader-no-climb` | A climb needs a rival that a builder may have held, and has a highest rung. | Stricter. The new excuse implies the old one, and each new condition has a doctored history. |
| The model of slots, `form_group` | A stand-in's fence outlasts the forming of a group. | Follows the product. The model allows that refusal and never demands it, but `a_stand_in_that_forms_a_group_still_takes_no_new_state` demands it and its end. |
| `a_sole_survivor_shows_the_top_rung_…` | It is no longer expected to fail. | Stricter, with the same seed and 5 s. A second test shows what is left after 1 s. |
| `no_merge_ends_a_justice_that_has_fired_at_either_store` | The node always has a call of its own. | **Looser.** It leaves out histories that it had covered, and that the product now fails. They are [an open bug of rank 1](../bugs/idle-stand-in-drops-a-fired-justice.md), whose case passes on a8b94f56 and fails after a9931781, which brought it back to cure another. Take that call out once it is fixed. |
| The same, and `no_merge_leaves_a_revoked_state_free_…` | One seed in three begins with a merge that is cut short. | A harder history, but in place of the plain one. For those seeds a dispute counts if either merge lists it. |
| The models in `merges.rs` | They have five more seeds that once failed, and amend the node's records as the command does. | Stricter. |

## What it found besides

| | Now |
|---|---|
| The lab asks for the status of every unconfirmed payment when the calm ends. One status turned [summaries](../summaries.md) off at its node for ten minutes, so the storm could have run without them at two relays in three. | 15 s |
| A reply that was cut short ended a host's readings for good. | Mended |
| If a second builder's death is read only after every other has been confirmed, a rescue is not judged again until some answer changes. | Open. It needs a stall of the director, and can only make a rescue late. |
