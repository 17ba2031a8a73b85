# Suspected bugs and eased checks

A review of 5c6418f6 listed failures that were never traced, notes that stood in for a cure, checks that were eased, and leads. This is the verdict on each. [Later leads](leads.md) have a page of their own.

| Row | Verdict | Evidence |
|---|---|---|
| An empty or old whole disk | fixed in part | [An emptied directory](bugs/emptied-directory-passes-for-a-new-node.md) is now noticed. A lone node that loses its key's folder too, or gets an old copy of its whole directory, still is not. |
| A sole builder answers after 12 s | fixed | [It waits for a relay](bugs/sole-builder-answers-after-12-seconds.md). A relay that is just as old can still end that wait. |
| new-network-flag-forks | fixed | [The flag is ignored](bugs/new-network-flag-forks.md) once the key has had blocks. |
| lost-chain-forgets-a-ruling | fixed | [Rulings are kept twice](bugs/lost-chain-forgets-a-ruling.md). |
| lost-block-stops-the-node | fixed | The node already restarted itself, as the tests in `readiness/lost_block.rs` show. The manual was out of date. |
| assumeready-undid-blocks | not reproduced | An emptied builder beside a named relay at height 5 answered 5 within 0.2 s, in 100 starts of 100. |
| restarted-builder-omits-a-rescue | no cure | Read only. A builder cannot tell silent peers from dead ones, and to wait without end would let one peer stop its blocks. |
| refused-renewal-waits-for-a-restart | needs a feature | Read only. The operator has overwritten the old private key, and the node would have to keep copies of it. `ferro status` fails until the files are mended. |
| old-ledger-keeps-xxh3 | no bug | Read only. No attack on the keyed hash is known. The changelog now names the conversion. |
| wrong-clock-ends-time-locks | no cure | Read only. It takes six of eleven blocks with wrong dates. A rule of validity that read a clock could make a stored chain invalid. |
| A stale tip | no cure | Read only. A node cannot know of a block that has not reached it. It labels its answers after 14 s. Bounding a link's delay by a round trip was not tried. |
| Only some builders return | no cure | Any builder can have made a block alone, so no subset is a quorum. It fails safe. |
| A disk lies about a sync | no cure | One disk that loses a synced write leaves no sign of it. A group survives that. |
| Pruning relays cannot heal a partition | needs a feature | Read only. Relays would have to fetch blocks on another node's behalf. |
| disk-cases-always-found-a-network | fixed | The flag is given only until a node has first come up. |
| broken-stream-is-a-restart | fixed | A restart needs a new `uptime`, and -28 is excused only until `/health` stops warning of old blocks. |
| members-may-pass-their-quota | fixed | The quota is judged after a reorganization too. What that has reopened may only fall. |
| R11 excuses a woken node (bf014327) | fixed | [A relay holds its reads](bugs/woken-relay-reads-after-two-seconds.md) for the 10 s. A builder with nobody to ask still goes on after 2 s. |
| G8 and O1 excuse a full quota (4cb48553, c3d114b3) | fixed | `/health` has no excuse. A refusal for the quota is no outage only while the members' metrics bear it out. |
| O7 lost "old and new nodes work together" (231dcaa4) | fixed in part | The promise is back, but CI has no earlier program. The independent test of upgrades mixed 5c6418f6 with today's in some of 22 random histories, and found [one bug](bugs/old-member-pays-a-ladder-that-was-bumped.md). |
| `group+strangers+gossip` 91005 | not reproduced | In one run of that seed on 25ead0e6, G10 held 168 times. The judge now asks that the member have a way to the builder, and the first history was not judged again. The run showed a new bug, [withheld-record-is-restored-untold](bugs/withheld-record-is-restored-untold.md). |
| `restores+gossip` 91014 | not reproduced | That seed held every promise on 25ead0e6, with 17 faults, and S27 held in five other runs without a courier. The first failure was never traced. |
| slow-catch-up | not reproduced | R6 held in two runs of `stacked` 7020 on 25ead0e6, on six saturated cores. One held everything. In the other 2,779 payments were late while packets were lost, which fits [a stated limit](bugs/slow-disk-or-stacked-faults-are-late.md), and 43 lacked a receipt. No run had idle cores. |
| bf014327 (S28) | fixed | The check is as strict as it was: a revived record no longer gets 4 s. No history of 21 needed that, `gossip+floors` 30047 among them. In eight staged revivals a receipt came within 0.06 s. |
| S26's 12 s | no bug | The specification gave a receipt that is not kept true 12 s before the check did, and a node whose carriers are cut off gets no notice. With 4 s in its place, 21 histories still pass, six of them without a courier, `group+gossip` 20000 among them. |
| failing-storm-was-split-off | open | [Honest nodes' part is cut](bugs/honest-nodes-swell-a-flood.md), and `carrier-junk` is back in `hostile`, which passes at 24 nodes. With `lane-flood` the attackers alone send twice the line, so `hostile-junk` stays an expected failure (218 late, from 254). Carrying still took the limit's test from 5 late to 104. |
| the hostile benchmark's load | no bug | Only read. Its profile, schedule and timetable are those of 070efa2. The traffic runs until the reorganization ends, so slower nodes are offered more. |
| silence-in-a-storm-is-excused | fixed | On many hosts an unanswered call fails the run again; no such run was made. One host still only counts it, as before that easing. Members keep their priority, and the manual's account of the large run says so. |
| tips-get-30-seconds | fixed | Tips are judged after 5 s again. No hostile run has been made since. |
| large-run-avoids-defaults | not tried | It needs virtual machines, so it was not repeated. The manual now names its settings. |
| the plant of 40089495 | fixed | It runs at the usual bandwidth again, and is caught in three seeds of three. |
| the salvage excuse of 7444fa30 | fixed | A missing record is excused only if the damage touched its bytes or an ancestor's. Six runs with over 100 salvages passed. The checks of rungs, offers, deliveries and abandonments keep the wide excuse. |
| squeeze is left out | fixed | It is in the test of every scenario and in `tools/storms`, and [its own test passes](bugs/squeezed-builder-recovers-slowly.md). |
| relay-exits | not reproduced | No node ended in nine attack scripts, seven fault runs and one overloaded `ferro throughput`. The first flood was not repeated. |
| empty-pool | not tried | A run of seed 24102 at 12,000 nodes was stopped after 11 minutes of CPU, before its nodes had linked up. Such a failure now names the node, its readiness and its peers. |
| second-copies | no bug | They were 0.4% in one run at four times what the node could pass on, and no rescue took over 0.5 s. They are the price of the bound on how long one peer can delay another's offer. |
| unkept-fault-failure | not reproduced | One run of that test and six of `ferro faults` with damaged files passed on busy cores. Failed fault tests and benchmarks now keep their logs and history. |
| a flooded downlink | no cure | [What a builder asks for is now paced](bugs/honest-nodes-swell-a-flood.md). [Bytes that are sent unasked](bugs/flood-fills-a-builder-s-downlink.md) fill the line before it sees them. |
| too little CPU | no cure | Only read, and its test still shows it. [A builder cannot hold what it has not judged](bugs/node-too-slow-for-its-own-work.md). |
| a slow disk | no cure | Only read. [Each uncached coin takes a read](bugs/slow-disk-is-late.md). |
| three quick blocks | no cure | Only read. [A builder cannot include what has not reached it](bugs/blocks-outrun-a-rescue.md). |
| lead: dials hold down a builder short of CPU | not tried | Dials now rest. [12,000 simulated nodes recovered](silent-builders.md#at-12000-nodes) from a lack of packets, but a lack of CPU was not run. |
| lead: a large confirmed parent costs each child | no bug | Only read. A record keeps at most 32 KiB of lately confirmed ancestors, so that it survives a reorganization. |
| lead: a replacement has a cluster's waiting records judged again | not tried | There was no time. |
| lead: clients use up the open files | fixed | [Earlier](bugs/long-polls-use-up-the-open-files.md). |
| lead: a template's thread | fixed | [It aborted a real node](bugs/template-needs-a-new-thread.md). |
| the hostile p99 in the reorganization | not tried | It needs 32 quiet cores. By reading, 5ab4f944 moved the benchmark's own polls into the class of work that connects blocks. |
| the `droppers` storm | not tried | A run of 1,000 nodes without a courier was stopped after 25 minutes of CPU. It again had relays with no honest path, 20 of them. |
| damage-freezes-every-ladder | fixed | [An old ladder climbs](bugs/damage-freezes-every-ladder.md) once nothing has been in its place for ten seconds. A rival from before then looks like a lost bump, and is still outbid only for the deadline. |
| ladders-owe-two-blocks | fixed | The judge owes a rung for each block again. One fault run of 45 s held, with only 15 such statuses. Blocks made before the builders could be heard are still not owed, and the two changed cases stay as they are. |
| ladder-need-not-beat-its-own-pool | fixed | The excuse is gone, and [the ladder climbs](bugs/own-pools-pin-holds-a-ladder-down.md). |
| refusals through carriers are not owed | open | Those for fee are now owed, and [4 of 100 histories without a courier lack some](bugs/carried-refusals-stay-incomplete.md). Other refusals are still not owed. |
| a remainder's receipts are not judged | needs a feature | Run: a conflicted record answers for its remainder, so no call shows the remainder's receipts. Its listed state is now judged. |
| builder-refuses-itself | fixed | [Fixed earlier](bugs/builder-refuses-itself.md). |
| the late ladder of `island` 35019 | not reproduced | Two runs of that seed held every promise. A seed does not repeat a run exactly, and the first history is gone. |
| four seeds of 400 of `delivery_model.py` | open | The first four were not replayed. Of 400 new histories under a stricter judge, [five failed](bugs/carried-refusals-stay-incomplete.md): four for missing refusals, and one for an old reason, which did not repeat and was not traced. |
| many-freed-coins-return-late | not reproduced | In virtual time, with 1,024 coins freed, losers crossed two links in 1.25 s among 8,000 transactions and 1.75 s among 400,000, three times each. The warning is gone. |
| undone-chains-delay-records | not reproduced | One run of a release build on four cores, with 200 chains and three undone blocks: 0.7 s after the first block, and 9.2 s after the second. That is barely within the promise, and more chains were not tried. |
| waiting-records-take-an-hour | not tried | Only read. Waiting records beyond 16 MiB still take turns at the builders. |
| a climb is lost on a dead disk | no cure | Only read: [the argument](bugs/rung-is-lost-on-a-disk-that-takes-nothing.md) stands. A ladder already follows a higher rung that a builder names. |
| validity: no restoration after a confirmed rival is undone | no bug | Run once, and it shows. The store of unsaved chunks drops one whose conflict confirms, on purpose, and rule 10 now says so. Saved packages do not depend on that store. |
| validity: an armed claim waits for its sweep's delay | fixed | Run once with a delay of 144: the claim was sent at height 1. |
| validity: a quote beyond all money | no bug | Run once, for 811 coins. It is what the diagram asks of a large package against a small, dear rival. |
| validity: a twin takes a remembered parent's place | fixed | [Fixed earlier](bugs/heavy-twin-replaces-a-remembered-parent.md), and its case passes. |
| validity: a block's limit on one transaction | no bug | Only read. The specification now states it. |
| history: a gateway's last event is `saved` | fixed | Only read: [fixed earlier](bugs/gateway-ends-on-a-late-members-event.md). |
| history: a gateway's stream missed two other last words | not tried | By reading, the second has that same cause. The lost `ended` was not tried. |
| history: a member that was away tells `ended` of a ladder that was armed again | not reproduced | In eight tries with cuts and pauses, its last word was always true. |
| history: a repeat inherits `beaten` | fixed | Only read: [fixed earlier](bugs/child-saved-again-keeps-its-parent-beaten.md). |
| core: the inner of two relays that rule out a block gives no reads | needs a feature | Run once: it answered -28 for all 45 s. By reading, it cannot know that the builders' tip is ruled out unless peers pass on that branch's headers. |
| core: a stranded relay whose peers keep every block | open | [It has a page](bugs/stranded-relay-ignores-a-peer-with-every-block.md). |
| core: a script that is a point, and a small number | fixed | [Both](bugs/script-that-is-a-point-cannot-be-spent.md) were [fixed earlier](bugs/small-number-counts-as-an-empty-push.md). |
| validity, history and core: what they did not run | not tried | These name untested areas, and no suspected fault. |
| merge-revives-ended-packages | no cure | No order or repetition of restores revives a record while its ending is kept, within [the model's two allowances](forks.md#what-is-left). By reading, once the ending is buried or trimmed, the import looks like an acknowledged record that the node never had. |
| forgotten-package-comes-back | no cure | [The argument](bugs/forgotten-package-comes-back.md) from unlimited bumps and a finite disk was read again, and stands. |
| upgrade-revives-ended-packages | not tried | |
| old-backup-revives-a-ladder | no cure | By reading, [an earlier release wrote no mark](bugs/replaced-ladder-outlives-its-bump.md), so its backup has no evidence once the bump is buried. |
| old-refusal-returns | no cure | By reading, [an earlier release's single deletion](bugs/salvage-revives-a-refused-payment.md) looks like that of a record whose later copy was damaged. Believing it would lose that record. |
| rewrite-drops-confirmed-ancestors | fixed | [Fixed earlier](bugs/rewrite-drops-confirmed-ancestors.md). Its case was not run again. |
| salvage-lost-intact-records | not tried | An earlier test did not repeat it in 189 salvages. |
| bad-reserve-page | fixed | [A new slot tries another page](bugs/bad-reserve-page.md). Only a unit test covers it. |
| incomplete-after-restore | fixed | It is [markcomplete-is-answered-before-it-is-written](bugs/markcomplete-is-answered-before-it-is-written.md). Seed 35015 was not run again. |
| small-number record of 5c6418f6 | open | Run once: it opens whole and is `waiting` with its refusal, but no longer reaches even a builder of 5c6418f6. New pools refuse it by [policy](bugs/small-number-counts-as-an-empty-push.md). It has no expected failure yet. |
| storage: a backup omits superseded records | fixed | Backups have [superseded](bugs/later-backup-leaves-a-superseded-payment-live.md) and [abandoned](bugs/later-backup-leaves-a-bumped-armed-ladder-live.md) records. |
| storage: a known import mends nothing | not tried | By reading, it now brings back ancestors, and still no rung. |
| storage: shared ancestors' keys are used again | fixed | [They begin above the store's position](bugs/shared-ancestor-takes-a-used-key.md). Only a unit test covers it. |
| storage: forming a group clears the mark | fixed | [Fixed earlier](bugs/forming-a-group-clears-a-loss.md). |
| storage: a failed read in `undo_after` | fixed | By reading, the error is now passed on before the records are dropped. |
| storage: a backup deletes `FILE.new` | fixed | [It is moved aside](bugs/backup-deletes-anothers-draft.md). |
| storage: imported rows have no slack | fixed | [Fixed earlier](bugs/fired-records-keep-armed-ones-out-of-a-restore.md). |
| storage: members accept a changed `[group]` | not tried | |
| records: a failed read while a row fires | fixed | By reading, a row whose firing left no record is checked again. |
| records: a ladder armed for its timelock | fixed | [Fixed earlier](bugs/ladder-armed-for-a-timelock-is-already-late.md). |
| records: a ladder's remainder starts with no progress | not tried | `Save::new` still gives it none. |
| records: an older record hides a newer armed one | not tried | A status still looks at ordinary records first. |
| ops: a backup during a hand-over says `complete` | no bug | An earlier test found that it says the opposite, 9 times of 9. It was not run again. |
| ops: an old directory overwrites its backup | fixed | [Fixed earlier](bugs/old-directory-overwrites-its-later-backup.md). |
| ops: a member starts without `[group]` | fixed | [Fixed earlier](bugs/stale-group-log-undoes-abandonments.md). |
| a node marked complete under 5c6418f6 skips its backup | no cure | Reproduced once. That release kept no trace of the loss. `--merge` restores it, and the command now says so. |
| a backup from before a conflict revives a parent | no cure | By reading, nothing is left of the abandonment once it is buried. |
| a first submission saves a confirmed heavy twin | not tried | |
| a wiped node's `listspends` cursor | fixed | [It gets -28](bugs/wiped-node-answers-an-old-cursor.md). |
| a group's calls against imports | fixed | [They are later again](bugs/import-outranks-a-groups-call.md). |
| a restore completes only a lone node | fixed | [It completes members too](bugs/restore-completes-no-group.md). |
| two old members vouch for each other | fixed | [Empty disks, and those known to be old, no longer do](bugs/two-bad-disks-vouch-for-each-other.md). Two unknown old disks of five still can while the only sound copy is down, which looks like a power cut. |
| a resumed memory snapshot | fixed | [A leap of the clock with broken links counts as a start](bugs/resumed-snapshot-skips-recovery.md). No machine was really resumed. One whose clock is set right only later stays a limit. |
| cut-off-member-pays-an-ended-ladder | no cure | It cannot tell itself from a sole survivor, which must meet its deadlines. That was only read, and [wrong where a gateway reaches it](without-a-leader.md). |
| resumegroup-denies-commits | fixed | [Unknown txids are -28](bugs/resumegroup-denies-commits.md), and that test passes. |
| restart-with-one-down-stops-a-group | no cure | A disk cannot show that it is no old copy, and only the silent member may know. Only read. |
| armed-record-ends-before-its-parent | no bug | `funding` says that the missing parent spends that output, so a buried rival spend rules the parent out. The node has only the parent's txid, and cannot check that. Only read. |
| slow acknowledgements while a member is paused or emptied | not reproduced | Eight faults, members 100 ms apart, about 90 calls a second, debug build: the slowest call took 1.03 s. [A flood of appends](bugs/leader-floods-a-member-with-one-append.md) was fixed that may have been the cause. It was not run at 500 calls a second. |
| G8, "is not delayed by a failed member" | no cure | A failed leader costs an election, up to 1.03 s in that run, and a restarted follower a few round trips. `a_follower_that_is_paused_or_dead_delays_no_call` now holds the rest. The promise check's rule is unchanged. |
| spender-is-not-named | fixed | [The search has no limit of depth](bugs/deep-spender-is-not-named.md). |
| pruning-outruns-the-scan | no bug | Pruning waits for the scan for 256 MiB, and must then keep the disk from filling. The spend is still listed, as promised. Only read. |
| closed-connection | not tried | It needs a release build and the full benchmark. |
| wrong-gettxout | not tried | That gateway has been replaced since. |
| group-entries-memory | not tried | The fuzzer was not run. |
| undecided-order | fixed | [Calls in doubt left the search](tower.md) earlier. No search ran out in about 1,370 new seeds of `tower`. Seed 3203706 was not run again. |
| gateway-replies-are-not-json | not tried | That gateway has been replaced since. |
| killed-member-is-slow-after-cheats | not tried | It needs a release build and 40 builders. |
| 15,000 cheats take seconds | no bug | The recorded 6.8 to 9.2 s miss a goal, and keep the ten seconds. Not measured again. |
| two nodes with one key | no cure | On two sides of a partition, each has all that the other members could ask of it. Only read. |
| restore-bench-has-no-traffic | not tried | The backup is still taken before the traffic. |
| groups: a member that was cut off during `resumegroup` counts as caught up | fixed | Since 7bbcee6f it catches up again after it has handed its entries in. Only read. |
| groups: `abandonarmed` removes a fired row before its adoption | fixed | [The leader logs its firings first](bugs/abandonarmed-ends-a-groups-fired-justice.md). |
| groups: `behind` trusts a silent member's old index after a wrong `resumegroup` | not tried | By reading, it still does. |
| groups: four of five elect nobody | fixed | [Its test](bugs/four-of-five-elect-nobody.md) passes. |
| groups: a salvage loses the mark of a member's own rows | not tried | By reading, a missing mark still counts as none. |
| groups: a proxy's error passes for nothing saved | fixed | [It leaves the call in doubt](bugs/proxys-timeout-passes-for-nothing-saved.md). |
| the rolling upgrade | fixed | [A later leader gives way to an old member](bugs/old-member-pays-a-ladder-that-was-bumped.md) for 10 s. An old leader still cannot read a later member's parked firings and repeats, which are offered meanwhile. |
| a wiped lone node answers an old cursor | fixed | [It is -28](bugs/wiped-node-answers-an-old-cursor.md). |
| seeds 10704, 14574 and 200220 | no bug | Each was traced to its model: a parent that was pooled and evicted in one input, an arming lost with the power, and [calls that still waited](tower.md). |
| seeds 11363 and 300048 | fixed | [A repeat hid a beaten payment](bugs/repeat-hides-a-beaten-payment.md), and [a leader flooded a member](bugs/leader-floods-a-member-with-one-append.md). |
| outbid justices took 7 s after 3,000 firings | not tried | It needs a release build. |
| a lone node and a gateway differ after a second arming | not tried | Those sequences were not run again. |
| a fired ladder that cannot climb lists a stale deadline | not tried | The model still allows it. |
| no leader once every `group/` is deleted | no bug | A new log must not begin beside records of a lost one. The manual's recovery from losing most disks now names this. Only read. |
| a changed list of members is accepted | not tried | To refuse it, the log's header would have to store the list. |
| `history too large` stops LDK | fixed | [Histories have no cap](bugs/long-history-stops-ldk.md). The test has 100,002 transactions, and uses no real LDK. |
| wallets-end-each-others-packages | needs a feature | It needs accounts. The guide now warns before it hands out the password. |
| electrum-client-hangs | no bug | Only read. electrum-client 0.24 wakes a waiting thread while it still holds the reader's lock, so that thread can sleep until the next call. Replies in order allow that too. |
| electrum-passes-its-memory-bound | fixed | [Reproduced at 1,925 MiB](bugs/electrum-passes-its-memory-bound.md). The charge for arguments has no test, and that flood was not run again. The genesis flood now peaks at 68 MiB. |
| teos-stops-silently | no cure | Only read. The limit of 4 MB is in teos. The limits page now names it. |
| dead-courier-link-goes-unseen | fixed | [A node that hears no builder tests its standing links](bugs/dead-courier-link-goes-unseen.md). Shown in virtual time only. |
| flood-delays-a-courier-without-credit | not tried | |
| payment-shows-its-source, S28 and S45 | not tried | One probe failed in its own script. The promise is still the weaker one. |
| seven-wrong-answers | not tried | |
| A broadcast that timed out is -28 | fixed | [It has `in_doubt`](bugs/electrum-denies-a-broadcast-in-doubt.md). |
| 204 MB of rival events | fixed | [They overflowed the log](bugs/one-rival-overflows-the-events.md), which now keeps one copy. The stream is as long as before. |
| A cut-off builder's final refusals | no bug | Only read. The specification has a builder go on answering from its own chain, with `may_be_stale` and a 503. |
| A builder lacked an abandoned transaction | not tried | The runs' records were not found. |
| A waiting payment replaced only at the builders stays in view | no bug | Only read. What was acknowledged stays visible until the relay knows a rival, and its status has the refusals. |
| A carried parcel has no joints | fixed | [It has them](bugs/carrier-drops-children-of-a-confirmed-member.md). |
| A sole builder tells no `delivered` | fixed | Earlier, with [receipts for payments](bugs/payments-have-no-receipt-events.md). Only read. |
| A builder forgets a sender's main link | fixed | [Reproduced](bugs/abandoned-dial-silences-a-lane.md). |
| A slow start leaves out unverified records | fixed | [Reproduced](bugs/starting-node-withholds-fired-justices.md). |
| An outbid parcel over 256 KiB of copies | fixed | [Reproduced](bugs/large-parcel-stops-at-a-refusing-builder.md). |
| A confirmed package is forgotten without a courier | fixed | Earlier, by [carrying it](carrying-what-has-confirmed.md). Its test passes. |
| A parcel grows while a check is unanswered | not tried | |
| Herds on a limited uplink, orphan floods, carriers' limits, refills from large pools | not tried | |
| The histogram keeps a heavy twin | fixed | [Reproduced](bugs/histogram-keeps-a-heavy-twin.md). |
| A gateway's `stop` with arguments, and an argument given twice | fixed | [Both reproduced](bugs/surplus-arguments-are-ignored.md). |
| Free parents push out others | fixed | [Earlier](bugs/free-parents-part-a-parent-from-its-child.md). Not run again. |
| Two gateways take each other's event ids | fixed | [Narrowed](bugs/one-rival-overflows-the-events.md) from starts within 131 ms to 128 µs. Only read, with no test. |
| The Electrum server with a read-only password | no bug | Only read. That role cannot broadcast. The sample settings said otherwise, and are corrected. |
| The examples' `flush_justice`, `follow`, HTLC claims and estimates | fixed | Earlier, with [the close](bugs/example-drops-a-refused-close.md) and [the first event](bugs/example-wallet-drops-its-first-event.md). Not run again. |
| The Rust client's `events` on a dead link or a wallet's URL | fixed | Earlier. Only read. |
| A stranger's `Ferro-Route: park` | not tried | |
| A broadcast to a paused node stops its connection's reading | not tried | By reading it still does. |
| conflicted-became-unknown | no cure | Only read. The node is given a child after it has pruned the parent's block, and never has the parent's bytes again. So it cannot tell which coins the parent spent, and `unknown` is true. Keeping pruned blocks' inputs would only move that bound. The form in which it had seen the conflict is [fixed](bugs/snapshot-reopens-a-conflicted-record.md). |
| old transactions are unknown or forgotten | open | A conflict that the node had seen, and a confirmed package with an old member, are [fixed](bugs/snapshot-reopens-a-conflicted-record.md). [A close in a block that the snapshot skipped](bugs/snapshot-hides-a-missed-close.md) has an expected failure. |
