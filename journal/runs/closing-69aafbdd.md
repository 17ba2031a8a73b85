# Closing 69aafbdd

**Nothing was lost, and no package was late. The checks found two bugs, both open and both older than this build:**
[a pause during a start goes unnoticed](../bugs/pause-during-a-start-goes-unnoticed.md), and
[a gateway is healthy while its leader is behind](../bugs/gateway-is-healthy-while-its-leader-is-behind.md).

Each check ran once on the release build, on one machine of 32 cores. No failed run was repeated as it stood.

| Check | Size | Outcome |
|---|---|---|
| The promise check | 99 runs of 42 profiles, 2,177 faults, 2,267,717 acknowledged calls | 22 runs failed. None exercised `status-unknown`. |
| Power cuts | 5,000, in seeds 41500 to 41524 | All passed. |
| Acceptance cases, kept apart from the repository | 74 | All passed. |
| Bugs of rank 1 and 2, listed apart from it | 44 | 30 are gone, and 12 have no case there. Two were unproven, since they link 5c6418f6 to a builder of the new wire version. Their forms here upgrade both, and passed. |
| Fuzzing | 18 targets for 300 s, 21,214,360 inputs | No finding. |
| `pytest tests/outside` | All 797 cases | 771 passed, 11 are expected to fail, and 15 failed or proved nothing. |

The simulator's seeds and `ferro faults --gateway` were not part of it. [The closing of 639adf65](closing.md) has their last long runs.

## The failed runs of the promise check

The machine's load reached 75. No trace needs that as a cause.

| Run | What it showed | Verdict |
|---|---|---|
| `accounts` 41035 | R11: a relay woke, and answered from four blocks behind. | **[A bug](../bugs/pause-during-a-start-goes-unnoticed.md)**, and its case repeats it. |
| `full-disks+group` 41083 | O16: the gateway was 200 while every ladder got -20. | **[A bug](../bugs/gateway-is-healthy-while-its-leader-is-behind.md)**, and its case repeats it. |
| `island` 41024 | S28: a relay counted no builder for a payment that one had held for 10 s. | A false alarm, though no document describes the dip. See below. |
| `watching+group-of-five` 41012 | W3: a member said `armed` for five records that were due. | A documented limit. It was split from the majority, and said `may_be_stale`. The group had fired the four that the report names, and a builder had them 0.3 s later. |
| `accounts+group-of-five` 41057 | The same for one record | A documented limit. The member slept through the firing, woke with three of five dead, and said `may_be_stale`. The package had confirmed by then. |
| `group-of-five+timer` 41068 | S35: a low rung, outside the judge's "first 2 s" | A documented limit. The member had been cut off when the call came, and back for 0.4 s. It pooled the top rung within 0.3 s, and the gateway and a builder had it already. The judge counts from the call. |
| 19 runs, those of 41057, 41068 and 41083 among them | S35, G13 or O15: a low rung in a member's first 2 s | [A known issue](../bugs/leaderless-group-waits-at-its-deadline.md), and [a documented wait](../../docs/operating.md#timers). |

**The low rungs.** The reports quote up to four readings of a kind for each run, and each of those was followed up. In all but one, the member pooled the top rung within 1.1 s of the reading. In that one, of 41002, it was paused, and answered 0.1 s after it woke.

**The missing receipt.** The relay had counted three builders at 32.2 s. It then followed a reorganization that undid the payment's parent, and was read 0.2 s later. Twelve more of its records counted none then, and a second later all that were read counted two or three. A directed run over a link of 0.2 s each way shows the same: `holding` is 0 for 0.41 s if the parent is undone, and stays 1 if only another block is. So the record, which then gains its parent, seems to be asked about anew. The count is too low, never too high, and for less than the 4 s that the judge otherwise gives a receipt.

## The black-box cases

They took 11 minutes on 16 workers, the first six beside the fuzzers. Of the 11 that are expected to fail, seven did, each by its own bug or limit. Of the other 15:

| Cases | What they showed | Verdict |
|---|---|---|
| Four of `alert_fires_…` | Unproven | The run lacked `promtool` on its path. With it, all passed. |
| Two of `old_backup_of_another_node_…` | Unproven | The run lacked `FERRO_OLD`. With 070efa2, both passed. |
| `anchor_ladder_…` and `restored_armed_ladder_stops_no_member_that_awaits_its_upgrade` | One unproven, and in one the old member stopped. | The run gave them 5c6418f6 as `FERRO_LAST`, and they were written for f7429a71. With that, both passed. Why a member of 5c6418f6 stops was not traced. |
| `restart_with_one_member_down_stops_no_group`, `cut_off_member_pays_no_ended_ladder` | Failed | [Documented limits](../../docs/replication.md#when-a-member-fails). Neither case is marked as one. |
| `health_is_not_ok_while_every_package_is_refused_for_the_quota` | Unproven | The case's. It reads its control before the relay has a peer, as 1 of 12 directed starts showed. All 12 were 503 with a full quota. |
| `trickled_junk_stops_a_builder` | Unproven | The case's. It rolls the builder's disk back, and leaves the witness of its blocks. A copy that deletes the witness passed. |
| `a_refill_finishes_when_payments_fill_their_share_of_the_quota` | Unproven | The case's. A payment now counts about 241 bytes, and it needs 226 at most, as in f7429a71. A copy with a quota of 8,600,000 passed. |
| `a_payment_on_an_island_leaves_after_a_restart` | Unproven | [Known](../leads.md): its payment leaves the island too soon. |
| `forged_twin_gets_an_honest_relay_banned` | Unproven: in its control, no pushed package reached a builder. | **Not traced.** e2247589 does the same, and f7429a71 stops earlier in the set-up. |

## Every run of the promise check

| Profile | Faults | Passed | Failed |
|---|--:|---|---|
| `accounts` | 26 |  | 41035 |
| `accounts+group` | 116 | 41042, 41060, 41096 | 41002, 41078 |
| `accounts+group-of-five` | 92 | 41003, 41075, 41093 | 41057 |
| `accounts+restores` | 106 | 41007, 41052, 41070, 41088 |  |
| `accounts+timer` | 95 | 41009, 41046, 41064, 41082 |  |
| `builders` | 8 | 41016 |  |
| `calm` | 0 | 41019 |  |
| `cold` | 7 | 41032 |  |
| `cut-off` | 1 | 41001 |  |
| `damage` | 89 | 41027, 41056, 41074, 41092 |  |
| `damaged-chain` | 13 | 41028 |  |
| `disks` | 139 | 41029, 41043, 41061, 41079, 41097 |  |
| `floors` | 8 | 41022 |  |
| `full-disks` | 104 | 41037, 41059, 41077, 41095 |  |
| `full-disks+group` | 96 | 41047, 41065 | 41004, 41083 |
| `gateway` | 20 | 41038 |  |
| `gossip` | 18 | 41023 |  |
| `gossip+floors` | 7 | 41015 |  |
| `group` | 117 |  | 41039, 41044, 41062, 41080, 41098 |
| `group+gossip` | 13 |  | 41014 |
| `group+herds` | 19 | 41008 |  |
| `group+scarce` | 22 | 41010 |  |
| `group-of-five` | 24 |  | 41040 |
| `group-of-five+timer` | 96 | 41050 | 41005, 41068, 41086 |
| `herds` | 53 | 41036, 41054, 41072, 41090 |  |
| `island` | 10 |  | 41024 |
| `lost-chain` | 7 | 41026 |  |
| `mixed` | 93 | 41018, 41055, 41073, 41091 |  |
| `pruned` | 7 | 41025 |  |
| `quota` | 111 | 41033, 41051, 41069, 41087 |  |
| `reorg` | 8 | 41000 |  |
| `restores` | 150 | 41030, 41045, 41063, 41081 |  |
| `scarce` | 22 | 41021 |  |
| `stacked` | 8 | 41017 |  |
| `strangers` | 104 | 41031, 41049, 41067, 41085 |  |
| `timer` | 96 | 41020, 41058, 41076, 41094 |  |
| `tls` | 23 | 41041 |  |
| `watching` | 22 | 41034 |  |
| `watching+disks` | 101 | 41011, 41048, 41066, 41084 |  |
| `watching+gossip` | 14 | 41013 |  |
| `watching+group` | 92 |  | 41006, 41053, 41071, 41089 |
| `watching+group-of-five` | 20 |  | 41012 |

## The fuzzers

| Target | Inputs | Edges | CPU, s |
|---|--:|--:|--:|
| `accounts` | 14,763 | 39,693 | 276 |
| `backups` | 21,303 | 35,928 | 276 |
| `block` | 458,501 | 1,247 | 276 |
| `chain_store` | 26,703 | 5,051 | 275 |
| `cost` | 6,008 | 12,155 | 275 |
| `electrum` | 144,041 | 32,597 | 269 |
| `feeds` | 4,077 | 44,158 | 279 |
| `group_entries` | 6,241 | 15,479 | 276 |
| `group_log` | 4,187,732 | 878 | 279 |
| `linearizer` | 2,412,280 | 355 | 274 |
| `network` | 14,620 | 39,857 | 270 |
| `oddities` | 19,767 | 39,640 | 281 |
| `rpc` | 61,870 | 38,716 | 247 |
| `saved_store` | 103,196 | 1,334 | 234 |
| `snapshot` | 111,915 | 1,681 | 279 |
| `transaction` | 6,610,590 | 1,531 | 274 |
| `watches` | 17,751 | 33,664 | 278 |
| `wire` | 6,993,002 | 2,744 | 279 |
