# Known bugs, open and fixed

Model reviews, made apart from the code's writing, listed 108 at 33d1d67, and more have been found since. [Earlier ones](../bugs.md) share a page.
Rank 1 loses data or a wallet's money, gives a wrong answer after an ordinary fault, or lets a stranger in. Rank 2 breaks a promise in a way
that a user can meet. Rank 3 is rare, small, or perhaps beyond any fix.

Each page says which check found the bug, and names its **Cases**, which are [black-box](../../tests/outside/README.md), and its **Tests**, which CI runs.

<!-- Written by tests/outside/bugs/list. -->

879 of 973 are fixed, and 10 are physical limits.

## Open

- A node with a fast clock that has only restored a backup, and fired a justice from it, drops that if a later backup of the same store disarms its channel. Merge the stand-in's backup into the first store instead. ([Details](idle-stand-in-drops-a-fired-justice.md))
- A merge can publish a revoked close that was armed without a slot before its funding existed, if its only lock is relative. Arm every close in a slot. ([Details](merge-frees-an-early-close-with-a-relative-lock.md))
- A member that holds a close without a slot because of another member's witness fires it if it restarts alone, although the close may be revoked. Arm every close in a slot. ([Details](restart-forgets-anothers-witness.md))
- At a relay that is catching up after a pause, a new ladder pays to outbid one of that relay's own saved packages, although a missed block has ended it. It pays no more than its top rung. ([Details](woken-relay-outbids-its-own-dead-record.md))
- On three busy cores, one account's flood of large calls can delay another's call by over a second, and in a group leave it in doubt. ([Details](accounts-flood-delays-anothers-rescue.md))
- One builder can make any node that it links to refuse packages with -28, by sending it a long branch without the first block. Submit to another node. ([Details](branch-without-its-first-block-keeps-a-node-unready.md))
- One builder can keep all the others from making blocks, by withholding one block and sending an invalid one every few seconds. ([Details](invalid-blocks-renew-a-withholders-stall.md))
- A builder can have an honest relay shut out by its peers for ten minutes, with one invalid block. A peer that has the relay in `peers.addnode` takes it back. ([Details](oversized-transaction-shuts-out-a-relay.md))
- A builder that signs many rival blocks with huge outlines can take 66 MB of a node's memory for each link that shows one. ([Details](rival-outlines-exhaust-memory.md))
- Beside 1,000 strangers' listings at a gateway, a wallet's read can now and then still take two seconds. ([Details](strangers-fill-a-gateways-lane-for-reads.md))
- A cheap justice that fired beside a well-paying cheat is missing from `listatrisk` at a full relay. ([Details](cheap-justice-is-not-at-risk.md))
- The dashboard shows a parent's own feerate, although a later child pays for it. ([Details](dashboard-calls-a-bumped-payment-cheap.md))
- The dashboard's search denies armed records, and newer packages once you have paged back. ([Details](dashboard-denies-a-saved-package.md))
- The dashboard overstates what a group with `copies = 3`, or with every member down, can still do. ([Details](dashboard-overstates-a-group.md))
- Just after a start, a rival of a saved package can be refused with `insufficient fee` where `min relay fee not met` should come first. Go by its quote. ([Details](first-refusal-skips-the-minimum.md))
- If a group's members are further from each other than from a builder, a climb can be told as `displaced`, by the ladder's own rung. Ignore a rival that is in the event's `children`. ([Details](follower-calls-its-own-rung-a-rival.md))
- A full relay shows a saved payment's coin as unspent once only its child has been replaced. ([Details](full-relay-hides-a-payment-whose-child-lost.md))
- A quiet gateway stays `ok` after its members were given certificates that it does not trust, and then fails at the first burst of calls. After a renewal, run `ferro gateway --check`. ([Details](gateway-is-ok-on-its-old-connections.md))
- A gateway with accounts and only the members' wallet password is healthy, although every account's call gets -28. ([Details](gateway-is-ok-while-no-account-can-call.md))
- A relay that is paused while it starts, and waits for a silent builder, can answer from its old tip when it wakes. Restart a node that was suspended before it was ready. ([Details](pause-during-a-start-goes-unnoticed.md))
- `ferro-status` counts penalties that the node has lost, and the plugin cannot arm them again. ([Details](plugin-status-counts-lost-penalties.md))
- `ferro-status` hides the builders' refusal of a close's child once Core Lightning has sent both again. ([Details](plugin-status-hides-a-pinned-child.md))
- The Electrum server's `/health?private` is 200 while its account's quota is full. ([Details](private-health-ignores-its-accounts-quota.md))
- If a package is armed and also submitted around a loss, it may not supersede a cheaper one after the restore, so both stay saved. Abandon the cheaper. ([Details](repeat-outlasts-its-first-calls-end.md))
- If a package is bumped without its parent between a loss and the restore, that parent can stay saved although the backup has ended it. Abandon it by its own txid. ([Details](restore-leaves-a-carried-parent.md))
- Of two builders, one that has just started can estimate 1 sat/vB for a moment. ([Details](second-builder-prices-its-empty-pool.md))
- `ferro status` is `ok` although clients refuse a certificate that has no `subjectAltName`, or whose authority has expired. Probe the port with a real client, and watch the authority's date yourself. ([Details](status-is-ok-with-a-nameless-or-lapsed-chain.md))
- After a builder's machine was suspended, statuses can leave it out for hours. Restart that builder. ([Details](suspended-builder-counts-as-swamped.md))
- A node whose accounts' file has become faulty exits at its next restart, even one of its own. Mend the file at once. ([Details](faulty-accounts-end-a-node-at-its-own-restart.md))
- Under QEMU's emulation of a single program, a node aborts at its first link. ([Details](short-tcp-info-aborts-the-node.md))
- A pruning relay that must undo a pruned block stays on the old branch if no builder and no pruning node is among its links. It answers -28, so give it such a peer, or empty its `chain/`. ([Details](stranded-relay-ignores-a-peer-with-every-block.md))
- An armed record that could not pay today's price gets no `at-risk` event. Poll `listatrisk`. ([Details](armed-record-gets-no-at-risk-event.md))
- Stopping Core Lightning can leave its last penalties unarmed. ([Details](clean-stop-leaves-a-penalty-unarmed.md))
- A relay that starts with its upstream can lack much of the builders' pool for minutes. ([Details](fed-relay-misses-what-its-upstream-syncs.md))
- What a full relay acknowledged during a cut of over 12 s can reach the builders minutes after the heal. ([Details](full-relay-forgets-what-it-took-in-a-cut.md))
- While a group's leader lacks a block that its gateway has shown, every `submitladder` gets -20, but the gateway's `/health` is 200. The members still send the ladder to the builders, so repeat the call. ([Details](gateway-is-healthy-while-its-leader-is-behind.md))
- A relay on the losing side of a cut can take 750 MiB while it switches between full blocks, where the lab allows it 500. On a crowded host the kernel then kills some. ([Details](healed-cut-exhausts-a-hosts-memory.md))
- With the sample for HAProxy and a full strangers' quota, wallets stay on a frozen or stopped server. ([Details](last-resort-keeps-wallets-on-a-frozen-server.md))
- Under attack, ordinary payments can be over ten seconds late at a reorganization. ([Details](late-payments-at-a-reorganization.md))
- `examples/ldk` arms no justice for a state that is revoked while the next block would cost more than the cheat's balance, and reports nothing. ([Details](ldk-example-arms-nothing-in-a-spike.md))
- For 4 s after it has lost its group, a member shows a ladder's top rung up to 0.5 s after the block that calls for it. After a start it takes 2 s. ([Details](leaderless-group-waits-at-its-deadline.md))
- The plugin arms no penalty if the path of `lightning-rpc` has over 107 bytes. ([Details](long-directory-arms-no-penalty.md))
- If a builder's line begins to lose packets at random while traffic is light, the builder can get only about 400 payments a second for as long as the losses last. ([Details](lossy-line-starves-a-builder-when-traffic-rises.md))
- A merge can hold back a justice whose lock time is a date, or ended between its arming and the cheat, if the other store has a timed claim of the same output. The merge then exits with 1. ([Details](merge-holds-a-justice-whose-lock-has-ended.md))
- While a builder's line has less than half the room that it needs, payments, and rescues from a node with no courier and one honest peer, can reach it only when the line is free again. ([Details](narrowed-builder-gets-gossip-late.md))
- While the Electrum server searches for an old anchor's spender, that connection hears nothing, for ten seconds or more. ([Details](outpoint-search-deafens-its-wallet.md))
- A partner's quick bumps can make the Electrum server disconnect a wallet that follows that output. ([Details](partners-bumps-disconnect-an-outputs-subscriber.md))
- A builder with about half the processor time that it needs gets its rescues in time, but many payments after more than ten seconds. ([Details](payments-are-late-at-a-short-builder.md))
- With `deploy/haproxy.cfg`, wallets that connected before a reload of HAProxy are no longer cut off from a server that fails. Restart HAProxy in place of a reload. ([Details](reloaded-balancer-keeps-wallets-on-a-failed-server.md))
- A renewal that has `DNS:ADDRESS` where the old certificate had `IP:ADDRESS` is taken, and shuts out every client while `ferro status` is `ok`. After a renewal, make a call with `--url` and `--ca`. ([Details](renewal-with-an-address-as-a-name-is-taken.md))
- After a partition of a minute at peak traffic, or several faults in a row, a package can take 13 to 26 s to reach the other side's builders. Leave a margin before a deadline. ([Details](slow-disk-or-stacked-faults-are-late.md))
- Strangers who fill the Electrum server's public port can keep wallets out of its private TLS port. ([Details](strangers-close-a-private-handshake.md))
- At a full relay that has restarted, one stranger's burst of large doomed broadcasts can keep another's waiting claim from a builder that has lost it. Give your own Lightning nodes a wallet's password, or the Electrum server's private listener. ([Details](unanswered-pins-take-a-strangers-claim-from-the-builders.md))
- Among tens of thousands of pooled anchors, the Electrum server disconnects a wallet that follows an anchor which does not exist yet. ([Details](unborn-anchor-cuts-off-its-wallet.md))
- One flipped bit in a bump leaves neither it nor its predecessor offered. The node is then `incomplete`, so send it again. ([Details](lost-bump-leaves-nothing-offered.md))
- One account's missed deadline fails `ferro status`, and the operator's `abandonpackage` succeeds without ending it. ([Details](account-keeps-the-operators-status-failing.md))
- If a server's file has two authorities of one name, and the one that has not signed lasts longer, the server says that clients refuse its certificate. Append only the signer. ([Details](authority-of-the-same-name-fails-a-sound-node.md))
- With `--config` or `--dir`, a command ignores `--auth` and acts as the operator. To act for an account, name the server by `--url`. ([Details](command-ignores-its-auth.md))
- The dashboard cuts off long labels, names no account, and can put a search's result off the screen. ([Details](dashboard-hides-what-it-found.md))
- `listatrisk` can give a `feerate` of null. ([Details](dormant-record-is-listed-without-a-feerate.md))
- Electrum's `testmempoolaccept` can allow two transactions that meet only in the pool, and exclude each other. ([Details](dry-run-judges-relatives-apart.md))
- Electrum's `testmempoolaccept` refuses a sound parent for its child's fault. ([Details](electrum-dry-run-refuses-a-sound-parent.md))
- While a restarted builder refills its pool, Electrum's `estimatefee` gives an error where it should give -1. ([Details](electrum-estimate-is-an-error.md))
- After very many bumps, `--merge` of an old backup can revive a package that they had replaced. Merge only recent backups. ([Details](forgotten-package-comes-back.md))
- A gateway's `--check` passes an account's password, which it cannot use. ([Details](gateways-check-passes-an-accounts-password.md))
- While any open record has missed its deadline, `FerroAtRisk` cannot fire. ([Details](missed-deadline-silences-the-alert-for-risks.md))
- Broadcasting a fired justice fixes its deadline, although its parent is still unconfirmed. ([Details](rebroadcast-freezes-a-fired-packages-deadline.md))
- The guide's rolling restart waits for ever in the upgrade from f7429a71. Go by the restarted member's status. ([Details](guides-restart-never-ends-in-this-upgrade.md))
- Core Lightning can fail to start just after it has stopped. Start it again. ([Details](quick-restart-finds-the-plugins-file-locked.md))
- An accounts' file that changes several times a second is not applied until it rests. ([Details](busy-accounts-file-is-never-applied.md))
- Without a courier, the status of a package that every builder refuses may list only some of them. Keep the courier on if you need each builder's quote. ([Details](carried-refusals-stay-incomplete.md))
- `ferro node --check` passes a changed list of members, although the node then stays out of its group. Keep the members' ids as they are. ([Details](check-passes-changed-members.md))
- An accounts' file that becomes empty shuts every account out, with no warning. ([Details](emptied-accounts-file-shuts-out-everyone.md))
- A relay can lack its upstream's own package for two minutes, if that upstream changes its feed just then. ([Details](follower-misses-its-upstreams-own-package.md))
- The guide's `node.toml` does not start under the sample service. Add `datadir` and `key_file` from `deploy/node.toml`. ([Details](guides-settings-do-not-start-under-the-service.md))
- A ladder that gets its label while it is at risk gets no event for that. ([Details](ladder-labelled-late-gets-no-warning.md))
- If `examples/ldk` closes two channels with one fee coin, the second close replaces the first one's child. Keep a coin for each channel, or stay online until all have confirmed. ([Details](ldk-example-outbids-its-own-close.md))
- While `invalidateblock` keeps nodes on different branches for long, a payment that confirms on one side may never reach the other. Leave the courier on, and rule a block out at every builder together. ([Details](long-ruled-out-branch-hides-its-payments.md))
- A relay keeps an upstream that withholds everything and claims a high floor, so its pool trails by up to 3.5 s. ([Details](one-high-floor-excuses-a-withholding-upstream.md))
- The plugin can send a child before its parent, so that it is refused. ([Details](plugin-reorders-broadcasts.md))
- Gossip can split a package whose child outbids its conflicts only with a relative's fee, and builders then refuse that child. Let each child pay for its own conflicts. ([Details](relays-split-a-package.md))
- A kill between a climb and its write brings back the lower rung, until the ladder meets its rival again. ([Details](rung-is-lost-on-a-sound-disk.md))
- If a server cannot read its renewed key, `sudo ferro status` says only that the certificate is not the one that the settings name. The log has the reason. ([Details](status-hides-why-a-renewal-is-refused.md))
- A node that has heard no builder since its start cannot be backed up. ([Details](waiting-node-cannot-be-backed-up.md))

## All

| Bug | Rank | Kind | State |
|---|--:|---|---|
| [abandonarmed-and-a-kill-lose-a-fired-justice](abandonarmed-and-a-kill-lose-a-fired-justice.md) | 1 | lost data | fixed |
| [abandonarmed-ends-a-groups-fired-justice](abandonarmed-ends-a-groups-fired-justice.md) | 1 | lost data | fixed |
| [abandonarmed-ends-a-later-arming](abandonarmed-ends-a-later-arming.md) | 1 | lost data | fixed |
| [abandoned-bump-takes-a-live-records-parent](abandoned-bump-takes-a-live-records-parent.md) | 1 | lost data | fixed |
| [armed-justice-is-dropped-for-an-older-payment](armed-justice-is-dropped-for-an-older-payment.md) | 1 | lost data | fixed |
| [arming-again-after-firing-is-dropped](arming-again-after-firing-is-dropped.md) | 1 | lost data | fixed |
| [arming-in-doubt-hides-a-public-state](arming-in-doubt-hides-a-public-state.md) | 1 | lost data, wrong answer | fixed |
| [arming-in-doubt-lands-out-of-order](arming-in-doubt-lands-out-of-order.md) | 1 | lost data | fixed |
| [backup-claims-a-write-that-it-lacks](backup-claims-a-write-that-it-lacks.md) | 1 | lost data | fixed |
| [backup-has-no-checksum](backup-has-no-checksum.md) | 1 | lost data | fixed |
| [backup-misses-changing-records](backup-misses-changing-records.md) | 1 | lost data | fixed |
| [backup-omits-large-records](backup-omits-large-records.md) | 1 | lost data | fixed |
| [backup-without-an-id-passes-for-the-nodes-own](backup-without-an-id-passes-for-the-nodes-own.md) | 1 | lost data | fixed |
| [batch-abandons-the-submission-behind-it](batch-abandons-the-submission-behind-it.md) | 1 | lost data | fixed |
| [bump-ends-more-than-it-replaces](bump-ends-more-than-it-replaces.md) | 1 | lost data | fixed |
| [bump-misses-a-groups-fresh-firing](bump-misses-a-groups-fresh-firing.md) | 1 | lost data | fixed |
| [bump-of-a-fired-state-frees-its-slot](bump-of-a-fired-state-frees-its-slot.md) | 1 | lost data, wrong answer | fixed |
| [catching-up-leaves-no-remainder](catching-up-leaves-no-remainder.md) | 1 | lost data | fixed |
| [clock-ends-an-acknowledged-package](clock-ends-an-acknowledged-package.md) | 1 | lost data | fixed |
| [conflict-of-a-side-member-ends-the-rungs](conflict-of-a-side-member-ends-the-rungs.md) | 1 | lost data | fixed |
| [cut-off-builder-outruns-the-others](cut-off-builder-outruns-the-others.md) | 1 | lost data | fixed |
| [damaged-chain-acknowledges](damaged-chain-acknowledges.md) | 1 | lost data | fixed |
| [damaged-saved-store-acknowledges](damaged-saved-store-acknowledges.md) | 1 | lost data | fixed |
| [disputed-close-without-a-slot-still-fires](disputed-close-without-a-slot-still-fires.md) | 1 | lost data | fixed |
| [electrum-hides-a-waiting-broadcast](electrum-hides-a-waiting-broadcast.md) | 1 | lost data, wrong answer | fixed |
| [emptied-saved-goes-on-acknowledging](emptied-saved-goes-on-acknowledging.md) | 1 | lost data | fixed |
| [failed-backup-passes-for-whole](failed-backup-passes-for-whole.md) | 1 | lost data | fixed |
| [failed-read-leaves-a-member-a-second-copy](failed-read-leaves-a-member-a-second-copy.md) | 1 | lost data, wrong answer | fixed |
| [fast-node-outranks-a-new-stores-merge](fast-node-outranks-a-new-stores-merge.md) | 1 | lost data | fixed |
| [first-restore-shuts-out-the-rest](first-restore-shuts-out-the-rest.md) | 1 | lost data | fixed |
| [first-submission-saves-a-confirmed-twin](first-submission-saves-a-confirmed-twin.md) | 1 | lost data | fixed |
| [group-on-old-disks-overrules-its-backup](group-on-old-disks-overrules-its-backup.md) | 1 | lost data, broken promise | fixed |
| [group-that-lost-commits-overwrites-its-backup](group-that-lost-commits-overwrites-its-backup.md) | 1 | lost data | fixed |
| [group-undoes-its-stand-ins-calls](group-undoes-its-stand-ins-calls.md) | 1 | lost data | fixed |
| [heartbeat-makes-a-returning-member-pay](heartbeat-makes-a-returning-member-pay.md) | 1 | lost data | fixed |
| [idle-stand-in-drops-a-fired-justice](idle-stand-in-drops-a-fired-justice.md) | 1 | lost data | **open** |
| [kill-hides-a-states-firing](kill-hides-a-states-firing.md) | 1 | lost data, wrong answer | fixed |
| [ladder-armed-for-a-timelock-is-already-late](ladder-armed-for-a-timelock-is-already-late.md) | 1 | lost data | fixed |
| [ladder-in-doubt-ends-its-acknowledged-bump](ladder-in-doubt-ends-its-acknowledged-bump.md) | 1 | lost data | fixed |
| [late-batch-abandons-a-later-submission](late-batch-abandons-a-later-submission.md) | 1 | lost data | fixed |
| [late-call-undoes-a-new-deadline](late-call-undoes-a-new-deadline.md) | 1 | lost data, crash or hang | fixed |
| [late-call-with-another-fee-coin-takes-effect](late-call-with-another-fee-coin-takes-effect.md) | 1 | lost data | fixed |
| [late-removal-undoes-a-later-arming-or-watch](late-removal-undoes-a-later-arming-or-watch.md) | 1 | lost data | fixed |
| [later-backup-leaves-a-bumped-armed-ladder-live](later-backup-leaves-a-bumped-armed-ladder-live.md) | 1 | lost data | fixed |
| [ldk-example-drops-events-after-an-error](ldk-example-drops-events-after-an-error.md) | 1 | lost data | fixed |
| [locked-ladder-climbs-to-its-top](locked-ladder-climbs-to-its-top.md) | 1 | lost data | fixed |
| [lost-block-costs-the-only-chain](lost-block-costs-the-only-chain.md) | 1 | lost data, security | fixed |
| [lost-block-revives-a-close-from-before-its-funding](lost-block-revives-a-close-from-before-its-funding.md) | 1 | lost data | fixed |
| [merge-drops-a-justice-that-has-fired](merge-drops-a-justice-that-has-fired.md) | 1 | lost data | fixed |
| [merge-drops-a-justice-that-it-says-stays](merge-drops-a-justice-that-it-says-stays.md) | 1 | lost data | fixed |
| [merge-leaves-a-revoked-state-without-its-slot](merge-leaves-a-revoked-state-without-its-slot.md) | 1 | lost data | fixed |
| [merge-sends-an-abandoned-timed-payment](merge-sends-an-abandoned-timed-payment.md) | 1 | lost data | fixed |
| [new-leader-disarms-a-fired-justice](new-leader-disarms-a-fired-justice.md) | 1 | lost data, wrong answer | fixed |
| [next-backup-forgets-the-fork](next-backup-forgets-the-fork.md) | 1 | lost data | fixed |
| [old-data-directory-passes-for-complete](old-data-directory-passes-for-complete.md) | 1 | lost data | fixed |
| [old-directory-overwrites-its-later-backup](old-directory-overwrites-its-later-backup.md) | 1 | lost data | fixed |
| [old-tombstone-ends-a-later-arming](old-tombstone-ends-a-later-arming.md) | 1 | lost data | fixed |
| [one-damaged-record-costs-all](one-damaged-record-costs-all.md) | 1 | lost data | fixed |
| [one-disk-counts-as-two](one-disk-counts-as-two.md) | 1 | lost data, wrong answer | fixed |
| [one-failed-read-stops-a-member-in-silence](one-failed-read-stops-a-member-in-silence.md) | 1 | lost data, wrong answer, crash or hang | fixed |
| [one-fast-stamp-outranks-another-stores-later-calls](one-fast-stamp-outranks-another-stores-later-calls.md) | 1 | lost data | fixed |
| [one-members-disk-revives-a-disarmed-record](one-members-disk-revives-a-disarmed-record.md) | 1 | lost data, crash or hang | fixed |
| [overlapping-backups-destroy-the-backup](overlapping-backups-destroy-the-backup.md) | 1 | lost data | fixed |
| [package-sent-again-ends-a-restored-arming](package-sent-again-ends-a-restored-arming.md) | 1 | lost data | fixed |
| [parked-remainder-outlives-its-abandonment](parked-remainder-outlives-its-abandonment.md) | 1 | lost data | fixed |
| [payment-to-taproot-is-burnt](payment-to-taproot-is-burnt.md) | 1 | lost data | fixed |
| [recalled-file-revives-a-disarmed-record](recalled-file-revives-a-disarmed-record.md) | 1 | lost data | fixed |
| [records-grow-in-a-reorganization](records-grow-in-a-reorganization.md) | 1 | lost data, crash or hang, security | fixed |
| [refill-never-finishes](refill-never-finishes.md) | 1 | lost data, broken promise | fixed |
| [refilled-member-revives-a-disarmed-record](refilled-member-revives-a-disarmed-record.md) | 1 | lost data | fixed |
| [repeat-after-a-loss-ends-a-restored-bump](repeat-after-a-loss-ends-a-restored-bump.md) | 1 | lost data | fixed |
| [repeat-drops-saved-ancestors](repeat-drops-saved-ancestors.md) | 1 | lost data | fixed |
| [repeat-keeps-a-forged-rung](repeat-keeps-a-forged-rung.md) | 1 | lost data, wrong answer | fixed |
| [repeat-of-a-ladder-ends-its-bump](repeat-of-a-ladder-ends-its-bump.md) | 1 | lost data | fixed |
| [repeat-of-a-payment-ends-a-fired-justice](repeat-of-a-payment-ends-a-fired-justice.md) | 1 | lost data | fixed |
| [repeat-overwrites-the-lighter-witness](repeat-overwrites-the-lighter-witness.md) | 1 | lost data | fixed |
| [repeat-without-its-remembered-parent-is-a-new-call](repeat-without-its-remembered-parent-is-a-new-call.md) | 1 | lost data | fixed |
| [repeated-payment-ends-an-armed-sweep](repeated-payment-ends-an-armed-sweep.md) | 1 | lost data | fixed |
| [replaced-member-pays-an-abandoned-ladder](replaced-member-pays-an-abandoned-ladder.md) | 1 | lost data | fixed |
| [replaced-member-returns-and-undoes-commits](replaced-member-returns-and-undoes-commits.md) | 1 | lost data | fixed |
| [resent-ladder-ends-its-bump-after-64](resent-ladder-ends-its-bump-after-64.md) | 1 | lost data | fixed |
| [resent-package-ends-an-arming-before-the-restore](resent-package-ends-an-arming-before-the-restore.md) | 1 | lost data | fixed |
| [restart-forgets-that-calls-settle-a-merge](restart-forgets-that-calls-settle-a-merge.md) | 1 | lost data | fixed |
| [restore-revives-an-ended-armed-record](restore-revives-an-ended-armed-record.md) | 1 | lost data, crash or hang | fixed |
| [restore-takes-a-watchtower-for-empty](restore-takes-a-watchtower-for-empty.md) | 1 | lost data | fixed |
| [restored-abandoned-copy-ends-a-later-arming](restored-abandoned-copy-ends-a-later-arming.md) | 1 | lost data | fixed |
| [restored-bump-leaves-an-abandoned-ladder](restored-bump-leaves-an-abandoned-ladder.md) | 1 | lost data | fixed |
| [restored-fee-coin-payment-ends-a-fired-justice](restored-fee-coin-payment-ends-a-fired-justice.md) | 1 | lost data | fixed |
| [returning-member-pays-an-ended-ladder](returning-member-pays-an-ended-ladder.md) | 1 | lost data | fixed |
| [rungs-without-members-lose-their-call](rungs-without-members-lose-their-call.md) | 1 | lost data | fixed |
| [runs-vouch-for-an-older-store](runs-vouch-for-an-older-store.md) | 1 | lost data | fixed |
| [second-merge-drops-a-later-arming](second-merge-drops-a-later-arming.md) | 1 | lost data | fixed |
| [second-restore-misses-the-fork](second-restore-misses-the-fork.md) | 1 | lost data | fixed |
| [second-restore-revives-what-has-ended](second-restore-revives-what-has-ended.md) | 1 | lost data, crash or hang | fixed |
| [second-salvage-drops-every-record](second-salvage-drops-every-record.md) | 1 | lost data | fixed |
| [slow-clock-reverses-a-stand-ins-merge](slow-clock-reverses-a-stand-ins-merge.md) | 1 | lost data | fixed |
| [sole-survivor-never-fires-its-last-arming](sole-survivor-never-fires-its-last-arming.md) | 1 | lost data | fixed |
| [split-brings-an-armed-deadline-forward](split-brings-an-armed-deadline-forward.md) | 1 | lost data | fixed |
| [steady-fast-clock-outranks-a-stand-in](steady-fast-clock-outranks-a-stand-in.md) | 1 | lost data | fixed |
| [stranger-ends-anothers-claim](stranger-ends-anothers-claim.md) | 1 | lost data, security | fixed |
| [survivor-drops-a-justice-at-a-failed-read](survivor-drops-a-justice-at-a-failed-read.md) | 1 | lost data | fixed |
| [trailing-leader-takes-the-state-after-a-public-one](trailing-leader-takes-the-state-after-a-public-one.md) | 1 | lost data, wrong answer | fixed |
| [undone-ancestor-lost-at-a-kill](undone-ancestor-lost-at-a-kill.md) | 1 | lost data | fixed |
| [unread-file-loses-its-armed-records](unread-file-loses-its-armed-records.md) | 1 | lost data | fixed |
| [unreadable-coins-put-an-arming-to-sleep](unreadable-coins-put-an-arming-to-sleep.md) | 1 | lost data, broken promise | fixed |
| [unrelated-damage-revives-a-disarmed-record](unrelated-damage-revives-a-disarmed-record.md) | 1 | lost data | fixed |
| [unstamped-backup-outranks-a-later-one](unstamped-backup-outranks-a-later-one.md) | 1 | lost data, broken promise | fixed |
| [unwritten-block-is-acknowledged](unwritten-block-is-acknowledged.md) | 1 | lost data | fixed |
| [account-fills-the-node-with-tombstones](account-fills-the-node-with-tombstones.md) | 1 | security | fixed |
| [account-publishes-anothers-refused-transaction](account-publishes-anothers-refused-transaction.md) | 1 | security | fixed |
| [accounts-doomed-pins-raise-anothers-ladder](accounts-doomed-pins-raise-anothers-ladder.md) | 1 | security | fixed |
| [accounts-ended-records-stop-all-payments](accounts-ended-records-stop-all-payments.md) | 1 | security | fixed |
| [armed-repeats-pass-an-accounts-quota](armed-repeats-pass-an-accounts-quota.md) | 1 | security | fixed |
| [batches-of-help-hold-up-a-rescue](batches-of-help-hold-up-a-rescue.md) | 1 | security, broken promise | fixed |
| [batches-of-middling-answers-exhaust-memory](batches-of-middling-answers-exhaust-memory.md) | 1 | security, crash or hang | fixed |
| [batches-of-reads-hold-up-a-rescue](batches-of-reads-hold-up-a-rescue.md) | 1 | security, broken promise | fixed |
| [builder-names-a-rung](builder-names-a-rung.md) | 1 | security | fixed |
| [bystander-makes-ladders-fight](bystander-makes-ladders-fight.md) | 1 | security, broken promise | fixed |
| [dead-records-take-a-waiting-ladder-from-the-builders](dead-records-take-a-waiting-ladder-from-the-builders.md) | 1 | security | fixed |
| [displaced-payment-is-not-offered-again](displaced-payment-is-not-offered-again.md) | 1 | broken promise, security | fixed |
| [empty-batch-stops-a-builder](empty-batch-stops-a-builder.md) | 1 | crash or hang, security | fixed |
| [events-take-gigabytes](events-take-gigabytes.md) | 1 | crash or hang, security | fixed |
| [false-outline-stops-the-network](false-outline-stops-the-network.md) | 1 | security, crash or hang | fixed |
| [forged-witness-enters-after-a-drain](forged-witness-enters-after-a-drain.md) | 1 | security, broken promise | fixed |
| [heavy-twin-replaces-a-remembered-parent](heavy-twin-replaces-a-remembered-parent.md) | 1 | security | fixed |
| [locked-parent-fires-anothers-armed-claim](locked-parent-fires-anothers-armed-claim.md) | 1 | security | fixed |
| [long-argument-stalls-a-gateway](long-argument-stalls-a-gateway.md) | 1 | security, crash or hang | fixed |
| [long-ids-exhaust-memory](long-ids-exhaust-memory.md) | 1 | security, crash or hang | fixed |
| [many-listings-exhaust-memory](many-listings-exhaust-memory.md) | 1 | security, crash or hang | fixed |
| [old-transactions-fill-the-strangers-quota](old-transactions-fill-the-strangers-quota.md) | 1 | security | fixed |
| [one-free-call-reads-every-strangers-record](one-free-call-reads-every-strangers-record.md) | 1 | security, crash or hang | fixed |
| [one-host-takes-every-outbound-slot](one-host-takes-every-outbound-slot.md) | 1 | security | fixed |
| [one-report-sets-the-price](one-report-sets-the-price.md) | 1 | wrong answer, security | fixed |
| [own-gateway-reads-other-accounts](own-gateway-reads-other-accounts.md) | 1 | security | fixed |
| [plugin-password-is-shown-to-readers](plugin-password-is-shown-to-readers.md) | 1 | security | fixed |
| [questions-push-a-builders-stamps-ahead](questions-push-a-builders-stamps-ahead.md) | 1 | security | fixed |
| [ready-on-a-strangers-word](ready-on-a-strangers-word.md) | 1 | wrong answer, security | fixed |
| [refused-child-proves-a-forged-parent](refused-child-proves-a-forged-parent.md) | 1 | security | fixed |
| [remembered-twin-makes-anothers-child-too-large](remembered-twin-makes-anothers-child-too-large.md) | 1 | security | fixed |
| [repeat-resets-a-lone-builders-limit](repeat-resets-a-lone-builders-limit.md) | 1 | security | fixed |
| [replaced-waiting-payment-stays-in-view](replaced-waiting-payment-stays-in-view.md) | 1 | wrong answer, security | fixed |
| [replaced-waiting-record-still-pins](replaced-waiting-record-still-pins.md) | 1 | security, broken promise | fixed |
| [resent-firings-pass-an-accounts-quota](resent-firings-pass-an-accounts-quota.md) | 1 | security | fixed |
| [rungs-readable-by-all](rungs-readable-by-all.md) | 1 | security | fixed |
| [second-rival-is-never-told](second-rival-is-never-told.md) | 1 | security, broken promise | fixed |
| [settled-records-let-an-account-fill-the-disk](settled-records-let-an-account-fill-the-disk.md) | 1 | security | fixed |
| [short-batches-swell-a-hundredfold](short-batches-swell-a-hundredfold.md) | 1 | security, crash or hang | fixed |
| [small-number-parcel-is-a-free-pin](small-number-parcel-is-a-free-pin.md) | 1 | security | fixed |
| [spends-of-a-waiting-record-hang-the-node](spends-of-a-waiting-record-hang-the-node.md) | 1 | security, crash or hang | fixed |
| [stranger-holds-a-node-back](stranger-holds-a-node-back.md) | 1 | crash or hang, security | fixed |
| [strangers-shut-out-an-electrum-broadcast](strangers-shut-out-an-electrum-broadcast.md) | 1 | security | fixed |
| [swapped-witness-gets-honest-nodes-banned](swapped-witness-gets-honest-nodes-banned.md) | 1 | security | fixed |
| [undone-family-stalls-the-node](undone-family-stalls-the-node.md) | 1 | crash or hang, security | fixed |
| [unverified-bytes-get-a-node-banned](unverified-bytes-get-a-node-banned.md) | 1 | security, broken promise | fixed |
| [waiting-child-of-a-hidden-parent-stops-the-electrum-index](waiting-child-of-a-hidden-parent-stops-the-electrum-index.md) | 1 | security, crash or hang | fixed |
| [waiting-record-is-replaced-for-nothing](waiting-record-is-replaced-for-nothing.md) | 1 | security, broken promise | fixed |
| [abandoned-record-hides-a-beaten-ancestor](abandoned-record-hides-a-beaten-ancestor.md) | 1 | wrong answer | fixed |
| [batch-brings-back-a-bumped-payment](batch-brings-back-a-bumped-payment.md) | 1 | wrong answer | fixed |
| [checksums-accept-foreign-pages](checksums-accept-foreign-pages.md) | 1 | wrong answer | fixed |
| [childs-record-brings-back-a-bumped-payment](childs-record-brings-back-a-bumped-payment.md) | 1 | wrong answer | fixed |
| [copies-ended-apart-come-back-together](copies-ended-apart-come-back-together.md) | 1 | wrong answer | fixed |
| [cut-off-node-climbs-ended-ladders](cut-off-node-climbs-ended-ladders.md) | 1 | wrong answer | fixed |
| [cut-off-node-hears-of-no-ending](cut-off-node-hears-of-no-ending.md) | 1 | wrong answer | fixed |
| [cut-off-node-outbids-its-wallet](cut-off-node-outbids-its-wallet.md) | 1 | wrong answer | fixed |
| [emptied-directory-passes-for-a-new-node](emptied-directory-passes-for-a-new-node.md) | 1 | wrong answer | fixed |
| [error-27-saves-a-record](error-27-saves-a-record.md) | 1 | wrong answer | fixed |
| [event-stream-loses-a-ladder](event-stream-loses-a-ladder.md) | 1 | wrong answer | fixed |
| [fast-clock-keeps-an-armed-ladder-from-its-bump](fast-clock-keeps-an-armed-ladder-from-its-bump.md) | 1 | wrong answer | fixed |
| [full-disk-keeps-a-ladder-from-its-deadline](full-disk-keeps-a-ladder-from-its-deadline.md) | 1 | broken promise, wrong answer | fixed |
| [gateway-goes-by-a-stale-node](gateway-goes-by-a-stale-node.md) | 1 | wrong answer | fixed |
| [gateway-misses-its-own-writes](gateway-misses-its-own-writes.md) | 1 | wrong answer | fixed |
| [gateway-refuses-by-a-lower-tip-than-it-shows](gateway-refuses-by-a-lower-tip-than-it-shows.md) | 1 | wrong answer | fixed |
| [holding-is-untrue](holding-is-untrue.md) | 1 | wrong answer | fixed |
| [import-revives-a-record-that-was-ended-twice](import-revives-a-record-that-was-ended-twice.md) | 1 | wrong answer | fixed |
| [ladder-counts-old-blocks](ladder-counts-old-blocks.md) | 1 | wrong answer | fixed |
| [ladder-outbids-its-parked-bump](ladder-outbids-its-parked-bump.md) | 1 | wrong answer | fixed |
| [late-member-revives-a-disarmed-record](late-member-revives-a-disarmed-record.md) | 1 | wrong answer | fixed |
| [lock-released-before-the-last-write](lock-released-before-the-last-write.md) | 1 | wrong answer | fixed |
| [new-disk-climbs-a-stale-ladder](new-disk-climbs-a-stale-ladder.md) | 1 | wrong answer | fixed |
| [new-network-flag-forks](new-network-flag-forks.md) | 1 | wrong answer | fixed |
| [overtaken-call-gets-a-short-bump-acknowledged](overtaken-call-gets-a-short-bump-acknowledged.md) | 1 | wrong answer | fixed |
| [paused-leader-denies-an-acknowledged-package](paused-leader-denies-an-acknowledged-package.md) | 1 | wrong answer | fixed |
| [peerless-node-overrules-two-refusals](peerless-node-overrules-two-refusals.md) | 1 | wrong answer | fixed |
| [ready-without-evidence](ready-without-evidence.md) | 1 | wrong answer | fixed |
| [receipt-for-a-part-counts-for-the-whole](receipt-for-a-part-counts-for-the-whole.md) | 1 | wrong answer | fixed |
| [refill-shows-a-replaced-ladder](refill-shows-a-replaced-ladder.md) | 1 | wrong answer | fixed |
| [refusal-is-believed-for-ever](refusal-is-believed-for-ever.md) | 1 | broken promise, wrong answer | fixed |
| [refusals-beyond-the-cap-stop-a-ladder](refusals-beyond-the-cap-stop-a-ladder.md) | 1 | wrong answer | fixed |
| [replaced-ladder-outlives-its-bump](replaced-ladder-outlives-its-bump.md) | 1 | wrong answer | fixed |
| [replaced-package-comes-back](replaced-package-comes-back.md) | 1 | wrong answer, broken promise | fixed |
| [replaced-payment-reads-as-its-parent](replaced-payment-reads-as-its-parent.md) | 1 | wrong answer | fixed |
| [restored-remainder-outranks-the-next-backup](restored-remainder-outranks-the-next-backup.md) | 1 | wrong answer | fixed |
| [returning-node-climbs-ended-ladders](returning-node-climbs-ended-ladders.md) | 1 | wrong answer | fixed |
| [salvage-revives-a-ladder-for-good](salvage-revives-a-ladder-for-good.md) | 1 | wrong answer | fixed |
| [second-gateway-releases-a-cut-off-node](second-gateway-releases-a-cut-off-node.md) | 1 | wrong answer | fixed |
| [sole-builder-answers-after-12-seconds](sole-builder-answers-after-12-seconds.md) | 1 | wrong answer | fixed |
| [tip-dips-in-a-large-reorganization](tip-dips-in-a-large-reorganization.md) | 1 | wrong answer | fixed |
| [unheard-builders-set-the-going-price](unheard-builders-set-the-going-price.md) | 1 | wrong answer | fixed |
| [unproven-price-raises-a-submitted-ladder](unproven-price-raises-a-submitted-ladder.md) | 1 | wrong answer | fixed |
| [waiting-quote-follows-junk](waiting-quote-follows-junk.md) | 1 | wrong answer | fixed |
| [woken-node-answers-from-its-old-tip](woken-node-answers-from-its-old-tip.md) | 1 | wrong answer | fixed |
| [word-of-an-ending-goes-astray](word-of-an-ending-goes-astray.md) | 1 | wrong answer | fixed |
| [wrong-status-says-it-is-sure](wrong-status-says-it-is-sure.md) | 1 | wrong answer | fixed |
| [zeroed-salt-empties-every-history](zeroed-salt-empties-every-history.md) | 1 | wrong answer | fixed |
| [fresh-snapshots-hold-each-other-back](fresh-snapshots-hold-each-other-back.md) | 1 | crash or hang | fixed |
| [large-ladder-stops-a-group](large-ladder-stops-a-group.md) | 1 | crash or hang | fixed |
| [long-polls-stop-rescues](long-polls-stop-rescues.md) | 1 | crash or hang, broken promise | fixed |
| [many-firings-stop-all-commits](many-firings-stop-all-commits.md) | 1 | crash or hang | fixed |
| [one-call-hangs-the-node](one-call-hangs-the-node.md) | 1 | crash or hang | fixed |
| [packages-are-taken-for-watches](packages-are-taken-for-watches.md) | 1 | crash or hang | fixed |
| [reorganization-never-ends](reorganization-never-ends.md) | 1 | crash or hang, broken promise | fixed |
| [abandonarmed-frees-a-slot-whose-state-is-public](abandonarmed-frees-a-slot-whose-state-is-public.md) | 1 | broken promise | fixed |
| [accounts-bid-for-one-commitment](accounts-bid-for-one-commitment.md) | 1 | broken promise | fixed |
| [armed-deadline-recedes](armed-deadline-recedes.md) | 1 | broken promise | fixed |
| [armed-ladders-bid-against-each-other](armed-ladders-bid-against-each-other.md) | 1 | broken promise | fixed |
| [arming-without-room-for-its-ancestors-sleeps](arming-without-room-for-its-ancestors-sleeps.md) | 1 | broken promise | fixed |
| [backfilling-node-blinds-a-lightning-node](backfilling-node-blinds-a-lightning-node.md) | 1 | broken promise | fixed |
| [batch-of-ladders-pays-twice-for-one-rival](batch-of-ladders-pays-twice-for-one-rival.md) | 1 | broken promise | fixed |
| [batchs-bump-misses-its-own-arming](batchs-bump-misses-its-own-arming.md) | 1 | broken promise | fixed |
| [bump-through-another-gateway-misses-the-arming](bump-through-another-gateway-misses-the-arming.md) | 1 | broken promise | fixed |
| [bump-with-the-parent-fires-an-armed-ladder](bump-with-the-parent-fires-an-armed-ladder.md) | 1 | broken promise | fixed |
| [bumps-free-a-fired-states-slot](bumps-free-a-fired-states-slot.md) | 1 | broken promise | fixed |
| [cheap-ladder-makes-ladders-fight](cheap-ladder-makes-ladders-fight.md) | 1 | broken promise | fixed |
| [cheap-rival-of-a-side-member-tops-a-ladder](cheap-rival-of-a-side-member-tops-a-ladder.md) | 1 | broken promise | fixed |
| [cheap-side-member-sends-a-ladder-to-the-top](cheap-side-member-sends-a-ladder-to-the-top.md) | 1 | broken promise | fixed |
| [child-of-a-fired-parent-stays-armed](child-of-a-fired-parent-stays-armed.md) | 1 | broken promise | fixed |
| [courier-jams-a-slow-uplink](courier-jams-a-slow-uplink.md) | 1 | broken promise | fixed |
| [courier-offers-no-pieces](courier-offers-no-pieces.md) | 1 | broken promise | fixed |
| [cut-brings-an-armed-deadline-forward](cut-brings-an-armed-deadline-forward.md) | 1 | broken promise | fixed |
| [cut-off-member-pays-an-abandoned-ladder](cut-off-member-pays-an-abandoned-ladder.md) | 1 | broken promise | fixed |
| [damage-sends-what-had-ended](damage-sends-what-had-ended.md) | 1 | broken promise | fixed |
| [deadline-falls-within-a-parents-delay](deadline-falls-within-a-parents-delay.md) | 1 | broken promise | fixed |
| [deadline-ignores-the-builders-height](deadline-ignores-the-builders-height.md) | 1 | broken promise | fixed |
| [disarmed-ladder-fires-between-two-restores](disarmed-ladder-fires-between-two-restores.md) | 1 | broken promise | fixed |
| [electrum-keeps-the-fee-cap](electrum-keeps-the-fee-cap.md) | 1 | broken promise | fixed |
| [electrum-sends-any-fee](electrum-sends-any-fee.md) | 1 | broken promise | fixed |
| [every-ladder-pays-for-one-rival](every-ladder-pays-for-one-rival.md) | 1 | broken promise | fixed |
| [evicted-fee-coin-keeps-a-justice-armed](evicted-fee-coin-keeps-a-justice-armed.md) | 1 | broken promise | fixed |
| [floor-hides-the-rival-of-a-rich-commitment](floor-hides-the-rival-of-a-rich-commitment.md) | 1 | broken promise | fixed |
| [follower-fires-over-a-bump-that-gossip-brings-first](follower-fires-over-a-bump-that-gossip-brings-first.md) | 1 | broken promise | fixed |
| [followers-own-pool-raises-a-ladder](followers-own-pool-raises-a-ladder.md) | 1 | broken promise | fixed |
| [freed-package-waits-behind-refused-ones](freed-package-waits-behind-refused-ones.md) | 1 | broken promise | fixed |
| [full-disk-brings-an-armed-deadline-forward](full-disk-brings-an-armed-deadline-forward.md) | 1 | broken promise | fixed |
| [full-disk-keeps-an-armed-ladder-from-firing](full-disk-keeps-an-armed-ladder-from-firing.md) | 1 | broken promise | fixed |
| [full-relay-makes-each-ladder-outbid-the-last](full-relay-makes-each-ladder-outbid-the-last.md) | 1 | broken promise | fixed |
| [imports-keep-a-ladder-from-its-deadline](imports-keep-a-ladder-from-its-deadline.md) | 1 | broken promise | fixed |
| [justice-sleeps-once-its-pooled-fee-coin-is-evicted](justice-sleeps-once-its-pooled-fee-coin-is-evicted.md) | 1 | broken promise | fixed |
| [justices-bid-against-each-other](justices-bid-against-each-other.md) | 1 | broken promise | fixed |
| [ladder-climbs-for-a-confirmed-commitment](ladder-climbs-for-a-confirmed-commitment.md) | 1 | broken promise | fixed |
| [ladder-outbids-its-lost-bump](ladder-outbids-its-lost-bump.md) | 1 | broken promise | fixed |
| [ladder-pays-for-a-commitment-that-needs-no-help](ladder-pays-for-a-commitment-that-needs-no-help.md) | 1 | broken promise | fixed |
| [ladder-with-an-added-coin-is-not-superseded](ladder-with-an-added-coin-is-not-superseded.md) | 1 | broken promise | fixed |
| [lagging-leader-fires-before-the-accusation](lagging-leader-fires-before-the-accusation.md) | 1 | broken promise | fixed |
| [lagging-member-meets-a-deadline-early](lagging-member-meets-a-deadline-early.md) | 1 | broken promise | fixed |
| [late-builder-raises-a-ladder](late-builder-raises-a-ladder.md) | 1 | broken promise | fixed |
| [late-follower-parks-a-dear-rung](late-follower-parks-a-dear-rung.md) | 1 | broken promise | fixed |
| [late-follower-raises-a-ladder](late-follower-raises-a-ladder.md) | 1 | broken promise | fixed |
| [later-backup-leaves-a-superseded-payment-live](later-backup-leaves-a-superseded-payment-live.md) | 1 | broken promise | fixed |
| [ldk-example-loses-packages](ldk-example-loses-packages.md) | 1 | broken promise | fixed |
| [leaderless-ladder-loses-to-a-cheap-rival](leaderless-ladder-loses-to-a-cheap-rival.md) | 1 | broken promise | fixed |
| [leaderless-member-raises-a-parked-ladder](leaderless-member-raises-a-parked-ladder.md) | 1 | broken promise | fixed |
| [leaders-ladder-outbids-a-followers-parked-bump](leaders-ladder-outbids-a-followers-parked-bump.md) | 1 | broken promise | fixed |
| [local-pin-silences-a-builders-own-package](local-pin-silences-a-builders-own-package.md) | 1 | broken promise | fixed |
| [lone-node-cannot-settle-an-abandonment](lone-node-cannot-settle-an-abandonment.md) | 1 | broken promise | fixed |
| [lone-parent-makes-ladders-fight](lone-parent-makes-ladders-fight.md) | 1 | broken promise | fixed |
| [member-that-missed-many-bumps-offers-a-beaten-payment](member-that-missed-many-bumps-offers-a-beaten-payment.md) | 1 | broken promise | fixed |
| [members-pick-different-payers](members-pick-different-payers.md) | 1 | broken promise | fixed |
| [merge-frees-a-close-of-a-disarmed-channel](merge-frees-a-close-of-a-disarmed-channel.md) | 1 | broken promise | fixed |
| [merge-frees-an-early-close-with-a-relative-lock](merge-frees-an-early-close-with-a-relative-lock.md) | 1 | broken promise | **open** |
| [merge-frees-an-early-close-with-two-unborn-parents](merge-frees-an-early-close-with-two-unborn-parents.md) | 1 | broken promise | fixed |
| [merge-takes-an-early-close-for-a-justice](merge-takes-an-early-close-for-a-justice.md) | 1 | broken promise | fixed |
| [no-route-passes-for-a-stopped-group](no-route-passes-for-a-stopped-group.md) | 1 | broken promise | fixed |
| [old-disk-fires-a-close-without-a-slot](old-disk-fires-a-close-without-a-slot.md) | 1 | broken promise | fixed |
| [old-member-pays-a-ladder-that-was-bumped](old-member-pays-a-ladder-that-was-bumped.md) | 1 | broken promise | fixed |
| [payment-is-watched-once](payment-is-watched-once.md) | 1 | broken promise | fixed |
| [random-ladders-pay-a-rung-too-many](random-ladders-pay-a-rung-too-many.md) | 1 | broken promise | fixed |
| [rebuilt-chain-sends-armed-ladders-to-the-top](rebuilt-chain-sends-armed-ladders-to-the-top.md) | 1 | broken promise | fixed |
| [repeat-before-a-merge-loses-a-fee-coins-parent](repeat-before-a-merge-loses-a-fee-coins-parent.md) | 1 | broken promise | fixed |
| [resent-ladder-keeps-a-beaten-side-member](resent-ladder-keeps-a-beaten-side-member.md) | 1 | broken promise | fixed |
| [resent-ladder-outbids-its-own-bump](resent-ladder-outbids-its-own-bump.md) | 1 | broken promise | fixed |
| [resent-ladder-pays-for-a-rival-again](resent-ladder-pays-for-a-rival-again.md) | 1 | broken promise | fixed |
| [restart-forgets-anothers-witness](restart-forgets-anothers-witness.md) | 1 | broken promise | **open** |
| [restore-publishes-a-revoked-state](restore-publishes-a-revoked-state.md) | 1 | broken promise | fixed |
| [restore-revives-a-record-from-before-its-funding](restore-revives-a-record-from-before-its-funding.md) | 1 | broken promise | fixed |
| [restore-revives-a-state-from-before-its-slot](restore-revives-a-state-from-before-its-slot.md) | 1 | broken promise | fixed |
| [restored-group-climbs-no-ladder](restored-group-climbs-no-ladder.md) | 1 | broken promise | fixed |
| [resumed-group-ignores-its-witness](resumed-group-ignores-its-witness.md) | 1 | broken promise | fixed |
| [returning-group-publishes-a-state-revoked-at-its-stand-in](returning-group-publishes-a-state-revoked-at-its-stand-in.md) | 1 | broken promise | fixed |
| [returning-rival-of-a-side-member-tops-a-ladder](returning-rival-of-a-side-member-tops-a-ladder.md) | 1 | broken promise | fixed |
| [revoked-state-leaves-a-close-without-a-child](revoked-state-leaves-a-close-without-a-child.md) | 1 | broken promise | fixed |
| [salvage-revives-what-the-last-release-disarmed](salvage-revives-what-the-last-release-disarmed.md) | 1 | broken promise | fixed |
| [silent-witness-frees-a-held-close](silent-witness-frees-a-held-close.md) | 1 | broken promise | fixed |
| [slow-builders-do-not-recover](slow-builders-do-not-recover.md) | 1 | broken promise | fixed |
| [stale-advice-runs-a-ladder-to-the-top](stale-advice-runs-a-ladder-to-the-top.md) | 1 | broken promise | fixed |
| [stand-in-forgets-its-fence-in-a-group](stand-in-forgets-its-fence-in-a-group.md) | 1 | broken promise | fixed |
| [state-sent-before-its-arming-takes-no-slot](state-sent-before-its-arming-takes-no-slot.md) | 1 | broken promise | fixed |
| [stuck-payments-shut-out-a-justice](stuck-payments-shut-out-a-justice.md) | 1 | broken promise | fixed |
| [unrelated-damage-stops-intact-ladders-and-closes](unrelated-damage-stops-intact-ladders-and-closes.md) | 1 | broken promise | fixed |
| [upgraded-followers-join-an-old-leaders-records](upgraded-followers-join-an-old-leaders-records.md) | 1 | broken promise | fixed |
| [waiting-records-are-not-sent-again](waiting-records-are-not-sent-again.md) | 1 | broken promise | fixed |
| [woken-relay-outbids-its-own-dead-record](woken-relay-outbids-its-own-dead-record.md) | 1 | broken promise | **open** |
| [woken-relay-raises-a-ladder-for-nothing](woken-relay-raises-a-ladder-for-nothing.md) | 1 | broken promise | fixed |
| [abandoned-ladder-ends-another-fired-record](abandoned-ladder-ends-another-fired-record.md) | 2 | lost data, wrong answer | fixed |
| [arming-a-saved-package-ends-a-later-ladder](arming-a-saved-package-ends-a-later-ladder.md) | 2 | lost data | fixed |
| [arming-again-overwrites-the-lighter-witness](arming-again-overwrites-the-lighter-witness.md) | 2 | lost data | fixed |
| [bump-leaves-a-parent-to-a-conflicted-record](bump-leaves-a-parent-to-a-conflicted-record.md) | 2 | lost data | fixed |
| [example-drops-a-refused-close](example-drops-a-refused-close.md) | 2 | lost data | fixed |
| [invalidation-is-forgotten](invalidation-is-forgotten.md) | 2 | lost data | fixed |
| [one-fellow-wipes-the-only-chain](one-fellow-wipes-the-only-chain.md) | 2 | lost data | fixed |
| [read-outage-wipes-the-chain](read-outage-wipes-the-chain.md) | 2 | lost data | fixed |
| [restart-empties-a-backup](restart-empties-a-backup.md) | 2 | lost data | fixed |
| [restored-firing-outranks-a-later-backup](restored-firing-outranks-a-later-backup.md) | 2 | lost data, broken promise | fixed |
| [rewrite-drops-confirmed-ancestors](rewrite-drops-confirmed-ancestors.md) | 2 | lost data | fixed |
| [small-files-are-not-durable](small-files-are-not-durable.md) | 2 | lost data, crash or hang | fixed |
| [stale-group-log-undoes-abandonments](stale-group-log-undoes-abandonments.md) | 2 | lost data | fixed |
| [two-bad-disks-vouch-for-each-other](two-bad-disks-vouch-for-each-other.md) | 2 | lost data | fixed |
| [accounts-bumps-fill-the-nodes-quota](accounts-bumps-fill-the-nodes-quota.md) | 2 | security | fixed |
| [accounts-flood-delays-anothers-rescue](accounts-flood-delays-anothers-rescue.md) | 2 | security | **open** |
| [branch-without-its-first-block-keeps-a-node-unready](branch-without-its-first-block-keeps-a-node-unready.md) | 2 | security, broken promise | **open** |
| [builder-floods-a-builder](builder-floods-a-builder.md) | 2 | security | fixed |
| [calls-without-a-turn-hold-up-a-rescue](calls-without-a-turn-hold-up-a-rescue.md) | 2 | security, broken promise | fixed |
| [crowds-in-turn-pass-a-cap-on-memory](crowds-in-turn-pass-a-cap-on-memory.md) | 2 | security, crash or hang | fixed |
| [displaced-payment-needs-a-courier](displaced-payment-needs-a-courier.md) | 2 | broken promise, security | fixed |
| [empty-requests-slow-a-snapshot](empty-requests-slow-a-snapshot.md) | 2 | security | fixed |
| [gateway-health-shows-a-password](gateway-health-shows-a-password.md) | 2 | security | fixed |
| [genesis-coin-stops-ldk](genesis-coin-stops-ldk.md) | 2 | security | fixed |
| [invalid-blocks-renew-a-withholders-stall](invalid-blocks-renew-a-withholders-stall.md) | 2 | security, broken promise | **open** |
| [long-history-stops-ldk](long-history-stops-ldk.md) | 2 | security | fixed |
| [long-polls-use-up-the-open-files](long-polls-use-up-the-open-files.md) | 2 | security, broken promise | fixed |
| [old-offer-keeps-a-relay-on-an-undone-branch](old-offer-keeps-a-relay-on-an-undone-branch.md) | 2 | security, crash or hang | fixed |
| [one-pin-starves-all-repeats](one-pin-starves-all-repeats.md) | 2 | broken promise, security | fixed |
| [one-rival-overflows-the-events](one-rival-overflows-the-events.md) | 2 | security, broken promise | fixed |
| [oversized-transaction-shuts-out-a-relay](oversized-transaction-shuts-out-a-relay.md) | 2 | security, broken promise | **open** |
| [pleas-have-the-chain-fetched-for-nothing](pleas-have-the-chain-fetched-for-nothing.md) | 2 | security | fixed |
| [pruned-relay-is-made-to-start-over](pruned-relay-is-made-to-start-over.md) | 2 | crash or hang, security | fixed |
| [resending-shows-a-payments-source](resending-shows-a-payments-source.md) | 2 | security | fixed |
| [rival-outlines-exhaust-memory](rival-outlines-exhaust-memory.md) | 2 | security, crash or hang | **open** |
| [silent-sockets-freeze-the-tip](silent-sockets-freeze-the-tip.md) | 2 | security, wrong answer | fixed |
| [stranger-rewrites-a-blocks-signer](stranger-rewrites-a-blocks-signer.md) | 2 | security | fixed |
| [strangers-fill-a-gateways-lane-for-reads](strangers-fill-a-gateways-lane-for-reads.md) | 2 | security, broken promise | **open** |
| [wallet-password-reads-unshown-rungs](wallet-password-reads-unshown-rungs.md) | 2 | security | fixed |
| [abandonment-at-one-node-is-undone](abandonment-at-one-node-is-undone.md) | 2 | wrong answer, broken promise | fixed |
| [account-hides-a-rival-from-another](account-hides-a-rival-from-another.md) | 2 | wrong answer | fixed |
| [account-takes-over-the-wallets-password](account-takes-over-the-wallets-password.md) | 2 | wrong answer | fixed |
| [arming-refuses-what-a-block-would-cure](arming-refuses-what-a-block-would-cure.md) | 2 | wrong answer | fixed |
| [batch-is-not-in-order](batch-is-not-in-order.md) | 2 | wrong answer | fixed |
| [bump-in-doubt-takes-half-effect](bump-in-doubt-takes-half-effect.md) | 2 | wrong answer | fixed |
| [bump-misses-a-package-in-doubt](bump-misses-a-package-in-doubt.md) | 2 | wrong answer | fixed |
| [bump-of-a-conflicted-record-spares-its-remainder](bump-of-a-conflicted-record-spares-its-remainder.md) | 2 | wrong answer | fixed |
| [bumped-payment-comes-back](bumped-payment-comes-back.md) | 2 | wrong answer | fixed |
| [buried-record-keeps-a-group-from-forming](buried-record-keeps-a-group-from-forming.md) | 2 | wrong answer, crash or hang | fixed |
| [cheap-child-keeps-its-bump-out-of-view](cheap-child-keeps-its-bump-out-of-view.md) | 2 | wrong answer | fixed |
| [cheap-justice-is-not-at-risk](cheap-justice-is-not-at-risk.md) | 2 | wrong answer | **open** |
| [cheap-member-hides-a-saved-parent](cheap-member-hides-a-saved-parent.md) | 2 | wrong answer | fixed |
| [cheaper-bump-passes-after-a-start](cheaper-bump-passes-after-a-start.md) | 2 | wrong answer | fixed |
| [child-is-judged-without-its-uncles](child-is-judged-without-its-uncles.md) | 2 | wrong answer | fixed |
| [child-of-a-just-evicted-parent-is-refused](child-of-a-just-evicted-parent-is-refused.md) | 2 | wrong answer | fixed |
| [child-overtakes-its-parent-in-a-batch](child-overtakes-its-parent-in-a-batch.md) | 2 | wrong answer | fixed |
| [child-saved-again-keeps-its-parent-beaten](child-saved-again-keeps-its-parent-beaten.md) | 2 | wrong answer, broken promise | fixed |
| [confirmed-ancestors-shut-out-an-accounts-rescues](confirmed-ancestors-shut-out-an-accounts-rescues.md) | 2 | wrong answer | fixed |
| [confirmed-event-names-the-wrong-rung](confirmed-event-names-the-wrong-rung.md) | 2 | wrong answer | fixed |
| [confirmed-ladder-cannot-be-armed-again](confirmed-ladder-cannot-be-armed-again.md) | 2 | wrong answer | fixed |
| [confirmed-ladder-is-called-invalid](confirmed-ladder-is-called-invalid.md) | 2 | wrong answer | fixed |
| [confirmed-member-makes-a-package-too-large](confirmed-member-makes-a-package-too-large.md) | 2 | wrong answer, broken promise | fixed |
| [conflict-in-a-wide-family-goes-unseen](conflict-in-a-wide-family-goes-unseen.md) | 2 | wrong answer | fixed |
| [conflicted-record-reads-as-waiting](conflicted-record-reads-as-waiting.md) | 2 | wrong answer | fixed |
| [contested-record-hides-a-beaten-parent](contested-record-hides-a-beaten-parent.md) | 2 | wrong answer | fixed |
| [cut-off-builder-gives-final-refusals](cut-off-builder-gives-final-refusals.md) | 2 | wrong answer | fixed |
| [cut-off-leader-revives-a-disarmed-record](cut-off-leader-revives-a-disarmed-record.md) | 2 | wrong answer | fixed |
| [damaged-node-refuses-the-latest-state](damaged-node-refuses-the-latest-state.md) | 2 | wrong answer | fixed |
| [dashboard-calls-a-bumped-payment-cheap](dashboard-calls-a-bumped-payment-cheap.md) | 2 | wrong answer | **open** |
| [dashboard-denies-a-saved-package](dashboard-denies-a-saved-package.md) | 2 | wrong answer | **open** |
| [dashboard-denies-receipts](dashboard-denies-receipts.md) | 2 | wrong answer | fixed |
| [dashboard-hides-armed-records](dashboard-hides-armed-records.md) | 2 | wrong answer | fixed |
| [dashboard-overstates-a-group](dashboard-overstates-a-group.md) | 2 | wrong answer | **open** |
| [dead-builder-shows-a-beaten-payment](dead-builder-shows-a-beaten-payment.md) | 2 | wrong answer | fixed |
| [dead-builders-last-answer-still-counts](dead-builders-last-answer-still-counts.md) | 2 | wrong answer | fixed |
| [delivered-counts-unpublished-builders](delivered-counts-unpublished-builders.md) | 2 | wrong answer | fixed |
| [denied-payment-in-doubt-comes-back](denied-payment-in-doubt-comes-back.md) | 2 | wrong answer | fixed |
| [directory-of-another-network](directory-of-another-network.md) | 2 | wrong answer | fixed |
| [displaced-names-its-own-members](displaced-names-its-own-members.md) | 2 | wrong answer | fixed |
| [doubtful-write-is-misreported](doubtful-write-is-misreported.md) | 2 | wrong answer, crash or hang | fixed |
| [early-close-frees-its-slot](early-close-frees-its-slot.md) | 2 | wrong answer | fixed |
| [electrum-denies-a-broadcast-in-doubt](electrum-denies-a-broadcast-in-doubt.md) | 2 | wrong answer | fixed |
| [emptied-group-passes-for-new](emptied-group-passes-for-new.md) | 2 | wrong answer | fixed |
| [estimate-paid-by-weight-is-refused](estimate-paid-by-weight-is-refused.md) | 2 | wrong answer | fixed |
| [events-miss-a-change-of-tip](events-miss-a-change-of-tip.md) | 2 | wrong answer | fixed |
| [first-refusal-skips-the-minimum](first-refusal-skips-the-minimum.md) | 2 | wrong answer | **open** |
| [follower-calls-its-own-rung-a-rival](follower-calls-its-own-rung-a-rival.md) | 2 | wrong answer | **open** |
| [forming-a-group-clears-a-loss](forming-a-group-clears-a-loss.md) | 2 | wrong answer | fixed |
| [full-armed-quota-raises-no-alarm](full-armed-quota-raises-no-alarm.md) | 2 | wrong answer | fixed |
| [full-group-takes-a-short-bump](full-group-takes-a-short-bump.md) | 2 | wrong answer | fixed |
| [full-node-revives-packages-in-events](full-node-revives-packages-in-events.md) | 2 | wrong answer | fixed |
| [full-relay-forgets-an-unanswered-payment](full-relay-forgets-an-unanswered-payment.md) | 2 | wrong answer | fixed |
| [full-relay-hides-a-payment-whose-child-lost](full-relay-hides-a-payment-whose-child-lost.md) | 2 | wrong answer | **open** |
| [full-relay-quotes-a-bump-too-low](full-relay-quotes-a-bump-too-low.md) | 2 | wrong answer | fixed |
| [full-relay-shows-an-evicted-sibling](full-relay-shows-an-evicted-sibling.md) | 2 | wrong answer | fixed |
| [full-relay-shows-what-the-builders-have-replaced](full-relay-shows-what-the-builders-have-replaced.md) | 2 | wrong answer | fixed |
| [gateway-batch-runs-out-of-order](gateway-batch-runs-out-of-order.md) | 2 | wrong answer | fixed |
| [gateway-believes-a-lone-stranger](gateway-believes-a-lone-stranger.md) | 2 | wrong answer | fixed |
| [gateway-counts-a-failed-disk-as-a-copy](gateway-counts-a-failed-disk-as-a-copy.md) | 2 | wrong answer | fixed |
| [gateway-denies-a-block-that-one-node-has](gateway-denies-a-block-that-one-node-has.md) | 2 | wrong answer | fixed |
| [gateway-drops-and-repeats-events](gateway-drops-and-repeats-events.md) | 2 | wrong answer | fixed |
| [gateway-ends-on-a-late-members-event](gateway-ends-on-a-late-members-event.md) | 2 | wrong answer | fixed |
| [gateway-forgets-a-parent-with-dust](gateway-forgets-a-parent-with-dust.md) | 2 | wrong answer | fixed |
| [gateway-is-200-while-nothing-can-be-saved](gateway-is-200-while-nothing-can-be-saved.md) | 2 | wrong answer | fixed |
| [gateway-is-ok-on-its-old-connections](gateway-is-ok-on-its-old-connections.md) | 2 | wrong answer | **open** |
| [gateway-is-ok-while-no-account-can-call](gateway-is-ok-while-no-account-can-call.md) | 2 | wrong answer | **open** |
| [gateway-is-well-beside-an-accused-follower](gateway-is-well-beside-an-accused-follower.md) | 2 | wrong answer | fixed |
| [gateway-keeps-an-unheard-members-last-word](gateway-keeps-an-unheard-members-last-word.md) | 2 | wrong answer | fixed |
| [generateblock-returns-an-invalid-block](generateblock-returns-an-invalid-block.md) | 2 | wrong answer | fixed |
| [group-refuses-what-its-test-allows](group-refuses-what-its-test-allows.md) | 2 | wrong answer | fixed |
| [health-and-alerts-stay-silent](health-and-alerts-stay-silent.md) | 2 | wrong answer | fixed |
| [health-is-ok-below-every-builder](health-is-ok-below-every-builder.md) | 2 | wrong answer | fixed |
| [health-is-ok-while-payments-are-refused](health-is-ok-while-payments-are-refused.md) | 2 | wrong answer | fixed |
| [hearsay-is-forgotten](hearsay-is-forgotten.md) | 2 | wrong answer | fixed |
| [hung-disk-is-healthy](hung-disk-is-healthy.md) | 2 | wrong answer | fixed |
| [island-makes-a-status-sure](island-makes-a-status-sure.md) | 2 | wrong answer | fixed |
| [key-files-from-the-install-hide-a-loss](key-files-from-the-install-hide-a-loss.md) | 2 | wrong answer | fixed |
| [known-bump-supersedes-nothing-in-a-restore](known-bump-supersedes-nothing-in-a-restore.md) | 2 | wrong answer | fixed |
| [lack-of-descriptors-passes-for-damage](lack-of-descriptors-passes-for-damage.md) | 2 | wrong answer | fixed |
| [ladder-is-called-unconnected](ladder-is-called-unconnected.md) | 2 | wrong answer | fixed |
| [late-call-undoes-a-packages-deadline](late-call-undoes-a-packages-deadline.md) | 2 | wrong answer | fixed |
| [late-leaders-repeat-confirms-the-wrong-rung](late-leaders-repeat-confirms-the-wrong-rung.md) | 2 | wrong answer | fixed |
| [ldk-example-skips-blocks](ldk-example-skips-blocks.md) | 2 | wrong answer | fixed |
| [listing-ends-early](listing-ends-early.md) | 2 | wrong answer | fixed |
| [losing-branch-is-heard](losing-branch-is-heard.md) | 2 | wrong answer | fixed |
| [lost-chain-forgets-a-ruling](lost-chain-forgets-a-ruling.md) | 2 | wrong answer | fixed |
| [member-shows-a-dead-rung](member-shows-a-dead-rung.md) | 2 | wrong answer | fixed |
| [mempoolminfee-is-under-the-real-floor](mempoolminfee-is-under-the-real-floor.md) | 2 | wrong answer | fixed |
| [near-node-that-refused-answers-first](near-node-that-refused-answers-first.md) | 2 | wrong answer | fixed |
| [node-on-an-island-hides-a-rival](node-on-an-island-hides-a-rival.md) | 2 | wrong answer | fixed |
| [node-that-lacks-a-rival-overrules-a-refusal](node-that-lacks-a-rival-overrules-a-refusal.md) | 2 | wrong answer | fixed |
| [one-accounts-watch-validates-anothers-lost-cursor](one-accounts-watch-validates-anothers-lost-cursor.md) | 2 | wrong answer | fixed |
| [outage-shortens-a-ladders-hold](outage-shortens-a-ladders-hold.md) | 2 | wrong answer | fixed |
| [own-stamp-goes-back](own-stamp-goes-back.md) | 2 | wrong answer | fixed |
| [paging-skips-across-nodes](paging-skips-across-nodes.md) | 2 | wrong answer | fixed |
| [parked-bump-need-not-pay-for-its-relay](parked-bump-need-not-pay-for-its-relay.md) | 2 | wrong answer | fixed |
| [parked-repeat-need-not-pay](parked-repeat-need-not-pay.md) | 2 | wrong answer | fixed |
| [pause-during-a-start-goes-unnoticed](pause-during-a-start-goes-unnoticed.md) | 2 | wrong answer | **open** |
| [paused-gateway-forgets-hearsay](paused-gateway-forgets-hearsay.md) | 2 | wrong answer | fixed |
| [peerless-node-overrules-a-status](peerless-node-overrules-a-status.md) | 2 | wrong answer | fixed |
| [peerless-node-wins-a-read-by-finding](peerless-node-wins-a-read-by-finding.md) | 2 | wrong answer | fixed |
| [plugin-status-counts-lost-penalties](plugin-status-counts-lost-penalties.md) | 2 | wrong answer | **open** |
| [plugin-status-hides-a-pinned-child](plugin-status-hides-a-pinned-child.md) | 2 | wrong answer | **open** |
| [pool-is-read-while-it-refills](pool-is-read-while-it-refills.md) | 2 | wrong answer | fixed |
| [pool-that-refused-a-payment-is-read](pool-that-refused-a-payment-is-read.md) | 2 | wrong answer | fixed |
| [pooled-parent-is-reported-as-refused](pooled-parent-is-reported-as-refused.md) | 2 | wrong answer | fixed |
| [private-health-ignores-its-accounts-quota](private-health-ignores-its-accounts-quota.md) | 2 | wrong answer | **open** |
| [proxys-timeout-passes-for-nothing-saved](proxys-timeout-passes-for-nothing-saved.md) | 2 | wrong answer | fixed |
| [quote-counts-a-sibling-that-the-bump-loses](quote-counts-a-sibling-that-the-bump-loses.md) | 2 | wrong answer | fixed |
| [record-that-a-follower-fired-stays-armed](record-that-a-follower-fired-stays-armed.md) | 2 | wrong answer | fixed |
| [refusal-names-a-floor-that-it-does-not-use](refusal-names-a-floor-that-it-does-not-use.md) | 2 | wrong answer | fixed |
| [refused-payment-is-denied](refused-payment-is-denied.md) | 2 | wrong answer | fixed |
| [relay-ignores-how-far-ahead-the-builders-are](relay-ignores-how-far-ahead-the-builders-are.md) | 2 | wrong answer | fixed |
| [remainder-takes-its-ancestor-s-receipt](remainder-takes-its-ancestor-s-receipt.md) | 2 | wrong answer | fixed |
| [reorganization-of-full-blocks-hides-the-rival](reorganization-of-full-blocks-hides-the-rival.md) | 2 | wrong answer | fixed |
| [repeat-outlasts-its-first-calls-end](repeat-outlasts-its-first-calls-end.md) | 2 | wrong answer | **open** |
| [repeat-revives-a-superseded-ladder](repeat-revives-a-superseded-ladder.md) | 2 | wrong answer | fixed |
| [restart-hides-a-broadcast-from-its-history](restart-hides-a-broadcast-from-its-history.md) | 2 | wrong answer | fixed |
| [restart-shortens-a-ladders-hold](restart-shortens-a-ladders-hold.md) | 2 | wrong answer | fixed |
| [restarted-builder-prices-an-empty-pool](restarted-builder-prices-an-empty-pool.md) | 2 | wrong answer | fixed |
| [restarted-nodes-list-too-little](restarted-nodes-list-too-little.md) | 2 | wrong answer | fixed |
| [restore-gives-up-on-a-silent-member](restore-gives-up-on-a-silent-member.md) | 2 | wrong answer | fixed |
| [restore-leaves-a-carried-parent](restore-leaves-a-carried-parent.md) | 2 | wrong answer | **open** |
| [restore-of-an-older-backup-says-complete](restore-of-an-older-backup-says-complete.md) | 2 | wrong answer | fixed |
| [restore-revives-an-abandoned-remainder](restore-revives-an-abandoned-remainder.md) | 2 | wrong answer | fixed |
| [resumegroup-denies-commits](resumegroup-denies-commits.md) | 2 | wrong answer | fixed |
| [retried-refusal-reorders-a-batch](retried-refusal-reorders-a-batch.md) | 2 | wrong answer | fixed |
| [returning-member-says-a-fired-justice-ended](returning-member-says-a-fired-justice-ended.md) | 2 | wrong answer | fixed |
| [rival-makes-a-wanted-parent-beaten](rival-makes-a-wanted-parent-beaten.md) | 2 | wrong answer | fixed |
| [rival-makes-an-abandoned-parent-beaten](rival-makes-an-abandoned-parent-beaten.md) | 2 | wrong answer | fixed |
| [rival-of-one-member-hides-another](rival-of-one-member-hides-another.md) | 2 | wrong answer | fixed |
| [salvage-revives-a-refused-payment](salvage-revives-a-refused-payment.md) | 2 | wrong answer | fixed |
| [second-builder-prices-its-empty-pool](second-builder-prices-its-empty-pool.md) | 2 | wrong answer | **open** |
| [short-bump-is-judged-by-a-node-that-lacks-its-package](short-bump-is-judged-by-a-node-that-lacks-its-package.md) | 2 | wrong answer | fixed |
| [snapshot-forgets-what-blocks-cost](snapshot-forgets-what-blocks-cost.md) | 2 | wrong answer | fixed |
| [snapshot-hides-an-outputs-spender](snapshot-hides-an-outputs-spender.md) | 2 | wrong answer | fixed |
| [snapshot-reopens-a-conflicted-record](snapshot-reopens-a-conflicted-record.md) | 2 | wrong answer | fixed |
| [sole-builder-ignores-its-own-witness](sole-builder-ignores-its-own-witness.md) | 2 | wrong answer | fixed |
| [spare-certificate-fails-a-sound-node](spare-certificate-fails-a-sound-node.md) | 2 | wrong answer | fixed |
| [spend-confirms-between-two-pages](spend-confirms-between-two-pages.md) | 2 | wrong answer | fixed |
| [stale-relay-refuses-for-confirmed-dust](stale-relay-refuses-for-confirmed-dust.md) | 2 | wrong answer | fixed |
| [status-is-ok-with-a-nameless-or-lapsed-chain](status-is-ok-with-a-nameless-or-lapsed-chain.md) | 2 | wrong answer | **open** |
| [status-is-ok-with-an-expired-certificate](status-is-ok-with-an-expired-certificate.md) | 2 | wrong answer | fixed |
| [status-misses-a-newer-armed-record](status-misses-a-newer-armed-record.md) | 2 | wrong answer | fixed |
| [stranded-relay-answers-from-the-undone-branch](stranded-relay-answers-from-the-undone-branch.md) | 2 | wrong answer | fixed |
| [superseded-armed-record-comes-back](superseded-armed-record-comes-back.md) | 2 | broken promise, wrong answer | fixed |
| [superseded-row-refuses-an-arming-while-incomplete](superseded-row-refuses-an-arming-while-incomplete.md) | 2 | wrong answer | fixed |
| [suspended-builder-counts-as-swamped](suspended-builder-counts-as-swamped.md) | 2 | wrong answer | **open** |
| [top-rung-lists-a-stale-deadline](top-rung-lists-a-stale-deadline.md) | 2 | wrong answer | fixed |
| [tower-model-fails-a-seed](tower-model-fails-a-seed.md) | 2 | wrong answer | fixed |
| [trailing-builder-is-healthy](trailing-builder-is-healthy.md) | 2 | wrong answer | fixed |
| [twins-differ-on-a-beaten-ancestor](twins-differ-on-a-beaten-ancestor.md) | 2 | wrong answer | fixed |
| [unanswered-withdrawal-leaves-a-pin-standing](unanswered-withdrawal-leaves-a-pin-standing.md) | 2 | wrong answer | fixed |
| [unrelated-record-freezes-a-slot](unrelated-record-freezes-a-slot.md) | 2 | wrong answer | fixed |
| [unseen-package-stays-open](unseen-package-stays-open.md) | 2 | wrong answer | fixed |
| [unused-quota-of-zero-fails-health](unused-quota-of-zero-fails-health.md) | 2 | wrong answer | fixed |
| [waiting-child-misses-its-ancestors-bump](waiting-child-misses-its-ancestors-bump.md) | 2 | wrong answer | fixed |
| [waiting-remainder-says-no-builder-holds-it](waiting-remainder-says-no-builder-holds-it.md) | 2 | wrong answer | fixed |
| [waiting-stays-the-last-word](waiting-stays-the-last-word.md) | 2 | wrong answer | fixed |
| [wiped-node-answers-an-old-cursor](wiped-node-answers-an-old-cursor.md) | 2 | wrong answer | fixed |
| [woken-relay-reads-after-two-seconds](woken-relay-reads-after-two-seconds.md) | 2 | wrong answer | fixed |
| [woken-relay-refuses-for-a-dead-rival](woken-relay-refuses-for-a-dead-rival.md) | 2 | wrong answer | fixed |
| [bad-sector-in-the-group-log-stops-a-member](bad-sector-in-the-group-log-stops-a-member.md) | 2 | crash or hang | fixed |
| [bad-sector-stalls-the-main-loop](bad-sector-stalls-the-main-loop.md) | 2 | crash or hang, broken promise | fixed |
| [blocked-log-hangs-the-node](blocked-log-hangs-the-node.md) | 2 | crash or hang | fixed |
| [builders-turns-go-wrong](builders-turns-go-wrong.md) | 2 | crash or hang, broken promise | fixed |
| [couriers-backlogs-end-reading-ahead](couriers-backlogs-end-reading-ahead.md) | 2 | crash or hang | fixed |
| [damaged-chain-ends-the-process](damaged-chain-ends-the-process.md) | 2 | crash or hang, broken promise | fixed |
| [damaged-pieces-are-found-one-at-a-time](damaged-pieces-are-found-one-at-a-time.md) | 2 | crash or hang | fixed |
| [deleted-ledger-needs-a-restart](deleted-ledger-needs-a-restart.md) | 2 | crash or hang | fixed |
| [emptied-index-file-stops-the-server](emptied-index-file-stops-the-server.md) | 2 | crash or hang | fixed |
| [faulty-accounts-end-a-node-at-its-own-restart](faulty-accounts-end-a-node-at-its-own-restart.md) | 2 | crash or hang | **open** |
| [first-dials-jam-a-builder](first-dials-jam-a-builder.md) | 2 | crash or hang, broken promise | fixed |
| [former-leader-keeps-a-call-parked](former-leader-keeps-a-call-parked.md) | 2 | crash or hang | fixed |
| [gateway-that-loses-only-the-leader-stops](gateway-that-loses-only-the-leader-stops.md) | 2 | crash or hang | fixed |
| [group-without-logs-gets-no-leader](group-without-logs-gets-no-leader.md) | 2 | crash or hang | fixed |
| [incomplete-group-hangs-after-a-restart](incomplete-group-hangs-after-a-restart.md) | 2 | crash or hang | fixed |
| [island-stays-apart](island-stays-apart.md) | 2 | crash or hang | fixed |
| [leader-floods-a-member-with-one-append](leader-floods-a-member-with-one-append.md) | 2 | crash or hang | fixed |
| [longest-log-on-a-full-disk-stops-the-group](longest-log-on-a-full-disk-stops-the-group.md) | 2 | crash or hang | fixed |
| [lost-blocks-stop-the-builders](lost-blocks-stop-the-builders.md) | 2 | crash or hang, broken promise | fixed |
| [never-turns-to-a-good-source](never-turns-to-a-good-source.md) | 2 | crash or hang | fixed |
| [no-start-without-writing](no-start-without-writing.md) | 2 | crash or hang, broken promise | fixed |
| [one-wrong-clock-stops-blocks](one-wrong-clock-stops-blocks.md) | 2 | crash or hang, broken promise | fixed |
| [read-error-aborts-the-node](read-error-aborts-the-node.md) | 2 | crash or hang | fixed |
| [repeated-pauses-hold-calls-for-ever](repeated-pauses-hold-calls-for-ever.md) | 2 | crash or hang | fixed |
| [replies-take-gigabytes](replies-take-gigabytes.md) | 2 | crash or hang | fixed |
| [self-restart-goes-wrong](self-restart-goes-wrong.md) | 2 | crash or hang | fixed |
| [short-tcp-info-aborts-the-node](short-tcp-info-aborts-the-node.md) | 2 | crash or hang | **open** |
| [spends-wait-for-blocks-that-nobody-has](spends-wait-for-blocks-that-nobody-has.md) | 2 | crash or hang, broken promise | fixed |
| [stranded-relay-ignores-a-peer-with-every-block](stranded-relay-ignores-a-peer-with-every-block.md) | 2 | crash or hang | **open** |
| [template-is-invalid-at-extremes](template-is-invalid-at-extremes.md) | 2 | crash or hang, broken promise | fixed |
| [unread-templates-are-not-counted](unread-templates-are-not-counted.md) | 2 | crash or hang | fixed |
| [unservable-branch-stops-builders](unservable-branch-stops-builders.md) | 2 | crash or hang, broken promise | fixed |
| [abandoned-dial-silences-a-lane](abandoned-dial-silences-a-lane.md) | 2 | broken promise | fixed |
| [adopted-ladder-waits-behind-what-it-bumps](adopted-ladder-waits-behind-what-it-bumps.md) | 2 | broken promise | fixed |
| [armed-claim-fires-beside-its-parents-rival](armed-claim-fires-beside-its-parents-rival.md) | 2 | broken promise | fixed |
| [armed-record-forgets-a-parent-that-was-pooled](armed-record-forgets-a-parent-that-was-pooled.md) | 2 | broken promise | fixed |
| [armed-record-gets-no-at-risk-event](armed-record-gets-no-at-risk-event.md) | 2 | broken promise | **open** |
| [backup-chases-the-bumps](backup-chases-the-bumps.md) | 2 | broken promise | fixed |
| [backup-fails-beside-a-removal](backup-fails-beside-a-removal.md) | 2 | broken promise | fixed |
| [batchs-earlier-ladder-outbids-its-bump](batchs-earlier-ladder-outbids-its-bump.md) | 2 | broken promise | fixed |
| [block-readers-stop-the-electrum-index](block-readers-stop-the-electrum-index.md) | 2 | broken promise | fixed |
| [borrowed-child-of-a-saved-parent-is-missing](borrowed-child-of-a-saved-parent-is-missing.md) | 2 | broken promise | fixed |
| [broken-renewal-is-taken](broken-renewal-is-taken.md) | 2 | broken promise | fixed |
| [builder-refuses-itself](builder-refuses-itself.md) | 2 | broken promise | fixed |
| [builder-that-was-away-gives-no-quote](builder-that-was-away-gives-no-quote.md) | 2 | broken promise | fixed |
| [burst-behind-many-waiting-records-is-not-sent](burst-behind-many-waiting-records-is-not-sent.md) | 2 | broken promise | fixed |
| [carried-rescues-wait-at-a-starved-builder](carried-rescues-wait-at-a-starved-builder.md) | 2 | broken promise | fixed |
| [carrier-drops-children-of-a-confirmed-member](carrier-drops-children-of-a-confirmed-member.md) | 2 | broken promise | fixed |
| [childs-record-offers-a-beaten-payment](childs-record-offers-a-beaten-payment.md) | 2 | broken promise | fixed |
| [clean-stop-leaves-a-penalty-unarmed](clean-stop-leaves-a-penalty-unarmed.md) | 2 | broken promise | **open** |
| [confirmed-rescue-from-sendrawtransaction-is-forgotten](confirmed-rescue-from-sendrawtransaction-is-forgotten.md) | 2 | broken promise | fixed |
| [courier-without-credit-falls-behind](courier-without-credit-falls-behind.md) | 2 | broken promise | fixed |
| [cut-off-builder-raises-no-alert](cut-off-builder-raises-no-alert.md) | 2 | broken promise | fixed |
| [damage-freezes-every-ladder](damage-freezes-every-ladder.md) | 2 | broken promise | fixed |
| [disarmings-keep-firings-out-of-the-log](disarmings-keep-firings-out-of-the-log.md) | 2 | broken promise | fixed |
| [distant-members-split-the-vote](distant-members-split-the-vote.md) | 2 | broken promise | fixed |
| [documents-say-what-is-untrue](documents-say-what-is-untrue.md) | 2 | broken promise | fixed |
| [electrum-broadcasts-one-at-a-time](electrum-broadcasts-one-at-a-time.md) | 2 | broken promise | fixed |
| [electrum-retries-a-parent-for-four-seconds](electrum-retries-a-parent-for-four-seconds.md) | 2 | broken promise | fixed |
| [evicted-courier-stays-away](evicted-courier-stays-away.md) | 2 | broken promise | fixed |
| [fallen-floor-is-not-refilled](fallen-floor-is-not-refilled.md) | 2 | broken promise | fixed |
| [fed-relay-misses-what-its-upstream-syncs](fed-relay-misses-what-its-upstream-syncs.md) | 2 | broken promise | **open** |
| [few-receipts-alert-needs-a-courier](few-receipts-alert-needs-a-courier.md) | 2 | broken promise | fixed |
| [first-block-passes-over-rescues](first-block-passes-over-rescues.md) | 2 | broken promise | fixed |
| [first-state-escapes-the-check-of-timed-spends](first-state-escapes-the-check-of-timed-spends.md) | 2 | broken promise | fixed |
| [follower-pays-a-ladder-that-its-log-has-ended](follower-pays-a-ladder-that-its-log-has-ended.md) | 2 | broken promise | fixed |
| [full-builders-make-rescues-late](full-builders-make-rescues-late.md) | 2 | broken promise | fixed |
| [full-disk-cannot-free-itself](full-disk-cannot-free-itself.md) | 2 | broken promise | fixed |
| [full-disk-of-the-first-judge-stops-acknowledgements](full-disk-of-the-first-judge-stops-acknowledgements.md) | 2 | broken promise | fixed |
| [full-relay-forgets-what-it-took-in-a-cut](full-relay-forgets-what-it-took-in-a-cut.md) | 2 | broken promise | **open** |
| [full-relays-ladder-climbs-over-its-own-change](full-relays-ladder-climbs-over-its-own-change.md) | 2 | broken promise | fixed |
| [gateway-drops-the-events-of-an-election](gateway-drops-the-events-of-an-election.md) | 2 | broken promise | fixed |
| [gateway-is-healthy-while-its-leader-is-behind](gateway-is-healthy-while-its-leader-is-behind.md) | 2 | broken promise | **open** |
| [gateway-without-a-stream-is-silent](gateway-without-a-stream-is-silent.md) | 2 | broken promise | fixed |
| [gossip-misses-events](gossip-misses-events.md) | 2 | broken promise | fixed |
| [group-in-doubt-leaves-a-close-without-a-child](group-in-doubt-leaves-a-close-without-a-child.md) | 2 | broken promise | fixed |
| [healed-cut-exhausts-a-hosts-memory](healed-cut-exhausts-a-hosts-memory.md) | 2 | broken promise | **open** |
| [held-ladder-is-spared-for-a-local-rule](held-ladder-is-spared-for-a-local-rule.md) | 2 | broken promise | fixed |
| [honest-nodes-swell-a-flood](honest-nodes-swell-a-flood.md) | 2 | broken promise | fixed |
| [idle-connections-keep-a-rescue-out](idle-connections-keep-a-rescue-out.md) | 2 | broken promise | fixed |
| [import-outranks-a-groups-call](import-outranks-a-groups-call.md) | 2 | broken promise | fixed |
| [import-weakens-a-package](import-weakens-a-package.md) | 2 | broken promise | fixed |
| [junk-starves-a-gossip-link](junk-starves-a-gossip-link.md) | 2 | broken promise | fixed |
| [junk-starves-a-link-off-the-routes](junk-starves-a-link-off-the-routes.md) | 2 | broken promise | fixed |
| [junked-rescues-never-pass-a-full-builder](junked-rescues-never-pass-a-full-builder.md) | 2 | broken promise | fixed |
| [justice-waits-for-the-burial-of-other-channels](justice-waits-for-the-burial-of-other-channels.md) | 2 | broken promise | fixed |
| [kept-ancestors-refuse-a-slots-next-state](kept-ancestors-refuse-a-slots-next-state.md) | 2 | broken promise | fixed |
| [key-files-from-before-a-recovery-accuse-a-sound-group](key-files-from-before-a-recovery-accuse-a-sound-group.md) | 2 | broken promise | fixed |
| [ladder-shows-no-rung](ladder-shows-no-rung.md) | 2 | broken promise | fixed |
| [ladder-waits-for-one-that-no-builder-holds](ladder-waits-for-one-that-no-builder-holds.md) | 2 | broken promise | fixed |
| [large-parcel-stops-at-a-refusing-builder](large-parcel-stops-at-a-refusing-builder.md) | 2 | broken promise | fixed |
| [large-transactions-hold-up-a-block](large-transactions-hold-up-a-block.md) | 2 | broken promise | fixed |
| [last-resort-keeps-wallets-on-a-frozen-server](last-resort-keeps-wallets-on-a-frozen-server.md) | 2 | broken promise | **open** |
| [late-close-publishes-a-state-that-its-slot-has-ended](late-close-publishes-a-state-that-its-slot-has-ended.md) | 2 | broken promise | fixed |
| [late-old-blocks-count-at-an-unproven-clock](late-old-blocks-count-at-an-unproven-clock.md) | 2 | broken promise | fixed |
| [late-payments-at-a-reorganization](late-payments-at-a-reorganization.md) | 2 | broken promise | **open** |
| [later-arming-stays-parked](later-arming-stays-parked.md) | 2 | broken promise | fixed |
| [ldk-example-arms-nothing-in-a-spike](ldk-example-arms-nothing-in-a-spike.md) | 2 | broken promise | **open** |
| [ldk-example-drops-a-refused-sweep](ldk-example-drops-a-refused-sweep.md) | 2 | broken promise | fixed |
| [ldk-example-sticks-on-an-orphaned-start](ldk-example-sticks-on-an-orphaned-start.md) | 2 | broken promise | fixed |
| [ldk-node-stops-at-a-large-block](ldk-node-stops-at-a-large-block.md) | 2 | broken promise | fixed |
| [leaderless-group-waits-at-its-deadline](leaderless-group-waits-at-its-deadline.md) | 2 | broken promise | **open** |
| [link-thread-reorders-a-lane](link-thread-reorders-a-lane.md) | 2 | broken promise | fixed |
| [local-pin-stops-a-ladder](local-pin-stops-a-ladder.md) | 2 | broken promise | fixed |
| [locked-package-misses-a-ruled-out-branch](locked-package-misses-a-ruled-out-branch.md) | 2 | broken promise | fixed |
| [long-directory-arms-no-penalty](long-directory-arms-no-penalty.md) | 2 | broken promise | **open** |
| [long-uploads-hold-up-a-rescue](long-uploads-hold-up-a-rescue.md) | 2 | broken promise | fixed |
| [lossy-line-starves-a-builder](lossy-line-starves-a-builder.md) | 2 | broken promise | fixed |
| [lossy-line-starves-a-builder-when-traffic-rises](lossy-line-starves-a-builder-when-traffic-rises.md) | 2 | broken promise | **open** |
| [markcomplete-is-answered-before-it-is-written](markcomplete-is-answered-before-it-is-written.md) | 2 | broken promise | fixed |
| [marked-node-takes-a-backup-twice](marked-node-takes-a-backup-twice.md) | 2 | broken promise | fixed |
| [merge-forgets-a-records-funding](merge-forgets-a-records-funding.md) | 2 | broken promise | fixed |
| [merge-holds-a-justice-for-its-lock-time](merge-holds-a-justice-for-its-lock-time.md) | 2 | broken promise | fixed |
| [merge-holds-a-justice-whose-lock-has-ended](merge-holds-a-justice-whose-lock-has-ended.md) | 2 | broken promise | **open** |
| [merge-revives-a-payment-that-both-stores-bumped](merge-revives-a-payment-that-both-stores-bumped.md) | 2 | broken promise | fixed |
| [narrow-builders-make-rescues-late](narrow-builders-make-rescues-late.md) | 2 | broken promise | fixed |
| [narrowed-builder-gets-gossip-late](narrowed-builder-gets-gossip-late.md) | 2 | broken promise | **open** |
| [new-group-refuses-its-newer-backup](new-group-refuses-its-newer-backup.md) | 2 | broken promise | fixed |
| [next-block-cancels-a-groups-expiries](next-block-cancels-a-groups-expiries.md) | 2 | broken promise | fixed |
| [nothing-crosses-between-two-feeds](nothing-crosses-between-two-feeds.md) | 2 | broken promise | fixed |
| [one-old-greeting-stops-slots-and-accounts](one-old-greeting-stops-slots-and-accounts.md) | 2 | broken promise | fixed |
| [open-record-waits-after-a-start](open-record-waits-after-a-start.md) | 2 | broken promise | fixed |
| [outpoint-search-deafens-its-wallet](outpoint-search-deafens-its-wallet.md) | 2 | broken promise | **open** |
| [package-of-over-64-with-ancestors-is-never-sent-again](package-of-over-64-with-ancestors-is-never-sent-again.md) | 2 | broken promise | fixed |
| [parcel-differs-from-its-record](parcel-differs-from-its-record.md) | 2 | broken promise | fixed |
| [partners-bumps-disconnect-an-outputs-subscriber](partners-bumps-disconnect-an-outputs-subscriber.md) | 2 | broken promise | **open** |
| [payment-misses-an-unheard-builder](payment-misses-an-unheard-builder.md) | 2 | broken promise | fixed |
| [payments-are-late-at-a-short-builder](payments-are-late-at-a-short-builder.md) | 2 | broken promise | **open** |
| [payments-have-no-receipt-events](payments-have-no-receipt-events.md) | 2 | broken promise | fixed |
| [payments-trickle-back-through-carriers](payments-trickle-back-through-carriers.md) | 2 | broken promise | fixed |
| [receipts-lag-through-carriers](receipts-lag-through-carriers.md) | 2 | broken promise | fixed |
| [refusal-of-an-old-rung-raises-the-new-one](refusal-of-an-old-rung-raises-the-new-one.md) | 2 | broken promise | fixed |
| [relay-refuses-rescues-once-its-link-is-back](relay-refuses-rescues-once-its-link-is-back.md) | 2 | broken promise | fixed |
| [reloaded-balancer-keeps-wallets-on-a-failed-server](reloaded-balancer-keeps-wallets-on-a-failed-server.md) | 2 | broken promise | **open** |
| [remembered-parent-changes-a-ladders-goal](remembered-parent-changes-a-ladders-goal.md) | 2 | broken promise | fixed |
| [renewal-that-leaves-its-authority-is-taken](renewal-that-leaves-its-authority-is-taken.md) | 2 | broken promise | fixed |
| [renewal-with-an-address-as-a-name-is-taken](renewal-with-an-address-as-a-name-is-taken.md) | 2 | broken promise | **open** |
| [repeat-hides-a-beaten-payment](repeat-hides-a-beaten-payment.md) | 2 | broken promise | fixed |
| [repeat-hides-a-remainder-from-its-abandonment](repeat-hides-a-remainder-from-its-abandonment.md) | 2 | broken promise | fixed |
| [repeat-takes-a-record-out-of-its-channel](repeat-takes-a-record-out-of-its-channel.md) | 2 | broken promise | fixed |
| [rescue-is-dropped-as-junk](rescue-is-dropped-as-junk.md) | 2 | broken promise | fixed |
| [reserve-saves-no-fee-bump](reserve-saves-no-fee-bump.md) | 2 | broken promise | fixed |
| [restart-beside-a-dead-member-stops-timed-closes](restart-beside-a-dead-member-stops-timed-closes.md) | 2 | broken promise | limit |
| [resting-ladder-shows-a-dead-rung](resting-ladder-shows-a-dead-rung.md) | 2 | broken promise | fixed |
| [restore-brings-back-a-fired-lower-state](restore-brings-back-a-fired-lower-state.md) | 2 | broken promise | fixed |
| [restore-completes-no-group](restore-completes-no-group.md) | 2 | broken promise | fixed |
| [restore-stops-an-older-member](restore-stops-an-older-member.md) | 2 | broken promise | fixed |
| [returning-builder-lists-every-pool-in-turn](returning-builder-lists-every-pool-in-turn.md) | 2 | broken promise | fixed |
| [returning-follower-deposes-a-distant-leader](returning-follower-deposes-a-distant-leader.md) | 2 | broken promise | fixed |
| [rival-of-a-side-member-stops-a-ladder](rival-of-a-side-member-stops-a-ladder.md) | 2 | broken promise | fixed |
| [rush-of-blocks-refuses-wallets](rush-of-blocks-refuses-wallets.md) | 2 | broken promise | fixed |
| [rush-under-attack-makes-payments-late](rush-under-attack-makes-payments-late.md) | 2 | broken promise | fixed |
| [saturated-builder-does-not-recover](saturated-builder-does-not-recover.md) | 2 | broken promise | fixed |
| [search-floods-a-large-network](search-floods-a-large-network.md) | 2 | broken promise | fixed |
| [search-is-made-only-once](search-is-made-only-once.md) | 2 | broken promise | fixed |
| [short-builder-is-left-to-fellows-that-give-nothing](short-builder-is-left-to-fellows-that-give-nothing.md) | 2 | broken promise | fixed |
| [short-builder-mutes-its-only-relay](short-builder-mutes-its-only-relay.md) | 2 | broken promise | fixed |
| [short-stalls-strangle-a-refill](short-stalls-strangle-a-refill.md) | 2 | broken promise | fixed |
| [slots-use-up-the-reserve-for-bumps](slots-use-up-the-reserve-for-bumps.md) | 2 | broken promise | fixed |
| [slow-disk-or-stacked-faults-are-late](slow-disk-or-stacked-faults-are-late.md) | 2 | broken promise | **open** |
| [small-number-record-is-never-offered](small-number-record-is-never-offered.md) | 2 | broken promise | fixed |
| [small-number-spend-is-hidden-from-relays](small-number-spend-is-hidden-from-relays.md) | 2 | broken promise | fixed |
| [snapshot-hides-a-missed-close](snapshot-hides-a-missed-close.md) | 2 | broken promise | fixed |
| [squeezed-builder-recovers-slowly](squeezed-builder-recovers-slowly.md) | 2 | broken promise | fixed |
| [starting-node-withholds-fired-justices](starting-node-withholds-fired-justices.md) | 2 | broken promise | fixed |
| [starved-relay-drops-an-unread-peer](starved-relay-drops-an-unread-peer.md) | 2 | broken promise | fixed |
| [starved-relay-makes-payments-late](starved-relay-makes-payments-late.md) | 2 | broken promise | fixed |
| [starved-relay-stays-on-one-block](starved-relay-stays-on-one-block.md) | 2 | broken promise | fixed |
| [statuses-wait-in-turn-for-silent-builders](statuses-wait-in-turn-for-silent-builders.md) | 2 | broken promise | fixed |
| [strangers-close-a-private-handshake](strangers-close-a-private-handshake.md) | 2 | broken promise | **open** |
| [timed-close-waits-for-a-walk-over-all-channels](timed-close-waits-for-a-walk-over-all-channels.md) | 2 | broken promise | fixed |
| [tombstones-use-up-the-reserve](tombstones-use-up-the-reserve.md) | 2 | broken promise | fixed |
| [unanswered-pins-take-a-strangers-claim-from-the-builders](unanswered-pins-take-a-strangers-claim-from-the-builders.md) | 2 | broken promise | **open** |
| [unborn-anchor-cuts-off-its-wallet](unborn-anchor-cuts-off-its-wallet.md) | 2 | broken promise | **open** |
| [undone-chains-hold-up-other-records](undone-chains-hold-up-other-records.md) | 2 | broken promise | fixed |
| [undone-conflict-leaves-a-beaten-remainder](undone-conflict-leaves-a-beaten-remainder.md) | 2 | broken promise | fixed |
| [unread-runs-make-a-restore-revive](unread-runs-make-a-restore-revive.md) | 2 | broken promise | fixed |
| [unrelated-record-voids-a-parked-close](unrelated-record-voids-a-parked-close.md) | 2 | broken promise | fixed |
| [wallet-examples-give-up](wallet-examples-give-up.md) | 2 | broken promise | fixed |
| [wide-pin-takes-a-ladder-to-the-top](wide-pin-takes-a-ladder-to-the-top.md) | 2 | broken promise | fixed |
| [young-undone-chain-waits](young-undone-chain-waits.md) | 2 | broken promise | fixed |
| [backup-deletes-anothers-draft](backup-deletes-anothers-draft.md) | 3 | lost data | fixed |
| [bad-reserve-page](bad-reserve-page.md) | 3 | lost data | fixed |
| [copied-segments-are-not-synced](copied-segments-are-not-synced.md) | 3 | lost data | fixed |
| [damaged-coins-cost-every-block](damaged-coins-cost-every-block.md) | 3 | lost data, wrong answer | fixed |
| [huge-undone-family-is-not-exported](huge-undone-family-is-not-exported.md) | 3 | lost data | fixed |
| [import-overwrites-a-valid-witness](import-overwrites-a-valid-witness.md) | 3 | lost data | fixed |
| [lost-bump-leaves-nothing-offered](lost-bump-leaves-nothing-offered.md) | 3 | lost data | **open** |
| [member-ignores-a-restarted-members-log](member-ignores-a-restarted-members-log.md) | 3 | lost data | fixed |
| [old-resumption-makes-a-lost-log-look-diverged](old-resumption-makes-a-lost-log-look-diverged.md) | 3 | lost data | fixed |
| [resumed-snapshot-skips-recovery](resumed-snapshot-skips-recovery.md) | 3 | lost data | fixed |
| [salvage-believes-a-forged-record](salvage-believes-a-forged-record.md) | 3 | lost data, security | fixed |
| [shared-ancestor-takes-a-used-key](shared-ancestor-takes-a-used-key.md) | 3 | lost data | fixed |
| [zeroed-sectors-go-unseen](zeroed-sectors-go-unseen.md) | 3 | lost data | limit |
| [chained-payment-is-not-hidden](chained-payment-is-not-hidden.md) | 3 | security | fixed |
| [electrum-passes-its-memory-bound](electrum-passes-its-memory-bound.md) | 3 | security | fixed |
| [ended-records-have-no-quota](ended-records-have-no-quota.md) | 3 | crash or hang, security | fixed |
| [far-branches-pile-up](far-branches-pile-up.md) | 3 | security | fixed |
| [free-parents-part-a-parent-from-its-child](free-parents-part-a-parent-from-its-child.md) | 3 | security, broken promise | fixed |
| [old-tips-have-blocks-listed-again](old-tips-have-blocks-listed-again.md) | 3 | security | fixed |
| [stranger-silences-a-plea](stranger-silences-a-plea.md) | 3 | security | fixed |
| [strangers-share-the-payments-line](strangers-share-the-payments-line.md) | 3 | security | fixed |
| [unchecked-branch-empties-a-pruned-relay](unchecked-branch-empties-a-pruned-relay.md) | 3 | crash or hang, security | fixed |
| [abandoned-arming-stays-listed](abandoned-arming-stays-listed.md) | 3 | wrong answer | fixed |
| [abandonment-misses-a-package-after-many-restarts](abandonment-misses-a-package-after-many-restarts.md) | 3 | wrong answer | fixed |
| [abandonment-of-an-armed-record-misjudges-its-batch](abandonment-of-an-armed-record-misjudges-its-batch.md) | 3 | wrong answer | fixed |
| [account-keeps-the-operators-status-failing](account-keeps-the-operators-status-failing.md) | 3 | wrong answer | **open** |
| [accounts-quota-pages-for-the-disk](accounts-quota-pages-for-the-disk.md) | 3 | wrong answer | fixed |
| [authority-of-the-same-name-fails-a-sound-node](authority-of-the-same-name-fails-a-sound-node.md) | 3 | wrong answer | **open** |
| [backup-at-a-bump-offers-the-beaten-parent](backup-at-a-bump-offers-the-beaten-parent.md) | 3 | wrong answer | fixed |
| [backup-replaces-a-link](backup-replaces-a-link.md) | 3 | wrong answer | fixed |
| [batch-in-a-slow-group-keeps-an-old-label](batch-in-a-slow-group-keeps-an-old-label.md) | 3 | wrong answer | fixed |
| [batch-is-run-twice-behind-an-unseen-package](batch-is-run-twice-behind-an-unseen-package.md) | 3 | wrong answer | fixed |
| [builder-above-its-floor-is-not-asked](builder-above-its-floor-is-not-asked.md) | 3 | wrong answer | fixed |
| [builder-calls-delivered-what-it-lacks](builder-calls-delivered-what-it-lacks.md) | 3 | wrong answer | fixed |
| [builders-that-meet-only-at-relays](builders-that-meet-only-at-relays.md) | 3 | wrong answer | fixed |
| [call-that-was-not-run-counts-as-refused](call-that-was-not-run-counts-as-refused.md) | 3 | wrong answer | fixed |
| [cheaper-bump-passes-after-a-reorganization](cheaper-bump-passes-after-a-reorganization.md) | 3 | wrong answer | fixed |
| [clock-orders-two-armings](clock-orders-two-armings.md) | 3 | wrong answer | fixed |
| [command-ignores-its-auth](command-ignores-its-auth.md) | 3 | wrong answer | **open** |
| [conflict-of-a-distant-ancestor-goes-unseen](conflict-of-a-distant-ancestor-goes-unseen.md) | 3 | wrong answer | fixed |
| [conflict-of-a-large-ancestor-goes-unseen](conflict-of-a-large-ancestor-goes-unseen.md) | 3 | wrong answer | fixed |
| [conflict-of-a-pruned-parent-goes-unseen](conflict-of-a-pruned-parent-goes-unseen.md) | 3 | wrong answer | fixed |
| [cut-off-node-answers-from-its-old-tip](cut-off-node-answers-from-its-old-tip.md) | 3 | wrong answer | fixed |
| [dashboard-hides-what-it-found](dashboard-hides-what-it-found.md) | 3 | wrong answer | **open** |
| [dearer-record-is-forgotten](dearer-record-is-forgotten.md) | 3 | wrong answer | fixed |
| [deep-spender-is-not-named](deep-spender-is-not-named.md) | 3 | wrong answer | fixed |
| [descendant-spoils-a-quote](descendant-spoils-a-quote.md) | 3 | wrong answer | fixed |
| [disk-forecast-misses-a-filling-chain](disk-forecast-misses-a-filling-chain.md) | 3 | wrong answer | fixed |
| [dormant-record-is-listed-without-a-feerate](dormant-record-is-listed-without-a-feerate.md) | 3 | wrong answer | **open** |
| [dry-run-judges-relatives-apart](dry-run-judges-relatives-apart.md) | 3 | wrong answer | **open** |
| [electrum-agrees-on-version-1-5](electrum-agrees-on-version-1-5.md) | 3 | wrong answer | fixed |
| [electrum-dry-run-refuses-a-sound-parent](electrum-dry-run-refuses-a-sound-parent.md) | 3 | wrong answer | **open** |
| [electrum-estimate-is-an-error](electrum-estimate-is-an-error.md) | 3 | wrong answer | **open** |
| [emptied-builders-that-name-nobody](emptied-builders-that-name-nobody.md) | 3 | wrong answer | fixed |
| [emptied-source-counts-as-a-refill](emptied-source-counts-as-a-refill.md) | 3 | wrong answer | fixed |
| [firing-hides-a-first-submission](firing-hides-a-first-submission.md) | 3 | wrong answer | fixed |
| [forgotten-package-comes-back](forgotten-package-comes-back.md) | 3 | wrong answer | **open** |
| [gateway-denies-its-builder-while-that-is-down](gateway-denies-its-builder-while-that-is-down.md) | 3 | wrong answer | fixed |
| [gateway-is-healthy-but-cannot-save](gateway-is-healthy-but-cannot-save.md) | 3 | wrong answer | fixed |
| [gateway-is-ok-with-a-read-only-password](gateway-is-ok-with-a-read-only-password.md) | 3 | wrong answer | fixed |
| [gateway-is-silent-in-a-long-gap](gateway-is-silent-in-a-long-gap.md) | 3 | wrong answer | fixed |
| [gateways-check-passes-an-accounts-password](gateways-check-passes-an-accounts-password.md) | 3 | wrong answer | **open** |
| [health-is-ok-after-a-start-on-a-full-disk](health-is-ok-after-a-start-on-a-full-disk.md) | 3 | wrong answer | fixed |
| [health-is-ok-on-a-read-only-disk](health-is-ok-on-a-read-only-disk.md) | 3 | wrong answer | fixed |
| [histogram-ignores-packages](histogram-ignores-packages.md) | 3 | wrong answer | fixed |
| [histogram-keeps-a-heavy-twin](histogram-keeps-a-heavy-twin.md) | 3 | wrong answer | fixed |
| [hung-chain-disk-is-healthy](hung-chain-disk-is-healthy.md) | 3 | wrong answer | fixed |
| [idle-relay-misses-a-short-pause](idle-relay-misses-a-short-pause.md) | 3 | wrong answer | fixed |
| [joint-package-is-called-refused](joint-package-is-called-refused.md) | 3 | wrong answer | fixed |
| [kill-after-a-block-hides-a-conflict](kill-after-a-block-hides-a-conflict.md) | 3 | wrong answer | fixed |
| [late-copy-leaves-saved-as-the-last-event](late-copy-leaves-saved-as-the-last-event.md) | 3 | wrong answer | fixed |
| [long-poll-goes-back-a-block](long-poll-goes-back-a-block.md) | 3 | wrong answer | fixed |
| [long-poll-goes-back-to-a-paused-leaders-tip](long-poll-goes-back-to-a-paused-leaders-tip.md) | 3 | wrong answer | fixed |
| [lost-spends-hide-a-conflict](lost-spends-hide-a-conflict.md) | 3 | wrong answer | fixed |
| [member-on-an-old-tip-tells-events](member-on-an-old-tip-tells-events.md) | 3 | wrong answer | fixed |
| [members-disagree-on-fees-paid](members-disagree-on-fees-paid.md) | 3 | wrong answer | fixed |
| [members-status-is-ok-while-another-cannot-write](members-status-is-ok-while-another-cannot-write.md) | 3 | wrong answer | fixed |
| [members-status-is-ok-while-another-is-down](members-status-is-ok-while-another-is-down.md) | 3 | wrong answer | fixed |
| [merged-package-hides-a-later-status](merged-package-hides-a-later-status.md) | 3 | wrong answer | fixed |
| [missed-deadline-silences-the-alert-for-risks](missed-deadline-silences-the-alert-for-risks.md) | 3 | wrong answer | **open** |
| [no-receipt-from-two-builders-away](no-receipt-from-two-builders-away.md) | 3 | wrong answer | fixed |
| [old-disk-and-fast-clock-hide-a-spend](old-disk-and-fast-clock-hide-a-spend.md) | 3 | wrong answer | fixed |
| [old-reason-stays-under-the-floor](old-reason-stays-under-the-floor.md) | 3 | wrong answer | fixed |
| [old-slots-shut-out-an-accounts-armings](old-slots-shut-out-an-accounts-armings.md) | 3 | wrong answer | fixed |
| [part-of-a-waiting-record-is-quoted-too-low](part-of-a-waiting-record-is-quoted-too-low.md) | 3 | wrong answer | fixed |
| [pool-is-read-from-restarted-nodes](pool-is-read-from-restarted-nodes.md) | 3 | wrong answer | fixed |
| [pruned-node-says-it-is-whole](pruned-node-says-it-is-whole.md) | 3 | wrong answer | fixed |
| [read-races-pruning](read-races-pruning.md) | 3 | wrong answer | fixed |
| [rearmed-ladder-names-the-wrong-rung](rearmed-ladder-names-the-wrong-rung.md) | 3 | wrong answer | fixed |
| [rebroadcast-freezes-a-fired-packages-deadline](rebroadcast-freezes-a-fired-packages-deadline.md) | 3 | wrong answer | **open** |
| [receipts-expire-without-watches](receipts-expire-without-watches.md) | 3 | wrong answer | fixed |
| [refused-child-saves-its-refused-parent](refused-child-saves-its-refused-parent.md) | 3 | wrong answer | fixed |
| [rejoined-member-has-the-last-word](rejoined-member-has-the-last-word.md) | 3 | wrong answer | fixed |
| [reorganization-hides-a-broadcast-at-a-full-relay](reorganization-hides-a-broadcast-at-a-full-relay.md) | 3 | wrong answer | fixed |
| [repeat-lowers-a-stamp](repeat-lowers-a-stamp.md) | 3 | wrong answer | fixed |
| [restart-makes-a-saved-parent-unknown](restart-makes-a-saved-parent-unknown.md) | 3 | wrong answer | fixed |
| [returned-builder-is-not-counted](returned-builder-is-not-counted.md) | 3 | wrong answer | fixed |
| [script-that-is-a-point-cannot-be-spent](script-that-is-a-point-cannot-be-spent.md) | 3 | wrong answer | fixed |
| [small-number-counts-as-an-empty-push](small-number-counts-as-an-empty-push.md) | 3 | wrong answer | fixed |
| [start-beside-silent-peers](start-beside-silent-peers.md) | 3 | wrong answer | fixed |
| [start-pages-for-a-confirmed-ladder](start-pages-for-a-confirmed-ladder.md) | 3 | wrong answer | fixed |
| [status-tells-of-an-unwritten-rung](status-tells-of-an-unwritten-rung.md) | 3 | wrong answer | fixed |
| [strangers-page-the-operator](strangers-page-the-operator.md) | 3 | wrong answer | fixed |
| [subscriber-hears-the-old-tip-last](subscriber-hears-the-old-tip-last.md) | 3 | wrong answer | fixed |
| [surplus-arguments-are-ignored](surplus-arguments-are-ignored.md) | 3 | wrong answer | fixed |
| [tall-ladder-misses-a-distant-conflict](tall-ladder-misses-a-distant-conflict.md) | 3 | wrong answer | fixed |
| [two-backups-of-one-store-are-disputed](two-backups-of-one-store-are-disputed.md) | 3 | wrong answer | fixed |
| [unpaired-child-outlives-its-abandoned-parent](unpaired-child-outlives-its-abandoned-parent.md) | 3 | wrong answer | fixed |
| [unsynced-spends-are-never-synced](unsynced-spends-are-never-synced.md) | 3 | wrong answer | fixed |
| [withheld-record-is-restored-untold](withheld-record-is-restored-untold.md) | 3 | wrong answer | fixed |
| [witness-outlives-the-lone-store](witness-outlives-the-lone-store.md) | 3 | wrong answer | fixed |
| [wrong-clock-misjudges-a-rush](wrong-clock-misjudges-a-rush.md) | 3 | wrong answer | fixed |
| [damaged-index-stops-every-start](damaged-index-stops-every-start.md) | 3 | crash or hang | fixed |
| [damaged-read-only-chain-stops-the-node](damaged-read-only-chain-stops-the-node.md) | 3 | crash or hang | fixed |
| [failed-upgrade-looks-damaged](failed-upgrade-looks-damaged.md) | 3 | crash or hang | fixed |
| [former-member-with-damage-does-not-start](former-member-with-damage-does-not-start.md) | 3 | crash or hang | fixed |
| [four-of-five-elect-nobody](four-of-five-elect-nobody.md) | 3 | crash or hang | fixed |
| [group-log-on-its-own-disk-is-never-made](group-log-on-its-own-disk-is-never-made.md) | 3 | crash or hang | fixed |
| [guides-restart-never-ends-in-this-upgrade](guides-restart-never-ends-in-this-upgrade.md) | 3 | crash or hang | **open** |
| [member-that-missed-the-upgrade-stops](member-that-missed-the-upgrade-stops.md) | 3 | crash or hang | fixed |
| [new-profile-breaks-an-old-build](new-profile-breaks-an-old-build.md) | 3 | crash or hang | fixed |
| [port-probe-takes-a-first-connection](port-probe-takes-a-first-connection.md) | 3 | crash or hang | fixed |
| [quick-restart-finds-the-plugins-file-locked](quick-restart-finds-the-plugins-file-locked.md) | 3 | crash or hang | **open** |
| [ranking-a-branch-overflows](ranking-a-branch-overflows.md) | 3 | crash or hang | fixed |
| [slow-clients-hold-the-room-for-replies](slow-clients-hold-the-room-for-replies.md) | 3 | crash or hang | fixed |
| [slow-members-elect-for-ever](slow-members-elect-for-ever.md) | 3 | crash or hang | fixed |
| [stray-rulings-file-stops-the-start](stray-rulings-file-stops-the-start.md) | 3 | crash or hang | fixed |
| [template-needs-a-new-thread](template-needs-a-new-thread.md) | 3 | crash or hang | fixed |
| [waiting-broadcast-stops-its-connection](waiting-broadcast-stops-its-connection.md) | 3 | crash or hang | fixed |
| [a-crowd-closes-a-wallets-connection](a-crowd-closes-a-wallets-connection.md) | 3 | broken promise | fixed |
| [a-stall-ends-a-backup](a-stall-ends-a-backup.md) | 3 | broken promise | fixed |
| [abandonment-of-an-armed-record-never-ends](abandonment-of-an-armed-record-never-ends.md) | 3 | broken promise | fixed |
| [account-cannot-pay-for-144-blocks-after-its-bumps](account-cannot-pay-for-144-blocks-after-its-bumps.md) | 3 | broken promise | fixed |
| [accused-members-restart-holds-closes-again](accused-members-restart-holds-closes-again.md) | 3 | broken promise | fixed |
| [added-node-that-dialled-first-carries-nothing](added-node-that-dialled-first-carries-nothing.md) | 3 | broken promise | fixed |
| [addnode-is-overruled-by-a-name](addnode-is-overruled-by-a-name.md) | 3 | broken promise | fixed |
| [armed-record-sends-an-abandoned-parent](armed-record-sends-an-abandoned-parent.md) | 3 | broken promise | fixed |
| [arming-passes-a-void-one-in-its-batch](arming-passes-a-void-one-in-its-batch.md) | 3 | broken promise | fixed |
| [backup-from-before-the-upgrade-revives-a-fired-ladder](backup-from-before-the-upgrade-revives-a-fired-ladder.md) | 3 | broken promise | fixed |
| [bad-sector-costs-every-slot](bad-sector-costs-every-slot.md) | 3 | broken promise | fixed |
| [barred-package-waits-for-a-block](barred-package-waits-for-a-block.md) | 3 | broken promise | fixed |
| [blocked-side-member-stops-a-ladder](blocked-side-member-stops-a-ladder.md) | 3 | broken promise | fixed |
| [blocks-outrun-a-rescue](blocks-outrun-a-rescue.md) | 3 | broken promise | limit |
| [builder-takes-a-burst-for-a-flood](builder-takes-a-burst-for-a-flood.md) | 3 | broken promise | fixed |
| [builder-without-a-courier-offers-everything](builder-without-a-courier-offers-everything.md) | 3 | broken promise | fixed |
| [builders-refuse-what-a-wallets-node-takes](builders-refuse-what-a-wallets-node-takes.md) | 3 | broken promise | fixed |
| [bump-drops-an-unlabelled-ladders-deadline](bump-drops-an-unlabelled-ladders-deadline.md) | 3 | broken promise | fixed |
| [busy-accounts-file-is-never-applied](busy-accounts-file-is-never-applied.md) | 3 | broken promise | **open** |
| [busy-channel-loses-its-label](busy-channel-loses-its-label.md) | 3 | broken promise | fixed |
| [busy-connections-keep-a-rescue-out](busy-connections-keep-a-rescue-out.md) | 3 | broken promise | fixed |
| [busy-filler-takes-the-room-for-rungs](busy-filler-takes-the-room-for-rungs.md) | 3 | broken promise | fixed |
| [carried-refusals-stay-incomplete](carried-refusals-stay-incomplete.md) | 3 | broken promise | **open** |
| [cheap-payments-take-the-courier-s-turns](cheap-payments-take-the-courier-s-turns.md) | 3 | broken promise | fixed |
| [check-passes-changed-members](check-passes-changed-members.md) | 3 | broken promise | **open** |
| [child-waits-although-its-parent-is-paid-for](child-waits-although-its-parent-is-paid-for.md) | 3 | broken promise | fixed |
| [clock-put-forward-ages-a-ladder](clock-put-forward-ages-a-ladder.md) | 3 | broken promise | fixed |
| [command-line-cannot-page-through-a-gateway](command-line-cannot-page-through-a-gateway.md) | 3 | broken promise | fixed |
| [confirmed-parcels-are-offered-again](confirmed-parcels-are-offered-again.md) | 3 | broken promise | fixed |
| [courier-costs-a-builder-its-gossip-link](courier-costs-a-builder-its-gossip-link.md) | 3 | broken promise | fixed |
| [damaged-saved-store-ends-a-start](damaged-saved-store-ends-a-start.md) | 3 | broken promise | fixed |
| [dead-courier-link-goes-unseen](dead-courier-link-goes-unseen.md) | 3 | broken promise | fixed |
| [displaced-ladder-misses-a-block](displaced-ladder-misses-a-block.md) | 3 | broken promise | fixed |
| [dropped-junk-returns-too-cheaply](dropped-junk-returns-too-cheaply.md) | 3 | broken promise | fixed |
| [electrum-cannot-use-the-cookie](electrum-cannot-use-the-cookie.md) | 3 | broken promise | fixed |
| [electrum-refuses-a-number-as-a-flag](electrum-refuses-a-number-as-a-flag.md) | 3 | broken promise | fixed |
| [emptied-accounts-file-shuts-out-everyone](emptied-accounts-file-shuts-out-everyone.md) | 3 | broken promise | **open** |
| [endings-get-a-courier-paused](endings-get-a-courier-paused.md) | 3 | broken promise | fixed |
| [equal-payments-get-no-kept-turns](equal-payments-get-no-kept-turns.md) | 3 | broken promise | fixed |
| [evicted-payment-gets-no-refusal](evicted-payment-gets-no-refusal.md) | 3 | broken promise | fixed |
| [example-wallet-drops-its-first-event](example-wallet-drops-its-first-event.md) | 3 | broken promise | fixed |
| [failed-read-drops-an-ending](failed-read-drops-an-ending.md) | 3 | broken promise | fixed |
| [fast-clock-keeps-junk](fast-clock-keeps-junk.md) | 3 | broken promise | fixed |
| [fired-records-keep-armed-ones-out-of-a-restore](fired-records-keep-armed-ones-out-of-a-restore.md) | 3 | broken promise | fixed |
| [flood-fills-a-builder-s-downlink](flood-fills-a-builder-s-downlink.md) | 3 | broken promise | limit |
| [follower-misses-its-upstreams-own-package](follower-misses-its-upstreams-own-package.md) | 3 | broken promise | **open** |
| [full-relay-fetches-what-it-cannot-hold](full-relay-fetches-what-it-cannot-hold.md) | 3 | broken promise | fixed |
| [gateway-gives-up-just-before-a-repair](gateway-gives-up-just-before-a-repair.md) | 3 | broken promise | fixed |
| [gateway-is-healthy-without-peers](gateway-is-healthy-without-peers.md) | 3 | broken promise | fixed |
| [gateway-is-slow-to-see-a-reboot](gateway-is-slow-to-see-a-reboot.md) | 3 | broken promise | fixed |
| [gossip-overtakes-a-parcel](gossip-overtakes-a-parcel.md) | 3 | broken promise | fixed |
| [group-does-not-abandon-a-fresh-firing](group-does-not-abandon-a-fresh-firing.md) | 3 | broken promise | fixed |
| [guides-settings-do-not-start-under-the-service](guides-settings-do-not-start-under-the-service.md) | 3 | broken promise | **open** |
| [half-closed-call-gets-no-reply](half-closed-call-gets-no-reply.md) | 3 | broken promise | fixed |
| [hung-source-holds-up-a-refill](hung-source-holds-up-a-refill.md) | 3 | broken promise | fixed |
| [idle-node-shows-a-payments-source](idle-node-shows-a-payments-source.md) | 3 | broken promise | fixed |
| [idle-streams-delay-every-accounts-events](idle-streams-delay-every-accounts-events.md) | 3 | broken promise | fixed |
| [imitation-holds-a-rescue-in-gossip](imitation-holds-a-rescue-in-gossip.md) | 3 | broken promise | limit |
| [import-keeps-a-known-ladders-old-rung](import-keeps-a-known-ladders-old-rung.md) | 3 | broken promise | fixed |
| [junk-through-a-node-demotes-its-rescue](junk-through-a-node-demotes-its-rescue.md) | 3 | broken promise | fixed |
| [killed-start-holds-closes-again](killed-start-holds-closes-again.md) | 3 | broken promise | fixed |
| [ladder-forgets-its-rung](ladder-forgets-its-rung.md) | 3 | broken promise | fixed |
| [ladder-labelled-late-gets-no-warning](ladder-labelled-late-gets-no-warning.md) | 3 | broken promise | **open** |
| [ladder-misdates-a-block-it-cannot-check](ladder-misdates-a-block-it-cannot-check.md) | 3 | broken promise | fixed |
| [ladder-misses-a-climb](ladder-misses-a-climb.md) | 3 | broken promise | fixed |
| [ladder-outbids-a-replacement-of-its-parent](ladder-outbids-a-replacement-of-its-parent.md) | 3 | broken promise | fixed |
| [ladder-skips-a-block-of-its-own-second](ladder-skips-a-block-of-its-own-second.md) | 3 | broken promise | fixed |
| [ladders-remainder-starts-again](ladders-remainder-starts-again.md) | 3 | broken promise | fixed |
| [large-blocks-do-not-cross-pruned-relays](large-blocks-do-not-cross-pruned-relays.md) | 3 | broken promise | fixed |
| [large-child-keeps-its-parent-out](large-child-keeps-its-parent-out.md) | 3 | broken promise | fixed |
| [large-circle-misses-an-ending](large-circle-misses-an-ending.md) | 3 | broken promise | fixed |
| [large-pin-does-not-come-back](large-pin-does-not-come-back.md) | 3 | broken promise | fixed |
| [last-builder-needs-a-named-peer](last-builder-needs-a-named-peer.md) | 3 | broken promise | limit |
| [ldk-example-outbids-its-own-close](ldk-example-outbids-its-own-close.md) | 3 | broken promise | **open** |
| [leader-that-cannot-read-keeps-leading](leader-that-cannot-read-keeps-leading.md) | 3 | broken promise | fixed |
| [leaderless-blocks-count-as-one](leaderless-blocks-count-as-one.md) | 3 | broken promise | fixed |
| [leaderless-firing-shows-a-refused-rung](leaderless-firing-shows-a-refused-rung.md) | 3 | broken promise | fixed |
| [lent-reserve-is-taken](lent-reserve-is-taken.md) | 3 | broken promise | fixed |
| [long-pin-does-not-come-back](long-pin-does-not-come-back.md) | 3 | broken promise | fixed |
| [long-ruled-out-branch-hides-its-payments](long-ruled-out-branch-hides-its-payments.md) | 3 | broken promise | **open** |
| [lost-block-strands-a-package-with-dust](lost-block-strands-a-package-with-dust.md) | 3 | broken promise | fixed |
| [lost-log-doubles-a-pruned-ledger](lost-log-doubles-a-pruned-ledger.md) | 3 | broken promise | fixed |
| [lost-notice-waits-for-a-dead-link](lost-notice-waits-for-a-dead-link.md) | 3 | broken promise | fixed |
| [lowered-tip-loses-what-was-final](lowered-tip-loses-what-was-final.md) | 3 | broken promise | fixed |
| [many-climbs-drain-the-reserve](many-climbs-drain-the-reserve.md) | 3 | broken promise | fixed |
| [mended-clock-keeps-junk](mended-clock-keeps-junk.md) | 3 | broken promise | fixed |
| [missed-probes-undo-a-refill](missed-probes-undo-a-refill.md) | 3 | broken promise | fixed |
| [net-up-waits-for-a-builders-relays](net-up-waits-for-a-builders-relays.md) | 3 | broken promise | fixed |
| [no-alert-for-a-damaged-chain](no-alert-for-a-damaged-chain.md) | 3 | broken promise | fixed |
| [no-quote-from-behind-a-refusing-builder](no-quote-from-behind-a-refusing-builder.md) | 3 | broken promise | fixed |
| [node-too-slow-for-its-own-work](node-too-slow-for-its-own-work.md) | 3 | broken promise | limit |
| [nodes-differ-after-a-quick-bump](nodes-differ-after-a-quick-bump.md) | 3 | broken promise | fixed |
| [old-carrier-strands-resent-payments](old-carrier-strands-resent-payments.md) | 3 | broken promise | fixed |
| [one-high-floor-excuses-a-withholding-upstream](one-high-floor-excuses-a-withholding-upstream.md) | 3 | broken promise | **open** |
| [one-honest-link-is-too-slow-at-full-size](one-honest-link-is-too-slow-at-full-size.md) | 3 | broken promise | limit |
| [only-the-best-records-are-repeated](only-the-best-records-are-repeated.md) | 3 | broken promise | fixed |
| [own-pools-pin-holds-a-ladder-down](own-pools-pin-holds-a-ladder-down.md) | 3 | broken promise | fixed |
| [parent-hides-behind-its-express-child](parent-hides-behind-its-express-child.md) | 3 | broken promise | fixed |
| [parking-reorders-a-slow-batch](parking-reorders-a-slow-batch.md) | 3 | broken promise | fixed |
| [pause-refuses-a-waiting-status](pause-refuses-a-waiting-status.md) | 3 | broken promise | fixed |
| [payment-keeps-its-old-feerate](payment-keeps-its-old-feerate.md) | 3 | broken promise | fixed |
| [payments-are-late-on-the-small-side-of-a-split](payments-are-late-on-the-small-side-of-a-split.md) | 3 | broken promise | fixed |
| [plugin-reorders-broadcasts](plugin-reorders-broadcasts.md) | 3 | broken promise | **open** |
| [quick-catch-up-skips-the-refill](quick-catch-up-skips-the-refill.md) | 3 | broken promise | fixed |
| [quote-leads-into-the-default-fee-cap](quote-leads-into-the-default-fee-cap.md) | 3 | broken promise | fixed |
| [receipt-under-the-floor-is-missed](receipt-under-the-floor-is-missed.md) | 3 | broken promise | fixed |
| [refills-wait-for-the-only-refilled-node](refills-wait-for-the-only-refilled-node.md) | 3 | broken promise | fixed |
| [refusal-expires-among-many-packages](refusal-expires-among-many-packages.md) | 3 | broken promise | fixed |
| [refusal-goes-when-the-parent-confirms](refusal-goes-when-the-parent-confirms.md) | 3 | broken promise | fixed |
| [refusals-of-large-packages-expire](refusals-of-large-packages-expire.md) | 3 | broken promise | fixed |
| [refused-broadcast-package-has-no-quote](refused-broadcast-package-has-no-quote.md) | 3 | broken promise | fixed |
| [relay-stays-a-block-behind-a-pruning-peer](relay-stays-a-block-behind-a-pruning-peer.md) | 3 | broken promise | fixed |
| [relays-split-a-package](relays-split-a-package.md) | 3 | broken promise | **open** |
| [remounted-disk-has-no-reserve](remounted-disk-has-no-reserve.md) | 3 | broken promise | fixed |
| [remounted-disk-saves-nothing](remounted-disk-saves-nothing.md) | 3 | broken promise | fixed |
| [repeat-of-a-confirmed-package-loses-its-priority](repeat-of-a-confirmed-package-loses-its-priority.md) | 3 | broken promise | fixed |
| [repeated-restore-leaves-the-node-incomplete](repeated-restore-leaves-the-node-incomplete.md) | 3 | broken promise | fixed |
| [rescue-waits-behind-a-burst-of-payments](rescue-waits-behind-a-burst-of-payments.md) | 3 | broken promise | fixed |
| [restart-forgets-rescues-for-a-rival-branch](restart-forgets-rescues-for-a-rival-branch.md) | 3 | broken promise | fixed |
| [restarted-builder-forgets-a-carried-payment](restarted-builder-forgets-a-carried-payment.md) | 3 | broken promise | fixed |
| [restore-leaves-a-resent-ladder-its-late-goal](restore-leaves-a-resent-ladder-its-late-goal.md) | 3 | broken promise | fixed |
| [restore-through-a-gateway-leaves-a-lone-node-incomplete](restore-through-a-gateway-leaves-a-lone-node-incomplete.md) | 3 | broken promise | fixed |
| [restored-group-refuses-its-next-backup](restored-group-refuses-its-next-backup.md) | 3 | broken promise | fixed |
| [room-for-names-blocks-deletions](room-for-names-blocks-deletions.md) | 3 | broken promise | fixed |
| [ruled-out-branch-hides-its-payments](ruled-out-branch-hides-its-payments.md) | 3 | broken promise | fixed |
| [rung-is-lost-on-a-disk-that-takes-nothing](rung-is-lost-on-a-disk-that-takes-nothing.md) | 3 | broken promise | limit |
| [rung-is-lost-on-a-sound-disk](rung-is-lost-on-a-sound-disk.md) | 3 | broken promise | **open** |
| [rung-is-lost-with-a-full-disk](rung-is-lost-with-a-full-disk.md) | 3 | broken promise | fixed |
| [salvage-goes-by-any-file](salvage-goes-by-any-file.md) | 3 | broken promise | fixed |
| [salvage-locks-the-node-out](salvage-locks-the-node-out.md) | 3 | broken promise | fixed |
| [second-copy-gets-a-stale-price](second-copy-gets-a-stale-price.md) | 3 | broken promise | fixed |
| [second-restart-hides-a-climb](second-restart-hides-a-climb.md) | 3 | broken promise | fixed |
| [settings-break-the-ten-seconds](settings-break-the-ten-seconds.md) | 3 | broken promise | fixed |
| [shed-payments-wait-for-a-pass-of-the-pool](shed-payments-wait-for-a-pass-of-the-pool.md) | 3 | broken promise | fixed |
| [short-rival-has-two-encodings](short-rival-has-two-encodings.md) | 3 | broken promise | fixed |
| [shortlist-shows-a-payment-s-source](shortlist-shows-a-payment-s-source.md) | 3 | broken promise | fixed |
| [slow-disk-is-late](slow-disk-is-late.md) | 3 | broken promise | limit |
| [slow-disk-stalls-the-main-loop](slow-disk-stalls-the-main-loop.md) | 3 | broken promise | fixed |
| [slow-neighbour-is-taken-for-a-fork](slow-neighbour-is-taken-for-a-fork.md) | 3 | broken promise | fixed |
| [slower-link-never-ends-the-pushes](slower-link-never-ends-the-pushes.md) | 3 | broken promise | fixed |
| [small-number-child-stops-its-parents-gossip](small-number-child-stops-its-parents-gossip.md) | 3 | broken promise | fixed |
| [splice-makes-arming-quadratic](splice-makes-arming-quadratic.md) | 3 | broken promise | fixed |
| [stalls-put-off-a-survivors-deadline](stalls-put-off-a-survivors-deadline.md) | 3 | broken promise | fixed |
| [start-after-salvage-takes-minutes](start-after-salvage-takes-minutes.md) | 3 | broken promise | fixed |
| [start-offers-a-rival-branch-nothing](start-offers-a-rival-branch-nothing.md) | 3 | broken promise | fixed |
| [starved-builders-make-payments-late](starved-builders-make-payments-late.md) | 3 | broken promise | fixed |
| [status-hides-why-a-renewal-is-refused](status-hides-why-a-renewal-is-refused.md) | 3 | broken promise | **open** |
| [stray-file-stops-the-electrum-server](stray-file-stops-the-electrum-server.md) | 3 | broken promise | fixed |
| [template-waits-behind-block-searches](template-waits-behind-block-searches.md) | 3 | broken promise | fixed |
| [trickled-uploads-hold-up-a-large-rescue](trickled-uploads-hold-up-a-large-rescue.md) | 3 | broken promise | fixed |
| [two-gateways-pull-the-lead-back-and-forth](two-gateways-pull-the-lead-back-and-forth.md) | 3 | broken promise | fixed |
| [two-pruned-relays-carry-no-branch](two-pruned-relays-carry-no-branch.md) | 3 | broken promise | fixed |
| [unsaved-package-is-not-restored](unsaved-package-is-not-restored.md) | 3 | broken promise | fixed |
| [unseen-bystander-raises-a-ladder](unseen-bystander-raises-a-ladder.md) | 3 | broken promise | fixed |
| [upgrade-binds-to-a-wrong-network-file](upgrade-binds-to-a-wrong-network-file.md) | 3 | broken promise | fixed |
| [upgrade-on-a-full-disk-keeps-the-old-format](upgrade-on-a-full-disk-keeps-the-old-format.md) | 3 | broken promise | fixed |
| [waiting-node-cannot-be-backed-up](waiting-node-cannot-be-backed-up.md) | 3 | broken promise | **open** |
| [waiting-package-is-pushed-only-once](waiting-package-is-pushed-only-once.md) | 3 | broken promise | fixed |
| [wide-record-waits-behind-undone-chains](wide-record-waits-behind-undone-chains.md) | 3 | broken promise | fixed |

<!-- End of the list. -->
