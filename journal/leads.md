# Leads

These were seen or read after 5c6418f6, and have no case yet. Forms that a fix leaves are also on that bug's own page.

## Seen, and not traced

- A member whose `saved/` is emptied is refilled in 0.2 s, but in two groups of six it took over 2.5 s, and 7.1 s where that was timed. That is the leader's patience with a stalled transfer.
- Without a courier, the hostile benchmark's worst p99 was 0.89, 1.25 and 0.38 s, against 0.56, 0.50 and 0.58 s at 5c6418f6. Both slow runs were in the class with one honest peer. [The runs](runs/cost-of-fixes.md) have the rest.
- After 3,000 firings, outbid justices took 7 s to climb, against 2 to 3 s. That compared a debug build with a release build.
- Five times a builder lacked an abandoned transaction after a reorganization. Once a lighter witness did not reach a builder by gossip alone.
- The storm `droppers` lost three payments at 1,000 nodes with no courier. Its graph left 22 relays with no honest path. It was not compared with 5c6418f6. A later run had 20 such relays, and was stopped after 25 minutes of CPU.
- By courier, the hostile benchmark's worst p99 is now that of the reorganization, and 0.55 to 0.94 s against 0.34 to 0.43. By reading, the likeliest cause is 5ab4f944, which moved the benchmark's own polls into the class of work that also connects blocks. The report's time for the last poll would show that.
- In `ferro throughput --rate 90000 --seconds 8 --seed 951`, on cores that passed a quarter of that, two of 720,727 transactions never reached a sink. The node had accepted them. Sinks do no pool sync, which may be why.
- `a_block_is_not_denied_while_its_only_holder_is_still_on_it_or_down` failed three times on busy cores, twice with the feed. In the one that was read, the killed holder came back without its losing block. f7429a71 lost its tip in 6 of 8 kills right after a block, so the kill probably came before the write.
- The control of `limit_builder_that_was_long_down_needs_a_named_peer` was not ready after a short stop, once, on overloaded cores.
- In [the hostile runs with probes](questions-and-revivals.md), relays read 4.6 bytes for each byte of traffic, against 3.4 in one run of f7429a71.
- Of 1,500 fresh seeds of `a_tower_keeps_its_promises` and 2,250 of `twins_offer_the_same`, from 700000 on, 17 failed. Ten were [two](bugs/contested-record-hides-a-beaten-parent.md) [bugs](bugs/child-of-a-fired-parent-stays-armed.md). Eight fail now, and by their stories none loses a record:
  - In 700080, 700273, 700366 and 701215 an armed record fires before the model finds it due. In three its saved parent has a pooled rival, but is under the floor too, which counts as pooled.
  - In 700014 and 701446 the audit misses a remainder that was buried as soon as it was saved.
  - In 700096 a confirmed ladder does not note a beaten ancestor of one of its dead rungs.
  - In 700365 a ladder with no acceptable rung shows one whose parent is missing, and its `asked` is false.
- Two checks outside CI no longer get through their set-up, in either layout of the cases. `a_payment_on_an_island_leaves_after_a_restart` finds its payment off the island after a second, and `large_backup.py` waits in vain for its emptied builder.
- [The closing of 69aafbdd](runs/closing-69aafbdd.md) found more checks to mend. `receipts-come` gives no time to a record whose parent has just been undone, although `holding` is then 0 for a round trip, which no document says. `trickled_junk_stops_a_builder` rolls a disk back under a witness that knows better. `health_is_not_ok_while_every_package_is_refused_for_the_quota` reads its control before the relay has a peer. The payments of `a_refill_finishes_when_payments_fill_their_share_of_the_quota` no longer fit its quota. Two cases of documented limits are not marked as such. The control of `forged_twin_gets_an_honest_relay_banned` fails, and a member of 5c6418f6 stops at a restored armed ladder: neither is traced.
- `group_commits_while_many_armed_ladders_fire` did not pass once on two busy cores, and a time limit cut off the verdict. A second run, made to get that, passed.

## Read only

- During a rolling upgrade an old leader cannot read a new member's requests, so that member's parked records wait for a new leader.

## Found since 063c7cb4

- `a_paused_peer_is_dropped_and_linked_again_when_it_resumes` timed out once, and passed 26 times since.
- Two checks are wider than they need be. The model of restores accepts either outcome in [two situations](forks.md). The tower's model and simulator excuse arrivals after a rise of the floor, and any refusal whose only conflict is the trigger.

## Open since the feed

- `a_network_with_an_electrum_server_has_few_genesis_coins_unless_it_began_without` failed once beside the other tests: `gettxout` did not find genesis coin 127,999. The test's own faucet draws that coin once in 16,000 runs, so it may be a wrong answer. It then passed 60 of 60, and is not traced. The test now reads what the faucet drew, so a second failure would be one.
- In one hostile run on a starved host, a rescue by `sendrawtransaction` [never reached 95% of the builders](questions-and-revivals.md#with-the-feeds-attackers).
- In three hostile runs of three on quiet cores, a rescue by `sendrawtransaction` [took 4.7 to 5.4 s](herds-passed-on.md#on-one-machine), twice at the reorganization.
- During the reorganization, a wallet's node took [up to 0.64 s to acknowledge a rescue](questions-and-revivals.md#at-cee50de8), against 0.18 s at f7429a71.
- Three hostile runs of 15 had [late ordinary payments](questions-and-revivals.md#where-the-late-payments-come-from), during the reorganization.
- [Builders that are all full](full-builders.md#when-all-are-full) do not drain among 12,000 simulated nodes, nor did three real ones in one run of seven.
- A restarted builder takes [18 s to get 9,600 couriers back](crowded-builder.md).
- `one-honest-peer` is [slower with the feed](feed.md), and so is a cut with several builders on each side.
- Instrumented for a profile, `ferro bench-saved --group` ended with error -20 in three runs of three. A release build passed its one run.

## Open after the run of 7,404 nodes

[Its page](run-of-7404.md#the-failures-traced) has the evidence, and the cures to try.

- A builder with 60% of the bytes that it had been receiving [still got payments late](narrow-builders.md#after-the-run-of-7404) in one run of two, and its window regrows slowly.
- 13 of the director's rescues missed their deadlines, probably unacknowledged at two starved relays. The log says neither a miss's node nor whether it was acknowledged.
- `a_gateway_and_an_electrum_server_speak_tls_to_their_node` once gave up waiting for the gateway to name the untrusted authority, on full cores. It is not traced.
- A link sends a block's contents only behind its feed's backlog, so a starved relay's upstream is a silent source of blocks.
- The judge counts -28 as wrong from a node that has been a block behind for 30 to 60 s, though the specification requires it.
- [A starved builder's other rescues](herds-passed-on.md) wait 1.7 to 3.6 s during a herd, where they waited 0.2.
- The herd's last check wants all builders, and not 95%.
- [Relinking](crowded-builder.md) after a cut takes 12 to 18 s. A returning builder also receives over 1 MB/s of heartbeats' questions and answers.
- `bumps-split` once printed no report, in the rehearsal of 284.
- The pool's model [fails with `FERRO_SEED=5860`](pool-as-a-log.md#the-storm-on-hosts-of-52), and so from `FERRO_EFFORT=15`. The test is wrong: `Traffic::bump` finds a recipe by txid, and a forged twin has taken its place.

## Open after the run of 12,000 nodes

[Its page](run-of-12000.md#before-12000-can-pass) has the evidence.

- In a rehearsal a herd's operator made calls wait 6 to 27 s before it [fell behind](bugs/relay-refuses-rescues-once-its-link-is-back.md). That is not traced.
- Two cycled rescues of that rehearsal never came back. Their attackers' withdrawals had entered at stalled relays, and the replies were not logged. They now are.
- One hostile run of three [had three late payments](runs/beside-f7429a71.md), and a p99 of 8.5 s at the node with one honest peer.

From [the second run](second-run-of-12000.md#the-failures-traced):

- A host that loses power forgets its last bumps, so their originals count as lost. It should ask `listpackages` whether they were superseded. Six such are unproven.
- The merge does not know a block that came after its witnesses had stopped. The fill still misses its time.
- The two builders that lost power were not seen in time to hold about 6,000 packages each. Their observers' records were cut too.
- Two cases of summaries outside CI each failed once on busy cores: one with "a delivery was not told", and one beside f7429a71.
- The model of merges [loses a watch among three stores](merges.md) with `MERGE_SEED=7672`. That could be a loss, and is not traced.
- A backup whose first line is lost skips its ended records. A cure in f86dd196 had no test, and made `a_replaced_ladder_stays_ended_if_it_is_moved_and_its_bump_is_not` fail by taking one more record, so it was undone.
- A node that is only cut off still gives quotes, where the specification says -28.
- A merge frees a close without a slot if the other store abandoned a later one with a slot. That was seen twice, before the last cures of merges.
- `a_tip_from_the_future_grows_stale_like_any_other` failed once on a busy disk, and the control of `a_member_that_missed_the_upgrade_goes_on_when_it_returns` once.

## Open since offers wait for the feed

- At 120 nodes the p99 of `ferro sim one-honest-peer` [rose](overdue-offers.md) from 2.8 to 3.9 s to 4.2 to 6.1.
- `ferro sim --starve 400` fails its gates, before and after.
- A fed relay read 250 to 500 of gossip's messages a second in a rehearsal's storm, and 100 in its calm. No metric tells their kinds apart. By reading, questions about vacancies may be a quarter.
- `abandoning_just_after_a_conflict_ends_the_remainder_in_a_group` was once unproven ("an abandonment failed"), at a load of 200 on 32 cores. Eight more runs showed no error.

## Open since d8508d99

Checks that are looser than they should be:

- With tags of four bits, six of `saved`'s tests fail. Two count reads, and four are not traced.
- The checker of histories takes `at-risk` for a state, and ignores the limits of version 3 after a reorganization.

Seen, and not traced:

- `lost_log_revives_nothing_in_a_group_that_was_once_resumed` and the case of `abandonarmed` beside a firing each got -20, at a load of about 100 on 32 cores.
- After a failed write, setting the clock back kept `/health` at 503 past its minute.
- The Rust wallet's demo hung in 5 of 12 runs with restarts of its relay.
- At 0.6% of a core, rescues that entered only by that builder took up to 26 s.
- A renewed certificate with an unsupported algorithm was taken, where no authority was appended.

Read only:

- The plugin now calls a close a success beside the partner's pinned current commitment, whose anchor might have been the way through.
- Withheld headers leave the plugin's `headercount` high, which may keep a real `lightningd` unsynced. An online LDK penalty may supersede its armed ladder.
- A backup omits a shared ancestor that is released while it runs. That is one which has confirmed again or lost all its records, so it matters only after a second reorganization and a restore.
- A bumped row stays listed while the write that removes it fails.
- A second start on a damaged, full disk doubts everything again.
- The reserve of a full disk, the events' buffer and the rotation's turns have no owners. The strangers' old cases have not been played as an account.
- A fellow's flood may make a builder say that it is short.
