# Reviewing the checks

Much of the node was rewritten after e160449, and its tests changed with it. Each changed test was then compared with the one that it
replaced, in a separate model review. The rule: where a test is looser and the specification is not, make it strict again, and if it
then fails, fix the node or name the failure.

## Made strict again

| What had been eased | Now | Result |
|---|---|---|
| The judge let `saved` mean `waiting` if any pool had been full. | Another event must follow, as `rpc.md` says. | Passes. Tracing another `events` failure showed that a repeat of a waiting package broke this rule. |
| Packet loss no longer dropped every handshake. | The old fault is back, as `no-handshakes`. | Passes. |
| The siege allowed an unknown link over 0.5 s, and at full size held the other wallets to nothing. | All are held to 0.5 s. | The short run passes, at 0.43 s. At full size 5 of 39 waits miss, at 0.9 to 3.8 s, and the test names them. |
| The model allowed a ladder one more rung after a crowded step. | It does not. | Ten million steps had no new failure. |
| The model of copies asked the builders only for the lowest rung that one of them held. | They must hold the highest that any running node does. | Passes. |

A transport test, that a courier does not wait for a round of gossip, had gone with its queue. It is back, and passes.

Twenty of the 119 entries of `tools/break-rules` had stopped matching the source, three of them during the review. Mended,
118 are caught (`070efa2:results/broken-rules.md`). The model missed "a ladder ignores its parent's other children" in 500,000 steps, where an
earlier mix of actions had found it in 120,000.

## Left as they are

- The metric `pauses` also counts waits to be served, and the slow reader's test goes by it. That is the defence which took the place of
  not reading, and a test of the mesh holds it to its rate.
- Timed contests no longer overlap a scheduled block. The old ones did, but counted a confirmed rival as an arrival.
- The pool's model follows a new rule for the floor after a reorganization, which `docs/spec.md` states.
- The model's bounds on a record's size differ by a factor of two or more, so only an example test has the quota's exact level.
- Four tests in `gossip/tests/jamming.rs` fail and are ignored, each with its reason. Nothing runs them.
- The new store's fault tests cover every case of the old one that still has a mechanism. Reading the store found no way to lose a
  synced write, provided that the disk writes a sector whole or not at all.

## A check that was wrong

`climbs` asked a ladder to climb for every block that its node connected after a look. But a block that was made before a rung was shown
cannot have passed that rung over. It now counts from the earlier rung, if some node showed the block before the `climbed` event was heard.
With no such proof the old rule holds. Both judgements (`070efa2:results/faults/first-pass`) of the record that showed this are kept.

Two later runs failed `climbs` with blocks that had been *ordered* before the climb, and shown after it. An order is no proof that the block
existed, so we left them failing. Recording when each node first has a header would settle it.

## What the new checks found

The judge now covers stamps, superseding, imports and pairing. Superseding failed at once, in a way that the notes on the specification
admit and the specification does not. We named the failure and did not excuse it.

The wrong answer came from an accident. A disk was rolled back past an abandonment, so a stale submission that should have been turned away
became a repeat of a confirmed package. No wallet of the fault run had ever repeated one. The node said `saved` and nothing more, so a
wallet that only listens would have taken it for pooled. The model missed this because it asks for an event only when the state changes.

## The second review, from b0271ac on

Again the reviewing model had written none of the code or tests. The five changes under "Made strict again" were read too. Each is as strict as it says, and the siege
at full size still has just its five named misses.

### Eased, and put right

| What had been eased | What we found | Now |
|---|---|---|
| The lab's withholders did not know [eager relay](eager-relay.md). | Their code had not changed, so no diff showed it. But one that was invited would pass on every rescue. | They decline invitations (6ceea87). Hostile figures from 8ebebaa up to there had this weaker attacker. |
| The pool's model let junk stay if it tied with a dropped chunk of its cluster. | A bug. Ties go by a cluster's oldest member, so a part that split off fell behind the cursor. By our reading, junk could be shaped to lose one piece a block. | The pool looks at those parts too. The excuse is gone, and ten times the usual histories pass. |
| A passing stranger could cost a client three turns of the main loop, where it had been two. | The trial of waiting lasted two turns, and began inside a third. | It lasts one, and the limit is two again. A turn is longer than it was. |
| A test of ties no longer held a rival's orphans back. | That is [the new design](crossing-once.md), but nothing counted its price: 2,488 of 3,000 orphans cross twice. | The test bounds that. It stays looser than it was. |

Nothing tested that a pruned relay keeps an undone block until it has read it. Now a test does, and without the hold the node stops.

### Two checks that were wrong

`ferro sim faults --nodes 16 --seed 3` failed, at b0271ac too, with 955 saved packages that were "acceptable" and not pooled. The check asked `testmempoolaccept`, which goes by the
cheaper way in. A package that beats only the going price is rightly `waiting` (§4). The check now asks the pool itself, and demands something new of such a
package: if it went by courier, every builder that would take it must have it.

The short fault run of `cargo test` had failed once on a crowded machine, and its findings were lost. We ran the commands of both such tests 100 times, 20 at a time on six busy cores, and two runs failed `thrift`. In the one that we read, a ladder was saved two blocks
before its deadline, so it had to start on top. A damaged file then cost its node the only copy of its branch, and the tip fell by one. `rungs` demanded that the ladder stay up, and `thrift` that it be at the
bottom, so no node could pass. `thrift` now goes by the highest tip that this node showed between the call and the look. That changes nothing unless a tip has fallen. Both records pass now (`070efa2:results/faults/crowded`). We cannot know that the lost failure was of this kind.

### Changed, and as strict

- **`climbs`** accepts a block's hash in a `climbed` event as proof that the block came first. A hash cannot be guessed, and naming another block earns nothing.
- **A quota** explains `storage-failed` only under `--quota-bytes`, only if it can have been full, and never to a bump.
- **Health** is not read across a restart. Such a reading was of two processes.
- **The judge's rule for superseding** did not change, and the model's demands more. The model allows either outcome in the one step in which blocks end a record.
- **Four ignored tests of jamming** now run, with their limits unchanged. The table whose length gossip asserted no longer exists.
- **A message has two encodings** now. The fuzzer still demands one plain form, and that both decode alike. The simulator counts the compact bytes, as a link does. Keys, signatures and
  filler are copied as they are. Its hostile links swallow eager messages too.
- **Clients that wait for each reply** may lose a tenth of their time to the coalescer. The old test allowed as much time again.
- The benchmarks' workloads, limits and clocks did not change. `benches/blocks.rs` now uses the node's allocator, so its old and new times differ for that reason too.

### Traced, and left as they are

**`one-honest-relay` without a courier** fails if its graph has an island. The nodes build that graph by running the protocol, so a change to their timing can draw another one, even with the same
seed. The run now counts the nodes that have no honest path to a builder. At d2006b7, seeds 1, 3 and 4 have none and pass, and seed 2 has 23 and fails. `tools/storms` runs seed 1,
so nothing is listed as expected.

    ferro sim one-honest-relay --nodes 1000 --seconds 14 --tx-per-s 179 --courier off --seed 2

**The saved packages' model reports "overpays"** in 4 of 100,000 histories. We printed the pool at each climb in two of them. In seed 23632 the pool had just restored a rival of the parent.
In seed 18836 a builder's pool was half refilled after a restart, and its template then had no room for the cheaper rung. Each ladder was right for a pool that the model never sees, and paid
one rung more than it needed a moment later. We did not ease the model.

Both were taken up later: [the islands](traced-last.md) and [the ladders](overpaying-ladders.md).

## The third review, from edc33df on

The reviewing model had written none of it. The judge, the fault runs and the scenarios did not change. Four tests had been eased. Each is strict again, and passes with the node as it was.

| What had been eased | Now |
|---|---|
| The saved packages' model demanded that a stranded node ask to start over, but no longer that it prunes. The other tests of the node, and the fuzzer, ignored that request (6f1be3b). | All fail if a node that has every block asks. |
| A test of a rising price had named the wrong rung, and then accepted any (09dcf94). | It names the right one. |
| A test of orphans lost its slowest and its fastest flood when its set-up was mended (db3af1f). | Both are back. |
| A peer that syncs too fast sent a request each millisecond, not 200 at once (55a8033). | It sends them at once. |

Three excuses are new, so they are changed limits. Each replaces a check that a correct node could fail, and we left them.

- **`too-large-cluster`** is right if the package and its ancestors are too large at the tip that the refusing node had shown (5cc5ae6). That is rule 4. Tips are polled every 200 ms, so a
  wrong refusal just after a block can pass. A timed package that is refused still counts as late.
- **A ladder may skip a rung** that a restored package would defeat (11587b4). The model checks that the pool restored something in that step, but not that it was this package.
- **A node on another machine has stopped** if that machine is silent for 4.5 s (e1c15f8). So a builder that is cut off from the observer leaves the count. On one machine,
  `ferro bench --hostile` has the same attacks, waits, polls and gates as before.

The bound on orphans that cross twice is again that of edc33df, since the change that tightened it was taken back (eb7b753). As strict as before, or stricter: 6232390, 440ee7f, 20b46bd, 9b8c1fa,
b25eb51 and b1203a5. ebf45ed and b099f58 changed no check, and added none. A test now shows what a ladder does while its node is out of touch.
Only the fault runs show that a node knows when it is.

### The fuzzer's unheard bump

The fuzzer called a record lost. A bump that superseded it had reached the disk, and the node was killed before it could say so. A separate model review of the change (9adb4af) read it.

**The node is right.** §4 ends a record when a later package is *saved*, not when that is acknowledged. **The new check is as strict.** It lets the dying node finish that write, and takes
its word only for what it then calls superseded, as it always did for a write that was heard. It does not demand that the bump itself is there after the restart, since nobody was promised that.

### The index's ids, and the fuzzer's longest request

A separate model review read both. **Random ids (30d5c34) are right for the index, but the ledger has the same hole:** nothing needs ids to be small or ordered, and old directories open, yet if the disk gives back
a dropped commit's ledger page in place of its rival's of the same length, a confirmed transaction is not found and no damage is reported (`cargo test -p ferro-store dropped_commit -- --ignored` fails).
**The fuzzer's limit of 32 MiB (9bfe2af) was looser than the documents**, because its node is a builder and reads 240,001,024 bytes, so 3a860f7 skips only what is longer, as both findings were.

## The review from f7429a71 on

A separate model review read every changed check up to dd7a0be2. The models' new rules for repeats, both excuses of `crowds`, the cases of genesis coins and the copied cases were as strict as before.

Two were made strict again. `tools/storms` listed the census as expected to fail, which would have excused a collapse too, so it now fails. And the histories' checker skipped a waiting package's refusal after a climb.

Ten more were looser. All have been tightened since.

| Check | What could pass | Now |
|---|---|---|
| `histories/ladder_checks.py`, `allowed` | Seed 920005's real climb to the top. A side rival's allowance counted a rung that was never shown. | It counts only the first rung, and nothing once the ladder has left that. |
| `member_that_awaits_its_upgrade_pays_no_bumped_ladder` | Nearly anything, since an old member can reach no upgraded builder. | That member has ended the ladder, or the gateway is not `ok`. After its upgrade it has ended it, and pays nothing. |
| `histories/truth.py`, `may_rest` | A ladder that never climbs, and was first sent after its parents confirmed. | It asks whether they can have come unconfirmed. |
| The same, `is_behind_a_ladder` | A ladder that all builders lack, when one refuses it. | It excuses only those that refuse. |
| The same, `is_surely_superseded` | A bump that ends nothing, after it was abandoned and sent again. | It ignores calls from before an abandonment. |
| The tower's model, `armings.rs` | A firing on a parent that the node wrongly shows. | A record, firing or remainder of the model must have it. |
| `a_rescue_does_not_wait_behind_payments_that_gossip_has_delivered_after_all` | About 500 ms after the fallback | 250 ms again |
| `batch_model.py`, `one_batch_fails` | A stale -28 as a clear answer. | It is rejected. |
| The same, `are_alike` | That answer as any error but -20. | It needs a real refusal. 75 new seeds pass. |

The review had asked the old member itself to end the ladder. It does not: it stops at the first entry that it cannot read, as [that bug's page](bugs/old-member-pays-a-ladder-that-was-bumped.md) says, and the gateway is `degraded`.

The histories' checker also [learned four rules](runs/histories.md#with-the-stricter-checker) from false alarms. The tower's model learned one from seed 500475. A ladder had fired, was armed again with other `blocks` while its parent was gone, and was then disarmed. The node keeps the `blocks` that had fired, since the wallet has taken the others back. The model now demands that, and the specification says it.

The restores' model had let a repeat after a loss end any record, which covered [a bug](bugs/repeat-after-a-loss-ends-a-restored-bump.md). It now allows that only for a row that was armed since the loss, and only until the first call is restored. Where a backup has left the first call out as outbid, the repeat may end only what was saved since the loss.

## The review from 5d1e863f on

A separate model review read the changes to existing tests, checkers, scenarios and benchmarks up to 46c062b5. It ran none of them, and tightened none. No test was newly ignored. Four were deleted, with the `fork` that they tested.

### Looser

| Check | What could pass | The cure |
|---|---|---|
| `a_herd_that_slow_builders_are_answering_stays_off_the_carriers` | Retries when every builder is slow. Now only half are, so that the test fails without its rule. | Run both workloads. |
| `stand_in_cases.py`, and `an_abandonment_with_a_fast_clock_does_not_end_a_package_that_it_never_saw` | The loss of a call that is made before a merge from a store whose clock is fast. The first now merges earlier, and in the second the node has met that stamp. | That is an accepted change, which the manual states. Its worst form is [an open bug](bugs/one-fast-stamp-outranks-another-stores-later-calls.md) with a case. |
| `large-report`, the narrow network | A fault that held for only half of its 15 s, since it now goes by the median second and not the mean. | Allow a fixed start of a few seconds, and take the mean of the rest. |
| `large-run --small` | Deadlines that are missed in full blocks. Its blocks were made four times larger after 733 were. The whole run's are unchanged. | Publish no figure from it: it tries only the timetable. |
| `arming/stamps.rs` | Stamps that run ahead for no cause. It no longer asks that an unrelated call keep to the clock, which is an accepted change too. | Assert that where no clock was ever fast. |
| `histories/ladder_checks.py`, the price of a block | A climb just before a block, for a price that no pool had. The block and the pool after it may have rivals of each other, or later arrivals. | Count only what was sent to a node before the block. |
| The tower's model, `take_back_blocks` | A wrong deadline, if a fired ladder was armed again with other `blocks` and disarmed beside another action. | Allow just the two values. |

Four more were mended after the review:

- The census of builders that are all slow had stopped asking that the queues drain. It asks again, and passes.
- `cycling-input` runs without the feed, so `cycling-fed` now holds the default node to it.
- One starved host could stretch the large run's cut, and its excuse with it. `large-report` now misses a goal for that.
- An overloaded relay may go 20 s without offers, where it was 6. That is now among the limits.

### Wider, and right by the specification

- **With a cut, `ferro check` decides the large run's gates.** It stops a package's clock only while that is cut off, and must have judged all that the gates counted. The merge fails if it finds anything broken. A planned cut that did not happen excuses nothing, and misses a goal. A missing or short record now fails.
- **`may_be_void`** allows `superseded` for a group's call without a verdict. It now needs another call that bears on it, and excuses nothing at a lone node.
- **`always_beats`** follows the rule that every later rung must beat a member. **`may_count_from_firing`** follows the table of an armed ladder's count.
- **The ladder's property** allows a climb for a side member only from the first rung, and forbids it above.
- **A group's merge goes by stamps**, and both orders are checked. The tests of forks give the node the lost store's key in place of a `fork`.
- **`backups.rs`** waits for a tip and a state that it had asserted, since an offer can now go ahead of the node's own switch.
- **The herd's last poll** counts a confirmed close as arrived, as its other polls do.

### As strict, or stricter

The audit of saved records lost three excuses, and the model of restores most of `without_history`. The census no longer drops the packages that most builders had first. Questions about a growing herd may come after 3 s, as their rule now says, and the herd has less time to arrive. The Electrum wallet's test allows a third state, and now checks both balances. Two cases wait for the right node or repeat their set-up, and promise the same. `.ci/run` goes on after a failure, and still fails.

The hostile benchmark has five more attacks, and it and the herd spend confirmed coins, so their figures are not comparable with older ones. Nor are those of `benches/blocks.rs`, which now admits in batches. The large run has three more faults. Its calm part is two minutes where it was three, and its split attacks begin 160 s after the storm has settled. `--simulated-exit` is easier, but is off by default and named in the report.

### Changed since, and not reviewed

`a_leader_below_the_tip_that_was_shown_refuses_nothing_for_good` failed 4 of 24 runs on busy cores, because its first call succeeded. That call can come before there is a leader, and in each failure that we read the package was saved at the member with the block and at another. The specification allows that, so the test was wrong. Its calls during the election now use a second package, and may succeed. Once there is a leader it demands an unclear error of both methods. It then passed 72 of 72.

## The review from 1ee094e6 on

A separate model review read the changes to existing tests, judges and benchmarks. No test was newly ignored, and one was replaced.

### Tightened

| Check | What could pass | Now |
|---|---|---|
| The check of promises, `leave_out_waiting` | A rival that pays for no replacement of a waiting transaction, once one builder had refused that. The specification says most. | It needs as many refusals as make a majority of the builders in reach. The doctored history has one of two. The record does not name the builder, so one that changes its refusal counts twice. |
| The fuzzer's puppet | Any fault behind the two Herd messages, or an offer that is left to feeds. It said none of them. `odd_messages` finds new kinds by itself, but is no builder. | It says all three. A few inputs of the corpus thereby mean something else. The corpus was replayed, and no new search was made. |

### Looser, by a changed rule

| Check | The change | Why it stands |
|---|---|---|
| `questions_wait_while_a_herd_grows…` | It allowed 100 questions in 2.5 s, and now four more for each close. | [Two builders are asked at 0.8 s and two at 1.6 s](herds-passed-on.md). The bound follows that by the tenth of a second, and the herd has no more time to arrive. |
| `a_node_that_is_short_of_time…` | It no longer demands that an overflowing relay leave its feed. | The relay now sheds its oldest. The test demands that, no parting, no offer, and the same recovery. |
| The restores' model | A superseded package that was submitted keeps its first call when it is armed and fires. | The specification calls that a repeat. The model still allows one outcome. |
| The test of genesis coins | Coin 127,999 may be missing. | Only if the faucet drew it, and then it must be. |

### Easier, so that figures do not compare

- **The director's polls** run beside each builder. Times no longer include a poll's way through a narrow link, and rest on two hosts' clocks, whose error the report bounds.
- **The fill** has 45 s in the large run, where it had 35, and its second share may use what the first left. Pools must be as full. The storm has 40 s to settle, where it had 45.
- **`large-run`** no longer refuses a network under 12,000 nodes without stand-ins. No goal is missed for that, so `PASSED` holds only for the size in the report's first line.
- **`benches/blocks.rs`** decodes whole messages and announces each group to the pool, as a fed relay does.

### As strict, or stricter

Two tests of delivery drop the builders' Herds, so that they still try gossip and the source. The simulator's swallowers and the lab's traitor swallow Herds too. The director's provisional report makes no blocks, and counts open deadlines as missed. The test of two payers no longer expects to fail. The pool's model also announces each package, and its dry run still checks alone. An account may name the role `wallet`, and stays that account. The check of promises also records blocks that were undone before any reading showed them, and judges as before.

The test that a leader refuses a slot's next state one block early went with that margin. Its successors demand the refusal from a leader that lacks 1, 2 or 9 blocks, and both black-box forms remain.

### Not covered

No attacker in the lab marks its offers as left to feeds, or sends junk as a Herd. `level-sides` holds payments to no time in the simulator, as `partition` does, though its test does.

### Failures on a crowded machine

`.ci/run` on 9bec547c, at a load of 100 to 220 on 32 cores, failed six tests. All pass on cce06fdd.

- **Two were faults**: the alerts that `promtool` checks, and the census of builders that are all slow, which left one with a queue. [Later rules](full-builders.md#when-all-are-full) drain it.
- **Four missed a time**: the demo, the benchmark with full pools, the Electrum benchmark and the run on three hosts. The last three ran in the same 45 s. The hosts' report shows the cores 0.02% idle then, with a task waiting for one 93% of the time, and for the disk under 2%. Its relays run at a niceness of 10. For the other three, starvation is an inference: their logs show no fault.

These four hold real processes to real seconds, so they can fail again beside other heavy work.

## The review up to 69aafbdd

Each of these was read by a model review that had not written it, unless the table says otherwise.

| Change | What it does | Verdict |
|---|---|---|
| 81c2b0d8, the judges | An abandonment or a bump counts only for its own account, and a slot's states count as offered. | As strict. Without accounts and slots nothing changes. With them, another account's call excuses no loss. A state that was refused still counts as never offered, and `slot-quiet` and `slot-revoked` judge the rest. |
| 81c2b0d8, S46 in the list of promises | It says "rescue" for "package". | It followed the specification of that time, which now has both again. No check rests on that line. |
| dc606ced, power cuts | A history spends no output that is smaller than its fee. | As strict. It skips only what could not be built, draws the same random numbers, and judges as before. |
| 77c4edf5, the judge of deliveries | No climb is owed if a builder takes the rung without its side members, and no rival of those outbids a first rung. | As strict. That is the specification's rule. |
| 40b2dc6b, the `wire` fuzzer | A greeting may have further bytes. | As strict. The format says so, and every field is compared. |
| 923e6bf3, W1 and W3 | A spend counts as pooled unless its entry is -5. One failure has a name of its own. | As strict. It still fails. |
| 0f6dc4cd, `one-honest-peer` | A node that dialled nobody gets an honest link. | As strict. That is the scenario's premise, and other runs are the same. |
| 8a8abfe3, the hostile benchmark | A builder's post hears of a rescue beforehand, and its news is judged by the times in it. | As strict. |
| 4de2edc8, 8dddf930 and ea7a5ded | Edits to unit tests. | Neutral. |
| 83465471, the check of the reference | The page writes repeated arguments once, and names Core's plain methods in three rows. | **Looser.** It compares the whole page, but no longer pins the usage of 22 methods. |
| bf10ee70, the move to pytest | The cases moved, and 15 loops became decorators. | No second reading. A script showed the same 795 cases, the same syntax trees but for the decorator, and the same 273 in CI. |
| fefaf3b6 and a28c210b | Unit tests name a class of work, and a helper takes a whole arming. | No second reading. By their authors' notes, no assertion changed. |
