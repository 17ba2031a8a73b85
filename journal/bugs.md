# Bugs

Wrong answers that were found after the code had passed its own tests.

## From reading the specification against the running program

A black-box check probed the release binary over RPC, rule by rule.
Quotes, limits, states, receipts and a disk that refuses writes all held. These did not:

| What a user saw | Cause | Test |
|---|---|---|
| Without the courier, a cheap package that was cycled out while its node was down was pooled there after the restart, and had reached no builder 25 s later. A package revived by a reorganization could take over 10 s. | It was announced as new, and peers ignore news of what they saw replaced. Whatever a record brings back is now announced as restored. | `a_package_that_was_cycled_out_while_its_node_was_down_is_heard_again` |
| By gossip alone, a package that had lost to two conflicts at a builder stayed out for 12 s, or until a block, after one of them had gone. So did one that was cycled out at the builder only. Random conflicts among four real nodes showed this in 5 of 260 runs; after the fix two runs took 7 to 8 s, and the rest under 4. | It was parked under its first conflict only, and a refusal was remembered for two blocks whatever became of its grounds. Now it watches four, and a sweep overrides a refusal whose grounds have gone. | `a_loser_gets_in_when_any_of_its_conflicts_goes_however_late` |
| By gossip alone, a package could still wait for a sweep: if its conflict had stood for over 12 s, was a fifth one, or had displaced it when it was too cheap to keep. | Nothing remembered it any more. Now the pool marks the winner, and asks when that leaves ([vacancies](vacancies.md)). | The four in `gossip/tests/vacancies.rs` |
| A fault run found that a restarted node answered from its old tip when its only peer died before sending the one block that it lacked. | Only a node that had fetched something counted as half way. Now one whose peers have all left waits for another, for up to a minute. | `a_node_whose_only_peer_leaves_before_sending_anything_waits_for_another` |
| A ladder pinned at one of three builders never climbed. On one of two builders' own node it could not climb for builders at all. | It waited for two refusals. Now it climbs for more than 5%. | `it_climbs_when_more_than_a_twentieth_of_the_builders_ask` |
| A block that passed a ladder over while its node was down cost no rung. | The height at which the rung was chosen was only in memory. | `blocks_that_pass_it_over_while_the_node_is_down_count_once` |
| With 11 of 12 nodes emptied and restarted together, one answered height 0 on a chain of 30. | It took the word of a peer that was catching up too. A tip now says whether its sender has. | `emptied_nodes_do_not_take_each_other_s_word_at_once` |
| A reorganization trimmed a transaction that paid 7,000 sat, and kept a pair that paid 10,000 for twice the size. | A returning child was ranked without the parent that it paid for. The model asked for the same mistake. | `a_returning_child_is_trimmed_at_the_feerate_that_it_shares_with_its_parent` |
| `net up --outbound 50` failed with an error about a file that the user had not written. | The launcher passed on more than a node accepts. | `more_outbound_links_than_a_node_may_open_count_as_the_most` |

Two more came from the code, and were not seen from outside:

| What could happen | Cause | Test |
|---|---|---|
| One small replacement made every node move its whole store of displaced packages, as often as it was repeated. | Waking a package in vain was free ([restoration](restoration.md)). | `moving_packages_between_two_gates_uses_up_their_credit` |
| `estimatesmartfee` could quote too much if a block came during its walk. | It went on counting what had just confirmed. | `a_walk_starts_over_on_a_new_tip` |

## From fuzzing

| What could happen | Cause | Test |
|---|---|---|
| One signed block that was too large stopped a builder from making blocks, for as long as a peer served it. | The download started over each time it grew too long, and every round counted as progress toward a better chain. | "A block that is too large" in `fuzz/corpus/network.hex` |

## From preparing the fuzzers

The [fuzzers](../docs/testing.md#fuzzing) found none of these. They came from reading the code that was to be fuzzed.

| What could happen | Cause | Test |
|---|---|---|
| Any peer could hang a node for good, with three deliveries. | While signatures are checked, a package waits for the one that it spends from. Two that spent from each other were woken by each other for ever. Now one waits only for an earlier one. | `packages_that_spend_from_each_other_do_not_wait_for_each_other` |
| After a deep reorganization and a restart, a saved package never confirmed. | With its ancestors it was too large for a cluster, or under a relative lock, and it was offered whole or not at all. Now its oldest part is offered too. | `a_record_that_no_pool_can_hold_is_offered_from_its_oldest_end` |
| A package was `waiting` when a conflict of its parent had confirmed. | The parent was undone while the chain was wiped, and was not saved when a peer brought it back. [One case remains](saved-packages.md#states-are-not-stored). | `an_ancestor_that_was_undone_unseen_is_saved_when_a_peer_brings_it` |
| A node aborted when a job found its chain damaged. | It was a bare panic. Now the node finishes its writes, says what to do, and exits with status 1. | `a_node_whose_job_meets_damage_says_so_and_starts_over` |

## From fault runs and the simulator

| What a user saw | Cause | Test |
|---|---|---|
| After a partition in which both sides made blocks, payments from the losing side took 15 to 30 s to reach the other's builders, and not best first. | Returned transactions are not announced, since whoever saw the old branch has them. Those who had not were left to routine sweeps. A node now says which tip it has left. | `what_a_reorganization_returns_reaches_those_who_never_saw_the_old_branch` |
| When a partition healed with branches of equal work, what had confirmed on one reached the other's builders only with the next block. | It was in no pool, and a rival block was not fetched ([ties](ties.md)). | `what_one_of_two_or_three_equal_branches_confirmed_reaches_the_others_builders` |
| After a partition, payments that had waited in one side's pools took up to 11 s to reach the other's builder, and 12 s in a simulated tie. | A sweep asked for one page at a time, and stood still while the peer lacked our newest block ([healing](healing.md)). | `a_new_link_finds_the_cheapest_of_a_large_pool_in_seconds`, `a_peer_that_still_lacks_our_newest_block_is_swept_and_the_block_is_not_downloaded` |
| In a simulated tie, orphans crowded out the blocks that they waited for. | Every link fetched them at once, and what parking dropped was left to a second sweep. | `few_orphans_are_taken_from_a_rival_until_its_block_has_come_and_its_best_still_are`, `early_orphans_that_were_too_many_to_park_do_not_wait_for_a_sweep` |
| A saved package that returned just after a block stayed at its node for seconds. | It was held against the neighbours' floors from before the block. | `what_is_under_a_floor_that_a_block_is_about_to_lower_is_offered_when_it_falls` |
| A full pool that had gained room went on lacking what its neighbours held. | A refusal for the floor was remembered for two blocks. | `a_healed_network_agrees_and_has_lost_nothing` |
| `net up` failed about once in twenty starts on some machines. | Their outgoing connections use ports from 16,384, among ours. | `ports_keep_clear_of_a_lowered_outgoing_range` |

## From reading the log of saved packages, and the wait for blocks

None of these was seen on a running node. Each test failed before its fix.

| What could happen | Cause | Test |
|---|---|---|
| A peer with a signed block could keep a builder from building, or a starting node from answering, for ever. | It served the start of the block, hung up and came back. Each time counted as [progress](block-relay.md#when-a-node-may-answer). | `serving_the_start_of_a_block_on_link_after_link_does_not_hold_a_node_back` |
| A package that was answered `storage-failed` was saved after a clean restart. | The disk had also refused to take the write back, and only the next write tried again. Now stopping does too. For a crash before either, see below. | `a_write_that_could_not_be_taken_back_at_once_is_gone_after_a_clean_stop` |
| The same, after a power cut during the next write. | Only the failed entry's head was erased, and any entry of that length has the same head. | `the_head_of_a_torn_entry_does_not_revive_a_failed_one_of_its_length` |

Opening the store now also syncs its directory, in case the process that made the files was killed
just before it did. That has no test: the test disk has no directories.

## From installing it as an operator would

| What could happen | Cause | Test |
|---|---|---|
| `/health` said `ok` while every submission got `storage-failed`. | It knew only of the chain's writes. | `a_node_that_cannot_save_is_not_healthy` |
| `ferro node --check` on the installed settings made a new key, and printed an id that was not the service's. | The unit named the key in a flag. Now the file does. | `the_units_command_accepts_the_documented_settings` |
| `ferro rpc --wait --cookie` failed if it ran before the node had started. | It read the cookie once, and that was missing or stale. | `a_node_without_a_password_is_called_with_its_cookie` |
| A client that was cut off during a large upload held up all other large requests for good. One that sent chunks was under no shared bound. | Room was taken by the announced length, and kept with no time limit. | `a_client_that_stops_half_way_loses_its_room` |
| `pool.block_vbytes` was ignored, and `pool.cluster_txs = 0` was taken. | Sizes that the specification fixes could be set, though no document named them. | `a_wrong_setting_is_refused_with_its_place_and_its_fix` |

## Known for a while, and fixed last

| What could happen | Cause | Test |
|---|---|---|
| After the chain data was lost, a package read `waiting` although an ancestor had lost to a conflict. | The ancestor was confirmed when the package was saved, so it was [not saved with it](saved-packages.md#states-are-not-stored). | `ancestors_that_were_undone_while_the_chain_was_lost_are_conflicted_or_come_back` |
| A package that was refused was saved after a crash. | The disk had refused to undo the write. That is now [an error, not a refusal](saved-store.md#what-redb-does-not-do-by-itself). A package that lost its place during its write, and cannot be deleted, gets its refusal once it can be. At first that got the error too, which the outside check caught (seed 7332). | `a_write_that_a_crash_could_bring_back_is_said_to_be_in_doubt`, `a_package_that_is_still_on_the_disk_is_not_said_to_be_refused` |
| Among fewer than 20 builders, one liar could push a ladder to its top rung at once. | One is more than 5% of them. Its word alone now [reaches halfway](courier.md#ladders). | `one_builder_of_a_few_can_call_for_half_of_the_way_to_the_top_for_each_block` |
| For up to 1.6 s after a restart or a reorganization, a ladder past its deadline showed its lowest rung. The outside check found this one. | It waited for its turn among all the records. A question about it now gives it that turn. | `it_is_on_the_top_rung_for_whoever_asks_first_after_the_tip_moves` |
| A ladder stayed on its lowest rung for a block, if the tip came within two of its deadline during `submitladder`. Also found from outside. | The rung was chosen before the write, and counted as chosen after it. | `a_block_during_its_write_costs_no_rung_unless_it_brings_the_deadline` |
| `/events` left out a `displaced` or a `restored` that a status had shown. Also found from outside. | The record was waiting for its turn, and a block settled it first. | `it_says_that_it_was_displaced_while_it_waited_for_a_review`, `a_return_that_a_status_has_shown_is_told_although_a_block_comes_first` |
| Slow readers cost a relay up to 25 MiB more than the limit on link buffers. | Each backlog was one buffer that doubled, and the limit saw neither the copy nor the holes. | `a_backlog_holds_little_more_memory_than_bytes_and_none_when_empty` |
| A disk that filled during a commit gave error -20 where `storage-failed` was true. Found while looking into one such reply in 172,000, which came from the failed deletion above. | redb writes its header first, and any new header counted as doubt. A commit with a refused page cannot come back. | `a_write_that_a_crash_could_bring_back_is_said_to_be_in_doubt`, now with no exception |
| A conflicted record ended 16 blocks after its conflict, not 24. Found from outside. | The conflict had first confirmed on a branch that was undone. A restart came before its height was erased from the disk, and believed it. The height now goes with its block's hash. | `the_24_blocks_do_not_count_from_a_conflict_that_was_undone_just_before_a_restart` |
| The launcher once said that a network was still running in a directory that it had just left. | A process that another thread was starting shared the lock. It is now released, not just closed. | `a_copy_of_the_file_does_not_keep_the_lock` |
| `ferro load` never worked off a large backlog, and timed rescues as late meanwhile. | Five times a second it woke every waiting call, to tell it that its node was [still running](long-runs.md#the-load-that-never-caught-up). | `calls_that_wait_for_a_node_are_woken_only_by_news_of_it` |
| The simulator said that pools disagreed where they were right to (seed 52338). | It asked a node to have a payment that every path to it refused, under floors that were still raised. Only such a node is now excused. | `pools_may_differ_behind_a_floor_that_is_still_raised` |
